#include "engine/transaction/maintenance/expiry_throttle.h"

#include <algorithm>
#include <utility>

namespace tessdb {

bool ExpiryThrottle::try_add_row(std::uint64_t row_hash, TimePoint now) {
  if (const auto retry = retries_.find(row_hash); retry != retries_.end()) {
    retry->second.is_seen = true;
    if (now < retry->second.due_time) {
      return false;
    }
  }
  batch_start_time_ = now;
  batch_.push_back(row_hash);
  return true;
}

void ExpiryThrottle::finish_batch(bool has_committed, TimePoint now, std::uint64_t random_value) {
  constexpr Duration kMaxMeanPause = 2s;
  constexpr Duration kMaxRetryDelay = 60s;
  constexpr std::int64_t kJitterStepCount = 256;
  const Duration mean_pause =
      std::min((now - batch_start_time_) * options_.pause_factor, kMaxMeanPause);
  const auto jitter = static_cast<std::int64_t>(random_value % kJitterStepCount);
  resume_time_ = now + mean_pause / 2 + mean_pause * jitter / kJitterStepCount;
  // Any row can have caused the failure of a larger batch, so the others get no delay.
  if (has_committed || batch_.size() == 1) {
    for (const std::uint64_t row_hash : batch_) {
      Retry& retry = retries_.try_emplace(row_hash, Retry{now, now}).first->second;
      retry.due_time = now + std::max(std::min(now - retry.first_attempt_time, kMaxRetryDelay),
                                      options_.min_retry_delay);
    }
  }
  max_row_count_ = has_committed ? std::min(max_row_count_ + batch_.size(), options_.max_row_count)
                                 : std::max<std::size_t>(batch_.size() / 2, 1);
  batch_.clear();
}

void ExpiryThrottle::start_pass() {
  for (auto retry = retries_.begin(); retry != retries_.end();) {
    if (std::exchange(retry->second.is_seen, false)) {
      ++retry;
    } else {
      retries_.erase(retry++);
    }
  }
}

}  // namespace tessdb
