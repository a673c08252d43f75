#pragma once

#include <map>

#include "common/transfer_window.h"
#include "tessdb/ids.h"

namespace tessdb::transfer {

// Paces the batches of one BulkLoader for one group by the queues of its nodes' links. Heartbeats
// wait in those queues or are dropped there, and the cluster then suspends the node. The latency of
// a batch cannot show so short a queue, because it includes the wait for the workers. So a probe of
// each node's control thread precedes each batch, which counts as in flight until the answer.
// A node that does not answer sets no limit. Not thread-safe.
class LinkWindow {
 public:
  struct Probe {
    TimePoint send_time;
    std::uint64_t batch_size = 0;
    std::uint64_t total_size = 0;  // Of all batches up to this one.
  };

  Probe record_batch(std::size_t batch_size, TimePoint now);
  void record_answer(NodeId node, const Probe& probe, TimePoint now);

  // Returns the earliest time of the next batch, unless an answer arrives before.
  [[nodiscard]] TimePoint get_send_time() const;
  // Returns the size of a batch that causes no queue.
  [[nodiscard]] std::size_t get_max_batch_size(TimePoint now) const;

 private:
  struct Link {
    TransferWindow window;
    Duration base_delay = Duration::max();
    std::uint64_t answered_size = 0;  // The `total_size` of the last answered probe.
    TimePoint deadline = kNever;      // Without an answer until then, the node counts as silent.
  };

  std::map<NodeId, Link> links_;
  std::uint64_t total_size_ = 0;
  TimePoint first_answer_deadline_ = kNever;
};

}  // namespace tessdb::transfer
