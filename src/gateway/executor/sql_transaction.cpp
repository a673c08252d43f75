#include "gateway/executor/sql_transaction.h"

#include <absl/strings/match.h>

#include "client/schema_changer.h"
#include "engine/program/program_errors.h"
#include "gateway/executor/covering_reads.h"
#include "gateway/executor/unordered_reads.h"
#include "gateway/runtime/reply_reservation.h"
#include "io/poller.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxCachedProgramSize = 16 * kKiB;
constexpr std::size_t kMaxCachedProgramCount = 1024;
// Up to this many observations cost less to repeat than the second round trip of a snapshot miss.
constexpr std::size_t kMaxRepeatedObservationCount = 16;
// Requests that validate more steps lock rows in most partitions. Many of them at once abort each
// other until they time out, so they wait in a few queues, which are locks with the lowest keys.
constexpr std::ptrdiff_t kMaxUnqueuedValidationCount = 64;
constexpr std::uint64_t kWideRequestQueueCount = 4;
constexpr std::size_t kMaxLeasedRowCount = 16;  // Each takes a request.
constexpr std::size_t kMaxTriedLeaseCount = 1024;
constexpr std::size_t kMaxLargeReplyBytes = kMaxRemoteResultsSize + kMaxResultsSize;

// Unlike the other limits, these concern one row and not the whole request.
bool exceeds_row_limit(const TransactionResult& result) {
  constexpr std::array kQuantities = {" row size is ", " key size is ",
                                      " size of a concatenation is "};
  return result.get_code() == ErrorCode::kLimitExceeded &&
         std::ranges::any_of(kQuantities, [&](const char* quantity) {
           return absl::StrContains(result.get_status().get_message(), quantity);
         });
}

// Returns true if the request may succeed with TransactionOptions::allows_large_results.
bool exceeds_remote_results_limit(const TransactionResult& result) {
  return result.get_code() == ErrorCode::kLimitExceeded &&
         result.get_status().get_message().starts_with(kRemoteResultsErrorPrefix);
}

// Returns true if a new step has failed in a way that can depend on stored rows.
bool is_revealing_error(const Selection& selection, const TransactionResult& result) {
  const std::uint32_t index = result.get_failed_operation().value_or(selection.size());
  if (index >= selection.size() || !selection[index].is_new()) {
    return false;
  }
  using enum ErrorCode;
  constexpr std::array kValueErrors = {kNullViolation, kCheckViolation, kOverflow, kDivisionByZero,
                                       kTypeMismatch};
  return result.get_code() == kDuplicateKey ||
         (selection[index].step->is_observation &&
          (std::ranges::count(kValueErrors, result.get_code()) > 0 || exceeds_row_limit(result)));
}

// The reply to a commit cannot be refused, whereas that to a dry run needs only its actual size.
bool lacks_reply_memory(const std::vector<Step>& steps) {
  std::size_t byte_count = 0;
  for (const Step& step : steps) {
    byte_count += step.is_write() ? step.compute_max_result_size() : 0;
  }
  return !can_reserve_reply(std::min(byte_count, kMaxResultsSize));
}

// Sets Step::group_end_offset.
void link_unique_updates(std::span<Step> steps) {
  while (!steps.empty() && !steps.back().updates_unique_columns) {
    steps = steps.first(steps.size() - 1);
  }
  for (Step& step : steps) {
    step.group_end_offset = &steps.back() - &step;
  }
}

}  // namespace

SqlTransaction::SqlTransaction(ClusterContext& cluster, SessionTask& task,
                               TransactionLeases* leases)
    : cluster_(cluster),
      task_(task),
      leases_(leases),
      start_time_(cluster.client.get_cluster_time()),
      row_locks_(cluster.row_locks, RowLockTable::Mode::kExclusive, task) {}

SqlTransaction::~SqlTransaction() {
  release_leases();
  if (id_ && !commit_epoch_) {
    cluster_.client.get_outcome_async(*id_, [](const OutcomeResult& /*outcome*/) {});
  }
}

void SqlTransaction::throw_repeated_access() {
  throw RowVisibilityError(
      "access to rows that a WITH query or another part of the same statement may have written");
}

