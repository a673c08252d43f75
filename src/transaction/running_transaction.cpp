#include "transaction/running_transaction.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxRequesterCount = 16;
// A read-only transaction takes locks after this many failed validations.
constexpr std::uint32_t kMaxFailedValidationCount = 1;
constexpr std::uint32_t kMaxBackoffDoublings = 6;
constexpr std::uint32_t kMaxTimeoutDoublings = 5;

Duration double_repeatedly(Duration base, std::uint32_t count, std::uint32_t max_count) {
  return base * (1U << std::min(count, max_count));
}

// Returns true if `failure` may only mean that a participant that failed returned no results.
bool may_lack_imported_result(const LocalWork& work, const Failure& failure) {
  if (failure.operation_index == kNoOperationIndex) {
    return failure.status.get_code() != ErrorCode::kConflict;
  }
  return !work.program->get_program().operations[failure.operation_index].dependencies.empty();
}

}  // namespace

RunningTransaction::RunningTransaction(const HomeServices& home, std::uint64_t number,
                                       TransactionPlan plan)
    : primary_(home.primary),
      environment_(primary_.environment),
      outcomes_(home.outcomes),
      decisions_(home.decisions),
      number_(number),
      // Any total order avoids deadlock. The wall clock only makes this one fair.
      age_{environment_.get_wall_time().time_since_epoch().count(), number},
      plan_(std::move(plan)) {
  extend_deadline(plan_.get_request().header.timeout_milliseconds);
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
  if (environment_.now >= deadline_) {
    refuse(RefusalReason::kDeadlineExceeded,
           make_error(ErrorCode::kDeadlineExceeded,
                      "the deadline passed at partition {} after {} attempts", primary_.id,
                      attempt_count_));
  } else if (attempt_) {
    environment_.count_event("attempt_timeouts_total", "Attempts that lacked a vote for too long");
    abandon_stalled_attempt();
  } else {
    attempt_ = std::make_unique<Attempt>(
        primary_, AttemptId{primary_.id, primary_.log.get_term(), number_, attempt_count_++});
    stage_ = Stage::kCreated;
    advance_attempt();
  }
}

void RunningTransaction::handle_vote(const Vote& vote) {
  if (!attempt_->record_vote(vote)) {
    return;
  }
  // Workers install a view at different times, so a vote may come from another generation.
  const bool is_other_generation = vote.step_kind != StepKind::kProbe &&
                                   vote.epoch.generation != primary_.state.get_epoch().generation;
  if (vote.kind == VoteKind::kOverloaded) {
    refuse_for_full_queue();
  } else if (vote.kind == VoteKind::kRetry || is_other_generation) {
    retry_attempt();
  } else if (vote.kind == VoteKind::kStaleHint) {
    refuse(RefusalReason::kStaleHint, vote.failure.status, vote.failure.operation_index);
  } else if (attempt_->has_changed_reads()) {
    environment_.count_event("failed_read_validations_total",
                             "Multi-partition reads that were overtaken by a write");
    ++failed_validation_count_;
    retry_attempt();
  } else if (!attempt_->has_pending_votes()) {
    advance_attempt();
  }
}

void RunningTransaction::handle_lock_release() { advance_attempt(); }

void RunningTransaction::handle_blocking_report() {
  if (attempt_->has_pending_votes() &&
      environment_.now - stage_start_time_ >=
          double_repeatedly(environment_.add_pacing_delay(environment_.settings.stall_timeout),
                            timeout_count_, kMaxTimeoutDoublings)) {
    environment_.count_event("stalled_attempts_total",
                             "Attempts that released their locks because a participant stalled");
    abandon_stalled_attempt();
  }
}

void RunningTransaction::handle_route_change(std::optional<Endpoint> failed_peer) {
  if (attempt_ && attempt_->has_lost_step(failed_peer)) {
    stalled_partitions_ = attempt_->list_pending_partitions();
    retry_attempt();
  }
  if (!attempt_ && !failed_peer) {
    wake_time_ = environment_.now;  // The new view is likely what the backoff was waiting for.
  }
}

void RunningTransaction::refuse(RefusalReason reason, const Status& status,
                                std::uint32_t operation_index) {
  environment_.refuse_requests(get_requesters(), reason, status, operation_index);
  finish_transaction();
}

