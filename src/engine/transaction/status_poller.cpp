#include "engine/transaction/status_poller.h"

#include <algorithm>

#include "protocol/link_messages.h"

namespace tessdb {
namespace {

constexpr Duration kMinCheckInterval = 1ms;
// The longest wait before a partition is asked, or asked again after a request without a reply.
constexpr Duration kMaxStatusDelay = 250ms;
constexpr int kSlowIntervalFactor = 2;
constexpr Duration kMaxSlowInterval = 1s;
constexpr int kRoundTripsUntilOld = 3;
constexpr int kReplicationDelayFactor = 2;
// Keeps long lists, such as those of the waiters for one key, below 1% of a worker's time.
constexpr Duration kIntervalPerItem = 20us;
// A check visits every item, so a backlog would otherwise slow the worker that must work it off.
constexpr Duration kCheckIntervalPerItem = 10us;

}  // namespace

StatusPoller::StatusPoller(PrimaryPartition& primary, Coordinator& coordinator,
                           const DecisionService& decisions)
    : primary_(primary),
      environment_(primary.environment),
      coordinator_(coordinator),
      decisions_(decisions),
      peers_(environment_.topology.get_partition_count()) {
  handle_view_change();  // Whatever was sent to the previous primary is lost.
}

void StatusPoller::handle_reply(const CommitStatusReply& reply) {
  for (const PendingStep& step : reply.unknown_steps) {
    coordinator_.handle_unknown_step(step);
  }
  for (const AttemptId& attempt : reply.waiting_attempts) {
    coordinator_.release_permits(attempt, reply.sender);
  }
  if (reply.sender.value >= peers_.size()) {
    return;
  }
  Peer& peer = peers_[reply.sender.value];
  const TimePoint request_time(reply.request_time);
  if (request_time < peer.first_unanswered_time || request_time > peer.last_request_time) {
    return;
  }
  peer.first_unanswered_time = kNever;
  if (peer.was_request_empty) {
    peer.flush_time = request_time;
    peer.round_trip = environment_.now - request_time;
    schedule_early_check();
  }
}

void StatusPoller::handle_message_loss(PartitionId partition) {
  if (partition.value < peers_.size()) {
    Peer& peer = peers_[partition.value];
    peer.has_new_loss = has_new_loss_ = true;
    peer.first_unanswered_time = kNever;
    peer.round_trip = {};
    schedule_early_check();
  }
}

void StatusPoller::handle_view_change() {
  for (PartitionId partition; partition.value < peers_.size(); ++partition.value) {
    const Term term = environment_.get_term(partition);
    if (std::exchange(peers_[partition.value].term, term) != term) {
      handle_message_loss(partition);
    }
  }
}

void StatusPoller::handle_link_failure(NodeId node) {
  for (PartitionId partition; partition.value < peers_.size(); ++partition.value) {
    if (find_member(environment_.view.get_group(partition).live, node) != nullptr) {
      handle_message_loss(partition);
    }
  }
}

TimePoint StatusPoller::poll() {
  request_blocking_resolutions();
  if (sample_barrier_ && *sample_barrier_ <= primary_.log.get_confirmed_barrier()) [[unlikely]] {
    sample_barrier_.reset();
    replication_delay_ = environment_.now - std::exchange(sample_time_, environment_.now);
  }
  if (primary_.state.get_prepare_table().empty()) {
    marks_.clear();
    if (coordinator_.get_transaction_count() == 0 && !decisions_.has_deliveries()) {
      return kNever;
    }
  }
  if (environment_.now >= next_check_time_) {
    last_check_time_ = environment_.now;
    next_check_time_ = environment_.now + get_check_interval();
    check_items();
  }
  return next_check_time_;
}

// The home may have deferred the commit.
void StatusPoller::request_blocking_resolutions() {
  for (const AttemptId& attempt : primary_.waiters.take_new_blocking_attempts()) {
    if (primary_.waiters.is_blocking(attempt) && !environment_.is_offline(attempt.decider)) {
      environment_.context.transport.send(environment_.get_primary_endpoint(attempt.decider),
                                          ResolutionRequest{attempt, primary_.id});
    }
  }
}

void StatusPoller::check_items() {
  if (std::exchange(has_new_loss_, false)) {
    for (Peer& peer : peers_) {
      if (std::exchange(peer.has_new_loss, false)) {
        peer.loss_time = environment_.now;
      }
    }
  }
  const Duration min_age = environment_.add_pacing_delay(environment_.settings.stall_timeout);
  check_prepares(min_age);
  // The coordinator has restarted the attempts whose steps a reported loss concerns.
  coordinator_.visit_pending_steps(
      environment_.now - min_age,
      [&](PartitionId partition, const PendingStep& step, TimePoint send_time) {
        if (CommitStatusRequest* request = find_request(partition, send_time, min_age, false)) {
          request->steps.push_back(step);
        }
      });
  // Only memory depends on an acknowledgement: a participant that holds locks asks by itself.
  decisions_.visit_deliveries([&](PartitionId partition, const AttemptId& attempt,
                                  TimePoint send_time) {
    if (CommitStatusRequest* request = find_request(partition, send_time, kMaxStatusDelay, false)) {
      request->decisions.push_back(attempt);
    }
  });
  for (auto& [partition, draft] : drafts_) {
    if (draft.is_due) {
      send_request(partition, draft);
    }
  }
  if (std::exchange(has_old_items_, false) && !sample_barrier_) {
    replication_delay_ = estimate_replication_delay();
    sample_barrier_ = primary_.log.request_barrier();
    sample_time_ = environment_.now;
  }
  drafts_.clear();
}

void StatusPoller::check_prepares(Duration min_age) {
  for (LogMark& mark : marks_) {
    mark.has_prepares = false;
  }
  marks_.push_back({environment_.now, std::numeric_limits<Lsn>::max()});
  Lsn last_lsn = 0;
  primary_.state.get_prepare_table().visit_prepares([&](const Prepare& prepare) {
    last_lsn = std::max(last_lsn, prepare.position.lsn);
    LogMark& mark = *std::ranges::lower_bound(marks_, prepare.position.lsn, {}, &LogMark::last_lsn);
    mark.has_prepares = true;
    const AttemptId& attempt = prepare.id.attempt;
    const bool is_blocking =
        environment_.now - mark.time >= min_age / 2 && primary_.waiters.is_blocking(attempt);
    // The request of another participant does not stay behind the handoff.
    const bool may_overtake = attempt.initiator.value_or(primary_.id) != primary_.id;
    if (CommitStatusRequest* request =
            find_request(attempt.decider, mark.time, may_overtake ? kMaxStatusDelay : min_age,
                         is_blocking || mark.time <= peers_[attempt.decider.value].loss_time)) {
      request->prepares.push_back({attempt, is_blocking});
    }
  });
  marks_.back().last_lsn = last_lsn;
  std::erase_if(marks_, [](const LogMark& mark) { return !mark.has_prepares; });
}

CommitStatusRequest* StatusPoller::find_request(PartitionId partition, TimePoint start_time,
                                                Duration min_age, bool is_urgent) {
  const Duration age = environment_.now - start_time;
  if (!is_urgent && age < min_age) [[likely]] {
    return nullptr;
  }
  const Peer& peer = peers_[partition.value];
  const bool is_overdue = is_urgent || start_time + min_age <= peer.flush_time;
  const Duration usual_delay =
      std::max(peer.round_trip, environment_.admission.get_transit_delay(partition));
  const Duration old_age = std::min(kRoundTripsUntilOld * usual_delay, kMaxStatusDelay);
  has_old_items_ |= age >= old_age;
  const bool is_old = age >= old_age + kReplicationDelayFactor * estimate_replication_delay();
  if ((!is_overdue && !is_old) || !can_send_request(partition)) {
    return nullptr;
  }
  Draft& draft = drafts_[partition];
  draft.needs_flush |= !is_overdue;
  // An item that has waited for long is asked about less often.
  draft.is_due |=
      environment_.now >=
      peer.last_request_time +
          std::min(environment_.now - std::max(start_time, peer.loss_time), kMaxStatusDelay) / 4;
  return is_overdue ? &draft.request : nullptr;
}

Duration StatusPoller::estimate_replication_delay() const {
  const Duration elapsed = environment_.now - sample_time_;
  return sample_barrier_ ? std::max(replication_delay_, elapsed)
                         : std::max(replication_delay_ - elapsed, Duration());
}

bool StatusPoller::can_send_request(PartitionId partition) const {
  const Peer& peer = peers_[partition.value];
  // All partitions ask a slow one, so they must ask less often than it answers.
  const Duration slow_interval =
      peer.round_trip > kMaxStatusDelay
          ? std::min(kSlowIntervalFactor * peer.round_trip, kMaxSlowInterval)
          : 0ns;
  const Duration interval =
      std::max(peer.first_unanswered_time == kNever ? peer.request_interval : kMaxStatusDelay,
               slow_interval);
  return environment_.now >= peer.last_request_time + interval &&
         peer.request_barrier <= primary_.log.get_confirmed_barrier() &&
         !environment_.is_offline(partition);
}

void StatusPoller::send_request(PartitionId partition, Draft& draft) {
  Peer& peer = peers_[partition.value];
  CommitStatusRequest& request = draft.request;
  // The reply may be lost or only late, so a repetition has no list. Otherwise the two kinds of
  // request take turns.
  if (peer.first_unanswered_time != kNever || (draft.needs_flush && !peer.was_request_empty)) {
    request = {};
  }
  request.partition = partition;
  request.sender = primary_.id;
  request.sender_endpoint = environment_.context.self;
  request.send_time = environment_.now.time_since_epoch();

  peer.was_request_empty = request.count_items() == 0;
  peer.first_unanswered_time = std::min(peer.first_unanswered_time, environment_.now);
  peer.last_request_time = environment_.now;
  peer.request_interval = kIntervalPerItem * static_cast<std::int64_t>(request.count_items());
  environment_.metrics.status_requests.add();
  const Endpoint receiver = environment_.get_primary_endpoint(partition);
  // The last request is unanswered, or the link has just failed for another cause than a view.
  if (peer.first_unanswered_time < environment_.now ||
      peer.loss_time >
          std::max(environment_.view_time + kMaxStatusDelay, environment_.now - kMaxStatusDelay)) {
    environment_.context.transport.send(environment_.context.self, WorkerLinkCheck{receiver});
  }
  if (peer.was_request_empty) {
    environment_.context.transport.send(receiver, request);
  } else {
    peer.request_barrier = primary_.log.request_barrier();
    primary_.replies.queue_message(receiver, request);
  }
}

void StatusPoller::schedule_early_check() {
  next_check_time_ = std::min(next_check_time_, last_check_time_ + kMinCheckInterval);
}

// A failover leaves prepares that block the resent requests, so checks are frequent after a view.
Duration StatusPoller::get_check_interval() const {
  const auto item_count = static_cast<std::int64_t>(primary_.state.get_open_prepares().size() +
                                                    primary_.state.get_open_decisions().size() +
                                                    coordinator_.get_transaction_count());
  const Duration interval =
      std::max(environment_.add_pacing_delay(environment_.settings.stall_timeout) / 2,
               kCheckIntervalPerItem * item_count);
  return std::max(std::min(environment_.now - environment_.view_time, interval), kMinCheckInterval);
}

}  // namespace tessdb
