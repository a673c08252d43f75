#include "engine/transaction/maintenance/row_expirer.h"

namespace tessdb {
namespace {

// At most 128,000 rows of a partition are examined, and deleted, each second.
constexpr std::size_t kRowsPerStep = 256;
constexpr Duration kStepInterval = 2ms;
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

}  // namespace

RowExpirer::RowExpirer(PrimaryPartition& primary, Coordinator& coordinator)
    : primary_(primary),
      coordinator_(coordinator),
      next_step_time_(primary.environment.now + primary.environment.settings.row_expiry_interval) {}

TimePoint RowExpirer::poll() {
  WorkerEnvironment& environment = primary_.environment;
  if (environment.now < next_step_time_) {
    return next_step_time_;
  }
  next_step_time_ = environment.now + kStepInterval;
  if (coordinator_.is_running(identity_) || primary_.log.is_congested()) {
    return next_step_time_;
  }
  const std::optional<Timestamp> cluster_time = environment.get_cluster_time();
  const Table* expired_table = nullptr;
  std::size_t row_count = 0;
  std::size_t last_key_offset = 0;
  parameters_.clear();
  encode(parameters_, ValueView(cluster_time.value_or(Timestamp())));
  const auto add_row = [&](const Table& table, std::span<const ValueView> primary_key) {
    expired_table = &table;
    ++row_count;
    last_key_offset = parameters_.size();
    encode_parameters(parameters_, primary_key);
  };
  const bool has_more_rows =
      environment.serving_status.is_ok() && cluster_time &&
      cursor_.visit_expired_rows(primary_.state.get_store(), *cluster_time, kRowsPerStep, add_row);
  if (expired_table != nullptr) {
    erase_rows(*expired_table, row_count, last_key_offset);
  }
  if (!has_more_rows) {
    next_step_time_ = environment.now + environment.settings.row_expiry_interval;
  }
  return next_step_time_;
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
  identity_.acknowledged_below = ++identity_.sequence;
  if (identity_.session == SessionId() || identity_.sequence > kMaxSequence ||
      primary_.state.get_outcomes().is_expired(identity_.session)) {
    identity_ = {{primary_.state.get_epoch(), environment.random()}};
  }
  const ExecuteRequest request{.header = {0, primary_.id, kTimeoutMilliseconds},
                               .mode = ExecuteMode::kWrite,
                               .flags = kLowPriorityFlag,
                               .identity = identity_,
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
