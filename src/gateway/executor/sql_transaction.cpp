#include "gateway/executor/sql_transaction.h"

#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxTransactionBytes = 16 * kMiB;
constexpr std::size_t kMaxCachedProgramSize = 16 * kKiB;
constexpr std::size_t kMaxCachedProgramCount = 1024;
// Up to this many observations cost less to repeat than the second round trip of a snapshot miss.
constexpr std::size_t kMaxRepeatedObservationCount = 16;

void record_result(Step& step, const OperationResult& result) {
  step.fingerprint = result.get_fingerprint().data;
  if (step.adds_unique_entries) {
    for (const ResultRow& row : result.get_rows()) {
      step.written_keys.emplace_back(row.end() - std::ssize(step.table->get_schema().primary_key),
                                     row.end());
    }
  }
}

}  // namespace

SqlTransaction::SqlTransaction(ClusterContext& cluster, SessionTask& task)
    : cluster_(cluster),
      task_(task),
      start_time_(std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now())) {
}

void SqlTransaction::execute_steps(std::vector<Step> steps, Mode mode, ResultVisitor visit) {
  if (steps.empty()) {
    return;
  }
  bool has_observation = false;
  for (Step& step : steps) {
    has_observation |= step.is_observation;
    byte_count_ += step.get_byte_count();
    steps_.add_step(std::move(step));
  }
  check_size(steps_.size(), byte_count_);
  const Evaluation evaluation = mode == Mode::kCommit
                                    ? submit_steps(steps_.select_all_steps(), mode)
                                    : evaluate_new_steps(has_observation);
  check_result(evaluation);
  const auto& [selection, result] = evaluation;
  if (!result.has_results()) {
    throw_if_failed({ErrorCode::kResultsDiscarded, "its results are no longer stored"},
                    result.get_id());
  }
  for (std::size_t index = 0; index < selection.size(); ++index) {
    if (selection[index].is_new()) {
      if (mode == Mode::kDryRun) {
        record_result(*selection[index].step, result[index]);
        byte_count_ += selection[index].step->fingerprint.size();
      }
      visit(result[index]);
    }
  }
}

void SqlTransaction::commit() {
  // All results of a read-only transaction held at its last validation.
  if (commit_epoch_ || (!id_ && !steps_.has_write())) {
    return;
  }
  check_result(submit_steps(steps_.select_all_steps(), Mode::kCommit));
}

void SqlTransaction::discard_steps() {
  steps_ = {};
  snapshot_ = {};
  byte_count_ = 0;
}

TransactionId SqlTransaction::get_or_create_id() {
  if (!id_) {
    id_ = cluster_.call_client<TransactionId>(task_, &AsyncClient::create_transaction_id_async,
                                              PreparedTransaction(), Parameters());
  }
  return *id_;
}

void SqlTransaction::check_size(std::size_t step_count, std::size_t byte_count) {
  if (step_count > kMaxOperationCount || byte_count > kMaxTransactionBytes) {
    throw_if_error({ErrorCode::kLimitExceeded,
                    fmt::format("the transaction exceeds {} rows or keys, or {} bytes",
                                kMaxOperationCount, kMaxTransactionBytes)});
  }
}

SqlTransaction::Evaluation SqlTransaction::evaluate_new_steps(bool has_observation) {
  if (has_observation && steps_.get_observation_count() <= kMaxRepeatedObservationCount) {
    return submit_steps(steps_.select_observations(), Mode::kDryRun);
  }
  Evaluation partial =
      submit_steps(steps_.select_new_steps(), Mode::kDryRun, {.returns_read_set = has_observation});
  const TransactionResult& result = partial.result;
  // A successful INSERT reveals nothing, so it need not be consistent with earlier results.
  if (result.is_ok() ? !has_observation || snapshot_.contains(result)
                     : !result.get_failed_operation()) {
    return partial;
  }
  Evaluation complete = submit_steps(steps_.select_observations(), Mode::kDryRun);
  if (result.is_ok() && complete.result.is_ok()) {
    snapshot_.advance_to(result);
  }
  return complete;
}

// The home's rows are never locked across the network, so a commit chooses the most contended key.
std::uint32_t SqlTransaction::choose_home(const Selection& selection, Mode mode) {
  std::uint32_t home = selection.size() - 1;
  std::uint16_t highest_frequency = 0;
  for (std::uint32_t index = 0; index < selection.size() && mode == Mode::kCommit; ++index) {
    const Step& step = *selection[index].step;
    const std::uint16_t frequency =
        step.is_write() ? cluster_.write_frequencies.record_write(step.partition_key) : 0;
    if (frequency > highest_frequency) {
      highest_frequency = frequency;
      home = index;
    }
  }
  return home;
}

