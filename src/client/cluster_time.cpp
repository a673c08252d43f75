#include "client/cluster_time.h"

#include <algorithm>

namespace tessdb {
namespace {

// The cluster's time lags by the delay of the nodes' clock reports, which must not affect a host
// whose clock is right.
constexpr std::int64_t kToleranceMicroseconds = 250'000;
constexpr std::int64_t kMinStepMicroseconds = 100'000;
constexpr Duration kStepConfirmationDelay = 2s;

}  // namespace

// The node has read the time between the request and `now`. So a notification that has waited for a
// paused client gives a wide range, which changes nothing.
void ClusterTime::handle_notification(NodeId sender, const EpochNotification& notification,
                                      TimePoint now) {
  if (!notification.cluster_microseconds ||
      (!notification.is_serving && max_offset_ != kMaxOffset)) {
    return;
  }
  const std::int64_t time = std::clamp(*notification.cluster_microseconds, -kMaxOffset, kMaxOffset);
  const std::int64_t lowest = time - now.time_since_epoch() / 1us;
  const std::int64_t highest = std::max(lowest, time - notification.request_send_time / 1us);
  const auto overlaps = [&](std::int64_t first, std::int64_t last) {
    return lowest - kMinStepMicroseconds <= last && first <= highest + kMinStepMicroseconds;
  };
  if (unconfirmed_step_ && !overlaps(unconfirmed_step_->lowest, unconfirmed_step_->highest)) {
    unconfirmed_step_.reset();
  }
  if (!overlaps(min_offset_, max_offset_)) {
    if (!unconfirmed_step_) {
      unconfirmed_step_ = Reading{sender, now, lowest, highest};
    }
    if (unconfirmed_step_->sender == sender &&
        now - unconfirmed_step_->time < kStepConfirmationDelay) {
      return;
    }
    unconfirmed_step_.reset();
  }
  min_offset_ = std::clamp(min_offset_.load(), lowest, highest);
  max_offset_ = std::clamp(max_offset_.load(), lowest, highest);
}

Timestamp ClusterTime::get_time(TimePoint now) const {
  const std::int64_t local_time = std::chrono::system_clock::now().time_since_epoch() / 1us;
  const std::int64_t monotonic_time = now.time_since_epoch() / 1us;
  // The bounds are read separately, so they may be in either order.
  return Timestamp(std::chrono::microseconds(
      std::max(std::min(local_time, monotonic_time + max_offset_ + kToleranceMicroseconds),
               monotonic_time + min_offset_ - kToleranceMicroseconds)));
}

}  // namespace tessdb
