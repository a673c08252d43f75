#include "engine/transaction/coordinator/running_transaction.h"

#include "common/backoff.h"
#include "common/errors.h"
#include "engine/program/program_errors.h"
#include "engine/transaction/participant/participant.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxRequesterCount = 16;
constexpr int kMaxBackoffFactor = 64;
constexpr int kAgePerBackoff = 4;
constexpr Duration kMaxAgeBackoff = 250ms;
// A catalog change needs all locks, so it would otherwise lose to every transaction in flight.
constexpr Duration kInitialCatalogChangeAge = 250ms;

// The votes of a larger request take longer without any stall.
Duration scale_stall_timeout(Duration base, RequestClass request_class) {
  constexpr int kMediumFactor = 4;
  constexpr int kLargeFactor = 32;
  return request_class == RequestClass::kLarge    ? kLargeFactor * base
         : request_class == RequestClass::kMedium ? kMediumFactor * base
                                                  : base;
}

// Returns the TransactionAge::start_microseconds of `request` if its call began `elapsed` ago.
std::int64_t compute_start_microseconds(const WorkerEnvironment& environment,
                                        const TransactionRequest& request, Duration elapsed) {
  return environment.now.time_since_epoch() / 1us + environment.age_clock_offset_microseconds -
         (elapsed + (request.changes_catalog() ? kInitialCatalogChangeAge : 0ns)) / 1us;
}

}  // namespace

RunningTransaction::RunningTransaction(const HomeServices& home, std::uint64_t number,
                                       TransactionRequest&& request)
    : primary_(home.primary),
      environment_(primary_.environment),
      handoffs_(home.handoffs),
      outcomes_(home.outcomes),
      decisions_(home.decisions),
      number_(number),
      // Any total order avoids deadlock. The age clock only makes this one fair.
      age_{compute_start_microseconds(environment_, request,
                                      request.get_fields().flags.age_milliseconds * 1ms +
                                          request.get_fields().flags.lease.get_lease_age()),
           number},
      request_(std::move(request)) {
  extend_deadline(get_fields().header.timeout_milliseconds);
}

RunningTransaction::RunningTransaction(const HomeServices& home, RunningTransaction& predecessor)
    : RunningTransaction(home, predecessor.number_, std::move(predecessor.request_)) {
  age_ = predecessor.age_;
  requesters_ = predecessor.requesters_;
  deadline_ = predecessor.deadline_;
  request_class_ = predecessor.request_class_;
  has_dropped_plan_ = predecessor.has_dropped_plan_;
  // Messages of the earlier attempts may be in flight, so no AttemptId may repeat. Those attempts
  // do not count as retries.
  attempt_count_ = admission_wait_count_ = predecessor.attempt_count_;
}

bool RunningTransaction::add_requester(const Requester& requester) {
  if (requesters_.size() == kMaxRequesterCount) {
    return false;
  }
  requesters_.push_back(requester);
  return true;
}

void RunningTransaction::extend_deadline(std::uint32_t timeout_milliseconds) {
  deadline_ = std::max(deadline_, environment_.now + timeout_milliseconds * 1ms);
}

void RunningTransaction::handle_timer() {
  if (is_waiting_for_admission() || is_waiting_for_conflicts_ || (ticket_ && !attempt_)) {
    handle_admission(false);
  } else if (environment_.now >= deadline_) {
    refuse(RefusalReason::kDeadlineExceeded,
           make_error(ErrorCode::kDeadlineExceeded,
                      "the deadline passed at partition {} after {} attempts", primary_.id,
                      attempt_count_));
  } else if (attempt_) {
    refetch_rows();
  } else if (request_class_ >= RequestClass::kMedium) {
    wait_in_large_request_queue(attempt_count_ > admission_wait_count_);
  } else {
    start_attempt();
  }
}