void RunningTransaction::advance_attempt() {
  wake_time_ = kNever;
  while (run_stage() && !attempt_->has_pending_votes()) {
  }
  if (attempt_ && attempt_->has_pending_votes()) {
    stage_start_time_ = environment_.now;
    // A probe is small, so it is repeated at the base timeout however often it is lost.
    const std::uint32_t doublings = stage_ == Stage::kProbesSent ? 0 : timeout_count_;
    wake_time_ =
        environment_.now +
        double_repeatedly(environment_.add_pacing_delay(environment_.settings.attempt_timeout),
                          doublings, kMaxTimeoutDoublings);
  }
}

bool RunningTransaction::run_stage() {
  switch (stage_) {
    case Stage::kCreated:
      return start_attempt();
    case Stage::kProbesSent:
      stage_ = Stage::kOperationsSent;
      stalled_partitions_.clear();
      sent_participant_count_ = 0;
      read_home_first();
      send_next_operations();
      return true;
    case Stage::kOperationsSent:
      if (sent_participant_count_ < plan_.get_participants().size()) {
        send_next_operations();
        return true;
      }
      if (early_home_read_ && attempt_->are_all_reads_unchanged()) {
        finish_read_in_one_round();
        return false;
      }
      stage_ = Stage::kLastOperationsSent;
      if (const std::optional<PartitionId> last = plan_.get_last_participant();
          last && !attempt_->get_totals().failure.is_set()) {
        send_operations({&*last, 1}, attempt_->get_totals().results.get_view());
      }
      return true;
    case Stage::kLastOperationsSent:
    case Stage::kIndexChangesSent:
      run_home();
      return false;
    case Stage::kValidationsSent:
      finish_read();
      return false;
  }
  return false;
}

bool RunningTransaction::start_attempt() {
  if (!admit_at_home() ||
      (!plan_.changes_catalog() && !finish_unless(outcomes_.admit_schema_version(
                                       get_requesters(), plan_.get_request().schema_version)))) {
    return false;
  }
  if (const Status status = plan_.bind_request(primary_); !status.is_ok()) {
    refuse(RefusalReason::kInvalid, status);
    return false;
  }
  attempt_->get_totals().failure.status = plan_.get_catalog_status();
  stage_ = Stage::kProbesSent;
  for (const PartitionId partition : stalled_partitions_) {
    attempt_->send_step({.partition = partition, .kind = StepKind::kProbe});
  }
  return true;
}

bool RunningTransaction::admit_at_home() {
  const ExecuteRequest& request = plan_.get_request();
  if (request.identity && !finish_unless(outcomes_.admit_write(get_requesters(), *request.identity,
                                                               request.last_seen_epoch))) {
    return false;
  }
  const PrepareTable& prepares = primary_.state.get_prepare_table();
  const bool needs_all_locks = plan_.changes_catalog() && attempt_->has_locking_steps();
  if (prepares.is_catalog_locked() || (needs_all_locks && !prepares.empty())) {
    wait_for_key(kCatalogKey);
    return false;
  }
  return true;
}

void RunningTransaction::read_home_first() {
  early_home_read_.reset();
  WorkEvaluator& evaluator = environment_.evaluator;
  // A later round of steps would carry versions that were committed after this read.
  const bool has_one_round = get_next_participants().size() == plan_.get_participants().size();
  if (failed_validation_count_ > 0 || !has_one_round || !plan_.can_read_home_first() ||
      !has_current_schema() ||
      evaluator.evaluate_unless_blocked(primary_.state, plan_.get_local_work(), false) ||
      evaluator.get_failure().is_set()) {
    return;
  }
  early_home_read_ = HomeRead();
  append_home_output(early_home_read_->results, early_home_read_->read_set);
  read_barrier_ = primary_.log.request_barrier();
}

bool RunningTransaction::has_current_schema() const {
  return plan_.get_request().schema_version == primary_.state.get_catalog().get_version() &&
         !primary_.state.get_prepare_table().is_catalog_locked();
}

void RunningTransaction::append_home_output(Buffer& results, Buffer& read_set) const {
  results.append(environment_.evaluator.get_output().results.get_view());
  if ((plan_.get_request().flags & kReturnReadSetFlag) != 0) {
    environment_.evaluator.write_read_set(primary_.id, read_set);
  }
}

