#include "cluster/replication/catch_up_throttle.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

constexpr Duration kRateWindow = 500ms;
constexpr Duration kMaxCommitDelay = 500ms;
// The link counts as saturated if all acknowledgements of a window were this late.
constexpr Duration kMinQueueDelay = 10ms;
constexpr double kCommitShare = 1.0 / 3;
// TCP needs some of this time to raise the learner's rate.
constexpr Duration kTrialDuration = 2s;
constexpr Duration kRetryDelay = 10s;
// A learner that is this much faster than the commits catches up unaided.
constexpr double kSufficientRateFactor = 1.5;

}  // namespace

void CatchUpThrottle::record_learner_ack(std::uint64_t byte_count, bool is_behind, TimePoint now) {
  advance_window(now);
  window_.learner_bytes += byte_count;
  window_.was_behind |= is_behind;
}

std::optional<TimePoint> CatchUpThrottle::record_commit(std::uint64_t byte_count,
                                                        Duration ack_delay, TimePoint now) {
  advance_window(now);
  window_.committed_bytes += byte_count;
  window_.min_ack_delay = std::min(window_.min_ack_delay, ack_delay);
  if (max_bytes_per_second_ == 0) {
    return std::nullopt;
  }
  const auto duration = std::chrono::duration_cast<Duration>(
      1.0s * static_cast<double>(byte_count) / max_bytes_per_second_);
  next_commit_time_ = std::min(std::max(next_commit_time_, now) + duration, now + kMaxCommitDelay);
  return next_commit_time_;
}

void CatchUpThrottle::advance_window(TimePoint now) {
  if (now < window_.start_time + kRateWindow) {
    return;
  }
  const Window window = std::exchange(window_, {now});
  const double seconds = (now - window.start_time) / 1.0s;
  const double learner_rate = static_cast<double>(window.learner_bytes) / seconds;
  const double commit_rate = static_cast<double>(window.committed_bytes) / seconds;
  const bool is_behind = std::exchange(was_behind_, window.was_behind) && window.was_behind;
  if (max_bytes_per_second_ == 0) {
    if (is_behind && now >= retry_time_ && learner_rate < kSufficientRateFactor * commit_rate &&
        window.min_ack_delay - kMinQueueDelay >= shortest_ack_delay_) {
      max_bytes_per_second_ = kCommitShare * commit_rate;
      progress_time_ = now;
    }
  } else if (!window.was_behind) {
    max_bytes_per_second_ = 0;
  } else if (learner_rate >= kSufficientRateFactor * max_bytes_per_second_) {
    progress_time_ = now;
  } else if (now - progress_time_ >= kTrialDuration) {
    // The learner is slow for another reason.
    max_bytes_per_second_ = 0;
    retry_time_ = now + kRetryDelay;
  }
}

}  // namespace tessdb