void RunningTransaction::start_attempt() {
  create_attempt({primary_.id, primary_.log.get_term(), number_, attempt_count_++});
  phase_ = Phase::kCreated;
  has_waited_ |= has_conflict_state(ConflictQueue::State::kRunning);  // Other writes wait for it.
  advance_attempt();
}

void RunningTransaction::create_attempt(const AttemptId& id) {
  TESSDB_CHECK(!attempt_);
  attempt_ = environment_.attempt_pool.acquire_object(environment_);
  attempt_->set_id(id);
  TransferSizeMeter* transfer_size =
      request_.changes_catalog() ? nullptr : &request_.get_program().transfer_size;
  attempt_->set_traffic_class(ticket_                    ? TrafficClass::kQueued
                              : transfer_size != nullptr ? transfer_size->get_traffic_class()
                                                         : TrafficClass::kNormal,
                              transfer_size);
  has_home_locks_ = has_retry_vote_ = has_declined_read_ = has_exceeded_budget_ = false;
  refetch_count_ = 0;
}

void RunningTransaction::destroy_attempt() {
  attempt_->clear();
  environment_.attempt_pool.release_object(std::move(attempt_));
}

bool RunningTransaction::wait_unless_admitted(PartitionId partition) {
  const AdmissionTarget target = get_attempt().get_target(partition);
  if (get_attempt().has_locking_steps() ||
      (has_waited_ && !environment_.admission.must_wait_again(admission_waiter_.target, target,
                                                              environment_.now))) {
    if (partition == admission_waiter_.target.partition) {
      reservation_ = {};
    }
    return true;
  }
  abort_attempt();
  admission_waiter_.home = primary_.id;
  admission_waiter_.target = target;
  admission_waiter_.transaction_number = number_;
  admission_waiter_.start_time = environment_.now;
  environment_.admission.add_waiter(admission_waiter_);
  environment_.metrics.admission_waits.add();
  ++admission_wait_count_;
  wake_time_ = compute_wait_deadline();
  return false;
}

// A handoff that its deadline interrupts has an unknown outcome.
TimePoint RunningTransaction::compute_wait_deadline() const {
  return environment_.now + (deadline_ - environment_.now) / 2;
}

bool RunningTransaction::admit_locks(const LockList& locks) {
  contended_locks_.insert(contended_locks_.end(), locks.begin(), locks.end());
  merge_locks(contended_locks_);
  // The queue of a single key orders the writes that lock only that one. Older writes may be
  // waiting for the leases of this one.
  if (get_attempt().has_locking_steps() || contended_locks_.size() < 2 ||
      get_fields().flags.lease.owner != 0 ||
      (conflict_ticket_ ? conflict_ticket_->get_lock_count() == contended_locks_.size() ||
                              has_conflict_state(ConflictQueue::State::kExpired)
                        : get_retry_count() == 0 &&
                              !environment_.conflicts.has_older_conflict(contended_locks_, age_))) {
    return true;
  }
  const auto list_stalled_partitions = [this](TimePoint time) {
    return get_step_send_time() <= time ? get_attempt().list_pending_partitions()
                                        : std::vector<PartitionId>();
  };
  conflict_ticket_ =
      environment_.conflicts.add_request({primary_.id, number_, age_, request_.get_payload().size(),
                                          contended_locks_, list_stalled_partitions},
                                         environment_.now);
  if (!conflict_ticket_) {
    refuse_contended_write();
    return false;
  }
  if (has_conflict_state(ConflictQueue::State::kRunning)) {
    return true;
  }
  abort_attempt();
  environment_.count_event("conflict_waits_total",
                           "Writes that waited at their home for an older conflicting one");
  is_waiting_for_conflicts_ = true;
  ++admission_wait_count_;
  wake_time_ = compute_wait_deadline();
  return false;
}

void RunningTransaction::end_conflict_wait(bool is_admitted) {
  is_waiting_for_conflicts_ = false;
  if (!is_admitted) {
    return refuse_contended_write();
  }
  if (has_conflict_state(ConflictQueue::State::kEvicted)) {
    stalled_partitions_ = {conflict_ticket_->get_stalled_partition()};
    conflict_ticket_.reset();
  }
  backoff_count_ = 0;
  start_attempt();
}