bool SqlTransaction::execute_steps(std::vector<Step> steps, Mode mode, ResultVisitor visit) {
  if (steps.empty()) {
    return true;
  }
  if (slices_) {
    slices_->check_usable();
  }
  if (is_empty()) {
    steps_.reserve_steps(steps.size());
  }
  const std::size_t first_index = steps_.size();
  const bool can_release_claims = request_released_values(steps);
  mode = can_release_claims || slices_ || (mode == Mode::kCommit && lacks_reply_memory(steps))
             ? Mode::kDryRun
             : mode;
  link_unique_updates(steps);
  const bool leases_row = leases_ != nullptr && steps[0].lease_mode == LeaseMode::kExclusive;
  const bool has_new_lock = mode == Mode::kDryRun && take_write_locks(steps);
  for (Step& step : steps) {
    if (steps_.depends_on_other_writer(step, statement_begin_.step_count,
                                       query_begin_.step_count) ||
        (hidden_begin_.step_count < hidden_end_.step_count &&
         steps_.get_dependencies().has_dependency(step, hidden_begin_.step_count,
                                                  hidden_end_.step_count))) {
      throw_repeated_access();
    }
    // The commit would apply both without a common check.
    TESSDB_CHECK(!step.is_write() || !slices_ || !slices_->has_written(*step.table),
                 "table {} is written by a step and by slices", step.table->get_name());
    steps_.add_step(std::move(step));
  }
  steps_.check_size();
  are_slices_validated_ = false;
  const Evaluation evaluation = mode == Mode::kCommit
                                    ? submit_steps(steps_.select_all_steps(), mode)
                                : leases_row ? evaluate_leasing_read()
                                             : order_large_read(evaluate_new_steps(first_index));
  if (can_outlive_error_ && is_revealing_error(evaluation.selection, evaluation.result)) {
    throw_validated_error(evaluation, first_index);
  }
  check_result(evaluation, has_new_lock);
  if (!evaluation.result.has_results()) {
    return false;
  }
  record_results(evaluation, mode, visit);
  if (can_release_claims) {
    validate_released_claims(first_index);
  } else if (mode == Mode::kDryRun) {
    replace_unordered_read(steps_, evaluation.result[evaluation.result.size() - 1]);
  }
  return true;
}

void SqlTransaction::record_results(const Evaluation& evaluation, Mode mode, ResultVisitor visit) {
  const auto& [selection, result] = evaluation;
  for (std::size_t index = 0; index < selection.size(); ++index) {
    if (selection[index].is_new()) {
      if (mode == Mode::kDryRun) {
        steps_.record_result(*selection[index].step, result[index]);
        mark_written_row(*selection[index].step);
      }
      visit(result[index]);
    }
  }
}

TransactionResult SqlTransaction::execute_request(Request request, Mode mode) {
  TransactionResult result = submit_request(std::move(request), mode, {});
  if (result.is_ok() && !result.has_results()) {
    throw_results_discarded();
  }
  return result;
}

void SqlTransaction::add_executed_step(Step step, const OperationResult& result) {
  Step& added = steps_.add_step(std::move(step));
  steps_.record_result(added, result);
  mark_written_row(added);
}

bool SqlTransaction::needs_leases(std::span<const SqlTablePointer> tables) {
  if (leases_ == nullptr) {
    return false;
  }
  const TimePoint now = read_clock();
  leases_->begin_attempt(now);
  return std::ranges::any_of(tables, [&](const SqlTablePointer& table) {
    return leases_->is_contended(*table->definition, now);
  });
}

void SqlTransaction::throw_results_discarded() const {
  SqlError error(sqlstate::kTransactionResolutionUnknown,
                 "transaction {} committed, but its results are no longer stored",
                 *last_commit_id_);
  error.detail = tessdb::to_string(*last_commit_id_);
  throw std::move(error);
}

void SqlTransaction::commit() {
  if (commit_epoch_) {
    return;
  }
  check_explicit_locks();
  if (slices_) {
    return commit_with_slices();
  }
  // All results of a read-only transaction held at its last validation.
  if (!id_ && !steps_.get_dependencies().has_write()) {
    if (requires_explicit_locks_ && !lock_checks_.empty()) {
      check_result(submit_checked_steps({}, Mode::kDryRun));
    }
    if (waits_for_durability_ && needs_durable_reads_ && read_epoch_ != Epoch()) {
      cluster_.wait_until_durable(task_, std::exchange(read_epoch_, Epoch()));
    }
    return;
  }
  check_result(submit_checked_steps(steps_.select_all_steps(), Mode::kCommit));
}

std::optional<Epoch> SqlTransaction::commit_and_restart() {
  commit();
  const std::optional<Epoch> epoch = commit_epoch_;
  forget_commit();
  has_write_statement_ = false;
  return epoch;
}

