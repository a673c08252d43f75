#include "testing/sim_kernel/network.h"

#include "channel/messages.h"
#include "common/errors.h"

namespace tessdb::sim {
namespace {

constexpr DurationRange kRetransmissionDelay{5ms, 400ms};

// The interceptor also sees the frames in a segment of a channel. Its first action applies to the
// whole segment, and so to the shared connection.
FrameAction intercept_frame(const Network::Interceptor& interceptor, FrameEvent event) {
  FrameAction action = interceptor(event);
  if (const std::optional<ChannelSegment> segment = event.decode_as<ChannelSegment>()) {
    event.sender.actor_index = segment->header.source_actor_index;
    event.receiver.actor_index = segment->header.target_actor_index;
    ByteView remainder = segment->bytes.bytes;
    for (std::optional<Frame> frame;
         action == FrameAction::kDeliver && (frame = consume_frame(remainder));) {
      action = interceptor({event.sender, event.receiver, *frame});
    }
  }
  return action;
}

}  // namespace

void Network::partition_hosts(const std::vector<NodeId>& left, const std::vector<NodeId>& right) {
  for (const NodeId left_host : left) {
    for (const NodeId right_host : right) {
      block_direction(left_host, right_host);
      block_direction(right_host, left_host);
    }
  }
}

bool Network::is_blocked(NodeId sender, NodeId receiver) const {
  return sender != receiver &&
         (blocked_.contains({sender, receiver}) || powered_off_hosts_.contains(receiver));
}

void Network::break_connections(NodeId host, double probability, Duration report_delay) {
  for (Socket& socket : sockets_) {
    const bool is_crossing =
        (socket.owner->get_endpoint().node == host) != (socket.peer_host.node == host);
    if (!socket.is_open || !is_crossing || !random_.draw_bool(probability)) {
      continue;
    }
    if (report_delay > Duration{} && find_socket(*socket.owner, socket.peer) == &socket) {
      close_with_delayed_report(socket, report_delay);
    } else {
      drop_packet_suffix(socket);
      report_failure(socket, LinkFailure::kClosed);
    }
  }
}

void Network::release_held_frames() {
  for (Socket& socket : sockets_) {
    for (Packet& packet : socket.packets) {
      packet.is_held = false;
    }
    schedule_delivery(socket);
  }
}

void Network::attach_owner(SocketOwner& owner) {
  owners_[owner.get_endpoint()] = &owner;
  powered_off_hosts_.erase(owner.get_endpoint().node);
}

void Network::detach_owner(SocketOwner& owner, bool delivers_sent_frames) {
  const Endpoint endpoint = owner.get_endpoint();
  owners_.erase(endpoint);
  for (Socket& socket : sockets_) {
    if (socket.owner != &owner) {
      continue;
    }
    sending_sockets_.erase({endpoint, socket.peer});
    if (socket.is_open && !delivers_sent_frames) {
      drop_packet_suffix(socket);
    }
    if (powered_off_hosts_.contains(endpoint.node)) {
      socket.is_open = false;
    }
    shut_down_socket(socket);
  }
}

void Network::send_frames(SocketOwner& owner, Endpoint peer, ByteView frames) {
  Socket* socket = find_socket(owner, peer);
  if (socket == nullptr && !peer.is_client()) {
    socket = &create_socket(owner, peer, peer);
    sending_sockets_[{owner.get_endpoint(), peer}] = socket;
  }
  if (socket == nullptr || !socket->is_open) {
    return;
  }
  if (interceptor_) {
    send_intercepted_frames(*socket, frames);
  } else {
    enqueue_packet(*socket, frames);
  }
}

void Network::close_socket(SocketOwner& owner, Endpoint peer) {
  if (Socket* socket = find_socket(owner, peer)) {
    sending_sockets_.erase({owner.get_endpoint(), peer});
    if (socket->is_open) {
      drop_packet_suffix(*socket);
      shut_down_socket(*socket);
    }
  }
}

void Network::acknowledge_failure(SocketOwner& owner, Endpoint peer) {
  if (const Socket* socket = find_socket(owner, peer); socket != nullptr && !socket->is_open) {
    close_socket(owner, peer);
  }
}

std::size_t Network::get_queued_bytes(const SocketOwner& owner, Endpoint peer) const {
  const Socket* socket = find_socket(owner, peer);
  if (socket == nullptr || peer.node == owner.get_endpoint().node) {
    return 0;
  }
  return socket->packet_bytes - std::min(socket->packet_bytes, conditions_.socket_buffer_bytes);
}

std::uint32_t Network::count_lost_packets(const SocketOwner& owner, Endpoint peer) const {
  const auto entry = lost_packet_counts_.find({owner.get_endpoint(), peer});
  return entry == lost_packet_counts_.end() ? 0 : entry->second;
}

Network::Socket* Network::find_socket(const SocketOwner& owner, Endpoint peer) const {
  const auto entry = sending_sockets_.find({owner.get_endpoint(), peer});
  return entry == sending_sockets_.end() ? nullptr : entry->second;
}

Network::Socket& Network::create_socket(SocketOwner& owner, Endpoint peer, Endpoint peer_host) {
  sockets_.push_back({.owner = &owner, .peer = peer, .peer_host = peer_host});
  return sockets_.back();
}

void Network::send_intercepted_frames(Socket& socket, ByteView frames) {
  // A copy, because the interceptor may replace itself.
  const Interceptor interceptor = interceptor_;
  ByteView remainder = frames;
  while (!remainder.empty() && socket.is_open) {
    const std::size_t offset = frames.size() - remainder.size();
    const Frame frame = consume_frame(remainder).value();
    const FrameAction action =
        intercept_frame(interceptor, {socket.owner->get_endpoint(), socket.peer_host, frame});
    if (action == FrameAction::kDeliver || !socket.is_open) {
      continue;
    }
    if (offset > 0) {
      enqueue_packet(socket, frames.substr(0, offset));
    }
    if (action != FrameAction::kBreak) {
      enqueue_packet(socket, frames.substr(offset, kFrameHeaderSize + frame.payload.size()), true);
    }
    if (action != FrameAction::kHold) {
      TESSDB_CHECK(socket.peer_host.node != socket.owner->get_endpoint().node,
                   "a link within a process cannot break");
      report_failure(socket, LinkFailure::kClosed);
    }
    frames = remainder;
  }
  if (!frames.empty() && socket.is_open) {
    enqueue_packet(socket, frames);
  }
}

void Network::enqueue_packet(Socket& socket, ByteView frames, bool is_held) {
  const bool is_local = socket.peer_host.node == socket.owner->get_endpoint().node;
  remote_packet_count_ += is_local ? 0 : 1;
  Duration latency =
      random_.draw_duration(is_local ? conditions_.local_latency : conditions_.latency);
  if (!is_local && conditions_.delay_probability > 0 &&
      random_.draw_bool(conditions_.delay_probability)) {
    latency += random_.draw_duration(conditions_.delay);
  }
  const bool is_lossy = !is_local && conditions_.loss_probability > 0 &&
                        (socket.peer_host.node == conditions_.lossy_host ||
                         socket.owner->get_endpoint().node == conditions_.lossy_host);
  if (is_lossy && random_.draw_bool(conditions_.loss_probability)) {
    latency += random_.draw_duration(conditions_.retransmission_delay);
    ++lost_packet_counts_[{socket.owner->get_endpoint(), socket.peer}];
  }
  socket.transmission_end_time =
      std::max(socket.transmission_end_time, scheduler_.get_time()) +
      (is_local ? Duration{} : conditions_.transmission_time_per_byte * std::ssize(frames));
  if (const SiteLink& link = conditions_.site_link;
      link.remote_hosts.contains(socket.owner->get_endpoint().node) !=
      link.remote_hosts.contains(socket.peer_host.node)) {
    socket.transmission_end_time += link.transmission_time_per_byte * std::ssize(frames);
    latency += link.delay;
  }
  if (const auto link = conditions_.host_links.find(socket.owner->get_endpoint().node);
      !is_local && link != conditions_.host_links.end()) {
    TimePoint& end_time = host_transmission_end_times_[link->first];
    end_time = std::max(end_time, scheduler_.get_time()) +
               link->second.transmission_time_per_byte * std::ssize(frames);
    latency += (end_time - scheduler_.get_time()) + random_.draw_duration(link->second.delay);
  }
  socket.packets.push_back({socket.transmission_end_time + latency, std::string(frames), is_held});
  socket.packet_bytes += frames.size();
  schedule_delivery(socket);
}

void Network::schedule_delivery(Socket& socket, Duration minimum_delay) {
  if (socket.is_scheduled || socket.packets.empty() || socket.packets.front().is_held) {
    return;
  }
  socket.is_scheduled = true;
  const TimePoint time =
      std::max(socket.packets.front().arrival_time, scheduler_.get_time() + minimum_delay);
  scheduler_.schedule_at(time, [this, &socket] {
    socket.is_scheduled = false;
    if (!socket.packets.empty() && !socket.packets.front().is_held &&
        socket.packets.front().arrival_time <= scheduler_.get_time()) {
      deliver_packet(socket);
    }
    schedule_delivery(socket);
  });
}

void Network::deliver_packet(Socket& socket) {
  const Endpoint sender = socket.owner->get_endpoint();
  const bool needs_handshake = socket.remote == nullptr;
  const bool is_reverse_blocked = is_blocked(socket.peer_host.node, sender.node);
  // A handshake and a reset both need the reverse direction.
  if (is_blocked(sender.node, socket.peer_host.node) ||
      (is_reverse_blocked && (needs_handshake || !socket.remote->is_open))) {
    retransmit_packet(socket);
    return;
  }
  socket.blocked_duration = {};
  if (const auto failure = needs_handshake ? establish_connection(socket) : std::nullopt) {
    abort_connection(socket, *failure);
    return;
  }
  Socket& remote = *socket.remote;
  if (!remote.is_open) {
    abort_connection(socket, LinkFailure::kClosed);
    return;
  }
  std::string frames = std::move(socket.packets.front().frames);
  socket.packets.pop_front();
  socket.packet_bytes -= frames.size();
  if (frames.empty()) {
    abort_connection(remote, LinkFailure::kClosed);
  } else {
    remote.owner->push_event(
        {remote.peer, sender, socket.owner->get_incarnation(), std::move(frames), std::nullopt});
  }
}

void Network::retransmit_packet(Socket& socket) {
  if (socket.blocked_duration == Duration{}) {
    socket.timeout =
        random_.draw_duration(socket.remote == nullptr ? conditions_.connect_timeout
                                                       : conditions_.retransmission_timeout);
  }
  if (socket.blocked_duration >= socket.timeout) {
    abort_connection(socket, LinkFailure::kClosed);
    return;
  }
  const Duration delay = std::min(std::clamp(socket.blocked_duration, kRetransmissionDelay.minimum,
                                             kRetransmissionDelay.maximum),
                                  socket.timeout - socket.blocked_duration);
  socket.blocked_duration += delay;
  lost_packet_counts_[{socket.owner->get_endpoint(), socket.peer}] +=
      socket.remote == nullptr ? 0 : 1;
  schedule_delivery(socket, delay);
}

std::optional<LinkFailure> Network::establish_connection(Socket& socket) {
  const Endpoint sender = socket.owner->get_endpoint();
  const auto listener = owners_.find(socket.peer_host);
  if (listener == owners_.end()) {
    return LinkFailure::kRefused;
  }
  SocketOwner& acceptor = *listener->second;
  if (sender.node == socket.peer_host.node) {
    if (acceptor.get_incarnation() != socket.owner->get_incarnation()) {
      return LinkFailure::kClosed;
    }
  } else {
    TESSDB_CHECK(socket.peer_host.actor_index < kFirstDiskActor,
                 "node {} sent a frame to disk actor {} of node {}", sender.node,
                 socket.peer_host.actor_index, socket.peer_host.node);
  }
  const ClusterId cluster_id = socket.owner->get_cluster_id();
  if (cluster_id.value != 0 && acceptor.get_cluster_id().value != 0 &&
      cluster_id != acceptor.get_cluster_id()) {
    return LinkFailure::kRejected;
  }
  const bool is_client = sender.node >= kFirstClientHost;
  const Endpoint peer = is_client ? Endpoint{kClientNodeId, next_connection_number_++} : sender;
  socket.remote = &create_socket(acceptor, peer, sender);
  socket.remote->remote = &socket;
  if (is_client) {
    sending_sockets_[{socket.peer_host, peer}] = socket.remote;
  }
  return std::nullopt;
}

void Network::report_failure(Socket& socket, LinkFailure failure) {
  if (socket.is_open && find_socket(*socket.owner, socket.peer) == &socket) {
    socket.owner->push_event({socket.peer, socket.peer_host, {}, {}, failure});
  }
  shut_down_socket(socket);
}

void Network::close_with_delayed_report(Socket& socket, Duration report_delay) {
  close_socket(*socket.owner, socket.peer);
  scheduler_.schedule_after(report_delay, [this, &socket] {
    const auto attached = owners_.find(socket.owner->get_endpoint());
    if (attached != owners_.end() && attached->second == socket.owner) {
      socket.owner->push_event({socket.peer, socket.peer_host, {}, {}, LinkFailure::kClosed});
    }
  });
}

void Network::abort_connection(Socket& socket, LinkFailure failure) {
  report_failure(socket, failure);
  socket.packets.clear();
  socket.packet_bytes = 0;
}

void Network::drop_packet_suffix(Socket& socket) {
  while (!socket.packets.empty() && !socket.packets.back().is_held && random_.draw_bool(0.7)) {
    // The stream may also end between two frames of a packet.
    std::string& frames = socket.packets.back().frames;
    ByteView dropped = frames;
    while (random_.draw_bool(0.3) && consume_frame(dropped)) {
    }
    socket.packet_bytes -= dropped.size();
    frames.resize(frames.size() - dropped.size());
    if (!frames.empty()) {
      break;
    }
    socket.packets.pop_back();
  }
  if (!socket.packets.empty() && random_.draw_bool()) {
    socket.packets.front().arrival_time += random_.draw_duration(conditions_.delay);
  }
}

void Network::shut_down_socket(Socket& socket) {
  if (std::exchange(socket.is_open, false)) {
    enqueue_packet(socket, {});
  }
}

}  // namespace tessdb::sim
