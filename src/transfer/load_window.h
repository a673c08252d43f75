#pragma once

#include <array>
#include <cstddef>

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb::transfer {

// Bounds the bytes that one BulkLoader has in flight to one group. Other requests wait behind those
// bytes, at the workers and in the replication streams.
//
// Each batch yields one latency sample. The window grows while those exceed the lowest one by less
// than kTargetQueueDelay. It shrinks if several in a row are higher, so a pause costs no
// throughput. See journal/bulk_transfer.md. Not thread-safe.
class LoadWindow {
 public:
  static constexpr Duration kTargetQueueDelay = 100ms;
  static constexpr std::size_t kMinBatchSize = 16 * kKiB;

  // `loader_count` processes load the same table. Precondition: it is positive.
  explicit LoadWindow(std::size_t loader_count);

  // Returns the size above which a batch must be split, so that two fit into the window.
  [[nodiscard]] std::size_t get_max_batch_size() const;
  // Returns false, and adds nothing, if a batch of `batch_size` bytes must wait.
  [[nodiscard]] bool try_add_batch(std::size_t batch_size);
  void remove_batch(std::size_t batch_size) { sent_size_ -= batch_size; }
  // These change the window by at most half of `batch_size`.
  void record_latency(std::size_t batch_size, Duration latency);
  void record_refusal(std::size_t batch_size);

 private:
  const double min_size_;
  double size_ = min_size_;
  std::size_t sent_size_ = 0;
  std::size_t peak_sent_size_ = 0;
  Duration base_latency_;
  std::array<Duration, 4> recent_latencies_{};
};

}  // namespace tessdb::transfer
