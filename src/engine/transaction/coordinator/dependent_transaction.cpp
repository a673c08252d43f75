#include "engine/transaction/coordinator/dependent_transaction.h"

#include "engine/program/program_errors.h"
#include "engine/transaction/coordinator/transaction_plan.h"

namespace tessdb {

bool DependentTransaction::begin_attempt() {
  round_count_ = 0;
  has_predicted_branch_ = false;
  return admit_schema_version();
}

// The limits of the largest class apply to a whole dependent transaction, but to each partition of
// a planned one. That would lock the remote rows of a read, so it is a read's last resort.
bool DependentTransaction::raise_budget() {
  const bool has_unlocked_reads = !is_write() && round_count_ > 0;
  if (is_plannable() ? get_request_class() >=
                           (has_unlocked_reads ? RequestClass::kLarge : RequestClass::kMedium)
                     : get_request_class() >= RequestClass::kMedium &&
                           can_broadcast(get_request(), primary_)) {
    request_plan();
    return true;
  }
  return RunningTransaction::raise_budget();
}

// The repeated execution and round do not count, because an overload must not exceed a limit.
void DependentTransaction::prepare_refetch() {
  WorkAmount& used_work = get_attempt().get_totals().used_work;
  used_work = used_work - execution_work_;
  TESSDB_CHECK(round_count_ > 0);
  --round_count_;
}

bool DependentTransaction::execute_program(PartitionId local_partition) {
  if (!admit_at_home()) {
    return false;
  }
  if (!has_schema_version(get_fields().schema_version)) {
    retry_attempt();
    return false;
  }
  Attempt::Totals& totals = get_attempt().get_totals();
  if (totals.failure.is_set()) {
    return accept_failure();
  }
  LocalWork work{local_partition, nullptr, get_fields().read_set, totals.results.get_view()};
  work.budget = get_budget() - WorkAmount{totals.used_work.step_count, totals.used_work.row_count};
  if (const Status status = bind_program(work); !status.is_ok()) {
    refuse_unbound_request(status);
    return false;
  }
  if (const std::optional<Lock> lock = evaluate_work(work)) {
    const bool will_lock =
        get_fields().identity && lacks_rows() &&
        (get_fields().decider || environment_.evaluator.get_output().home_partition != primary_.id);
    wait_for_key(lock->key_hash, will_lock && lock->is_exclusive,
                 environment_.evaluator.list_dependent_ranges(primary_.id),
                 environment_.evaluator.list_dependent_locks(primary_.id, is_write()));
    return false;
  }
  if (environment_.evaluator.get_output().has_stale_hint && handle_stale_hint()) {
    return false;
  }
  const ExecutionOutput& output = environment_.evaluator.get_output();
  if (is_write() ? !environment_.evaluator.get_failure().is_set() &&
                       !admit_writes(output.write_set.get_view())
                 : get_fields().flags.lease.mode != LeaseMode::kNone &&
                       !lease_home_reads(output.accesses)) {
    return false;
  }
  // An execution that waits for a lock does not count, because contention must not exceed a limit.
  execution_work_ = output.used_work;
  totals.used_work += execution_work_;
  if (is_budget_exhausted()) [[unlikely]] {
    if (raise_budget()) {
      return false;
    }
    totals.failure = describe_exhausted_budget();
    return accept_failure();
  }
  if (lacks_rows() && round_count_ >= kMaxFetchRoundCount) {
    totals.failure = {make_limit_error("number of rounds that fetch rows from other partitions",
                                       round_count_ + 1, kMaxFetchRoundCount)};
    return accept_failure();
  }
  return true;
}

std::optional<Lock> DependentTransaction::evaluate_work(LocalWork& work) {
  WorkEvaluator& evaluator = environment_.evaluator;
  const auto evaluate = [&](bool predicts_branches) {
    work.predicts_branches = predicts_branches;
    return evaluator.evaluate_dependent(primary_.state, environment_.topology, work, is_write());
  };
  work.checks_unique_keys = checks_unique_keys();
  work.is_migration = is_migration();
  work.slice_owner = get_fields().flags.slice_owner;
  work.takes_leases = get_fields().flags.lease.mode != LeaseMode::kNone;
  work.lock_holder = find_home_lock_holder();
  const std::optional<Lock> lock = evaluate(predicts_branches_);
  if (!predicts_branches_ || !evaluator.get_output().has_predicted_branch) {
    return lock;
  }
  has_predicted_branch_ = true;
  const auto is_offline = [&](const RowAccess& access) {
    return environment_.is_offline(access.partition);
  };
  return std::ranges::any_of(evaluator.get_output().missing_accesses, is_offline) ? evaluate(false)
                                                                                  : lock;
}

bool DependentTransaction::accept_failure() {
  if ((is_plannable() || has_dropped_plan()) &&
      get_attempt().get_totals().failure.status.get_code() == ErrorCode::kLimitExceeded) {
    is_plannable() ? request_plan() : refuse_stale_hint();
    return false;
  }
  if (has_predicted_branch_) {
    predicts_branches_ = false;
    // With a larger budget, the initiator of a handoff runs the next attempt itself.
    if (!get_request().get_delegated_identity() || !raise_budget()) {
      retry_attempt();
    }
    return false;
  }
  return true;
}

WorkAmount DependentTransaction::get_remaining_budget() const {
  const Attempt::Totals& totals = get_attempt().get_totals();
  WorkAmount budget = get_budget();
  budget.byte_count = std::min<std::uint32_t>(budget.byte_count, kMaxResultsSize);
  return budget - WorkAmount{totals.used_work.step_count, totals.used_work.row_count,
                             static_cast<std::uint32_t>(totals.results.size())};
}

bool DependentTransaction::is_budget_exhausted() const {
  if (!lacks_rows()) {
    return environment_.evaluator.exceeds_budget();
  }
  const WorkAmount remaining = get_remaining_budget();
  // The next execution repeats the steps of the last one, so a fetch would be wasted.
  if (get_request_class() != RequestClass::kLarge &&
      remaining.step_count < environment_.evaluator.get_output().used_work.step_count) {
    return true;
  }
  return remaining.step_count == 0 || remaining.row_count == 0 || remaining.byte_count == 0;
}

Failure DependentTransaction::describe_exhausted_budget() const {
  if (!lacks_rows()) {
    return environment_.evaluator.get_failure();
  }
  const WorkAmount remaining = get_remaining_budget();
  return {remaining.step_count == 0  ? make_total_step_error()
          : remaining.row_count == 0 ? make_total_row_error()
                                     : make_total_size_error()};
}

WorkAmount DependentTransaction::compute_fetch_budget(std::size_t partition_count) const {
  WorkAmount budget = get_remaining_budget();
  if (get_request_class() != RequestClass::kLarge) [[likely]] {
    return compute_share(budget, partition_count);
  }
  // Some of the fetched rows will not be needed, so half of the bytes remain for later rounds.
  constexpr std::uint32_t kMinRoundBytes = kMaxResultsSize / 8;
  if (partition_count > 1 && budget.byte_count > kMinRoundBytes) {
    budget.byte_count = std::max(budget.byte_count / 2, kMinRoundBytes);
  }
  return budget / partition_count;
}

Status DependentTransaction::bind_program(LocalWork& work) {
  TESSDB_RETURN_IF_ERROR(check_read_set(get_fields().read_set, environment_.topology));
  work.program = get_request().get_binding();
  if (work.program != nullptr) {
    return {};
  }
  InternedProgram& program = get_request().get_program();
  if (program.encoded.empty()) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(environment_.programs.compile(program, primary_.state.get_catalog()));
  work.program = &environment_.scratch.bound_program;
  if (get_fields().hints.empty() && program.compiled->unique_key_operations.empty() &&
      !program.compiled->is_scan && !program.compiled->requires_dry_run &&
      (is_write() || program.compiled->is_read_only)) {
    return environment_.scratch.bound_program.bind_without_routes(*program.compiled,
                                                                  get_fields().parameters.bytes);
  }
  return bind_execute_request(get_fields(), *program.compiled, environment_.topology,
                              environment_.scratch.bound_program);
}

bool DependentTransaction::lacks_rows() const {
  return !get_attempt().get_totals().failure.is_set() &&
         !environment_.evaluator.get_output().missing_accesses.empty();
}

std::optional<std::span<const AccessBatch::Part>> DependentTransaction::fetch_rows(
    std::span<const RowAccess> accesses, StepKind kind, bool confirms_read) {
  const bool has_home_changed = track_progress();
  if (needs_home_locks_) [[unlikely]] {
    if (get_request().get_delegated_identity() && raise_budget()) {
      return std::nullopt;
    }
    if (!takes_locks(kind) && !is_write()) {
      retry_attempt();
      return std::nullopt;
    }
  }
  const std::span<const AccessBatch::Part> parts = environment_.scratch.access_batch.split_accesses(
      accesses, [&](const RowAccess& access) { return access.partition != primary_.id; });
  if (!std::ranges::all_of(parts, [&](const auto& part) { return admit_step(part.partition); }) ||
      (kind == StepKind::kPrepare && may_be_contended() && !admit_prepares(parts))) {
    return std::nullopt;
  }
  // A change that preceded the locks can have led to other rows of the home.
  if (needs_home_locks_ && takes_locks(kind) &&
      (has_home_changed || find_home_lock_holder() == nullptr)) [[unlikely]] {
    lock_home_rows(kind);
  }
  for (const AccessBatch::Part& part : parts) {
    ParticipantRequest step = build_step(part.partition, kind, parts.size());
    step.budget = compute_fetch_budget(parts.size());
    step.returns_read_set = false;
    step.confirms_read = confirms_read;
    extend_step(step);
    step.accesses = environment_.scratch.access_batch.encode_accesses(part);
    get_attempt().send_step(step);
  }
  return parts;
}

bool DependentTransaction::track_progress() {
  constexpr std::uint32_t kMaxWastedRoundCount = 3;
  // New rows at the home can also make each execution go further than the last one.
  constexpr std::uint32_t kMaxUnlockedRoundCount = 16;
  const ExecutionOutput& output = environment_.evaluator.get_output();
  const RowVersion previous_version =
      std::exchange(round_version_, make_row_version(primary_.state.get_last_position()));
  const std::ptrdiff_t resolved_count =
      std::ssize(output.accesses) - std::ssize(output.missing_accesses);
  if (round_count_++ == 0) [[likely]] {
    resolved_access_count_ = resolved_count;
    return false;
  }
  const bool has_home_changed = std::ranges::any_of(output.accesses, [&](const RowAccess& access) {
    return access.partition == primary_.id && access.read.version > previous_version;
  });
  if (has_home_changed) {
    wasted_round_count_ += resolved_count <= resolved_access_count_ ? 1 : 0;
    needs_home_locks_ |=
        wasted_round_count_ >= kMaxWastedRoundCount || round_count_ > kMaxUnlockedRoundCount;
  }
  resolved_access_count_ = std::max(resolved_access_count_, resolved_count);
  return has_home_changed;
}

void DependentTransaction::lock_home_rows(StepKind kind) {
  Buffer ranges;
  for (const RowAccess& access : environment_.evaluator.get_output().accesses) {
    if (access.partition == primary_.id && access.read.is_range) {
      encode(ranges, access);
    }
  }
  environment_.count_event("home_lock_rounds_total",
                           "Rounds that locked the home's rows, because those kept changing");
  lock_home_keys(environment_.evaluator.list_dependent_locks(primary_.id, is_write()), kind, 2,
                 ranges.get_view());
}

bool DependentTransaction::admit_prepares(std::span<const AccessBatch::Part> parts) {
  LockList locks;
  for (const AccessBatch::Part& part : parts) {
    for (const RowAccess& access : part.accesses) {
      locks.push_back({access.read.key_hash, access.is_exclusive});
    }
  }
  return admit_locks(locks);
}

void DependentTransaction::restart_rounds() {
  Attempt::Totals& totals = get_attempt().get_totals();
  totals.results.clear();
  totals.used_work = {};
  round_count_ = 0;
}

void DependentTransaction::store_outcome() {
  Attempt::Totals& totals = get_attempt().get_totals();
  if (totals.failure.is_set()) {
    return;
  }
  TESSDB_CHECK(!lacks_rows(), "a prediction is not an outcome");
  const WorkEvaluator& evaluator = environment_.evaluator;
  totals.failure = evaluator.get_failure();
  if ((get_fields().flags & kReturnReadSetFlag) != 0) {
    evaluator.write_dependent_read_set(totals.read_set);
  }
  totals.results.clear();
  totals.results.append(evaluator.get_output().results.get_view());
}

bool DependentTransaction::handle_stale_hint() {
  if (accept_stale_hint()) {
    return false;
  }
  refuse_stale_hint();
  return true;
}

}  // namespace tessdb
