#include "channel/multiplexer.h"

#include <fmt/format.h>

namespace tessdb {
namespace {

// All workers ask for resets, which together could cancel every connection attempt.
constexpr Duration kMinResetInterval = 50ms;

}  // namespace

void Multiplexer::handle_message(const Message& message, TimePoint now) {
  if (message.sender.node != node_) {
    dispatch_message<ChannelSegment>(
        message, [&](const ChannelSegment& segment) { forward_to_worker(message, segment); });
    return;
  }
  dispatch_message<OutgoingSegment>(message, [&](const OutgoingSegment& outgoing) {
    transport_.send(outgoing.peer, outgoing.segment, outgoing.urgency);
  });
  dispatch_message<SharedLinkReset>(
      message, [&](const SharedLinkReset& reset) { reset_link(reset.peer, now); });
  dispatch_message<SharedLinkAddress>(message, [&](const SharedLinkAddress& address) {
    transport_.set_address(address.node, address.host, address.port);
  });
}

void Multiplexer::forward_to_worker(const Message& message, const ChannelSegment& segment) {
  const ChannelHeader& header = segment.header;
  if (header.target_actor_index - kFirstWorkerActor < worker_count_) {
    transport_.send({node_, header.target_actor_index},
                    IncomingSegment{message.sender, message.incarnation, message.role, message.user,
                                    message.host, segment});
  } else if (header.is_from_opener && header.kind < SegmentKind::kClose) {
    // The sender's view may be older than a restart with fewer workers.
    const std::string reason =
        fmt::format("node {} has no actor {}", node_, header.target_actor_index);
    transport_.send(message.sender, ChannelSegment{{SegmentKind::kClose, /*is_from_opener=*/false,
                                                    header.target_actor_index,
                                                    header.source_actor_index, header.channel_id},
                                                   {reason}});
  }
}

void Multiplexer::reset_link(Endpoint peer, TimePoint now) {
  TimePoint& earliest_time = earliest_reset_times_.try_emplace(peer, now).first->second;
  if (now >= earliest_time) {
    earliest_time = now + kMinResetInterval;
    if (transport_.reset_link(peer)) {
      handle_link_failure(peer, LinkFailure::kClosed, "the shared connection was reset", now);
    }
  }
}

void Multiplexer::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                      TimePoint /*now*/) {
  for (std::uint32_t index = 0; index < worker_count_; ++index) {
    transport_.send(get_worker_endpoint(node_, index), SharedLinkFailure{peer, failure, reason});
  }
}

bool has_multiplexers(const Topology& topology, NodeId node) {
  return node != kArbitratorId && node.value < topology.nodes.size() &&
         topology.get_worker_count(node) > 1;
}

}  // namespace tessdb
