#include "gateway/sql_transaction.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxTransactionBytes = 16 * kMiB;
constexpr std::size_t kMaxCachedProgramSize = 16 * kKiB;
constexpr std::size_t kMaxCachedProgramCount = 1024;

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
  // A successful INSERT reveals nothing, so it need not be consistent with earlier results. This
  // keeps a transaction of many inserts linear.
  Coverage coverage = mode == Mode::kCommit ? Coverage::kAllSteps : Coverage::kDependencies;
  for (Step& step : steps) {
    coverage = step.is_observation ? std::max(coverage, Coverage::kObservations) : coverage;
    byte_count_ += step.get_byte_count();
    steps_.push_back(std::move(step));
  }
  check_size(steps_.size(), byte_count_);
  Selection selection = select_steps(coverage);
  TransactionResult result = submit_steps(selection, mode);
  if (result.get_failed_operation() && coverage == Coverage::kDependencies) {
    selection = select_steps(Coverage::kObservations);
    result = submit_steps(selection, mode);
  }
  check_result(selection, result);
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
  // The last statement of a read-only transaction has validated all of its results.
  if (commit_epoch_ ||
      (!id_ && std::none_of(steps_.begin(), steps_.end(), std::mem_fn(&Step::is_write)))) {
    return;
  }
  const Selection selection = select_steps(Coverage::kAllSteps);
  const TransactionResult result = submit_steps(selection, Mode::kCommit);
  if (result.get_code() != ErrorCode::kResultsDiscarded) {
    check_result(selection, result);
  }
}

void SqlTransaction::discard_steps() {
  steps_.clear();
  byte_count_ = 0;
}

TransactionId SqlTransaction::get_or_create_id() {
  if (!id_) {
    id_ = cluster_.call_client<TransactionId>(task_, &AsyncClient::create_transaction_id_async,
                                              PreparedTransaction(), Parameters());
  }
  return *id_;
}

bool SqlTransaction::has_added_unique_entries(const SqlTable& table) const {
  return std::any_of(steps_.begin(), steps_.end(), [&](const Step& step) {
    return step.adds_unique_entries && step.table->get_name() == table.get_name();
  });
}

std::vector<PrimaryKey> SqlTransaction::list_written_keys(const Footprints& footprints) const {
  std::vector<PrimaryKey> keys;
  for (const Step& step : steps_) {
    if (std::find_first_of(step.provided.begin(), step.provided.end(), footprints.begin(),
                           footprints.end()) != step.provided.end()) {
      keys.insert(keys.end(), step.written_keys.begin(), step.written_keys.end());
    }
  }
  return keys;
}

void SqlTransaction::check_size(std::size_t step_count, std::size_t byte_count) {
  if (step_count > kMaxOperationCount || byte_count > kMaxTransactionBytes) {
    throw_if_error({ErrorCode::kLimitExceeded,
                    fmt::format("the transaction exceeds {} rows or keys, or {} bytes",
                                kMaxOperationCount, kMaxTransactionBytes)});
  }
}

SqlTransaction::Selection SqlTransaction::select_steps(Coverage coverage) {
  Selection selection;
  boost::unordered_flat_set<Footprint> needed;
  const auto is_needed = [&](Footprint footprint) { return needed.contains(footprint); };
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    if (coverage == Coverage::kAllSteps) {
      selection.push_back({&*step});
      continue;
    }
    const bool is_required = step->fingerprint.empty() ||
                             std::any_of(step->provided.begin(), step->provided.end(), is_needed);
    if (is_required || (step->is_observation && coverage == Coverage::kObservations)) {
      selection.push_back({&*step, !is_required && step->probe != nullptr});
      needed.insert(step->needed.begin(), step->needed.end());
    }
  }
  std::reverse(selection.begin(), selection.end());
  std::stable_partition(selection.begin(), selection.end(), [](const SelectedStep& selected) {
    return selected.step->precedes_writes;
  });
  return selection;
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

TransactionResult SqlTransaction::submit_steps(const Selection& selection, Mode mode) {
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
  TransactionOptions options{.waits_for_durability = is_commit && waits_for_durability_,
                             .id = is_commit ? id_ : std::nullopt};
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
    if (is_commit && (result.is_ok() || result.get_code() == ErrorCode::kResultsDiscarded)) {
      commit_epoch_ = result.get_epoch();
    }
    if (result.get_code() != ErrorCode::kSchemaChanged) {
      return result;
    }
    cluster_.refresh_schema(task_);
    if (cluster_.schema.get_version() == options.schema_version) {
      return result;
    }
  }
}

void SqlTransaction::check_result(const Selection& selection, const TransactionResult& result) {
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
