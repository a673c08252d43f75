#include "engine/transaction/coordinator/decision_service.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr Duration kForgetInterval = 30ms;
constexpr std::size_t kForgetBatchSize = 16;
constexpr std::uint32_t kImmediateCommitsAfterContention = 32;

}  // namespace

DecisionService::DecisionService(PrimaryPartition& primary) : primary_(primary) {
  for (const auto& entry : primary_.state.get_decisions()) {
    primary_.environment.count_event("takeover_decisions_total",
                                     "Decisions that a new primary found in its log");
    send_decision(entry.first, add_delivery(entry.first));
  }
}

void DecisionService::start_delivery(const AttemptId& attempt) {
  Delivery& delivery = add_delivery(attempt);
  Urgency urgency = Urgency::kPaced;
  if (immediate_commit_count_ > 0) {
    --immediate_commit_count_;
  } else if (deliveries_.size() >= primary_.environment.settings.deferred_commit_threshold &&
             delivery.participants.size() == 1 && !find_initiator(attempt)) {
    urgency = Urgency::kDeferred;
  }
  send_decision(attempt, delivery, urgency);
}

void DecisionService::handle_contention() {
  immediate_commit_count_ = kImmediateCommitsAfterContention;
}

DecisionService::Delivery& DecisionService::add_delivery(const AttemptId& attempt) {
  Delivery& delivery = deliveries_[attempt];
  auto& participants = delivery.participants;
  const Decision& decision = primary_.state.get_decisions().at(attempt);
  delivery.effect_size = decision.remote_effects.size();
  effect_bytes_ += delivery.effect_size;
  for (const PrepareLocation& prepare : decision.prepares) {
    participants.push_back(prepare.partition);
  }
  std::sort(participants.begin(), participants.end());
  participants.erase(std::unique(participants.begin(), participants.end()), participants.end());
  return delivery;
}

void DecisionService::handle_acknowledgement(const CommitAcknowledgement& acknowledgement) {
  const auto delivery = deliveries_.find(acknowledgement.attempt);
  if (delivery == deliveries_.end()) {
    return;
  }
  auto& participants = delivery->second.participants;
  participants.erase(
      std::remove(participants.begin(), participants.end(), acknowledgement.participant),
      participants.end());
  if (participants.empty()) {
    effect_bytes_ -= delivery->second.effect_size;
    deliveries_.erase(delivery);
    acknowledged_.attempts.push_back(acknowledgement.attempt);
  }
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
  const DecisionTable& decisions = primary_.state.get_decisions();
  if (const auto decision = decisions.find(attempt); decision != decisions.end()) {
    resolution.decision = select_effects(decision->second, attempt, participant, selected_effects_);
    primary_.environment.count_event("requested_commits_total",
                                     "Commits sent because a participant asked");
  } else {
    primary_.environment.count_event("requested_aborts_total",
                                     "Aborts sent because a participant asked");
  }
  const Endpoint receiver = primary_.environment.get_primary_endpoint(participant);
  if (is_confirmed) {
    primary_.environment.context.transport.send(receiver, resolution);
  } else {
    primary_.replies.queue_message(receiver, resolution);
  }
}

DecisionMap DecisionService::collect_undelivered_decisions() const {
  DecisionMap decisions;
  for (const auto& [attempt, delivery] : deliveries_) {
    decisions.emplace(attempt, primary_.state.get_decisions().at(attempt));
  }
  return decisions;
}

TimePoint DecisionService::poll() {
  if (acknowledged_.attempts.empty()) {
    return kNever;
  }
  const TimePoint now = primary_.environment.now;
  if (now < next_forget_time_ && acknowledged_.attempts.size() < kForgetBatchSize) {
    return next_forget_time_;
  }
  next_forget_time_ = now + kForgetInterval;
  primary_.append_record(acknowledged_);
  acknowledged_.attempts.clear();
  return kNever;
}

void DecisionService::send_decision(const AttemptId& attempt, Delivery& delivery, Urgency urgency) {
  delivery.is_deferred = urgency == Urgency::kDeferred;
  delivery.send_time = primary_.environment.now;
  delivery.barrier = primary_.log.request_barrier();
  const Decision& decision = primary_.state.get_decisions().at(attempt);
  for (const PartitionId participant : delivery.participants) {
    if (primary_.environment.is_offline(participant)) {
      continue;
    }
    primary_.replies.queue_message(
        primary_.environment.get_primary_endpoint(participant),
        Resolution{participant, attempt,
                   select_effects(decision, attempt, participant, selected_effects_)},
        urgency);
  }
}

}  // namespace tessdb