PreparedTransaction SqlTransaction::prepare_program(const Selection& selection,
                                                    std::uint32_t home) {
  std::string cache_key = std::to_string(home) + ':';
  for (std::size_t index = 0; index < selection.size() && cache_key.size() <= kMaxCachedProgramSize;
       ++index) {
    cache_key.append(selection[index].get_template().encoding)
        .push_back(selection[index].is_new() ? 'n' : 'v');
  }
  auto& cache = cluster_.program_cache;
  if (const auto entry = cache.find(cache_key); entry != cache.end()) {
    return entry->second;
  }
  Program program;
  std::uint32_t parameter_count = 0;
  for (const SelectedStep& selected : selection) {
    selected.get_template().append_to_program(program, parameter_count);
    parameter_count += selected.get_template().slots.size();
    if (!selected.is_new()) {
      program.operations.back().expected_result = parameter(parameter_count++);
    }
    program.home_operation = home;
  }
  PreparedTransaction prepared(program);
  if (cache.size() >= kMaxCachedProgramCount) {
    cache.clear();
  }
  if (cache_key.size() <= kMaxCachedProgramSize) {
    cache.emplace(std::move(cache_key), prepared);
  }
  return prepared;
}

SqlTransaction::Evaluation SqlTransaction::submit_steps(Selection selection, Mode mode,
                                                        TransactionOptions options) {
  const PreparedTransaction program =
      selection.empty() ? PreparedTransaction()
                        : prepare_program(selection, choose_home(selection, mode));
  std::vector<ValueView> parameters;
  bool has_write = id_.has_value();
  for (const SelectedStep& selected : selection) {
    const std::vector<Value>& values =
        selected.uses_probe ? selected.step->probe_values : selected.step->values;
    parameters.insert(parameters.end(), values.begin(), values.end());
    if (!selected.is_new()) {
      parameters.emplace_back(Bytes{selected.step->fingerprint});
    }
    has_write |= selected.step->is_write();
  }
  const bool is_commit = has_write && mode == Mode::kCommit;
  options.waits_for_durability = is_commit && waits_for_durability_;
  options.id = is_commit ? id_ : std::nullopt;
  options.is_dry_run = has_write && !is_commit;
  while (true) {
    task_.check_interrupts();
    for (const SelectedStep& selected : selection) {
      cluster_.schema.check_current(*selected.step->table);
    }
    options.timeout = task_.get_remaining_time();
    options.schema_version = cluster_.schema.get_version();
    // Cancelling a commit would only turn its outcome into an unknown one.
    auto result = task_.wait_for_callback<TransactionResult>(
        [&](auto callback) {
          cluster_.client.execute_async(program, parameters, options, std::move(callback));
        },
        SessionTask::Interruptible{!is_commit});
    if (is_commit && result.is_ok()) {
      commit_epoch_ = result.get_epoch();
    }
    if (result.get_code() != ErrorCode::kSchemaChanged) {
      return {std::move(selection), std::move(result)};
    }
    cluster_.refresh_schema(task_);
    if (cluster_.schema.get_version() == options.schema_version) {
      return {std::move(selection), std::move(result)};
    }
  }
}

void SqlTransaction::check_result(const Evaluation& evaluation) {
  const auto& [selection, result] = evaluation;
  const std::uint32_t index = result.get_failed_operation().value_or(selection.size());
  // This step succeeded before, so only a concurrent transaction can have made it fail.
  if (index < selection.size() && !selection[index].is_new() &&
      result.get_code() != ErrorCode::kLimitExceeded) {
    SqlError error(sqlstate::kSerializationFailure,
                   "could not serialize access due to concurrent update");
    error.detail = result.get_status().get_message();
    throw std::move(error);
  }
  throw_if_failed(result.get_status(), result.get_id());
}

void throw_if_failed(const Status& status, const std::optional<TransactionId>& id) {
  const ErrorCode code = status.get_code();
  if (id && (code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kResultsDiscarded)) {
    SqlError error(sqlstate::kTransactionResolutionUnknown,
                   "the outcome of transaction {} is unknown: {}", *id, status.get_message());
    error.detail = tessdb::to_string(*id);
    throw std::move(error).with_hint(fmt::format("Run SELECT tessdb_outcome('{}').", *id));
  }
  throw_if_error(status);
}

}  // namespace tessdb::gateway