void SqlTransaction::discard_program() {
  if (commit_epoch_) {
    task_.set_unreported_commit(previous_commit_id_);
  }
  forget_commit();
}

void SqlTransaction::forget_commit() {
  task_.resume_checks();
  statement_begin_ = {};
  discard_statement();
  id_.reset();
  has_used_id_ = false;
  commit_epoch_.reset();
}

bool SqlTransaction::lock_rows(const SqlTable& table, std::vector<ConflictKey> keys) {
  if (keys.empty()) {
    return false;
  }
  share_table_lock(table);
  return row_locks_.acquire_locks(std::move(keys));
}

bool SqlTransaction::try_lock_row(const SqlTablePointer& table, ConflictKey lock_key,
                                  PrimaryKey key) {
  share_table_lock(*table);
  if (is_written_by_other_session(lock_key) || !row_locks_.try_acquire_lock(lock_key)) {
    return false;
  }
  if (leases_ == nullptr || ++tried_lease_count_ > kMaxTriedLeaseCount) {
    return true;
  }
  const Status status = lease_row(CoveringReadFactory().make_version_read(table, std::move(key)),
                                  LeaseMode::kExclusiveIfFree);
  if (status.get_code() == ErrorCode::kConflict) {
    row_locks_.release_lock(lock_key);
    return false;
  }
  throw_if_error(status);
  return true;
}

void SqlTransaction::share_table_lock(const SqlTable& table) {
  const auto [entry, is_new] =
      table_locks_.try_emplace(get_table_conflict_key(*table.definition), cluster_.row_locks,
                               RowLockTable::Mode::kCommit, task_, RowLockTable::Scope::kTable);
  if (is_new) {
    // A waiting range write may depend on a session that waits for this one's rows.
    entry->second.acquire_locks({entry->first}, table_locks_.size() > 1);
  }
}

// A common order avoids deadlocks among single statements.
void SqlTransaction::lease_rows(const SqlTablePointer& table, std::vector<PrimaryKey> keys) {
  if (leases_ == nullptr || keys.size() > kMaxLeasedRowCount) {
    return;
  }
  CoveringReadFactory factory;
  std::map<std::string, Step> reads;
  for (PrimaryKey& key : keys) {
    const std::string encoded_key = encode_to_string(key);
    reads.emplace(encoded_key, factory.make_version_read(table, std::move(key)));
  }
  for (auto& [encoded_key, read] : reads) {
    throw_if_error(lease_row(std::move(read), LeaseMode::kExclusive));
  }
}

LeaseMode SqlTransaction::choose_lease_mode(const Selection& selection) {
  const TimePoint now = read_clock();
  leases_->begin_attempt(now);
  // The request would wait for the transaction's own slices.
  if (slices_ && std::ranges::any_of(selection, [&](const SelectedStep& selected) {
        return slices_->has_written(*selected.step->table);
      })) {
    return LeaseMode::kNone;
  }
  if (const std::optional<LeaseMode> mode = selection.empty() || !selection.back().is_new()
                                                ? std::nullopt
                                                : selection.back().step->lease_mode;
      mode &&
      (mode == LeaseMode::kNone || std::ranges::all_of(selection, [&](const SelectedStep& other) {
         return other.step->lock_key == selection.back().step->lock_key;
       }))) {
    return *mode;
  }
  return std::ranges::any_of(selection,
                             [&](const SelectedStep& selected) {
                               return leases_->is_contended(*selected.step->table->definition, now);
                             })
             ? LeaseMode::kShared
             : LeaseMode::kNone;
}

void SqlTransaction::release_leases() {
  if (leases_ != nullptr) {
    leases_->end_transaction(commit_epoch_.has_value(), read_clock());
  }
}

void SqlTransaction::confirm_tables() {
  if (has_unconfirmed_tables()) {
    cluster_.confirm_schema(task_);
    check_table_definitions();
    unconfirmed_tables_ = {};
  }
}

void SqlTransaction::check_table_definitions() const {
  for (const std::span<const SqlTablePointer> tables :
       {unconfirmed_tables_, std::span<const SqlTablePointer>(used_tables_)}) {
    for (const SqlTablePointer& table : tables) {
      cluster_.schema.check_current(*table);
    }
  }
}

