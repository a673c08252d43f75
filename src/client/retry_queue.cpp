#include "client/retry_queue.h"

namespace tessdb {

void RetryQueue::release_after_answer(PartitionId partition) {
  const auto entry = suspended_.find(partition);
  if (entry == suspended_.end()) {
    return;
  }
  std::deque<Retry>& queue = entry->second;
  for (std::size_t count = 0; count < kReleasesPerAnswer && !queue.empty(); ++count) {
    retries_.emplace(TimePoint::min(), queue.front().second);
    queue.pop_front();
  }
}

void RetryQueue::release_probes(TimePoint now, absl::FunctionRef<bool(RequestId)> is_pending) {
  if (suspended_.empty() || now < next_probe_time_) {
    return;
  }
  next_probe_time_ = now + kProbeInterval;
  for (auto& [partition, queue] : suspended_) {
    while (!queue.empty() && !is_pending(queue.front().second)) {
      queue.pop_front();
    }
    if (!queue.empty()) {
      retries_.push(queue.front());
      queue.pop_front();
    }
  }
  std::erase_if(suspended_, [](const auto& entry) { return entry.second.empty(); });
}

std::optional<RequestId> RetryQueue::take_due_request(TimePoint now) {
  if (retries_.empty() || retries_.top().first > now) {
    return std::nullopt;
  }
  const RequestId id = retries_.top().second;
  retries_.pop();
  return id;
}

TimePoint RetryQueue::get_next_poll_time() const {
  return std::min(retries_.empty() ? kNever : retries_.top().first,
                  suspended_.empty() ? kNever : next_probe_time_);
}

}  // namespace tessdb
