#include "cluster/membership/slow_link_detector.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr int kLinkDelayRatio = 3;
// A reply waits for a core like a timer, and its probe for the end of the iteration.
constexpr int kTimerDelayFactor = 2;
constexpr std::size_t kNearPeerCount = 2;  // One of them may be slow itself.
constexpr int kJitterWindowCount = 128;
constexpr int kMaxBackoffFactor = 3;  // Of max_readmission_delay.

}  // namespace

void SlowLinkDetector::record_reply(NodeId peer, Duration round_trip,
                                    std::optional<Duration> peer_link_delay) {
  Duration& shortest = shortest_round_trips_.try_emplace(peer, round_trip).first->second;
  shortest = std::min(shortest, round_trip);
  if (!fastest_reply_ || round_trip < fastest_reply_->round_trip) {
    fastest_reply_ = {round_trip, peer_link_delay, round_trip - shortest};
  }
}

void SlowLinkDetector::finish_interval(Duration timer_delay, bool is_live, TimePoint now) {
  if (const std::optional<Reply> reply = std::exchange(fastest_reply_, {})) {
    window_replies_.push_back(*reply);
    fast_interval_count_ = reply->round_trip < settings_.slow_node_delay
                               ? std::min(fast_interval_count_ + 1, kFastIntervalCount)
                               : 0;
  }
  timer_delay_.add_sample(timer_delay);
  if (now >= window_end_time_) {
    window_end_time_ = now + settings_.slow_node_timeout / SlownessDetector::kWindowCount -
                       kControlHeartbeatInterval / 2;
    update_diagnosis(measure_window(), is_live, now);
  }
}

std::vector<NodeId> SlowLinkDetector::choose_near_peers(std::vector<NodeId> candidates) {
  std::ranges::stable_sort(candidates, {}, [&](NodeId node) {
    const auto entry = shortest_round_trips_.find(node);
    return entry == shortest_round_trips_.end() ? Duration::min() : entry->second;
  });
  candidates.resize(std::min(kNearPeerCount, candidates.size()));
  for (const NodeId node : candidates) {
    shortest_round_trips_.try_emplace(node, Duration::max());  // It may never answer.
  }
  return candidates;
}

SlowLinkDetector::WindowState SlowLinkDetector::measure_window() {
  const Duration timer_tolerance = kTimerDelayFactor * timer_delay_.take_mean();
  std::vector<Reply> replies = std::exchange(window_replies_, {});
  if (replies.empty()) {
    link_delay_.reset();
    return WindowState::kNormal;
  }
  const auto median = replies.begin() + (std::ssize(replies) - 1) / 2;
  std::ranges::nth_element(replies, median, {}, &Reply::round_trip);
  link_delay_ = median->round_trip;
  const Reply reply = *median;
  const auto exceeds_peer_delay = [&](Duration delay) {
    return reply.peer_link_delay &&
           (delay - timer_tolerance) / kLinkDelayRatio >= *reply.peer_link_delay;
  };
  if (exceeds_peer_delay(reply.round_trip - settings_.slow_node_delay)) {
    return WindowState::kSlow;
  }
  const auto upper_quartile = replies.begin() + std::ssize(replies) * 3 / 4;
  std::ranges::nth_element(replies, upper_quartile, {}, &Reply::queue_delay);
  const Duration jitter = upper_quartile->queue_delay;
  if (!is_slow_) {
    usual_jitter_ += (jitter - usual_jitter_) / kJitterWindowCount;
  }
  return exceeds_peer_delay(jitter - 2 * usual_jitter_ - settings_.slow_node_delay / 8)
             ? WindowState::kJittery
             : WindowState::kNormal;
}

void SlowLinkDetector::update_diagnosis(WindowState state, bool is_live, TimePoint now) {
  const bool is_window_slow = state == WindowState::kSlow;
  slow_window_count_ = is_window_slow ? slow_window_count_ + 1 : 0;
  if (!is_slow_ && slow_window_count_ >= SlownessDetector::kWindowCount &&
      fast_interval_count_ == 0) {
    const Duration max_backoff = kMaxBackoffFactor * settings_.max_readmission_delay;
    const bool is_repeated = slow_time_ && now - *slow_time_ < 2 * max_backoff;
    backoff_ = std::min(is_repeated ? 2 * backoff_ : settings_.slow_node_timeout, max_backoff);
    is_slow_ = true;
  }
  if (is_slow_ && state != WindowState::kNormal) {
    slow_time_ = now;
  } else if (is_slow_ && (is_live || now >= slow_time_.value() + backoff_)) {
    is_slow_ = false;
  }
}

}  // namespace tessdb