void RunningTransaction::refuse_contended_write() {
  refuse(RefusalReason::kOverloaded,
         make_error(ErrorCode::kOverloaded,
                    "the worker of partition {} has a backlog of writes that lock the same keys",
                    primary_.id));
}

bool RunningTransaction::raise_budget() {
  if (request_class_ == RequestClass::kLarge) {
    return false;
  }
  if (request_class_ == RequestClass::kSmall && get_fields().flags.is_bounded) {
    refuse(RefusalReason::kInvalid, make_unbounded_request_error());
    return true;
  }
  abort_attempt();
  conflict_ticket_.reset();
  ++admission_wait_count_;
  const RequestClass next_class =
      request_class_ == RequestClass::kMedium ? RequestClass::kLarge : RequestClass::kMedium;
  if (std::exchange(request_class_, next_class) != RequestClass::kMinimal &&
      !request_.changes_catalog()) {
    request_.get_program().class_predictor.record_escalation(next_class);
  }
  wait_in_large_request_queue(false);
  return true;
}

void RunningTransaction::request_plan() {
  abort_attempt();
  request_class_ = RequestClass::kLarge;
  successor_kind_ = TransactionKind::kPlannable;
}

void RunningTransaction::wait_in_large_request_queue(bool is_retry) {
  const bool is_large = request_class_ == RequestClass::kLarge;
  if (is_large && get_fields().flags.is_bounded) {
    return refuse(RefusalReason::kInvalid, make_unbounded_request_error());
  }
  const Endpoint client =
      requesters_.empty() ? environment_.context.self : requesters_.back().endpoint;
  LargeRequestQueue& queue = is_large ? environment_.large_requests : environment_.medium_requests;
  ticket_ = queue.add_request({primary_.id, number_, client, request_.get_payload().size(),
                               get_fields().identity.has_value()},
                              is_retry);
  if (!ticket_) {
    return refuse_large_request();
  }
  environment_.count_event(is_large ? "large_attempts_total" : "medium_attempts_total",
                           "Attempts that were queued because they need a budget of this class");
  wake_time_ = compute_wait_deadline();
}

void RunningTransaction::refuse_large_request() {
  refuse(RefusalReason::kOverloaded,
         make_error(ErrorCode::kOverloaded,
                    "the worker of partition {} has a backlog of large requests", primary_.id));
}

void RunningTransaction::handle_admission(bool is_admitted) {
  if (is_waiting_for_conflicts_) {
    return end_conflict_wait(is_admitted);
  }
  if (ticket_) {
    has_waited_ = true;  // The slots of the queue bound its steps.
    return is_admitted ? start_attempt() : refuse_large_request();
  }
  const AdmissionTarget target = admission_waiter_.target;
  if (!is_admitted || environment_.now >= wake_time_) {
    return refuse(RefusalReason::kOverloaded,
                  make_error(ErrorCode::kOverloaded,
                             "the transaction needs partition {}, whose worker has a backlog",
                             target.partition));
  }
  has_waited_ = true;
  reservation_ = environment_.admission.acquire_permit(target);
  start_attempt();
}

void RunningTransaction::handle_vote(const Vote& vote) {
  if (!get_attempt().record_vote(vote)) {
    return;
  }
  // Workers install a view at different times, so a vote may come from another generation.
  const bool is_other_generation = vote.step_kind != StepKind::kProbe &&
                                   vote.step_kind != StepKind::kConfirm &&
                                   vote.epoch.generation != primary_.state.get_epoch().generation;
  if (vote.kind == VoteKind::kOverloaded) {
    refuse_for_full_queue();
  } else if (vote.kind == VoteKind::kNotServing) {
    refuse(RefusalReason::kNotServing, vote.failure.status);
  } else if (vote.kind == VoteKind::kStaleHint && !is_other_generation) {
    handle_stale_plan(vote.failure);
  } else if (can_refetch(vote)) {
    has_declined_read_ = true;
    act_on_votes();
  } else {
    has_retry_vote_ |= vote.kind == VoteKind::kRetry || is_other_generation;
    has_exceeded_budget_ |= vote.exceeds_budget;
    act_on_votes();
  }
}

