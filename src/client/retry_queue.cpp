#include "client/retry_queue.h"

#include <algorithm>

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
  replace_ended_probes(now, is_pending);
  if (suspended_.empty() || now < next_probe_time_) {
    return;
  }
  next_probe_time_ =
      now + kProbeInterval * std::max<std::int64_t>(std::ssize(suspended_) / kProbesPerInterval, 1);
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

void RetryQueue::replace_ended_probes(TimePoint now,
                                      absl::FunctionRef<bool(RequestId)> is_pending) {
  for (auto& [node, refusing] : refusing_nodes_) {
    std::deque<Retry>& held_writes = refusing.held_writes;
    for (; !held_writes.empty() && now >= refusing.probe_time + kMinRefusalDuration;
         held_writes.pop_front()) {
      if (is_pending(held_writes.front().second)) {
        retries_.emplace(TimePoint::min(), held_writes.front().second);
        refusing.probe_time = now;
      }
    }
  }
}

void RetryQueue::add_refused_write(NodeId node, Retry retry, TimePoint now) {
  auto& [start_time, probe_time, held_writes] = refusing_nodes_[node];
  start_time = std::min(start_time, now);
  if (now - start_time < kMinRefusalDuration) {
    return add_retry(retry);
  }
  while (!held_writes.empty() && held_writes.front().first <= now) {
    held_writes.pop_front();
  }
  if (now >= probe_time) {
    probe_time = retry.first = std::max(retry.first, now + kMinRefusalDuration / 2);
  } else {
    retry.first = std::max(retry.first, now + std::min(now - start_time, kMaxHoldDuration));
    held_writes.push_back(retry);
  }
  add_retry(retry);
}

void RetryQueue::release_held_writes(NodeId node, absl::FunctionRef<bool(RequestId)> is_pending) {
  const auto entry = refusing_nodes_.find(node);
  if (entry == refusing_nodes_.end()) {
    return;
  }
  entry->second.start_time = kNever;
  std::deque<Retry>& held_writes = entry->second.held_writes;
  for (std::size_t count = 0; count < kReleasesPerAcceptedWrite && !held_writes.empty();
       held_writes.pop_front()) {
    if (is_pending(held_writes.front().second)) {
      retries_.emplace(TimePoint::min(), held_writes.front().second);
      ++count;
    }
  }
  if (held_writes.empty()) {
    refusing_nodes_.erase(entry);
  }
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
  TimePoint poll_time = std::min(retries_.empty() ? kNever : retries_.top().first,
                                 suspended_.empty() ? kNever : next_probe_time_);
  for (const auto& [node, refusing] : refusing_nodes_) {
    if (!refusing.held_writes.empty()) {
      poll_time = std::min(poll_time, refusing.probe_time + kMinRefusalDuration);
    }
  }
  return poll_time;
}

}  // namespace tessdb
