#include "engine/transaction/maintenance/row_expirer.h"

#include <set>

#include "engine/storage/row_prefetcher.h"
#include "engine/storage/table_store.h"

namespace tessdb {
namespace {

// The work of a deletion grows with the size of its row.
constexpr std::size_t kBytesPerStep = kMiB;
constexpr Duration kStepInterval = 2ms;
constexpr std::size_t kMinChargedRowCount = 16;  // A transaction costs about as much.
constexpr std::uint32_t kTimeoutMilliseconds = 1000;

// The parameters are the time, and then the primary key of each row.
Program make_erase_program(const Table& table, std::size_t row_count) {
  Program program;
  std::uint32_t parameter_index = 1;
  for (; row_count > 0; --row_count) {
    std::vector<Expression> primary_key(table.key_columns.size());
    std::ranges::generate(primary_key, [&] { return parameter(parameter_index++); });
    program.erase(table.schema.name, std::move(primary_key))
        .skip_unless(column(table.schema.expiry_column) <= parameter(0));
  }
  return program;
}

// Returns false if all foreign keys to `table` delete rows to which nothing refers.
bool may_refuse_erasure(const Catalog& catalog, const Table& table) {
  return std::ranges::any_of(catalog.list_child_links(table.id), [&](const TableLink& link) {
    return link.key.delete_action != "CASCADE" || !catalog.list_child_links(link.child->id).empty();
  });
}

}  // namespace

RowExpirer::RowExpirer(PrimaryPartition& primary, Coordinator& coordinator)
    : primary_(primary),
      coordinator_(coordinator),
      search_interval_(primary.environment.settings.row_expiry_interval),
      next_search_time_(primary.environment.now + search_interval_),
      next_step_time_(next_search_time_) {}

TimePoint RowExpirer::poll() {
  WorkerEnvironment& environment = primary_.environment;
  if (environment.now < next_step_time_) {
    return next_step_time_;
  }
  const std::optional<Timestamp> cluster_time = environment.get_cluster_time();
  if (!environment.serving_status.is_ok() || !cluster_time) {
    passes_.clear();
    lag_ = {};
    return next_step_time_ = environment.now + environment.settings.row_expiry_interval;
  }
  if (environment.now >= next_search_time_) {
    start_passes(*cluster_time);
    adapt_search_interval();
    next_search_time_ = environment.now + search_interval_;
  }
  const std::size_t row_count =
      primary_.log.is_congested() ? kRowsPerStep : continue_pass(*cluster_time);
  next_step_time_ =
      environment.now + kStepInterval * std::max(row_count, kMinChargedRowCount) / kRowsPerStep;
  if (passes_.empty()) {
    next_step_time_ = std::max(next_step_time_, next_search_time_);
  }
  return next_step_time_;
}

void RowExpirer::start_passes(Timestamp cluster_time) {
  std::set<TableId> started_tables;
  for (const TablePass& pass : passes_) {
    started_tables.insert(pass.table);
  }
  lag_ = {};
  for (const auto& [table, due_time] : primary_.state.get_store().list_due_tables(cluster_time)) {
    lag_ = std::max(lag_, cluster_time - due_time);
    if (!started_tables.contains(table)) {
      passes_.push_back({table});
    }
  }
}

// The rows of a long interval would be a burst that delays requests (journal/row_expiry.md). Rows
// that stay due, because their deletion fails, are retried at the longest interval.
void RowExpirer::adapt_search_interval() {
  constexpr std::int64_t kRowsPerSearch = 64;
  constexpr Duration kMinInterval = 16ms;  // The resolution of the ExpiryIndex.
  const Duration max_interval = primary_.environment.settings.row_expiry_interval;
  // It grows slowly, because one search can fall between two ticks of that index.
  const std::int64_t row_count =
      std::max(std::exchange(erased_row_count_, 0), kRowsPerSearch * 7 / 8);
  const Duration interval = search_interval_ * kRowsPerSearch / row_count;
  search_interval_ = lag_ > 4 * max_interval
                         ? max_interval
                         : std::min(std::max(interval, kMinInterval), max_interval);
}

// Indexes can make a batch exceed a limit or its timeout, and it would do so in every pass.
void RowExpirer::adapt_batch_size(Session& session) const {
  const std::size_t row_count = std::exchange(session.row_count, 0);
  if (row_count == 0) {
    return;
  }
  const SequenceOutcomes* outcomes =
      primary_.state.get_outcomes().find_session(session.identity.session);
  const bool has_committed =
      outcomes != nullptr && outcomes->find_outcome(session.identity.sequence).value_or(false);
  session.max_row_count = has_committed
                              ? std::min(session.max_row_count + row_count / 8 + 1, kRowsPerStep)
                              : std::max<std::size_t>(row_count / 2, 1);
}

std::size_t RowExpirer::continue_pass(Timestamp cluster_time) {
  const auto first = std::ranges::find_if(passes_, [&](const TablePass& pass) {
    return !coordinator_.is_running(get_session(pass.table).identity);
  });
  if (first == passes_.end()) {
    return passes_.empty() ? 0 : kRowsPerStep / 4;  // The wait for a running transaction.
  }
  const TablePass pass = *first;
  passes_.erase(first);
  const TableStore* rows = primary_.state.get_store().find_table(pass.table);
  const ExpiryIndex* index = rows != nullptr ? rows->find_expiry_index() : nullptr;
  if (index == nullptr) {
    return 0;
  }
  const Table& table = rows->get_table();
  Session& session = get_session(pass.table);
  adapt_batch_size(session);
  std::size_t row_count = 0;
  std::size_t byte_count = 0;
  std::size_t last_key_offset = 0;
  parameters_.clear();
  encode(parameters_, ValueView(cluster_time));
  // A row that a foreign key keeps must not keep the others.
  const std::size_t max_row_count =
      may_refuse_erasure(primary_.state.get_catalog(), table) ? 1 : session.max_row_count;
  RowPrefetcher prefetcher;
  const auto add_row = [&](const Row& row) {
    prefetcher.add_row(*rows, row.get_key(), RowUse::kErase);
    last_key_offset = parameters_.size();
    for (const std::uint16_t column_index : table.key_columns) {
      const ValueView value = table.layout.read_column(row.get_body().data(), column_index);
      encode_parameters(parameters_, {&value, 1});
    }
    byte_count += row.body_size;
    return ++row_count < max_row_count && byte_count < kBytesPerStep;
  };
  if (const auto position = index->visit_due_rows(cluster_time, pass.position, add_row)) {
    passes_.push_back({pass.table, *position});
  }
  if (row_count > 0) {
    prefetcher.prefetch_all();
    erased_row_count_ += static_cast<std::int64_t>(row_count);
    session.row_count = row_count;
    erase_rows(table, row_count, last_key_offset);
  }
  return row_count;
}

void RowExpirer::erase_rows(const Table& table, std::size_t row_count,
                            std::size_t last_key_offset) {
  // Erasing the last row again has no effect, so one program serves several row counts.
  const std::size_t granularity = std::max<std::size_t>(std::bit_floor(row_count) / 4, 1);
  const std::size_t padded_count = (row_count + granularity - 1) / granularity * granularity;
  const std::string last_key(parameters_.get_view().substr(last_key_offset));
  for (std::size_t count = row_count; count < padded_count; ++count) {
    parameters_.append(last_key);
  }
  WorkerEnvironment& environment = primary_.environment;
  WriteIdentity& identity = get_session(table.id).identity;
  identity.acknowledged_below = ++identity.sequence;
  if (identity.session == SessionId() || identity.sequence > kMaxSequence ||
      primary_.state.get_outcomes().is_expired(identity.session)) {
    identity = {{primary_.state.get_epoch(), environment.random()}};
  }
  const ExecuteRequest request{.header = {0, primary_.id, kTimeoutMilliseconds},
                               .mode = ExecuteMode::kWrite,
                               .flags = kLowPriorityFlag,
                               .identity = identity,
                               .schema_version = primary_.state.get_catalog().get_version(),
                               .parameters = {parameters_.get_view()}};
  environment.context.metrics
      .get_counter("expired_rows_total", "Expired rows whose deletion was started")
      .add(row_count);
  const std::string payload = encode_to_string(request);
  coordinator_.start_transaction(
      nullptr, {payload, Decoder(payload).read<ExecuteRequest>(),
                environment.programs.intern_program(get_program(table, padded_count))});
}

ByteView RowExpirer::get_program(const Table& table, std::size_t row_count) {
  const SchemaVersion version = primary_.state.get_catalog().get_version();
  if (std::exchange(schema_version_, version) != version) {
    programs_.clear();
  }
  std::string& program = programs_[{table.id, row_count}];
  if (program.empty()) {
    program = encode_to_string(make_erase_program(table, row_count));
  }
  return program;
}

}  // namespace tessdb