// The slot of a large attempt also bounds the memory of its votes at the participants. So even a
// failed one keeps the slot until they have arrived, and so does a declined medium read. A bulk
// read keeps its permits likewise.
void RunningTransaction::act_on_votes() {
  const Attempt& attempt = get_attempt();
  const bool awaits_all_votes =
      request_class_ == RequestClass::kLarge ||
      (!attempt.has_locking_steps() &&
       (request_class_ == RequestClass::kMedium
            ? has_retry_vote_
            : attempt.get_target(primary_.id).traffic_class == TrafficClass::kBulk));
  if (awaits_all_votes && attempt.has_pending_votes()) {
    return;
  }
  if (has_retry_vote_) {
    retry_attempt();
  } else if (!(std::exchange(has_exceeded_budget_, false) && raise_budget()) &&
             !get_attempt().has_pending_votes()) {
    has_declined_read_ ? start_backoff() : advance_attempt();
  }
}

// Repeating the other steps too would add to the backlog for which this one was declined. The only
// slot of the large class, and any slot of a read that meets a lease, must be released meanwhile.
bool RunningTransaction::can_refetch(const Vote& vote) const {
  constexpr std::uint8_t kMaxRefetchCount = 16;
  return vote.kind == VoteKind::kRetry && vote.step_kind == StepKind::kRead &&
         request_class_ != RequestClass::kLarge && refetch_count_ < kMaxRefetchCount &&
         get_fields().flags.lease.mode == LeaseMode::kNone;
}

void RunningTransaction::refetch_rows() {
  TESSDB_CHECK(has_declined_read_ && !get_attempt().has_pending_votes());
  environment_.count_event("refetches_total",
                           "Rounds that repeated only the declined steps of a read");
  has_declined_read_ = false;
  ++refetch_count_;
  has_waited_ = true;  // The new steps take over the permits of the declined ones.
  get_attempt().discard_declined_reads();
  prepare_refetch();
  advance_attempt();
}

void RunningTransaction::handle_unknown_step(const PendingStep& step) {
  if (get_attempt().is_pending(step)) {
    environment_.count_event("lost_steps_total",
                             "Attempts that restarted because a participant did not know a step");
    retry_attempt();
  }
}

void RunningTransaction::handle_lock_release() { advance_attempt(); }

void RunningTransaction::handle_blocking_report() {
  if (!get_attempt().has_pending_votes()) {
    return;
  }
  const Duration wait_time = environment_.now - get_attempt().get_send_time();
  // The wait must also be half of the transaction's age. So it doubles with each stall, until it
  // suffices for any participant that is only slow or waits for a lock.
  if (wait_time >=
          scale_stall_timeout(environment_.add_pacing_delay(environment_.settings.stall_timeout),
                              request_class_) &&
      age_.start_microseconds >=
          compute_start_microseconds(environment_, request_, 2 * wait_time)) {
    environment_.count_event("stalled_attempts_total",
                             "Attempts that released their locks because a participant stalled");
    abandon_stalled_attempt();
  }
}

void RunningTransaction::handle_route_change(std::optional<Endpoint> failed_peer) {
  if (refuse_if_offline()) {
    return;
  }
  if (attempt_ && get_attempt().has_lost_step(failed_peer)) {
    stalled_partitions_ = get_attempt().list_pending_partitions();
    retry_attempt();
  }
  if (!failed_peer && wake_time_ != kNever && !is_waiting_for_admission() &&
      !is_waiting_for_conflicts_ && !ticket_) {
    wake_time_ = environment_.now;  // The new view is likely what the backoff was waiting for.
  }
}

