#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <queue>
#include <vector>

#include "common/time.h"
#include "protocol/client_messages.h"

namespace tessdb {

// The refused requests that wait for their next send. Not thread-safe.
//
// Resending each of a partition's thousands of refused requests by its own backoff would saturate
// the client. Such requests are *suspended*: one is released for each kProbeInterval, and
// kReleasesPerAnswer for each retry that the partition accepts. It may accept only some, such as
// reads.
//
// A cluster whose durable epoch lags refuses all writes, and their retries would keep it saturated.
// So once a node has refused them for kMinRefusalDuration, only one at a time probes it.
// The others are *held* for as long as the refusals have lasted, or until the node accepts writes.
class RetryQueue {
 public:
  static constexpr Duration kProbeInterval = 1ms;
  static constexpr std::int64_t kProbesPerInterval = 8;  // With more partitions, each waits longer.
  static constexpr std::size_t kReleasesPerAnswer = 16;
  static constexpr Duration kMinRefusalDuration = 100ms;  // A failover is shorter.
  static constexpr Duration kMaxHoldDuration = 2s;
  static constexpr std::size_t kReleasesPerAcceptedWrite = 2;

  // The earliest time of the next send, and the request.
  using Retry = std::pair<TimePoint, RequestId>;

  void add_retry(Retry retry) { retries_.push(retry); }
  void suspend_retry(PartitionId partition, Retry retry) { suspended_[partition].push_back(retry); }
  void release_after_answer(PartitionId partition);
  // Releases the next pending request of each partition, if the probe interval has passed. Also
  // releases a held write of each node whose probe has no successor, as after its timeout.
  void release_probes(TimePoint now, absl::FunctionRef<bool(RequestId)> is_pending);

  // Like add_retry for a write that `node` has refused as not serving, but may hold it.
  void add_refused_write(NodeId node, Retry retry, TimePoint now);
  void record_accepted_write(NodeId node, absl::FunctionRef<bool(RequestId)> is_pending) {
    if (!refusing_nodes_.empty()) [[unlikely]] {
      release_held_writes(node, is_pending);
    }
  }

  // Removes a released request whose time has come.
  std::optional<RequestId> take_due_request(TimePoint now);
  [[nodiscard]] TimePoint get_next_poll_time() const;

 private:
  struct RefusingNode {
    TimePoint start_time = kNever;  // Of the first refusal since the last accepted write.
    TimePoint probe_time;           // Of the last retry that was not held.
    std::deque<Retry> held_writes;  // `retries_` has them too.
  };

  void replace_ended_probes(TimePoint now, absl::FunctionRef<bool(RequestId)> is_pending);
  void release_held_writes(NodeId node, absl::FunctionRef<bool(RequestId)> is_pending);

  std::map<NodeId, RefusingNode> refusing_nodes_;
  std::priority_queue<Retry, std::vector<Retry>, std::greater<>> retries_;
  std::map<PartitionId, std::deque<Retry>> suspended_;
  TimePoint next_probe_time_{};
};

}  // namespace tessdb