std::span<const PartitionId> RunningTransaction::get_next_participants() const {
  const std::span<const PartitionId> remaining =
      plan_.get_participants().subspan(sent_participant_count_);
  const std::size_t max_count =
      1 + environment_.settings.running_transaction_bytes / (plan_.get_size() + 1);
  return remaining.first(std::min(remaining.size(), max_count));
}

void RunningTransaction::send_next_operations() {
  const std::span<const PartitionId> partitions = get_next_participants();
  sent_participant_count_ += partitions.size();
  send_operations(partitions, {});
}

void RunningTransaction::send_operations(std::span<const PartitionId> partitions,
                                         ByteView imported_results) {
  for (const PartitionId partition : partitions) {
    StepRequest step = build_step(partition, partitions.size());
    plan_.describe_step(step);
    if (early_home_read_) {
      step.committed_version = primary_.committed_versions[partition.value];
    }
    step.imported_results = imported_results;
    attempt_->send_step(step);
  }
}

StepRequest RunningTransaction::build_step(PartitionId partition,
                                           std::size_t parallel_step_count) const {
  const ExecuteRequest& request = plan_.get_request();
  const StepKind read_kind = failed_validation_count_ < kMaxFailedValidationCount
                                 ? StepKind::kRead
                                 : StepKind::kLockForRead;
  const StepKind kind = request.identity ? StepKind::kPrepare : read_kind;
  return {.partition = partition,
          .kind = kind,
          .age = age_,
          .holds_locks =
              takes_locks(kind) && (attempt_->has_locking_steps() || parallel_step_count > 1),
          .returns_read_set = (request.flags & kReturnReadSetFlag) != 0,
          .schema_version = request.schema_version};
}

void RunningTransaction::run_home() {
  if (!admit_at_home()) {
    return;
  }
  if (!has_current_schema()) {
    retry_attempt();
    return;
  }
  LocalWork work = plan_.get_local_work();
  work.imported_results = attempt_->get_totals().results.get_view();
  if (!evaluate_home(work)) {
    return;
  }
  const Failure& home_failure = environment_.evaluator.get_failure();
  if (environment_.evaluator.has_stale_hint()) {
    refuse(RefusalReason::kStaleHint, home_failure.status, home_failure.operation_index);
    return;
  }
  Failure& failure = attempt_->get_totals().failure;
  const bool has_remote_operation_failed = failure.is_set() && stage_ != Stage::kIndexChangesSent;
  // maintain_indexes may set `home_failure`.
  if (!has_remote_operation_failed && !home_failure.is_set() && !maintain_indexes()) {
    return;
  }
  if (has_remote_operation_failed
          ? home_failure.precedes(failure) && !may_lack_imported_result(work, home_failure)
          : home_failure.is_set()) {
    failure = home_failure;
  }
  decide_outcome();
}

bool RunningTransaction::evaluate_home(const LocalWork& work) {
  const bool is_write = plan_.get_request().identity.has_value();
  const std::optional<std::uint64_t> blocked_key =
      environment_.evaluator.evaluate_unless_blocked(primary_.state, work, is_write);
  if (blocked_key) {
    wait_for_key(*blocked_key);
  }
  return !blocked_key;
}

bool RunningTransaction::maintain_indexes() {
  const std::vector<IndexChange>& home_changes = environment_.evaluator.get_output().index_changes;
  if (stage_ == Stage::kIndexChangesSent &&
      encode_to_string(home_changes) != predicted_index_changes_) {
    environment_.count_event("mispredicted_index_changes_total",
                             "Attempts whose indexed columns changed after their pre-read");
    retry_attempt();
    return false;
  }
  std::vector<IndexChange> local_changes;
  std::map<PartitionId, Buffer> remote_changes;
  const auto route_change = [&](const IndexChange& change) {
    const PartitionId partition = environment_.topology.get_partition(change.entry.get_hash());
    if (plan_.is_local(partition)) {
      local_changes.push_back(change);
    } else if (stage_ != Stage::kIndexChangesSent) {
      encode(remote_changes[partition], change);
    }
  };
  std::for_each(home_changes.begin(), home_changes.end(), route_change);
  visit_encoded<IndexChange>(attempt_->get_totals().index_changes.get_view(), route_change);
  if (remote_changes.empty()) {
    return local_changes.empty() ||
           evaluate_home({.partition = primary_.id, .index_changes = local_changes});
  }
  stage_ = Stage::kIndexChangesSent;
  predicted_index_changes_ = encode_to_string(home_changes);
  for (const auto& [partition, changes] : remote_changes) {
    StepRequest step = build_step(partition, remote_changes.size());
    step.index_changes = changes.get_view();
    attempt_->send_step(step);
  }
  return false;
}