void RunningTransaction::refuse(RefusalReason reason, const Status& status) {
  environment_.refuse_requests(get_requesters(), reason, status);
  finish_transaction();
}

void RunningTransaction::refuse_unbound_request(const Status& status) {
  // The char migration of a table ends soon, unless a group is offline.
  refuse(status.get_code() != ErrorCode::kUnavailable ? RefusalReason::kInvalid
         : std::ranges::any_of(environment_.view.groups, &GroupView::is_offline)
             ? RefusalReason::kGroupOffline
             : RefusalReason::kNotServing,
         status);
}

bool RunningTransaction::accept_stale_hint() {
  if (get_fields().flags.age_milliseconds == 0) {
    return false;
  }
  has_dropped_plan_ |=
      std::exchange(kind_, TransactionKind::kDependent) == TransactionKind::kPlannable;
  return true;
}

void RunningTransaction::handle_stale_plan(const Failure& failure) {
  if (has_dropped_plan_ || !accept_stale_hint()) {
    return refuse_stale_hint(failure);
  }
  abort_attempt();
  has_dropped_plan_ = true;
  successor_kind_ = TransactionKind::kDependent;
}

void RunningTransaction::refuse_stale_hint(const Failure& failure) {
  environment_.refuse_requests(get_requesters(), RefusalReason::kStaleHint, failure.status,
                               failure.operation_index);
  finish_transaction();
}

void RunningTransaction::adopt_attempt(const Handoff& handoff) {
  age_ = handoff.age;
  create_attempt(handoff.attempt);
  for (const SentStep step : handoff.steps) {
    get_attempt().expect_vote(step);
  }
  phase_ = Phase::kRunning;
}

void RunningTransaction::advance_attempt() {
  TESSDB_CHECK(!has_retry_vote_, "an attempt continues although a participant has declined");
  wake_time_ = kNever;
  while (run_phase() && !get_attempt().has_pending_votes()) {
  }
  refuse_if_offline();
}

bool RunningTransaction::run_phase() {
  switch (phase_) {
    case Phase::kCreated:
      if (!admit_at_home() || !begin_attempt()) {
        return false;
      }
      if (stalled_partitions_.empty()) [[likely]] {
        phase_ = Phase::kRunning;
        if (get_fields().flags.slice_owner != 0) [[unlikely]] {
          return send_final_prepares();
        }
        is_admitted_at_home_ = true;
        const bool continues = run_stage();
        is_admitted_at_home_ = false;
        return continues;
      }
      phase_ = Phase::kProbesSent;
      for (const PartitionId partition : stalled_partitions_) {
        get_attempt().send_step({.partition = partition, .kind = StepKind::kProbe});
      }
      return true;
    case Phase::kProbesSent:
      phase_ = Phase::kRunning;
      stalled_partitions_.clear();
      return get_fields().flags.slice_owner == 0 || send_final_prepares();
    case Phase::kRunning:
      return (get_fields().flags.slice_owner == 0 || check_final_prepares()) && run_stage();
  }
  return false;
}

bool RunningTransaction::send_final_prepares() {
  const std::uint32_t partition_count = environment_.topology.get_partition_count();
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    get_attempt().send_step(build_step(partition, StepKind::kPrepareSlices, partition_count));
  }
  return true;
}

// Its other steps might never end, because they retry while older slices lock their rows.
bool RunningTransaction::check_final_prepares() {
  const Failure failure = get_attempt().get_totals().failure;
  if (failure.status.get_code() != ErrorCode::kConflict ||
      failure.operation_index != kNoOperationIndex) {
    return true;
  }
  refuse(RefusalReason::kInvalid, failure.status);
  return false;
}

