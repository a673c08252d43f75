#include "engine/transaction/coordinator/attempt.h"

#include <algorithm>

#include "engine/program/program_errors.h"

namespace tessdb {

void Attempt::clear() {
  constexpr std::size_t kMaxKeptSize = 4 * kKiB;
  if (has_pending_votes()) [[unlikely]] {
    for (Step& step : steps_) {
      if (step.is_pending) {
        step.permit.abandon_step(send_time_);
      }
    }
  }
  steps_.clear();
  if (steps_.capacity() * sizeof(Step) > kMaxKeptSize) [[unlikely]] {
    steps_.shrink_to_fit();
  }
  pending_vote_count_ = 0;
  has_locking_steps_ = false;
  max_results_size_.reset();
  discarded_results_size_ = 0;
  if (totals_.failure.is_set()) {
    totals_.failure.status = {};
  }
  totals_.failure.operation_index = kNoOperationIndex;
  totals_.epoch = {};
  totals_.lowest_epoch.reset();
  totals_.used_work = {};
  for (Buffer* buffer :
       {&totals_.results, &totals_.read_set, &totals_.index_changes, &totals_.prepares}) {
    buffer->clear_and_shrink(kMaxKeptSize);
  }
}

void Attempt::add_pending_vote() {
  ++pending_vote_count_;
  send_time_ = environment_.now;
}

void Attempt::send_step(ParticipantRequest request) {
  request.id = {id_, static_cast<std::uint32_t>(steps_.size())};
  request.coordinator = environment_.context.self;
  Step step{request.partition, request.kind, environment_.get_primary_endpoint(request.partition),
            environment_.get_term(request.partition),
            environment_.admission.acquire_permit(get_target(request.partition))};
  step.byte_count = request.accesses.size() + request.read_set.size() + request.program.size() +
                    request.parameters.size() + request.index_changes.size();
  if (!environment_.is_offline(step.partition)) [[likely]] {
    environment_.context.transport.send(step.receiver, request);
  }
  has_locking_steps_ |= takes_locks(step.kind);
  add_pending_vote();
  steps_.push_back(std::move(step));
}

void Attempt::expect_vote(const SentStep& step) {
  steps_.push_back(
      {step.partition, StepKind::kPrepare, step.receiver, environment_.get_term(step.partition)});
  has_locking_steps_ = true;
  add_pending_vote();
}

void Attempt::require_read_confirmations(std::size_t step_count) {
  for (Step& step : std::span(steps_).last(std::min(step_count, steps_.size()))) {
    if (step.kind == StepKind::kRead && step.confirmed_fingerprint != step.fingerprint) {
      step.kind = StepKind::kConfirm;
      step.is_pending = true;
      add_pending_vote();
    }
  }
}

void Attempt::send_aborts(const std::optional<DeciderRefusal>& refusal) {
  for (const Step& step : steps_) {
    if ((takes_locks(step.kind) || step.is_pending) && !environment_.is_offline(step.partition)) {
      environment_.send_message(environment_.get_primary_endpoint(step.partition),
                                Resolution{step.partition, id_, std::nullopt, refusal});
    }
  }
}

void Attempt::advance_participants(Epoch epoch) const {
  for (const Step& step : steps_) {
    if (takes_locks(step.kind) && !environment_.is_offline(step.partition)) {
      environment_.context.transport.send(environment_.get_primary_endpoint(step.partition),
                                          EpochAdvanceRequest{step.partition, epoch});
    }
  }
}

void Attempt::release_permits(PartitionId partition) {
  for (Step& step : steps_) {
    if (step.partition == partition) {
      step.permit = {};
    }
  }
}

void Attempt::discard_declined_reads() {
  for (Step& step : steps_) {
    if (step.is_declined && step.kind == StepKind::kRead) {
      step.kind = StepKind::kProbe;  // It has nothing to confirm.
      step.permit = {};
    }
  }
}

void Attempt::record_answer(Step& step, const Vote& vote) {
  if (vote.kind == VoteKind::kRetry) [[unlikely]] {
    step.is_declined = true;
    return step.permit.record_decline(send_time_);
  }
  // The used work includes the writes, which the participant has logged.
  const std::size_t byte_count =
      step.byte_count + std::max<std::size_t>(vote.results.size(), vote.used_work.byte_count);
  environment_.admission.record_answer(
      std::move(step.permit), {send_time_, byte_count, vote.has_idle_time}, environment_.now);
  // The other votes follow a step that has transferred the rows.
  if (transfer_size_ != nullptr && (step.kind == StepKind::kRead || takes_locks(step.kind))) {
    transfer_size_->record_size(byte_count);
  }
}

bool Attempt::record_vote(const Vote& vote) {
  Step* step = vote.id.step_index < steps_.size() ? &steps_[vote.id.step_index] : nullptr;
  if (step == nullptr) {
    return false;
  }
  environment_.committed_versions.record_version(step->partition, make_row_version(vote.position));
  if (vote.step_kind == StepKind::kConfirm && vote.kind == VoteKind::kEvaluated) {
    // A confirmation counts only for its own evaluation. A backup relays it, so it can overtake
    // that evaluation's rows.
    step->confirmed_fingerprint = vote.fingerprint;
    if (vote.fingerprint != step->fingerprint) {
      return false;
    }
  }
  if (!step->is_pending || step->kind != vote.step_kind) {
    return false;
  }
  step->is_pending = false;
  --pending_vote_count_;
  record_answer(*step, vote);
  step->fingerprint = vote.fingerprint;
  if (vote.kind == VoteKind::kUnchanged) {
    step->confirmed_fingerprint = vote.fingerprint;
  }

  if (takes_locks(step->kind)) {
    encode(totals_.prepares, PrepareLocation{step->partition, vote.position});
  }
  if (vote.failure.precedes(totals_.failure)) {
    totals_.failure = vote.failure;
  }
  totals_.epoch = std::max(totals_.epoch, vote.epoch);
  if (vote.epoch != Epoch()) {
    totals_.lowest_epoch = std::min(totals_.lowest_epoch.value_or(vote.epoch), vote.epoch);
  }
  totals_.used_work += vote.used_work;
  totals_.read_set.append(vote.read_set);
  if (!vote.index_changes.empty()) [[unlikely]] {
    add_index_changes(vote.index_changes);
  }
  if (totals_.results.size() + vote.results.size() <= max_results_size_.value_or(kMaxResultsSize)) {
    totals_.results.append(vote.results);
  } else {
    discarded_results_size_ += vote.results.size();
    totals_.failure = {describe_excessive_results()};
  }
  return true;
}

// A gateway repeats a request after make_remote_results_error, which is useless for larger results.
Status Attempt::describe_excessive_results() const {
  return max_results_size_ &&
                 (*max_results_size_ > kMaxResultsSize ||
                  totals_.results.size() + discarded_results_size_ <= kMaxRemoteResultsSize)
             ? make_remote_results_error(*max_results_size_)
             : make_total_size_error();
}

void Attempt::add_index_changes(ByteView changes) {
  const std::size_t size = totals_.index_changes.size() + changes.size();
  const std::size_t max_size = std::max(kMaxWriteSetSize, environment_.prepare_budget.get_limit());
  if (size <= max_size) {
    totals_.index_changes.append(changes);
  } else {
    totals_.failure = {make_limit_error("size of the changed unique keys", size, max_size)};
  }
}

bool Attempt::is_pending(const PendingStep& step) const {
  const std::size_t index = step.id.step_index;
  return index < steps_.size() && steps_[index].is_pending && steps_[index].kind == step.kind;
}

void Attempt::visit_pending_steps(PendingStepVisitor visit) const {
  for (std::uint32_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].is_pending) {
      visit(steps_[index].partition, {{id_, index}, steps_[index].kind}, send_time_);
    }
  }
}

std::size_t Attempt::count_steps(PartitionId partition) const {
  return std::ranges::count(steps_, partition, &Step::partition);
}

std::vector<PartitionId> Attempt::list_pending_partitions() const {
  std::vector<PartitionId> partitions;
  for (const Step& step : steps_) {
    if (step.is_pending) {
      partitions.push_back(step.partition);
    }
  }
  return partitions;
}

std::optional<PartitionId> Attempt::find_offline_partition() const {
  const auto step = std::ranges::find_if(steps_, [&](const Step& candidate) {
    return candidate.is_pending && environment_.is_offline(candidate.partition);
  });
  return step == steps_.end() ? std::nullopt : std::optional(step->partition);
}

bool Attempt::has_lost_step(std::optional<Endpoint> failed_peer) const {
  return std::any_of(steps_.begin(), steps_.end(), [&](const Step& step) {
    const GroupView& group = environment_.view.get_group(step.partition);
    // The primary's backup may send the vote.
    return step.is_pending &&
           (step.term != group.term ||
            step.receiver != environment_.get_primary_endpoint(step.partition) ||
            (failed_peer && find_member(group.live, failed_peer->node) != nullptr));
  });
}

}  // namespace tessdb