void RunningTransaction::decide_outcome() {
  const ExecuteRequest& request = plan_.get_request();
  Attempt::Totals& totals = attempt_->get_totals();
  totals.epoch = std::max(totals.epoch, primary_.state.get_epoch());
  append_home_output(totals.results, totals.read_set);
  if (request.identity) {
    finish_write(*request.identity);
    return;
  }
  // The transaction is serialized here: after all remote reads and before their validation.
  read_barrier_ = primary_.log.request_barrier();
  stage_ = Stage::kValidationsSent;
  attempt_->send_validations();
  if (!attempt_->has_pending_votes()) {
    finish_read();
  }
}

void RunningTransaction::finish_write(const WriteIdentity& identity) {
  const Attempt::Totals& totals = attempt_->get_totals();
  const Effects effects{environment_.evaluator.get_output().write_set.get_view(),
                        plan_.get_catalog_change()};
  const std::span<const PrepareLocation> committed_prepares(
      totals.prepares.data(), totals.failure.is_set() ? 0 : totals.prepares.size());
  primary_.advance_epoch(totals.epoch);
  outcomes_.finish_write(get_requesters(), identity, totals.get_result(), effects,
                         attempt_->get_id(), committed_prepares);
  if (!committed_prepares.empty()) {
    decisions_.start_delivery(attempt_->get_id());
    attempt_.reset();
  }
  finish_transaction();
}

void RunningTransaction::finish_read() {
  const Attempt::Totals& totals = attempt_->get_totals();
  outcomes_.finish_read(get_requesters(), totals.get_result(), totals.epoch, read_barrier_);
  finish_transaction();
}

// The transaction is serialized at the home's read. Each remote row had its version committed
// before that read, and still had it, without a pending write, when it was read afterwards.
void RunningTransaction::finish_read_in_one_round() {
  Attempt::Totals& totals = attempt_->get_totals();
  totals.epoch = std::max(totals.epoch, primary_.state.get_epoch());
  totals.results.append(early_home_read_->results.get_view());
  totals.read_set.append(early_home_read_->read_set.get_view());
  environment_.metrics.one_round_reads.add();
  finish_read();
}

void RunningTransaction::wait_for_key(std::uint64_t key_hash) {
  switch (primary_.waiters.add_waiter(
      key_hash,
      {attempt_->get_id(), age_, attempt_->has_locking_steps(), plan_.changes_catalog()})) {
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

void RunningTransaction::refuse_for_full_queue() {
  refuse(RefusalReason::kOverloaded,
         make_error(ErrorCode::kOverloaded,
                    "the queue for a key of the transaction is full; max_lock_waiters is {}",
                    environment_.settings.max_lock_waiters));
}

void RunningTransaction::retry_attempt() {
  abort_attempt();
  environment_.metrics.retries.add();
  const Duration backoff = double_repeatedly(environment_.settings.retry_backoff,
                                             attempt_count_ - 1, kMaxBackoffDoublings);
  wake_time_ = environment_.now + backoff / 2 + Duration(environment_.random() % backoff.count());
}

void RunningTransaction::abandon_stalled_attempt() {
  timeout_count_ += stage_ == Stage::kProbesSent ? 0 : 1;
  stalled_partitions_ = attempt_->list_pending_partitions();
  retry_attempt();
}

void RunningTransaction::abort_attempt() {
  if (attempt_) {
    primary_.waiters.remove_waiter(attempt_->get_id());
    attempt_->send_aborts();
    attempt_.reset();
  }
}

bool RunningTransaction::finish_unless(bool is_admitted) {
  if (!is_admitted) {
    finish_transaction();
  }
  return is_admitted;
}

void RunningTransaction::finish_transaction() {
  abort_attempt();
  is_finished_ = true;
}

}  // namespace tessdb
