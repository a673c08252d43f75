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
class RetryQueue {
 public:
  static constexpr Duration kProbeInterval = 1ms;
  static constexpr std::size_t kReleasesPerAnswer = 16;

  // The earliest time of the next send, and the request.
  using Retry = std::pair<TimePoint, RequestId>;

  void add_retry(Retry retry) { retries_.push(retry); }
  void suspend_retry(PartitionId partition, Retry retry) { suspended_[partition].push_back(retry); }
  void release_after_answer(PartitionId partition);
  // Releases the next pending request of each partition, if kProbeInterval has passed.
  void release_probes(TimePoint now, absl::FunctionRef<bool(RequestId)> is_pending);

  // Removes a released request whose time has come.
  std::optional<RequestId> take_due_request(TimePoint now);
  [[nodiscard]] TimePoint get_next_poll_time() const;

 private:
  std::priority_queue<Retry, std::vector<Retry>, std::greater<>> retries_;
  std::map<PartitionId, std::deque<Retry>> suspended_;
  TimePoint next_probe_time_{};
};

}  // namespace tessdb
