#include "transfer/load_window.h"

#include <algorithm>

namespace tessdb::transfer {
namespace {

// Of all loaders of a table together. It takes 52 ms on a link of 10 MB/s.
constexpr std::size_t kMinTotalSize = 512 * kKiB;
// A loader that starts late would otherwise take the queue of the others for distance.
constexpr Duration kMaxBaseLatency = 150ms;
// The largest relative change of the window in one round trip.
constexpr double kMaxChange = 0.5;
// An unused window would allow a burst. This multiple leaves room for undivided batches.
constexpr double kMaxSizePerSentByte = 4;

}  // namespace

LoadWindow::LoadWindow(std::size_t loader_count)
    : min_size_(static_cast<double>(std::max(kMinTotalSize / loader_count, kMinBatchSize))),
      base_latency_(kMaxBaseLatency) {}

std::size_t LoadWindow::get_max_batch_size() const {
  return std::max(static_cast<std::size_t>(size_ / 2), kMinBatchSize);
}

bool LoadWindow::try_add_batch(std::size_t batch_size) {
  if (sent_size_ > 0 && static_cast<double>(sent_size_ + batch_size) > size_) {
    return false;
  }
  sent_size_ += batch_size;
  peak_sent_size_ = std::max(peak_sent_size_, sent_size_);
  return true;
}

void LoadWindow::record_latency(std::size_t batch_size, Duration latency) {
  base_latency_ = std::min(base_latency_, latency);
  std::shift_right(recent_latencies_.begin(), recent_latencies_.end(), 1);
  recent_latencies_.front() = latency;
  const auto compute_change = [&](Duration sample) {
    const double headroom = 1 - 1.0 * (sample - base_latency_) / kTargetQueueDelay;
    return kMaxChange * std::max(headroom, -1.0) * static_cast<double>(batch_size);
  };
  const double increase = std::max(compute_change(latency), 0.0);
  const double decrease = std::max(-compute_change(std::ranges::min(recent_latencies_)), 0.0);
  const double max_size = kMaxSizePerSentByte * static_cast<double>(peak_sent_size_);
  size_ = std::max(std::min(size_ + increase - decrease, max_size), min_size_);
}

void LoadWindow::record_refusal(std::size_t batch_size) {
  size_ = std::max(size_ - kMaxChange * static_cast<double>(batch_size), min_size_);
}

}  // namespace tessdb::transfer