// A new function or table must not fail the open transactions, so the two tables that stand for
// those belong only to a running statement.
void SqlTransaction::add_used_table(const SqlTablePointer& table) {
  if (table != cluster_.schema.get_object_table() && table != cluster_.schema.get_catalog_table() &&
      std::ranges::find(used_tables_, table) == used_tables_.end()) {
    used_tables_.push_back(table);
  }
}

void SqlTransaction::discard_reads(StepRange reads) {
  if (reads.end != steps_.size()) {
    return;
  }
  for (const Step& step : steps_.remove_steps(reads.begin)) {
    TESSDB_CHECK(!step.is_write(), "step {} is a write of table {}", step.index,
                 step.table->get_name());
  }
}

void SqlTransaction::discard_statement() {
  if (slices_) {
    discard_statement_slices();
  }
  steps_.remove_steps(statement_begin_.step_count);
  used_tables_.resize(statement_begin_.used_table_count);
  write_targets_.resize(outer_target_count_);
  query_begin_ = statement_begin_;
  if (is_empty()) {
    snapshot_ = {};
    if (leases_ != nullptr) {
      leases_->restart_attempt();
    }
  }
}

void SqlTransaction::restart() {
  steps_.remove_steps(0);
  used_tables_.clear();
  snapshot_ = {};
  statement_begin_ = query_begin_ = hidden_begin_ = hidden_end_ = {};
}

void SqlTransaction::discard_unexecuted_steps() {
  for (Step& step : steps_.remove_steps(std::min(statement_begin_.step_count, steps_.size()))) {
    if (!step.fingerprint.empty()) {
      steps_.add_step(std::move(step));
    }
  }
}

TransactionId SqlTransaction::get_or_create_id() {
  if (!id_) {
    id_ = cluster_.call_client<TransactionId>(
        task_, &AsyncClient::create_owned_transaction_id_async, task_.get_id_owner());
  }
  return *id_;
}

SqlTransaction::Evaluation SqlTransaction::evaluate_new_steps(std::size_t first_index) {
  Selection selection =
      first_index > kMaxRepeatedObservationCount ? steps_.select_new_steps() : Selection();
  // A range has no version to compare with the snapshot.
  if (selection.empty() || std::ranges::any_of(selection, &Step::is_range, &SelectedStep::step)) {
    are_steps_validated_ = true;
    return submit_steps(steps_.select_observations(), Mode::kDryRun);
  }
  Evaluation partial =
      submit_steps(std::move(selection), Mode::kDryRun, {.returns_read_set = true});
  const TransactionResult& result = partial.result;
  if (can_outlive_error_ && is_revealing_error(partial.selection, result)) {
    return partial;  // The reads that replace the failed step are checked instead.
  }
  if (result.is_ok() ? snapshot_.contains(result) : !result.get_failed_operation()) {
    return partial;
  }
  are_steps_validated_ = true;
  Evaluation complete = submit_steps(steps_.select_observations(), Mode::kDryRun);
  if (result.is_ok() && complete.result.is_ok()) {
    snapshot_.advance_to(result);
  }
  return complete;
}

SqlTransaction::Evaluation SqlTransaction::order_large_read(Evaluation unordered) {
  const TransactionResult& result = unordered.result;
  if (!result.has_results() || !is_large_unordered_read(steps_, result[result.size() - 1])) {
    return unordered;
  }
  Step& step = *unordered.selection.back().step;
  TemplatePointer unordered_operation = std::exchange(step.operation, make_ordered_template(step));
  Evaluation ordered = evaluate_new_steps(step.index);
  if (ordered.result.is_ok()) {
    return ordered;
  }
  // It examines more rows, so it can exceed a limit or fail on a row that the statement omits.
  step.operation = std::move(unordered_operation);
  return unordered;
}

