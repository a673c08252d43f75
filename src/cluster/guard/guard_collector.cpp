#include "cluster/guard/guard_collector.h"

namespace tessdb {

void GuardCollector::install_view(ViewNumber view, std::size_t section_count) {
  view_ = view;
  section_count_ = section_count;
  for (auto& [key, requester] : requesters_) {
    requester.coverage = requester.connection_coverage = {};
    bind_request(requester);
  }
}

void GuardCollector::handle_request(const Message& message, const GuardRequest& request) {
  Requester& requester = requesters_[{message.sender, request.section_count.has_value()}];
  if (requester.incarnation != message.incarnation || request.view > requester.request.view) {
    requester.incarnation = message.incarnation;
    requester.request = {.view = request.view, .section_count = request.section_count};
    requester.coverage = requester.connection_coverage = {};
  } else if (request.view < requester.request.view) {
    return;
  }
  requester.request.number = std::max(requester.request.number, request.number);
  requester.request.connection = std::max(requester.request.connection, request.connection);
  bind_request(requester);
  if (request.receipt > requester.request.receipt) {
    requester.request.receipt = request.receipt;
    schedule_answer(message.sender, requester);
  }
}

// A round in flight may have reached a group before the request's write started.
void GuardCollector::bind_request(Requester& requester) {
  const GuardRequest& request = requester.request;
  if (request.view != view_ || request.section_count.value_or(section_count_) != section_count_) {
    return;
  }
  GuardNumber round_number = request.number;
  if (request.connection > requester.connection_coverage.get_last_request()) {
    if (const std::optional<GuardNumber> number = request_connection_()) {
      requester.connection_coverage.bind_request(request.connection, *number);
      awaited_connection_ = *number;
    } else {
      round_number = std::max(round_number, request.connection);
    }
  }
  if (round_number > requester.coverage.get_last_request()) {
    requester.coverage.bind_request(round_number, prober_.request_round(requester.get_scope()));
  }
}

void GuardCollector::apply_connection(GuardNumber connected) {
  const GuardNumber previous = std::exchange(applied_connection_, connected);
  if (previous == connected || previous >= awaited_connection_) {
    return;
  }
  for (auto& [key, requester] : requesters_) {
    if (requester.connection_coverage.apply_rounds({connected, connected})) {
      schedule_answer(key.first, requester);
    }
  }
}

void GuardCollector::apply_rounds() {
  for (auto& [key, requester] : requesters_) {
    if (requester.coverage.apply_rounds(prober_.get_progress(requester.get_scope()))) {
      schedule_answer(key.first, requester);
    }
  }
}

void GuardCollector::schedule_answer(Endpoint worker, Requester& requester) {
  if (!std::exchange(requester.is_answer_due, true)) {
    due_answers_.emplace_back(worker, &requester);
  }
}

void GuardCollector::send_answers(TimePoint now) {
  const GuardNumber round = prober_.get_started_round();
  if (std::exchange(last_seen_round_, round) != round) {
    apply_rounds();  // The worker's own group may be the only one that the round needs.
  } else if (prober_.is_round_imminent(now)) {
    return;
  }
  for (const auto& [worker, requester] : due_answers_) {
    requester->is_answer_due = false;
    GuardProgress progress = requester->coverage.get_progress();
    progress.raise_to({.connected = requester->connection_coverage.get_progress().connected});
    context_.transport.send(
        worker, GuardAnswer{requester->request.view, progress, requester->request.receipt,
                            requester->get_scope() == GuardScope::kSection});
  }
  due_answers_.clear();
}

}  // namespace tessdb