bool RunningTransaction::admit_at_home() {
  if (is_admitted_at_home_) {
    return true;
  }
  const ExecuteRequest& request = get_fields();
  // The prepares of a catalog change can be the backlog, so it then passes as the oldest write.
  const bool needs_all_locks = request_.changes_catalog() && get_attempt().has_locking_steps();
  const TransactionAge age =
      needs_all_locks ? TransactionAge{std::numeric_limits<std::int64_t>::min()} : age_;
  if (request.identity &&
      !finish_unless_admitted(outcomes_.admit_write(get_requesters(), *request.identity,
                                                    request.last_seen_epoch, &age))) {
    return false;
  }
  const PrepareTable& prepares = primary_.state.get_prepare_table();
  if (prepares.is_catalog_locked() || (needs_all_locks && !prepares.empty())) {
    wait_for_key(kCatalogKey);
    return false;
  }
  return true;
}

bool RunningTransaction::admit_schema_version() {
  if (const SchemaVersion version = primary_.state.get_catalog().get_version();
      get_fields().schema_version < version) [[unlikely]] {
    const Duration age = environment_.now - start_time_ + get_fields().flags.age_milliseconds * 1ms;
    environment_.schema_change_delay.observe_version(version, environment_.now);
    environment_.schema_change_delay.record_refusal(age, environment_.now);
  }
  return finish_unless_admitted(
      outcomes_.admit_schema_version(get_requesters(), get_fields().schema_version));
}

bool RunningTransaction::has_schema_version(SchemaVersion schema_version) const {
  return schema_version == primary_.state.get_catalog().get_version() &&
         !primary_.state.get_prepare_table().is_catalog_locked();
}

ParticipantRequest RunningTransaction::build_step(PartitionId partition, StepKind kind,
                                                  std::size_t parallel_step_count) const {
  const LeaseClaim& lease = get_fields().flags.lease;
  const SliceOwner slice_owner = get_fields().flags.slice_owner;
  return {.partition = partition,
          .kind = kind,
          .age = age_,
          .holds_locks =
              takes_locks(kind) && (get_attempt().has_locking_steps() || parallel_step_count > 1),
          .returns_read_set = (get_fields().flags & kReturnReadSetFlag) != 0,
          .schema_version = get_fields().schema_version,
          .budget = get_budget(),
          .lease = lease.owner != 0 ? std::optional(lease) : std::nullopt,
          .has_queue_slot = ticket_ != nullptr,
          .is_migration = is_migration(),
          .slice_owner = slice_owner != 0 ? std::optional(slice_owner) : std::nullopt};
}

void RunningTransaction::send_lock_step(PartitionId partition, const LockList& locks, StepKind kind,
                                        std::size_t parallel_step_count, ByteView ranges) {
  Buffer accesses;
  accesses.append(ranges);
  for (const Lock lock : locks) {
    encode(accesses, RowAccess{.partition = partition,
                               .is_exclusive = lock.is_exclusive,
                               .read = {.table = kLockOnlyTableId, .key_hash = lock.key_hash}});
  }
  ParticipantRequest step = build_step(partition, kind, parallel_step_count);
  step.returns_read_set = false;
  step.accesses = accesses.get_view();
  get_attempt().send_step(step);
}

void RunningTransaction::lock_home_keys(const LockList& locks, StepKind kind,
                                        std::size_t parallel_step_count, ByteView ranges) {
  send_lock_step(primary_.id, locks, kind, parallel_step_count, ranges);
  has_home_locks_ = true;
}

std::size_t RunningTransaction::get_max_parallel_step_count() const {
  return 1 + get_max_round_bytes() / (request_.get_payload().size() + 1);
}

void RunningTransaction::advance_to_result_epoch() {
  const Attempt::Totals& totals = get_attempt().get_totals();
  primary_.advance_epoch(totals.epoch);
  const Epoch epoch = primary_.state.get_epoch();
  if (environment_.scan_fence.has_scan_between(totals.lowest_epoch.value_or(epoch), epoch))
      [[unlikely]] {
    get_attempt().advance_participants(epoch);
  }
}

