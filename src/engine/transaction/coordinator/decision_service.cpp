#include "engine/transaction/coordinator/decision_service.h"

#include <algorithm>

#include "common/hash_table.h"

namespace tessdb {
namespace {

constexpr Duration kForgetInterval = 30ms;
constexpr std::size_t kForgetBatchSize = 16;
constexpr std::uint32_t kImmediateCommitsAfterContention = 32;

}  // namespace

DecisionService::DecisionService(PrimaryPartition& primary) : primary_(primary) {
  const OpenRecordQueue& decisions = primary_.state.get_open_decisions();
  decisions.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    primary_.environment.count_event("takeover_decisions_total",
                                     "Decisions that a new primary found in its log");
    const auto open = Decoder(decisions.get_contents(entry)).read<OpenDecision>();
    send_decision(open, add_delivery(open, lsn));
  });
}

void DecisionService::commit_attempt(const DecisionRecord& record) {
  const OpenDecision open{record.attempt,
                          {primary_.state.get_epoch(), record.prepares, record.remote_effects}};
  Delivery& delivery = add_delivery(open, primary_.append_record(record).lsn);
  Urgency urgency = Urgency::kPaced;
  if (immediate_commit_count_ > 0) {
    --immediate_commit_count_;
  } else if (deliveries_.size() >= primary_.environment.settings.deferred_commit_threshold &&
             delivery.participants.size() == 1 && !record.attempt.initiator) {
    urgency = Urgency::kDeferred;
  }
  send_decision(open, delivery, urgency);
}

void DecisionService::release_after_decision(std::unique_ptr<ConflictQueue::Ticket> ticket) {
  ticket->detach_transaction();
  conflict_tickets_.emplace_back(primary_.log.request_barrier(), std::move(ticket));
}

void DecisionService::handle_contention() {
  immediate_commit_count_ = kImmediateCommitsAfterContention;
}

DecisionService::Delivery& DecisionService::add_delivery(const OpenDecision& open, Lsn lsn) {
  const auto [entry, is_new] = deliveries_.try_emplace(open.attempt);
  TESSDB_CHECK(is_new, "the decision at LSN {} repeats an earlier one", lsn);
  Delivery& delivery = entry->second;
  delivery.lsn = lsn;
  delivery.is_of_earlier_generation =
      open.decision.commit_epoch.generation < primary_.state.get_epoch().generation;
  delivery.effect_size = open.decision.remote_effects.size();
  effect_bytes_ += delivery.effect_size;
  auto& participants = delivery.participants;
  for (const PrepareLocation prepare : open.decision.prepares) {
    participants.push_back(prepare.partition);
  }
  if (participants.size() > 1) {
    std::sort(participants.begin(), participants.end());
    participants.erase(std::unique(participants.begin(), participants.end()), participants.end());
  }
  return delivery;
}

void DecisionService::handle_acknowledgement(const CommitAcknowledgement& acknowledgement) {
  const auto delivery = deliveries_.find(acknowledgement.attempt);
  if (delivery == deliveries_.end()) {
    return;
  }
  auto& participants = delivery->second.participants;
  const auto* participant = std::ranges::find(participants, acknowledgement.participant);
  if (participant == participants.end()) {
    return;
  }
  if (participants.size() > 1) {
    participants.erase(participant);
    return;
  }
  if (delivery->second.is_of_earlier_generation) [[unlikely]] {
    encode(acknowledged_attempts_, acknowledgement.attempt);
  } else {
    encode(acknowledged_lsns_, delivery->second.lsn);
  }
  effect_bytes_ -= delivery->second.effect_size;
  deliveries_.erase(delivery);
  shrink_if_sparse(deliveries_);
}

void DecisionService::answer_participant(const AttemptId& attempt, PartitionId participant) {
  if (attempt.term > primary_.log.get_term()) {
    return;  // This primary is deposed.
  }
  const auto delivery = deliveries_.find(attempt);
  const bool is_confirmed = delivery != deliveries_.end() &&
                            delivery->second.barrier <= primary_.log.get_confirmed_barrier();
  if (delivery != deliveries_.end() && !is_confirmed && !delivery->second.is_deferred) {
    return;  // The first send has not left yet.
  }
  Resolution resolution{participant, attempt};
  if (delivery != deliveries_.end()) {
    resolution.decision = select_effects(primary_.state.get_decision(delivery->second.lsn), attempt,
                                         participant, primary_.scratch.selected_effects);
    primary_.environment.count_event("requested_commits_total",
                                     "Commits sent because a participant asked");
  } else {
    primary_.environment.count_event("requested_aborts_total",
                                     "Aborts sent because a participant asked");
  }
  const Endpoint receiver = primary_.environment.get_primary_endpoint(participant);
  if (is_confirmed) {
    primary_.environment.send_message(receiver, resolution);
  } else {
    primary_.replies.queue_message(receiver, resolution);
  }
}

void DecisionService::forget_acknowledged_decisions() {
  next_forget_time_ = primary_.environment.now + kForgetInterval;
  if (!acknowledged_lsns_.empty()) {
    primary_.append_record(ForgetDecisionsRecord{EncodedArray<Lsn>(acknowledged_lsns_.get_view())});
    acknowledged_lsns_.clear();
  }
  if (!acknowledged_attempts_.empty()) {
    primary_.append_record(
        ForgetAttemptsRecord{EncodedArray<AttemptId>(acknowledged_attempts_.get_view())});
    acknowledged_attempts_ = {};
  }
}

TimePoint DecisionService::poll() {
  while (!conflict_tickets_.empty() &&
         conflict_tickets_.front().first <= primary_.log.get_confirmed_barrier())
    [[unlikely]] { conflict_tickets_.pop_front(); }
  if (acknowledged_lsns_.empty() && acknowledged_attempts_.empty()) {
    return kNever;
  }
  if (primary_.environment.now < next_forget_time_ &&
      acknowledged_lsns_.size() < kForgetBatchSize * sizeof(Lsn)) {
    return next_forget_time_;
  }
  forget_acknowledged_decisions();
  return kNever;
}

void DecisionService::send_decision(const OpenDecision& open, Delivery& delivery, Urgency urgency) {
  delivery.is_deferred = urgency == Urgency::kDeferred;
  delivery.send_time = primary_.environment.now;
  delivery.barrier = primary_.log.request_barrier();
  const auto& [attempt, decision] = open;
  for (const PartitionId participant : delivery.participants) {
    if (primary_.environment.is_offline(participant)) {
      continue;
    }
    primary_.replies.queue_message(
        primary_.environment.get_primary_endpoint(participant),
        Resolution{.partition = participant,
                   .attempt = attempt,
                   .decision = select_effects(decision, attempt, participant,
                                              primary_.scratch.selected_effects),
                   .has_idle_time = primary_.environment.admission.has_idle_time()},
        urgency);
  }
}

}  // namespace tessdb
