#pragma once

#include <map>
#include <optional>

#include "common/pacing_exemption.h"
#include "tessdb/ids.h"

namespace tessdb::transfer {

// Paces the batches of one BulkLoader for one group by the queues of its nodes' links. Heartbeats
// wait in those queues or are dropped there, and the cluster then suspends the node. The latency of
// a batch cannot show so short a queue, because it includes the wait for the workers. So a probe of
// each node's control thread follows each batch, which counts as in flight until the answer.
//
// A node sets no limit after a PacingExemption, or while it is silent.
// Not thread-safe.
class LinkWindow {
 public:
  struct Probe {
    TimePoint send_time;
    std::uint64_t new_size = 0;    // Of the batches since the previous probe.
    std::uint64_t total_size = 0;  // Of all batches before it.
  };

  // `loader_count` processes load the same table. Precondition: it is positive.
  explicit LinkWindow(std::size_t loader_count) : loader_count_(loader_count) {}

  void record_batch(std::size_t batch_size, TimePoint now);
  // Returns the probe for the batches since the last one, if there are any.
  std::optional<Probe> start_probe(TimePoint now);
  // `busy_time` is the part of the delay in which the loader may have left the answer unread.
  void record_answer(NodeId node, const Probe& probe, Duration busy_time, TimePoint now);

  // Call it when all answers that have arrived are recorded.
  void detect_silent_nodes(TimePoint now);

  // Returns the earliest time of the next batch, or kNever if that must wait for an answer.
  [[nodiscard]] TimePoint get_send_time() const;
  // Returns the size of a batch that causes no queue.
  [[nodiscard]] std::size_t get_max_batch_size() const;

 private:
  struct Link {
    TransferWindow window;
    PacingExemption exemption;
    Duration base_delay = Duration::max();
    std::uint64_t answered_size = 0;  // The `total_size` of the last answered probe.
    TimePoint deadline = kNever;      // Without an answer until then, the node counts as silent.
    bool is_silent = false;

    [[nodiscard]] bool is_limiting() const { return !is_silent && !exemption.is_exempt(); }
  };

  [[nodiscard]] TransferWindow::Options get_options() const;

  std::size_t loader_count_;
  std::map<NodeId, Link> links_;
  std::uint64_t total_size_ = 0;
  std::uint64_t probed_size_ = 0;
  TimePoint first_answer_deadline_ = kNever;
  bool awaits_first_answer_ = true;
};

}  // namespace tessdb::transfer
