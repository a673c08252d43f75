#include "cluster/log_reader/consumer_version_tracker.h"

namespace tessdb {

void ConsumerVersionTracker::record_read(ProtocolVersion max_version, TimePoint now) {
  if (max_version < get_supported_versions().max) {
    last_read_times_[max_version] = now;
  }
}

ProtocolVersion ConsumerVersionTracker::find_local_version(TimePoint now) const {
  for (const auto& [version, read_time] : last_read_times_) {
    if (now < read_time + kConsumerLifetime) {
      return version;
    }
  }
  return get_supported_versions().max;
}

bool ConsumerVersionTracker::handle_message(const Message& message, TimePoint now) {
  const auto answer_query = [&](const ConsumerVersionQuery& query) {
    context_.transport.send(message.sender,
                            ConsumerVersionReply{query.send_nanoseconds, find_local_version(now)});
  };
  const auto record_reply = [&](const ConsumerVersionReply& reply) {
    replies_[message.sender.node] = reply;
  };
  return !message.sender.is_client() &&
         (dispatch_message<ConsumerVersionQuery>(message, answer_query) ||
          dispatch_message<ConsumerVersionReply>(message, record_reply));
}

std::optional<ProtocolVersion> ConsumerVersionTracker::poll_lowest_version(
    const std::vector<NodeId>& nodes, TimePoint start_time, TimePoint now) {
  constexpr Duration kQueryInterval = 100ms;
  if (now >= next_query_time_) {
    next_query_time_ = now + kQueryInterval;
    for (const NodeId node : nodes) {
      context_.transport.send(get_control_endpoint(node),
                              ConsumerVersionQuery{now.time_since_epoch() / 1ns});
    }
  }
  ProtocolVersion version = get_supported_versions().max;
  for (const NodeId node : nodes) {
    const auto reply = replies_.find(node);
    if (reply == replies_.end() || TimePoint(reply->second.send_nanoseconds * 1ns) < start_time) {
      return std::nullopt;
    }
    version = std::min(version, reply->second.lowest_version);
  }
  return version;
}

}  // namespace tessdb
