#include "engine/transaction/coordinator/dependent_write.h"

#include "common/errors.h"
#include "engine/transaction/participant/participant.h"
#include "engine/transaction/participant/range_conflicts.h"

namespace tessdb {
namespace {

// A handoff copies the request and the home's rows into one message.
constexpr std::size_t kMaxHandoffSize = 4 * kMiB;

// The result points to a key of `accesses`.
PredictedRow predict_row(std::span<const RowAccess> accesses, PartitionId partition) {
  const auto access = std::ranges::find_if(accesses, [&](const RowAccess& each) {
    return each.partition == partition && !each.is_reference && !each.read.is_prefix;
  });
  return access == accesses.end() ? PredictedRow()
                                  : PredictedRow{access->read.table, access->read.key};
}

// Each partition logs the writes of reference tables. Unlike those of a planned transaction, they
// are in no prepare.
Status check_reference_writes(const WorkerEnvironment& environment, ByteView remote_writes) {
  std::size_t byte_count = 0;
  visit_encoded<RemoteWrite>(remote_writes, [&](const RemoteWrite& write) {
    byte_count += write.partition ? 0 : write.write_set.size();
  });
  const std::size_t replica_count =
      environment.view.get_group(environment.context.self.node).live.size();
  return environment.prepare_budget.check_size(byte_count * environment.stored_partition_count /
                                               std::max<std::size_t>(replica_count, 1));
}

}  // namespace

DependentWrite::~DependentWrite() { end_delegation(); }

void DependentWrite::release_permits(PartitionId partition) {
  if (delegation_) {
    delegation_->permits.front() = {};
  } else {
    RunningTransaction::release_permits(partition);
  }
}

void DependentWrite::handle_resolution(const Resolution& resolution) {
  if (resolution.decision && delegation_) {
    auto& permits = delegation_->permits;
    const std::size_t byte_count =
        delegation_->byte_count + resolution.decision->remote_effects.size();
    get_request().get_program().transfer_size.record_size(byte_count);
    AdmissionWindow::Answer answer{delegation_->start_time, byte_count, resolution.has_idle_time};
    for (AdmissionControl::Permit& permit : permits) {
      environment_.admission.record_answer(std::move(permit), answer, environment_.now);
      answer.has_idle_time.reset();
    }
  }
  end_delegation();
  const std::optional<OutcomeRecord> outcome =
      resolution.decision ? find_initiator_outcome(*resolution.decision) : std::nullopt;
  if (outcome) {
    finish_with_decided_reply(resolution.decision->commit_epoch, outcome->reply.bytes);
  } else if (resolution.refusal && resolution.refusal->code == ErrorCode::kLimitExceeded) {
    raise_budget();
  } else if (const std::optional<DeciderRefusal>& refusal = resolution.refusal;
             refusal && refusal->view >= environment_.view.number) {
    refuse(refusal->reason, {refusal->code, std::string(refusal->message)});
  } else {
    retry_attempt();
  }
}

void DependentWrite::refuse(RefusalReason reason, const Status& status) {
  if (delegation_) {
    delegation_->permits.front().abandon_step(delegation_->start_time);
  }
  RunningTransaction::refuse(delegation_ ? RefusalReason::kInterrupted : reason, status);
}

bool DependentWrite::begin_attempt() {
  is_decider_ = get_fields().flags.slice_owner != 0;  // Final prepares cannot be handed off.
  unreserved_log_bytes_.clear();
  return DependentTransaction::begin_attempt();
}

bool DependentWrite::run_stage() {
  if (!execute_program()) {
    return false;
  }
  const ExecutionOutput& output = environment_.evaluator.get_output();
  const Attempt::Totals& totals = get_attempt().get_totals();
  const bool uses_unlocked_rows = !is_decider_ && !totals.results.empty();
  if (!totals.failure.is_set() && !is_decider_ && (lacks_rows() || uses_unlocked_rows)) {
    return choose_decider();
  }
  if (lacks_rows()) {
    return fetch_rows(output.missing_accesses, StepKind::kPrepare).has_value();
  }
  store_outcome();
  if (output.remote_writes.size() > kMaxSmallMessageSize && !totals.failure.is_set()) [[unlikely]] {
    get_attempt().get_totals().failure.status =
        check_reference_writes(environment_, output.remote_writes.get_view());
  }
  finish_write({output.write_set.get_view()}, output.remote_writes.get_view());
  return false;
}

bool DependentWrite::choose_decider() {
  const ExecutionOutput& output = environment_.evaluator.get_output();
  const std::optional<PartitionId> named_decider = get_fields().decider;
  if (named_decider && named_decider->value >= environment_.topology.get_partition_count()) {
    refuse(RefusalReason::kInvalid,
           make_error(ErrorCode::kInvalidArgument, "decider is {}; expected less than {}",
                      *named_decider, environment_.topology.get_partition_count()));
    return false;
  }
  if (get_request_class() == RequestClass::kLarge) [[unlikely]] {
    return continue_unlocked_run();
  }
  if (!named_decider && !output.home_partition && lacks_rows() && !needs_home_locks()) {
    return fetch_rows(output.missing_accesses, StepKind::kRead).has_value();
  }
  const PartitionId decider = named_decider.value_or(output.home_partition.value_or(primary_.id));
  // Only the home has a slot for a request that is not small.
  if (decider != primary_.id && get_request_class() <= RequestClass::kSmall && hand_off(decider)) {
    return false;
  }
  is_decider_ = true;
  // The unlocked rows leave the budget. The accesses can point into them until the next vote.
  get_attempt().get_totals().results.clear();
  return fetch_rows(output.accesses, StepKind::kPrepare).has_value();
}

bool DependentWrite::continue_unlocked_run() {
  // Other writes can change the unlocked rows in every round.
  constexpr std::uint32_t kMaxUnlockedRunRoundCount = 8;
  // One round for more rows could truncate ranges differently, and so exceed the limit on them.
  constexpr std::size_t kMaxRefetchedSize = kMaxResultsSize / 4;
  const ExecutionOutput& output = environment_.evaluator.get_output();
  if (lacks_rows() && get_round_count() < kMaxUnlockedRunRoundCount && !needs_home_locks()) {
    return fetch_rows(output.missing_accesses, StepKind::kRead).has_value();
  }
  visit_encoded<RemoteWrite>(output.remote_writes.get_view(), [&](const RemoteWrite& write) {
    if (write.partition) {
      unreserved_log_bytes_[*write.partition] += write.write_set.size();
    }
  });
  is_decider_ = true;
  const bool fits_one_round = get_attempt().get_totals().results.size() <= kMaxRefetchedSize;
  restart_rounds();
  return !fits_one_round || fetch_rows(output.accesses, StepKind::kPrepare).has_value();
}

void DependentWrite::extend_step(ParticipantRequest& step) {
  if (!unreserved_log_bytes_.empty()) [[unlikely]] {
    if (const auto entry = unreserved_log_bytes_.extract(step.partition)) {
      step.reserved_log_bytes = entry.mapped();
    }
  }
}

bool DependentWrite::hand_off(PartitionId decider) {
  WorkEvaluator& evaluator = environment_.evaluator;
  const std::span<const AccessBatch::Part> parts = environment_.scratch.access_batch.split_accesses(
      evaluator.get_output().accesses, [&](const RowAccess& access) {
        return access.partition != decider && (!access.is_reference || access.is_exclusive);
      });
  const auto offline_part = std::ranges::find_if(parts, [&](const AccessBatch::Part& part) {
    return environment_.is_offline(part.partition);
  });
  if (const PartitionId partition = offline_part == parts.end() ? decider : offline_part->partition;
      environment_.is_offline(partition)) [[unlikely]] {
    refuse(RefusalReason::kGroupOffline, make_offline_error(environment_.view, partition));
    return true;
  }
  if (!admit_step(decider) ||
      !std::ranges::all_of(parts,
                           [&](const AccessBatch::Part& part) {
                             return part.partition == primary_.id || admit_step(part.partition);
                           }) ||
      (may_be_contended() && !admit_prepares(parts))) [[unlikely]] {
    return true;
  }
  // The home cannot abort a handoff, so its deadline would leave the outcome unknown.
  if (environment_.admission.is_too_late(get_attempt().get_target(decider), get_wake_time(),
                                         environment_.now)) [[unlikely]] {
    refuse(RefusalReason::kOverloaded,
           make_error(ErrorCode::kOverloaded,
                      "the backlog of partition {} exceeds the remaining timeout", decider));
    return true;
  }
  const auto own_part = std::ranges::find(parts, primary_.id, &AccessBatch::Part::partition);
  const LocalWork work{
      .partition = primary_.id,
      .accesses = own_part == parts.end() ? std::span<const RowAccess>() : own_part->accesses,
      .budget = get_budget(),
      .is_migration = is_migration()};
  const AttemptId attempt =
      make_handoff_attempt(decider, environment_.get_term(decider), primary_.id,
                           {primary_.log.get_term(), primary_.state.get_last_position().lsn});
  PrepareRecord record{{attempt}, get_age(), collect_locks(work, true)};
  evaluator.describe_conflict_keys(work, true, record);
  // New prepares queue behind a waiting catalog change, which would otherwise starve.
  if (!primary_.state.get_prepare_table().empty() && primary_.waiters.has_waiters(kCatalogKey)) {
    wait_for_key(kCatalogKey);
    return true;
  }
  if (const std::optional<Lock> lock = find_blocked_lock(primary_, record)) {
    wait_for_key(lock->key_hash, lock->is_exclusive, record.ranges, record.locks);
    return true;
  }
  if (!admit_writes({}, record.open_writes)) {
    return true;
  }
  if (RangeConflictFinder(primary_.state).overtakes_waiter(record, primary_.waiters)) {
    retry_attempt();
    return true;
  }
  const PredictedRow predicted_row = predict_row(evaluator.get_output().accesses, decider);
  evaluator.fetch_rows(primary_.state, work);
  if (evaluator.get_failure().is_set() || evaluator.exceeds_budget() ||
      evaluator.get_output().results.size() + get_request().get_payload().size() >
          kMaxHandoffSize) {
    return false;
  }
  if (const std::optional<std::uint64_t> key =
          evaluator.find_slice_conflict(primary_.state, work, true, record.open_writes)) {
    wait_for_key(*key);
    return true;
  }
  record.locks.push_back({hash_identity(get_fields().identity.value()), true});
  record.reserved_bytes = evaluator.get_output().memory_growth;
  send_handoff(attempt, parts, predicted_row, primary_.append_record(record));

  environment_.metrics.handoffs.add();
  Delegation& delegation = delegation_.emplace(
      Delegation{attempt, environment_.now,
                 get_request().get_payload().size() + evaluator.get_output().results.size()});
  const auto acquire_permit = [&](PartitionId partition) {
    delegation.permits.push_back(
        environment_.admission.acquire_permit(get_attempt().get_target(partition)));
  };
  acquire_permit(decider);
  for (const AccessBatch::Part& part : parts) {
    if (part.partition != primary_.id) {
      acquire_permit(part.partition);
    }
  }
  abort_attempt();
  handoffs_.add_attempt(attempt, get_number());
  return true;
}

void DependentWrite::send_handoff(const AttemptId& attempt,
                                  std::span<const AccessBatch::Part> parts,
                                  const PredictedRow& predicted_row, LogPosition prepare_position) {
  const Endpoint decider = environment_.get_primary_endpoint(attempt.decider);
  Handoff handoff{.attempt = attempt,
                  .age = get_age(),
                  .vote_epoch = primary_.state.get_epoch(),
                  .prepare_position = prepare_position,
                  .fetched_rows = environment_.evaluator.get_output().results.get_view(),
                  .predicted_row = predicted_row,
                  .request = get_request().get_payload()};
  if (get_fields().inline_program.empty()) {
    const InternedProgram& program = get_request().get_program();
    handoff.program_key = program.key;
    if (handoffs_.record_program(attempt, program.key) || get_retry_count() > 0) {
      handoff.program = program.encoded;
    }
  }
  Buffer& sent_steps = environment_.scratch.sent_steps;
  sent_steps.clear();
  encode(sent_steps, SentStep{primary_.id, environment_.context.self});
  std::uint32_t step_index = 0;
  for (const AccessBatch::Part& part : parts) {
    if (part.partition == primary_.id) {
      continue;
    }
    ParticipantRequest step = build_step(part.partition, StepKind::kPrepare, parts.size() + 1);
    step.id = {attempt, ++step_index};
    step.coordinator = decider;
    step.budget = compute_share(step.budget, parts.size());
    step.returns_read_set = false;
    step.accesses = environment_.scratch.access_batch.encode_accesses(part);
    const Endpoint receiver = environment_.get_primary_endpoint(part.partition);
    environment_.context.transport.send(receiver, step);
    encode(sent_steps, SentStep{part.partition, receiver});
  }
  handoff.steps = EncodedArray<SentStep>(sent_steps.get_view());
  primary_.replies.queue_message(decider, handoff);
}

void DependentWrite::end_delegation() {
  if (delegation_) {
    handoffs_.remove_attempt(delegation_->attempt);
    delegation_.reset();
  }
}

}  // namespace tessdb
