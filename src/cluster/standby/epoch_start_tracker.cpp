#include "cluster/standby/epoch_start_tracker.h"

#include <algorithm>

namespace tessdb {
namespace {

// An omitted entry only makes a result earlier.
constexpr std::size_t kMaxEpochTimeCount = 256;

}  // namespace

void EpochStartTracker::record_epochs(Epoch announced, Epoch durable, bool is_awaited,
                                      TimePoint now) {
  if (!is_awaited) {
    announced_epoch_.reset();
    arrival_times_.clear();
    min_start_times_.clear();
    return;
  }
  // The first value may come from the disk instead of an announcement.
  if (std::exchange(announced_epoch_, announced).value_or(announced) >= announced) {
    return;
  }
  std::optional<TimePoint> min_start_time;
  while (!arrival_times_.empty() && arrival_times_.front().first <= durable &&
         durable.generation == announced.generation) {
    min_start_time = arrival_times_.front().second;
    arrival_times_.pop_front();
  }
  if (min_start_time && min_start_times_.size() < kMaxEpochTimeCount) {
    min_start_times_.emplace_back(announced, *min_start_time);
  }
  if (arrival_times_.size() < kMaxEpochTimeCount) {
    arrival_times_.emplace_back(announced, now);
  }
}

void EpochStartTracker::record_protected_epoch(Epoch epoch) {
  protected_epoch_ = std::max(protected_epoch_, epoch);
  while (min_start_times_.size() > 1 &&
         min_start_times_[1].first <= get_first_unprotected_epoch()) {
    min_start_times_.pop_front();
  }
}

std::optional<TimePoint> EpochStartTracker::find_min_start_time() const {
  return !min_start_times_.empty() &&
                 min_start_times_.front().first <= get_first_unprotected_epoch()
             ? std::optional(min_start_times_.front().second)
             : std::nullopt;
}

}  // namespace tessdb
