#include "engine/transaction/coordinator/planned_transaction.h"

#include "engine/storage/row_memory.h"
#include "engine/transaction/coordinator/broadcast_results.h"
#include "engine/transaction/participant/participant.h"
#include "engine/transaction/worker_memory.h"

namespace tessdb {
namespace {

// The copies of the request for the participants may take this many times the budget's bytes.
constexpr std::size_t kRequestCopyFactor = 4;
constexpr std::size_t kUnevenParallelStepCount = 2;
constexpr std::size_t kMinWideAccessCount = 64;

// Returns true if `failure` may only mean that the results of a participant are missing. One that
// fails returns those before its failure, but after an exceeded limit later rounds are not sent.
bool may_lack_imported_result(const Failure& failure) {
  const ErrorCode code = failure.status.get_code();
  return code == ErrorCode::kAborted ||
         (failure.operation_index == kNoOperationIndex && code != ErrorCode::kConflict);
}

}  // namespace

bool PlannedTransaction::begin_attempt() {
  if (!admit_schema_version()) {
    return false;
  }
  if (const Status status = plan_.bind_request(primary_); !status.is_ok()) {
    refuse_unbound_request(status);
    return false;
  }
  const auto exceeds_class = [&](RequestClass request_class) {
    return get_request().get_payload().size() * plan_.get_participants().size() >
           kRequestCopyFactor * compute_budget(request_class, 0).byte_count;
  };
  if (exceeds_class(get_request_class()) && RunningTransaction::raise_budget()) [[unlikely]] {
    return false;
  }
  // Each participant binds all operations that it gets, and again after each wait for a lock. With
  // copies, the retries of many wide requests would take all the time of the workers.
  const bool is_costly_retry = get_retry_count() > 0 && plan_.get_participants().size() > 1 &&
                               plan_.count_accesses() >= kMinWideAccessCount;
  needs_retry_slot_ = is_costly_retry && get_fields().identity;
  if (exceeds_class(RequestClass::kSmall) || is_costly_retry) [[unlikely]] {
    plan_.split_request();
  }
  if (get_request_class() == RequestClass::kLarge && !get_fields().identity &&
      !plan_.is_broadcast()) [[unlikely]] {
    get_attempt().set_max_results_size(compute_max_results_size());
  }
  sent_participant_count_ = 0;
  has_merged_results_ = false;
  index_prediction_ = {};
  return std::ranges::all_of(plan_.get_participants(),
                             [&](PartitionId partition) { return admit_step(partition); });
}

// A node with a small share reserves only a part of kLargeRequestBytes, so results beyond
// kMaxResultsSize also need memory that rows could still take.
std::size_t PlannedTransaction::compute_max_results_size() const {
  constexpr std::size_t kCopyCount = 4;  // Votes, their totals, the reply queue, the send buffer.
  static_assert(kCopyCount * kMaxRemoteResultsSize <= kLargeRequestBytes);
  if ((get_fields().flags & kLimitResultsFlag) != 0) {
    return kMaxResultsSize;
  }
  const std::size_t free_bytes =
      std::max<std::int64_t>(primary_.state.get_store().get_memory().get_remaining_growth(), 0);
  return std::min(kMaxResultsSize + free_bytes / kCopyCount, kMaxRemoteResultsSize);
}

bool PlannedTransaction::run_stage() {
  if (may_be_contended() && !get_attempt().has_locking_steps() &&
      !admit_locks(plan_.list_remote_locks())) [[unlikely]] {
    return false;
  }
  if (std::exchange(needs_retry_slot_, false)) [[unlikely]] {
    const Lock slot{kFirstRetrySlotKey + environment_.random() % kRetrySlotCount, true};
    send_lock_step(std::min(primary_.id, plan_.get_participants().front()), {slot},
                   StepKind::kPrepare, 1);
    return has_lock_votes_ = true;
  }
  if (has_mispredicted_ && find_home_lock_holder() == nullptr) [[unlikely]] {
    lock_home_keys(collect_locks(plan_.get_local_work(), true), get_step_kind(), 1);
    return has_lock_votes_ = true;
  }
  if (std::exchange(has_lock_votes_, false)) [[unlikely]] {
    get_attempt().get_totals().results.clear();
  }
  if (send_next_operations()) {
    return true;
  }
  run_home();
  return false;
}

bool PlannedTransaction::raise_budget() {
  if (RunningTransaction::raise_budget()) {
    return true;
  }
  if (compute_participant_budget().byte_count == kMaxBudget.byte_count) {
    return false;
  }
  has_uneven_work_ = true;
  retry_attempt();
  return true;
}

std::size_t PlannedTransaction::get_round_size() const {
  return has_uneven_work_ ? kUnevenParallelStepCount : get_max_parallel_step_count();
}

WorkAmount PlannedTransaction::compute_participant_budget() const {
  return compute_share(get_budget(), has_uneven_work_ ? 1 : plan_.get_participants().size());
}

bool PlannedTransaction::send_next_operations() {
  if (get_attempt().get_totals().failure.status.get_code() == ErrorCode::kLimitExceeded) {
    return false;
  }
  const std::span<const PartitionId> remaining =
      plan_.get_participants().subspan(sent_participant_count_);
  const std::size_t min_count = std::min(remaining.size(), get_round_size());
  const std::size_t max_count =
      plan_.is_split() && !has_uneven_work_ ? remaining.size() : min_count;
  std::size_t count = 0;
  for (std::size_t sent_bytes = 0;
       count < min_count || (count < max_count && sent_bytes < get_max_round_bytes()); ++count) {
    ParticipantRequest step = build_step(remaining[count], get_step_kind(), max_count);
    step.budget = compute_participant_budget();
    plan_.describe_step(step);
    get_attempt().send_step(step);
    sent_bytes += step.program.size() + step.parameters.size() + step.read_set.size();
  }
  sent_participant_count_ += count;
  return count > 0;
}

void PlannedTransaction::run_home() {
  if (!admit_at_home()) {
    return;
  }
  if (!has_schema_version(get_fields().schema_version)) {
    retry_attempt();
    return;
  }
  Attempt::Totals& totals = get_attempt().get_totals();
  if (plan_.is_broadcast() && !std::exchange(has_merged_results_, true)) [[unlikely]] {
    merge_broadcast_results(plan_.get_bound_program(), totals.results, totals.failure);
  }
  LocalWork work = plan_.get_local_work();
  work.budget = get_budget();
  work.imported_results = totals.results.get_view();
  if (!evaluate_home(work)) {
    return;
  }
  const Failure& home_failure = environment_.evaluator.get_failure();
  if (environment_.evaluator.has_stale_hint()) {
    handle_stale_plan(home_failure);
    return;
  }
  const bool has_remote_operation_failed =
      totals.failure.is_set() && !index_prediction_.has_prediction();
  // maintain_indexes may set `home_failure`.
  const bool has_home_operation_failed = home_failure.is_set();
  if (!has_remote_operation_failed && !has_home_operation_failed && checks_unique_keys() &&
      !maintain_indexes()) {
    return;
  }
  // Unique keys are checked after all operations.
  if (totals.failure.is_set() && (has_remote_operation_failed || !has_home_operation_failed)
          ? home_failure.precedes(totals.failure) && !may_lack_imported_result(home_failure)
          : home_failure.is_set()) {
    totals.failure = home_failure;
  }
  const ExecutionOutput& output = environment_.evaluator.get_output();
  totals.results.append(output.results.get_view());
  if ((get_fields().flags & kReturnReadSetFlag) != 0) {
    environment_.evaluator.write_read_set(primary_.id, totals.read_set);
  }
  get_fields().identity ? finish_write({output.write_set.get_view()})
                        : finish_read(primary_.log.request_barrier());
}

bool PlannedTransaction::evaluate_home(LocalWork work) {
  work.is_migration = is_migration();
  work.slice_owner = get_fields().flags.slice_owner;
  work.lock_holder = find_home_lock_holder();
  const std::optional<std::uint64_t> blocked_key = environment_.evaluator.evaluate_unless_blocked(
      primary_.state, work, get_fields().identity.has_value());
  if (blocked_key) {
    wait_for_key(*blocked_key, false, environment_.evaluator.list_ranges(work),
                 collect_locks(work, get_fields().identity.has_value()));
    return false;
  }
  if (get_fields().identity && !environment_.evaluator.get_failure().is_set() &&
      !get_attempt().get_totals().failure.is_set() &&
      !admit_writes(environment_.evaluator.get_output().write_set.get_view())) {
    return false;
  }
  return !environment_.evaluator.exceeds_budget() || !RunningTransaction::raise_budget();
}

bool PlannedTransaction::maintain_indexes() {
  TESSDB_CHECK(!environment_.evaluator.get_failure().is_set());
  const std::optional<IndexPrediction::Routes> routes = index_prediction_.route_changes(
      environment_.evaluator.get_output().index_changes,
      get_attempt().get_totals().index_changes.get_view(),
      plan_.is_broadcast() ? std::nullopt : std::optional(primary_.id), environment_.topology);
  if (!routes) {
    environment_.count_event("mispredicted_index_changes_total",
                             "Attempts whose indexed columns changed after their pre-read");
    has_mispredicted_ = true;
    retry_attempt();
    return false;
  }
  if (!std::ranges::all_of(routes->remote_changes,
                           [&](const auto& entry) { return admit_step(entry.first); })) {
    return false;
  }
  for (const auto& [partition, changes] : routes->remote_changes) {
    ParticipantRequest step = build_step(partition, get_step_kind(), routes->remote_changes.size());
    step.index_changes = changes.get_view();
    get_attempt().send_step(step);
  }
  return routes->remote_changes.empty() &&
         (routes->local_changes.empty() ||
          evaluate_home({.partition = primary_.id, .index_changes = routes->local_changes}));
}

}  // namespace tessdb
