#include "io/idle_strategy.h"

#include <thread>

namespace tessdb {
namespace {

constexpr int kWeight = 16;
// A shorter sleep costs more than it saves.
constexpr Duration kMinSleep = 20us;
constexpr double kMaxSequentialFrameCount = 1.25;
// A batch of this many frames is followed by the whole batch_interval.
constexpr std::int64_t kFullIntervalFrameCount = 4;

}  // namespace

void IdleStrategy::wait_for_input(InputSource& source, TimePoint deadline, Duration max_wait) {
  TimePoint now = read_clock();
  if (next_batch_time_ >= now + kMinSleep) {
    std::this_thread::sleep_for(next_batch_time_ - now);
    now = read_clock();
  }
  const Duration timeout = std::min(std::max(deadline, now) - now, max_wait);
  if (timeout == 0ns) {
    source.poll_input();
    return;
  }
  if (max_poll_duration_ == 0ns) {
    return source.sleep_until_input(timeout);
  }
  const Duration poll_duration = is_polling() ? std::min(timeout, max_poll_duration_) : 0ns;
  bool has_input = false;
  Duration wait{};
  while (wait < poll_duration && !(has_input = source.poll_input())) {
    source.use_idle_time(now + wait);
    wait = read_clock() - now;
  }
  polling_time_ += wait;
  if (!has_input && wait < timeout) {
    source.sleep_until_input(timeout - wait);
    wait = read_clock() - now;
  }
  record_wait(wait);
}

void IdleStrategy::record_batch(TimePoint start_time, std::int64_t frame_count) {
  if (frame_count == 0) {
    return;
  }
  frame_count = std::min(frame_count, kFullIntervalFrameCount);
  mean_frame_count_ += (static_cast<double>(frame_count) - mean_frame_count_) / kWeight;
  if (mean_frame_count_ > kMaxSequentialFrameCount) {
    next_batch_time_ =
        start_time + max_batch_interval_ * (frame_count - 1) / (kFullIntervalFrameCount - 1);
  }
}

void IdleStrategy::record_wait(Duration wait) {
  constexpr int kOutlierFactor = 4;
  mean_wait_ += (std::min(wait, kOutlierFactor * max_poll_duration_) - mean_wait_) / kWeight;
}

bool IdleStrategy::is_polling() const {
  return mean_wait_ < max_poll_duration_ / 2 &&
         (max_batch_interval_ == 0ns || mean_frame_count_ <= kMaxSequentialFrameCount);
}

}  // namespace tessdb