// The attempt cannot wait with its prepares, which keep the log from becoming durable.
bool RunningTransaction::admit_decision(std::size_t local_bytes, std::size_t remote_bytes) {
  const bool can_log = primary_.can_log_write(local_bytes + remote_bytes);
  if (can_log && decisions_.has_capacity(remote_bytes)) [[likely]] {
    return true;
  }
  if (can_log || request_class_ >= RequestClass::kMedium || !raise_budget()) {
    retry_attempt();
  }
  return false;
}

void RunningTransaction::finish_write(const Effects& home_effects, ByteView remote_writes) {
  const Attempt::Totals& totals = get_attempt().get_totals();
  if (!admit_decision(home_effects.write_set.size() + totals.results.size(), remote_writes.size()))
      [[unlikely]] {
    return;
  }
  const PrepareLocations committed_prepares(totals.failure.is_set() ? ByteView()
                                                                    : totals.prepares.get_view());
  advance_to_result_epoch();
  outcomes_.finish_write(get_requesters(), get_fields().identity.value(), totals.get_result(),
                         home_effects, {get_attempt().get_id(), committed_prepares, remote_writes});
  if (!committed_prepares.empty()) {
    destroy_attempt();
    if (conflict_ticket_) [[unlikely]] {
      decisions_.release_after_decision(std::move(conflict_ticket_));
    }
  }
  complete_transaction();
}

void RunningTransaction::finish_delegated_write(ByteView write_set, ByteView remote_writes) {
  const Attempt::Totals& totals = get_attempt().get_totals();
  if (!admit_decision(write_set.size(), remote_writes.size() + totals.results.size()))
      [[unlikely]] {
    return;
  }
  primary_.advance_epoch(totals.epoch);
  outcomes_.finish_delegated_write(
      request_.get_delegated_identity().value(), totals.get_result(), write_set,
      {get_attempt().get_id(), PrepareLocations(totals.prepares.get_view()), remote_writes});
  destroy_attempt();
  finish_transaction();
}

void RunningTransaction::finish_with_decided_reply(Epoch epoch, ByteView reply_body) {
  outcomes_.send_decided_reply(get_requesters(), epoch, reply_body);
  complete_transaction();
}

void RunningTransaction::count_failed_validation() const {
  environment_.count_event("failed_read_validations_total",
                           "Multi-partition reads that were overtaken by a write");
}

void RunningTransaction::finish_read(Barrier barrier) {
  const Attempt::Totals& totals = get_attempt().get_totals();
  advance_to_result_epoch();
  outcomes_.finish_read(get_requesters(), totals.get_result(), primary_.state.get_epoch(), barrier);
  complete_transaction();
}

void RunningTransaction::wait_for_key(std::uint64_t key_hash, bool excludes_others, ByteView ranges,
                                      const LockList& locks) {
  if (key_hash >= kFirstSliceKey && key_hash < kFirstRetrySlotKey &&
      get_fields().flags.lease.mode == LeaseMode::kExclusiveIfFree) [[unlikely]] {
    refuse(RefusalReason::kInvalid, {ErrorCode::kConflict, "a large statement has locked the row"});
    return;
  }
  switch (primary_.waiters.add_waiter(key_hash, {get_attempt().get_id(),
                                                 age_,
                                                 get_attempt().has_locking_steps(),
                                                 request_.changes_catalog(),
                                                 excludes_others,
                                                 {},
                                                 std::string(ranges),
                                                 locks})) {
    case WaitResult::kWaiting:
      environment_.metrics.lock_waits.add();
      break;
    case WaitResult::kMustDie:
      retry_attempt();
      break;
    case WaitResult::kQueueFull:
      refuse_for_full_queue();
      break;
  }
}

LeaseTable::Requester RunningTransaction::get_lease_requester() const {
  return primary_.make_lease_requester(get_fields().flags.lease, age_,
                                       get_attempt().has_locking_steps() || ticket_ != nullptr);
}