// The home's rows are never locked across the network, so a commit chooses the most contended key.
std::uint32_t SqlTransaction::choose_home(const Selection& selection, Mode mode) {
  std::uint32_t home = selection.size() - 1;
  // Every partition has a reference table, so its read must not involve another one.
  while (home > 0 && selection[home].step->table->get_schema().is_reference) {
    --home;
  }
  std::uint16_t highest_frequency = 0;
  for (std::uint32_t index = 0; index < selection.size() && mode == Mode::kCommit; ++index) {
    const Step& step = *selection[index].step;
    const std::uint16_t frequency =
        step.is_write() ? cluster_.write_frequencies.record_key(step.partition_key) : 0;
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
  const OperationTemplate* previous = nullptr;
  for (std::size_t index = 0; index < selection.size() && cache_key.size() <= kMaxCachedProgramSize;
       ++index) {
    const OperationTemplate* operation = &selection[index].get_template();
    // A capital letter repeats the previous operation.
    const bool is_repeated = std::exchange(previous, operation) == operation;
    cache_key.push_back((selection[index].is_new() ? "nN" : "vV")[is_repeated ? 1 : 0]);
    cache_key.append(is_repeated ? std::string_view() : operation->encoding);
  }
  auto& cache = cluster_.program_cache;
  if (const auto entry = cache.find(cache_key); entry != cache.end()) {
    return entry->second;
  }
  Program program;
  std::uint32_t parameter_count = 0;
  for (const SelectedStep& selected : selection) {
    selected.get_template().append_to_program(program, parameter_count);
    parameter_count += selected.get_template().arguments.size();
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
  Request request{selection.empty() ? PreparedTransaction()
                                    : prepare_program(selection, choose_home(selection, mode))};
  for (const SelectedStep& selected : selection) {
    const Step& step = *selected.step;
    request.parameters.insert(request.parameters.end(), step.values.begin(),
                              step.values.begin() + std::ssize(selected.get_template().arguments));
    if (!selected.is_new()) {
      request.parameters.emplace_back(Bytes{step.fingerprint});
    }
    if (request.tables.empty() || request.tables.back() != step.table.get()) {
      request.tables.push_back(step.table.get());
    }
    request.has_write |= step.is_write();
    request.is_bounded |=
        get_statement_size() == StatementSize::kBounded && selected.is_new() &&
        (step.is_range() || step.operation->operation.key.kind == KeyKind::kPrefix);
    const std::size_t result_size = step.compute_max_result_size();
    request.max_reply_bytes = std::min(request.max_reply_bytes + result_size, kMaxResultsSize);
    request.returns_new_values |= selected.is_new() && result_size > 0;
    if (step.is_write() && mode == Mode::kCommit) {
      step.is_range()
          ? request.written_tables.push_back(get_table_conflict_key(*step.table->definition))
          : request.written_keys.push_back(step.lock_key);
    }
  }
  request.is_wide =
      std::ranges::count(selection, false, &SelectedStep::is_new) > kMaxUnqueuedValidationCount;
  if (leases_ != nullptr && mode == Mode::kDryRun) {
    request.lease_mode = choose_lease_mode(selection);
    // It names the partitions to release. A range has all, and a read set would limit its size.
    options.returns_read_set |=
        request.lease_mode != LeaseMode::kNone && !request.is_wide &&
        std::ranges::none_of(selection, &Step::is_range, &SelectedStep::step);
  }
  TransactionResult result = submit_request(std::move(request), mode, options);
  return {std::move(selection), std::move(result)};
}

TransactionResult SqlTransaction::submit_request(Request request, Mode mode,
                                                 TransactionOptions options) {
  const bool has_write = request.has_write || id_;
  const bool is_commit = has_write && mode == Mode::kCommit;
  RowLockSet range_locks(cluster_.row_locks, RowLockTable::Mode::kExclusive, task_,
                         RowLockTable::Scope::kTable);
  for (const ConflictKey table : request.written_tables) {
    table_locks_.erase(table);
    cluster_.row_locks.wait_for_current_holders(table, task_);
  }
  range_locks.acquire_locks(std::move(request.written_tables));
  RowLockSet commit_locks(cluster_.row_locks, RowLockTable::Mode::kCommit, task_);
  // The holders of this lock and the next may be waiting for this transaction's leases.
  if (leases_ == nullptr || !leases_->has_shared_leases()) {
    commit_locks.acquire_locks_together(std::move(request.written_keys));
  }
  // Taken last, so that its owner waits for no other lock of the gateway.
  RowLockSet admission(cluster_.row_locks, RowLockTable::Mode::kExclusive, task_,
                       RowLockTable::Scope::kQueue);
  if (request.is_wide && (leases_ == nullptr || !leases_->has_leases())) {
    admission.acquire_locks({cluster_.wide_request_count++ % kWideRequestQueueCount});
  }
  std::optional<ReplyReservation> reservation(std::in_place, request.max_reply_bytes,
                                              !is_commit || !request.returns_new_values, task_);
  options.allows_large_results = false;
  options.waits_for_durability = is_commit && waits_for_durability_;
  options.id = is_commit ? id_ : std::nullopt;
  options.id_owner = task_.get_id_owner();
  options.is_dry_run = has_write && !is_commit;
  TimePoint first_refusal_time = kNever;
  while (true) {
    task_.check_interrupts();
    if (is_commit) {
      task_.check_access();
    }
    for (const SqlTable* table : request.tables) {
      cluster_.schema.check_current(*table);
    }
    check_table_definitions();
    options.timeout = task_.get_remaining_time();
    options.schema_version = cluster_.schema.get_version();
    // Cancelling a commit would only turn its outcome into an unknown one.
    auto result = task_.wait_for_callback<TransactionResult>(
        [&](auto callback) {
          auto check_reply = [is_commit,
                              callback = std::move(callback)](const TransactionResult& reply) {
            const Status status = is_commit ? Status() : check_reply_memory(reply);
            status.is_ok() ? callback(reply) : callback(TransactionResult(status));
          };
          if (slices_ && is_commit) {
            slices_->get_transaction().commit(request.program, request.parameters, options,
                                              std::move(check_reply));
          } else if (leases_ != nullptr) {
            leases_->execute_async(request.program, request.parameters, options, request.lease_mode,
                                   read_clock(), {.is_bounded = request.is_bounded},
                                   std::move(check_reply));
          } else {
            cluster_.client.execute_async(request.program, request.parameters, options,
                                          std::move(check_reply));
          }
        },
        SessionTask::Interruptible{!is_commit});
    if (leases_ != nullptr) {
      leases_->record_result(result, read_clock());
    }
    if (is_commit && result.is_ok()) {
      commit_epoch_ = result.get_epoch();
      release_leases();
      last_commit_id_ = result.get_id();
      previous_commit_id_ = task_.get_unreported_commit();
      task_.set_unreported_commit(last_commit_id_);
      task_.suspend_checks();
    }
    read_epoch_ = std::max(read_epoch_, result.get_epoch());
    if (!options.allows_large_results && exceeds_remote_results_limit(result) &&
        can_reserve_reply(kMaxLargeReplyBytes)) {
      reservation.emplace(kMaxLargeReplyBytes, true, task_);
      options.allows_large_results = true;
      continue;
    }
    if (result.get_code() != ErrorCode::kSchemaChanged) {
      has_used_id_ |= options.id && result.get_status().get_message() != kUnboundedRequestMessage;
      if (result.is_ok() || result.get_failed_operation()) {
        unconfirmed_tables_ = {};
      }
      return result;
    }
    first_refusal_time = std::min(first_refusal_time, read_clock());
    SchemaChanger::delay_schema_changes(cluster_.client, read_clock() - first_refusal_time);
    cluster_.refresh_schema(task_);
    if (cluster_.schema.get_version() == options.schema_version) {
      return result;
    }
  }
}

void SqlTransaction::check_result(const Evaluation& evaluation, bool follows_new_lock) {
  const auto& [selection, result] = evaluation;
  const std::uint32_t index = result.get_failed_operation().value_or(selection.size());
  // This step succeeded before, so only a concurrent transaction can have made it fail.
  if (index < selection.size() && !selection[index].is_new() &&
      (result.get_code() != ErrorCode::kLimitExceeded || exceeds_row_limit(result))) {
    has_client_statement_conflict_ = selection[index].step->index >= client_statement_index_;
    if (leases_ != nullptr && !(follows_new_lock && has_client_statement_conflict_)) {
      const Table& table = *selection[index].step->table->definition;
      leases_->record_conflict(table, has_written(table), read_clock());
    }
    const StatementConflict conflict(result.get_status().get_message());
    if (selection[index].step->index >= statement_begin_.step_count) {
      throw StatementConflict(conflict);
    }
    throw SqlError(conflict);
  }
  if (index < selection.size() && selection[index].step->deferred_error &&
      result.get_code() == ErrorCode::kDivisionByZero) {
    throw SqlError(selection[index].step->deferred_error->error);
  }
  throw_if_failed(result.get_status(), result.get_id());
}

void throw_if_failed(const Status& status, const std::optional<TransactionId>& id) {
  if (id && status.get_code() == ErrorCode::kOutcomeUnknown) {
    SqlError error(sqlstate::kTransactionResolutionUnknown,
                   "the outcome of transaction {} is unknown: {}", *id, status.get_message());
    error.detail = tessdb::to_string(*id);
    throw std::move(error).with_hint(fmt::format("Run SELECT tessdb_outcome('{}').", *id));
  }
  throw_if_error(status);
}

}  // namespace tessdb::gateway
