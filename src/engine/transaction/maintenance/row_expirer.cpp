#include "engine/transaction/maintenance/row_expirer.h"

#include <set>

#include "engine/program/constraint_operations.h"
#include "engine/program/expression_rewriting.h"
#include "engine/storage/row_prefetcher.h"
#include "engine/storage/table_store.h"

namespace tessdb {
namespace {

// The work of a deletion grows with the size of its row.
constexpr std::size_t kBytesPerStep = kMiB;
constexpr Duration kStepInterval = 2ms;
constexpr std::size_t kMinChargedRowCount = 16;  // A transaction costs about as much.
constexpr std::uint32_t kTimeoutMilliseconds = 1000;
// The cascade of one row cannot be split.
constexpr std::uint32_t kCascadeTimeoutMilliseconds = 10'000;
constexpr std::size_t kMaxDelayedRowsPerStep = 2048;
constexpr std::size_t kRowsPerChildScan = 1024;

// Returns the foreign keys for which one lookup shows that they keep a row of `table`.
std::vector<const TableLink*> list_guarding_links(const Catalog& catalog, const Table& table) {
  const std::span<const TableLink> links = catalog.list_child_links(table.id);
  std::vector<const TableLink*> guarding_links;
  for (const TableLink& link : links) {
    const auto may_remove_reference = [&](const TableLink& other) {
      return !other.key.delete_action.empty() &&
             (other.child == link.child || !catalog.list_child_links(other.child->id).empty());
    };
    const KeySelector selector = make_child_read(link).key;
    if (link.child != link.parent && std::ranges::none_of(links, may_remove_reference) &&
        selector.kind != KeyKind::kUnique && !selector.values.empty()) {
      guarding_links.push_back(&link);
    }
  }
  return guarding_links;
}

// Returns the columns whose values are the parameters of one row.
std::vector<std::uint16_t> list_parameter_columns(const Catalog& catalog, const Table& table) {
  std::vector<std::uint16_t> columns = table.key_columns;
  for (const TableLink* link : list_guarding_links(catalog, table)) {
    columns.insert(columns.end(), link->parent_columns.begin(), link->parent_columns.end());
  }
  return columns;
}

// The parameters are the time, and then those of each row. The program skips a row that a guarding
// link keeps, which would make the whole batch fail.
Program make_erase_program(const Catalog& catalog, const Table& table, std::size_t row_count) {
  const std::vector<const TableLink*> links = list_guarding_links(catalog, table);
  Program program;
  std::uint32_t parameter_index = 1;
  for (; row_count > 0; --row_count) {
    std::vector<Expression> primary_key(table.key_columns.size());
    std::ranges::generate(primary_key, [&] { return parameter(parameter_index++); });
    std::vector<Expression> child_counts;
    for (const TableLink* link : links) {
      rewrite_nodes(program.operations.emplace_back(make_child_read(*link)),
                    [&](ExpressionNode& node) {
                      node.index += node.opcode == Opcode::kParameter ? parameter_index : 0;
                    });
      parameter_index += link->parent_columns.size();
      child_counts.push_back(
          OperationBuilder(program, program.operations.size() - 1).get_row_count());
    }
    OperationBuilder erase = program.erase(table.schema.name, std::move(primary_key));
    erase.skip_unless(column(table.schema.expiry_column) <= parameter(0));
    for (const Expression& child_count : child_counts) {
      erase.skip_unless(child_count == 0);
    }
  }
  return program;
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
  const bool has_throttled_batch = finish_throttled_batches();
  const std::optional<Timestamp> cluster_time = environment.get_cluster_time();
  if (!environment.serving_status.is_ok() || !cluster_time) {
    passes_.clear();
    throttles_.clear();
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
  if (passes_.empty() && !has_throttled_batch && (row_count == 0 || throttles_.empty())) {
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
  std::set<TableId> due_tables;
  for (const auto& [table, due_time] : primary_.state.get_store().list_due_tables(cluster_time)) {
    lag_ = std::max(lag_, cluster_time - due_time);
    due_tables.insert(table);
    if (!started_tables.contains(table)) {
      passes_.push_back({table});
      start_throttled_pass(primary_.state.get_store().find_table(table)->get_table());
    }
  }
  std::erase_if(throttles_, [&](const auto& entry) {
    return !due_tables.contains(entry.first) && entry.second.is_ready(primary_.environment.now);
  });
}

void RowExpirer::start_throttled_pass(const Table& table) {
  const Catalog& catalog = primary_.state.get_catalog();
  const std::span<const TableLink> links = catalog.list_child_links(table.id);
  if (links.empty()) {
    throttles_.erase(table.id);
    return;
  }
  const WorkerEnvironment& environment = primary_.environment;
  const Duration interval = environment.settings.row_expiry_interval;
  ExpiryThrottle::Options options{kRowsPerStep, 0, interval};
  Duration start_delay{};
  if (std::ranges::any_of(links, [&](const TableLink& link) {
        return make_child_read(link).key.kind == KeyKind::kRange ||
               !catalog.list_child_links(link.child->id).empty();
      })) {
    // The partitions take turns, and together they leave half of the time to other writers.
    const std::int64_t partition_count = environment.topology.get_partition_count();
    options.pause_factor = 2 * partition_count;
    start_delay = 2 * interval * primary_.id.value / partition_count;
  }
  if (std::ranges::all_of(links, can_share_child_scan)) {
    options.max_row_count = kRowsPerChildScan;
  }
  throttles_.try_emplace(table.id, options, environment.now + start_delay)
      .first->second.start_pass();
}

bool RowExpirer::finish_throttled_batches() {
  bool has_running_batch = false;
  for (auto& [table, throttle] : throttles_) {
    if (!throttle.has_batch()) {
      continue;
    }
    if (const Session& session = get_session(table); coordinator_.is_running(session.identity)) {
      has_running_batch = true;
    } else {
      throttle.finish_batch(has_committed(session), primary_.environment.now,
                            primary_.environment.random());
    }
  }
  return has_running_batch;
}

bool RowExpirer::has_committed(const Session& session) const {
  const SequenceOutcomes* outcomes =
      primary_.state.get_outcomes().find_session(session.identity.session);
  return outcomes != nullptr && outcomes->find_outcome(session.identity.sequence).value_or(false);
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
  session.max_row_count = has_committed(session)
                              ? std::min(session.max_row_count + row_count / 8 + 1, kRowsPerStep)
                              : std::max<std::size_t>(row_count / 2, 1);
}

std::size_t RowExpirer::continue_pass(Timestamp cluster_time) {
  const auto first = std::ranges::find_if(passes_, [&](const TablePass& pass) {
    const auto throttle = throttles_.find(pass.table);
    return !coordinator_.is_running(get_session(pass.table).identity) &&
           (throttle == throttles_.end() || throttle->second.is_ready(primary_.environment.now));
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
  const auto entry = throttles_.find(pass.table);
  ExpiryThrottle* throttle = entry != throttles_.end() ? &entry->second : nullptr;
  const std::size_t max_row_count =
      throttle != nullptr ? throttle->get_max_row_count() : session.max_row_count;
  const std::vector<std::uint16_t> columns =
      list_parameter_columns(primary_.state.get_catalog(), table);
  std::size_t delayed_row_count = 0;
  RowPrefetcher prefetcher;
  const auto add_row = [&](const Row& row) {
    if (throttle != nullptr &&
        !throttle->try_add_row(hash_partition_key(row.get_key()) + row.version,
                               primary_.environment.now)) {
      return ++delayed_row_count < kMaxDelayedRowsPerStep;
    }
    prefetcher.add_row(*rows, row.get_key(), RowUse::kErase);
    last_key_offset = parameters_.size();
    for (const std::uint16_t column_index : columns) {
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
    session.row_count = throttle == nullptr ? row_count : 0;
    erase_rows(table, row_count, last_key_offset);
  }
  return std::min(row_count, kRowsPerStep);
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
  const std::uint32_t timeout = row_count == 1 && throttles_.contains(table.id)
                                    ? kCascadeTimeoutMilliseconds
                                    : kTimeoutMilliseconds;
  const ExecuteRequest request{.header = {0, primary_.id, timeout},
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
    program = encode_to_string(make_erase_program(primary_.state.get_catalog(), table, row_count));
  }
  return program;
}

}  // namespace tessdb