bool RunningTransaction::admit_writes(ByteView write_set, ByteView open_writes) {
  return primary_.leases.empty() || wait_after_conflict(primary_.leases.check_writes(
                                        get_lease_requester(), write_set, open_writes));
}

bool RunningTransaction::lease_home_reads(std::span<const RowAccess> accesses) {
  std::vector<RowRead> reads;
  for (const RowAccess& access : accesses) {
    if (access.partition == primary_.id) {
      reads.push_back(access.read);
    }
  }
  const std::optional<LeaseTable::Conflict> conflict =
      primary_.leases.acquire_leases(get_lease_requester(), reads, environment_.now);
  if (conflict && get_fields().flags.lease.mode == LeaseMode::kExclusiveIfFree) {
    refuse(RefusalReason::kInvalid, {ErrorCode::kConflict, "the row has an exclusive lease"});
    return false;
  }
  return wait_after_conflict(conflict);
}

bool RunningTransaction::wait_after_conflict(const std::optional<LeaseTable::Conflict>& conflict) {
  if (conflict) [[unlikely]] {
    conflict->wait_key ? wait_for_key(*conflict->wait_key) : retry_attempt();
  }
  return !conflict;
}

bool RunningTransaction::refuse_if_offline() {
  const std::optional<PartitionId> partition =
      attempt_ ? get_attempt().find_offline_partition() : std::nullopt;
  if (partition) [[unlikely]] {
    refuse(RefusalReason::kGroupOffline, make_offline_error(environment_.view, *partition));
  }
  return partition.has_value();
}

void RunningTransaction::refuse_for_full_queue() {
  refuse(RefusalReason::kOverloaded,
         make_error(ErrorCode::kOverloaded,
                    "the queue for a key of the transaction is full; max_lock_waiters is {}",
                    environment_.settings.max_lock_waiters));
}

void RunningTransaction::retry_attempt() {
  if (request_.get_delegated_identity()) {
    return finish_transaction();  // The initiator retries.
  }
  abort_attempt();
  environment_.metrics.retries.add();
  start_backoff();
}

void RunningTransaction::start_backoff() {
  const Duration first_delay = environment_.settings.retry_backoff;
  // With a fixed limit, the retries of a backlog would slow the lock holders, and so sustain it.
  // The ConflictQueue keeps its backlog from retrying.
  const Duration age_delay =
      has_conflict_state(ConflictQueue::State::kRunning)
          ? 0ns
          : std::min((environment_.now - start_time_) / kAgePerBackoff, kMaxAgeBackoff);
  const Duration max_delay = std::max(kMaxBackoffFactor * first_delay, age_delay);
  wake_time_ = environment_.now +
               compute_backoff(backoff_count_++, first_delay, max_delay, environment_.random());
}

void RunningTransaction::abandon_stalled_attempt() {
  stalled_partitions_ = get_attempt().list_pending_partitions();
  retry_attempt();
}

void RunningTransaction::abort_attempt(const std::optional<DeciderRefusal>& refusal) {
  if (attempt_) {
    primary_.waiters.remove_waiter(get_attempt().get_id());
    get_attempt().send_aborts(refusal);
    destroy_attempt();
    has_waited_ = false;
    ticket_.reset();
    reservation_ = {};
  }
}

bool RunningTransaction::finish_unless_admitted(bool is_admitted) {
  if (!is_admitted) {
    finish_transaction();
  }
  return is_admitted;
}

void RunningTransaction::complete_transaction() {
  if (!request_.changes_catalog() && !requesters_.empty()) [[likely]] {
    request_.get_program().class_predictor.record_completion(request_class_);
    if (request_class_ <= RequestClass::kSmall) {
      environment_.traffic.last_completion_time = environment_.now;
    }
  }
  finish_transaction();
}

void RunningTransaction::finish_transaction() {
  abort_attempt();
  conflict_ticket_.reset();
  is_finished_ = true;
}

}  // namespace tessdb
