#include "channel/channel_transport.h"

#include <numeric>

#include "channel/multiplexer.h"
#include "protocol/frame_rules.h"

namespace tessdb {
namespace {

// The transport below numbers its own clients from 1.
constexpr ActorIndex kFirstClientChannelActor = ActorIndex{1} << 31;
constexpr Duration kProbeInterval = 200ms;
constexpr std::size_t kMaxSpareBufferCount = 256;
constexpr std::size_t kMaxSpareBufferSize = 64 * kKiB;

}  // namespace

ChannelTransport::ChannelTransport(Transport& links, ChannelOptions options,
                                   MetricRegistry& metrics)
    : links_(links),
      options_(std::move(options)),
      next_channel_id_(options_.first_channel_id),
      next_client_actor_index_(kFirstClientChannelActor),
      received_frame_count_(
          metrics.get_counter("network_received_frames_total", "Frames received over TCP")),
      segment_count_(metrics.get_counter("channel_segments_total",
                                         "Batches of frames sent over shared connections")),
      dropped_count_(metrics.get_counter("dropped_channels_total",
                                         "Channels closed for an invalid frame, a gap or a limit")),
      client_buffer_bytes_(metrics.get_gauge(
          "client_channel_buffer_bytes",
          "Unsent replies and unread requests of all clients on shared connections")) {}

// Routes.

void ChannelTransport::set_topology(const Topology& topology) {
  nodes_.resize(topology.nodes.size());
  for (NodeId node; node.value < nodes_.size(); ++node.value) {
    nodes_[node.value] = {has_multiplexers(topology, node) ? topology.get_worker_count(node) : 0,
                          topology.get_group(node)};
  }
}

void ChannelTransport::set_address(NodeId node, const std::string& host, std::uint16_t port) {
  links_.set_address(node, host, port);
  if (!is_client() && node < kFirstSeedNodeId) {
    links_.send({options_.self.node, select_multiplexer_actor(node, options_.multiplexer_count)},
                SharedLinkAddress{node, host, port});
  }
}

bool ChannelTransport::may_use_channel(Endpoint peer) const {
  return peer.is_client() ? peer.actor_index >= kFirstClientChannelActor
                          : is_worker_actor(peer.actor_index) && peer.node != options_.self.node;
}

bool ChannelTransport::should_open_channel(Endpoint worker) const {
  const auto get_shape = [&](NodeId node) {
    return node.value < nodes_.size() ? nodes_[node.value] : NodeShape();
  };
  const NodeShape remote = get_shape(worker.node);
  if (remote.worker_count == 0 || !options_.settings.share_connections) {
    return false;
  }
  const NodeShape own = get_shape(options_.self.node);
  const std::uint32_t divisor = std::gcd(own.worker_count, remote.worker_count);
  const bool may_replicate = own.worker_count != 0 && own.group == remote.group &&
                             worker.actor_index % divisor == options_.self.actor_index % divisor;
  return !may_replicate;
}

ChannelTransport::ChannelPointer ChannelTransport::find_channel(Endpoint endpoint) const {
  const auto entry = sending_channels_.find(endpoint);
  return entry == sending_channels_.end() ? nullptr : entry->second;
}

ChannelTransport::ChannelPointer ChannelTransport::open_channel(Endpoint worker) {
  if (!should_open_channel(worker)) {
    return nullptr;
  }
  const ActorIndex multiplexer_actor_index =
      is_client() ? 0 : select_multiplexer_actor(worker.node, options_.multiplexer_count);
  return std::make_shared<Channel>(Channel{
      .endpoint = worker,
      .path = {get_multiplexer_endpoint(worker.node), multiplexer_actor_index, worker.actor_index},
      .id = next_channel_id_++,
      .is_opener = true});
}

// Output.

Buffer& ChannelTransport::get_send_buffer(Endpoint receiver, Urgency urgency) {
  if (may_use_channel(receiver)) {
    auto entry = sending_channels_.find(receiver);
    if (entry == sending_channels_.end() && !receiver.is_client()) [[unlikely]] {
      entry = sending_channels_.emplace(receiver, open_channel(receiver)).first;
    }
    if (entry != sending_channels_.end() && entry->second) {
      schedule_flush(entry->second, urgency);
      return entry->second->writer.get_buffer();
    }
  }
  return links_.get_send_buffer(receiver, urgency);
}

std::size_t ChannelTransport::get_queued_bytes(Endpoint receiver) const {
  const ChannelPointer channel = find_channel(receiver);
  if (!channel) {
    return links_.get_queued_bytes(receiver);
  }
  return channel->writer.get_queued_bytes() +
         (is_client() ? links_.get_queued_bytes(channel->path.peer) : 0);
}

// A channel has a buffer only until its flush, so that idle clients use no memory.
void ChannelTransport::schedule_flush(const ChannelPointer& channel, Urgency urgency) {
  if (channel->urgency) {
    channel->urgency = std::min(*channel->urgency, urgency);
    return;
  }
  channel->urgency = urgency;
  flushed_channels_.push_back(channel);
  if (Buffer& buffer = channel->writer.get_buffer(); buffer.empty() && !spare_buffers_.empty()) {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
}

void ChannelTransport::flush() {
  for (const ChannelPointer& channel : flushed_channels_) {
    const Urgency urgency = *std::exchange(channel->urgency, std::nullopt);
    if (!channel->is_closed) {
      flush_channel(channel, urgency);
    }
  }
  flushed_channels_.clear();
}

void ChannelTransport::flush_channel(const ChannelPointer& channel, Urgency urgency) {
  ChannelWriter& writer = channel->writer;
  writer.send_segments(
      [&](ByteView bytes) { send_segment(*channel, SegmentKind::kData, bytes, urgency); });
  if (channel->reader.is_credit_due()) {
    send_segment(*channel, SegmentKind::kData, {}, urgency);
  }
  if (writer.get_queued_bytes() == 0) [[likely]] {
    Buffer buffer = std::move(writer.get_buffer());
    if (spare_buffers_.size() < kMaxSpareBufferCount && buffer.capacity() <= kMaxSpareBufferSize) {
      spare_buffers_.push_back(std::move(buffer));
    }
  } else if (const std::size_t limit = options_.settings.peer_send_buffer_bytes;
             writer.get_queued_bytes() > limit) {
    abort_channel(channel, SegmentKind::kClose,
                  fmt::format("peer_send_buffer_bytes ({}) is exceeded", limit));
  } else if (!std::exchange(channel->is_blocked, true)) {
    blocked_channels_.push_back(channel);
  }
  if (!channel->reader.get_queue().empty()) {
    mark_ready(channel);  // Its unsent replies may have stopped the reading.
  }
  account_client_buffers(*channel);
}

void ChannelTransport::send_segment(Channel& channel, SegmentKind kind, ByteView bytes,
                                    Urgency urgency) {
  send_on_path(channel.path,
               {{kind, channel.is_opener, static_cast<std::uint8_t>(options_.self.actor_index),
                 static_cast<std::uint8_t>(channel.path.remote_actor_index), channel.id,
                 channel.writer.get_offset(), channel.reader.announce_credit()},
                {bytes}},
               urgency);
}

void ChannelTransport::send_on_path(const ChannelPath& path, const ChannelSegment& segment,
                                    Urgency urgency) {
  segment_count_.add();
  if (is_client()) {
    links_.send(path.peer, segment, urgency);
  } else {
    links_.send({options_.self.node, path.multiplexer_actor_index},
                OutgoingSegment{path.peer, urgency, segment});
  }
}

// A credit can be lost with a connection whose failure only its sender sees.
TimePoint ChannelTransport::probe_blocked_channels(TimePoint now) {
  const bool is_due = now >= probe_time_;
  if (is_due) {
    std::erase_if(blocked_channels_, [&](const ChannelPointer& channel) {
      channel->is_blocked = channel->writer.get_queued_bytes() != 0;
      if (channel->is_blocked) {
        if (++channel->probe_count * kProbeInterval > options_.settings.send_timeout) {
          abort_channel(channel, SegmentKind::kClose, "send_timeout expired for a channel");
        } else {
          send_segment(*channel, SegmentKind::kProbe, {}, Urgency::kImmediate);
        }
      }
      return !channel->is_blocked;
    });
  }
  if (is_due || probe_time_ == kNever) {
    probe_time_ = blocked_channels_.empty() ? kNever : now + kProbeInterval;
  }
  return probe_time_;
}

// Input.

void ChannelTransport::handle_message(const Message& message, TimePoint now) {
  if (!is_multiplexer_actor(message.sender.actor_index) || message.sender.is_client()) {
    return actor_->handle_message(message, now);
  }
  if (is_client()) {
    dispatch_message<ChannelSegment>(message, [&](const ChannelSegment& segment) {
      handle_segment({message.sender, message.incarnation, message.role, {}, {}, segment}, 0, now);
    });
    return;
  }
  const ActorIndex actor_index = message.sender.actor_index;
  dispatch_message<IncomingSegment>(message, [&](const IncomingSegment& incoming) {
    handle_segment(incoming, actor_index, now);
  });
  dispatch_message<SharedLinkFailure>(message, [&](const SharedLinkFailure& report) {
    fail_shared_link(report.peer, actor_index, {report.failure, std::string(report.reason)});
  });
}

void ChannelTransport::handle_segment(const IncomingSegment& incoming,
                                      ActorIndex multiplexer_actor_index, TimePoint now) {
  const auto& [header, payload] = incoming.segment;
  const ChannelPath path{incoming.peer, multiplexer_actor_index,
                         incoming.peer.is_client() ? kControlActor : header.source_actor_index};
  const ChannelPointer channel = find_or_accept_channel(incoming, path);
  if (header.kind >= SegmentKind::kClose) [[unlikely]] {
    if (channel) {
      const bool is_rejected = header.kind == SegmentKind::kReject;
      end_channel(channel, {{is_rejected ? LinkFailure::kRejected : LinkFailure::kClosed,
                             std::string(payload.bytes.substr(0, kKiB))}});
    }
    return;
  }
  if (!channel) [[unlikely]] {
    return send_on_path(path,
                        {{SegmentKind::kClose, !header.is_from_opener, header.target_actor_index,
                          header.source_actor_index, header.channel_id},
                         {"the peer has closed the channel"}},
                        Urgency::kImmediate);
  }
  if (header.offset != channel->reader.get_offset()) [[unlikely]] {
    return abort_channel(channel, SegmentKind::kClose, "the shared connection lost a segment");
  }
  if (!channel->reader.record_segment(payload.bytes.size())) [[unlikely]] {
    return abort_channel(channel, SegmentKind::kReject,
                         fmt::format("the window of {} bytes is exceeded", kChannelWindow));
  }
  if (channel->writer.add_credit(header.credit)) {
    channel->probe_count = 0;
    if (channel->is_blocked) {
      schedule_flush(channel, Urgency::kImmediate);
    }
  }
  if (header.kind == SegmentKind::kProbe) [[unlikely]] {
    send_segment(*channel, SegmentKind::kData, {}, Urgency::kImmediate);
  }
  channel->incarnation = incoming.incarnation;
  receive_bytes(channel, payload.bytes, now);
}

ChannelTransport::ChannelPointer ChannelTransport::find_or_accept_channel(
    const IncomingSegment& incoming, const ChannelPath& path) {
  const ChannelHeader& header = incoming.segment.header;
  if (!header.is_from_opener) {
    ChannelPointer channel =
        path.peer.is_client() ? nullptr : find_channel({path.peer.node, path.remote_actor_index});
    return channel && channel->id == header.channel_id ? channel : nullptr;
  }
  const auto entry = accepted_channels_.find(path);
  ChannelPointer previous = entry == accepted_channels_.end() ? nullptr : entry->second;
  // The distance is negative for a late segment of a channel that the opener has replaced.
  const auto distance = previous && previous->incarnation == incoming.incarnation
                            ? static_cast<std::int32_t>(header.channel_id - previous->id)
                            : 1;
  if (distance == 0) [[likely]] {
    return previous;
  }
  if (distance < 0 || header.offset != 0 || header.kind != SegmentKind::kData || is_client()) {
    return nullptr;
  }
  if (previous) {
    end_channel(previous, {{LinkFailure::kClosed, "the peer opened a new channel"}});
  }
  auto channel =
      std::make_shared<Channel>(Channel{.endpoint = {path.peer.node, path.remote_actor_index},
                                        .path = path,
                                        .id = header.channel_id,
                                        .role = incoming.role,
                                        .user = std::string(incoming.user),
                                        .host = std::string(incoming.host)});
  if (path.peer.is_client()) {
    channel->endpoint.actor_index = next_client_actor_index_++ | kFirstClientChannelActor;
    sending_channels_[channel->endpoint] = channel;
  }
  return accepted_channels_[path] = channel;
}

void ChannelTransport::receive_bytes(const ChannelPointer& channel, ByteView bytes, TimePoint now) {
  const bool has_turn = !channel->endpoint.is_client() || ready_client_channels_.empty();
  if (has_turn && channel->reader.get_queue().empty()) {
    bytes.remove_prefix(deliver_frames(channel, bytes, now));
  }
  if (!bytes.empty() && !channel->is_closed) {
    channel->reader.append_to_queue(bytes);
    mark_ready(channel);
    account_client_buffers(*channel);
  } else if (!channel->is_ready) {
    update_credit(channel);
  }
}

void ChannelTransport::set_client_input_paused(bool is_paused) {
  is_client_input_paused_ = is_paused;
  links_.set_client_input_paused(is_paused);
}

bool ChannelTransport::may_deliver(const Channel& channel) const {
  return !channel.endpoint.is_client() ||
         (!is_client_input_paused_ && client_read_size_ < kClientReadTarget);
}

std::size_t ChannelTransport::deliver_frames(const ChannelPointer& channel, ByteView bytes,
                                             TimePoint now) {
  const Endpoint sender = channel->endpoint;
  if (sender.is_client() && channel->is_blocked &&
      channel->writer.get_queued_bytes() > options_.settings.client_send_buffer_bytes) {
    return 0;
  }
  Message message{sender, channel->incarnation, channel->role, channel->user};
  message.host = channel->host;
  ByteView remainder = bytes;
  // A channel that was closed without a failure has been discarded by the actor.
  while (may_deliver(*channel) && (!channel->is_closed || channel->failure)) {
    if (const std::size_t size = peek_payload_size(remainder); size > get_max_payload_size(sender))
        [[unlikely]] {
      abort_channel(channel, SegmentKind::kReject,
                    check_payload_size(size, get_max_payload_size(sender)).get_message());
      return bytes.size();
    }
    const std::optional<Frame> frame = consume_frame(remainder);
    if (!frame) {
      break;
    }
    if (!is_permitted(get_family(frame->type), sender)) [[unlikely]] {
      abort_channel(channel, SegmentKind::kReject,
                    fmt::format("a channel may not carry a frame of type {:#06x}",
                                static_cast<unsigned>(frame->type)));
      return bytes.size();
    }
    received_frame_count_.add();
    client_read_size_ += sender.is_client() ? kFrameHeaderSize + frame->payload.size() : 0;
    message.type = frame->type;
    message.payload = frame->payload;
    actor_->handle_message(message, now);
  }
  return bytes.size() - remainder.size();
}

void ChannelTransport::mark_ready(const ChannelPointer& channel) {
  if (!std::exchange(channel->is_ready, true)) {
    const bool takes_turns = channel->endpoint.is_client() && !channel->reader.get_queue().empty();
    (takes_turns ? ready_client_channels_ : ready_channels_).push_back(channel);
  }
}

void ChannelTransport::serve_ready_channel(const ChannelPointer& channel, TimePoint now) {
  ChannelReader& reader = channel->reader;
  retained_channels_.push_back(channel);
  const std::size_t size = deliver_frames(channel, reader.get_queue(), now);
  reader.consume_queue(std::min(size, reader.get_queue().size()));
  update_credit(channel);
  channel->is_ready = false;
  if (!reader.get_queue().empty() && !may_deliver(*channel)) {
    mark_ready(channel);
  } else if (channel->is_closed) {
    reader.consume_queue(reader.get_queue().size());
    if (const std::optional<ChannelFailure> failure = std::exchange(channel->failure, {});
        failure && (channel->is_opener || channel->endpoint.is_client())) {
      actor_->handle_link_failure(channel->endpoint, failure->kind, failure->reason, now);
    }
  }
}

void ChannelTransport::update_credit(const ChannelPointer& channel) {
  channel->reader.update_credit();
  if (channel->reader.is_credit_due() && !channel->is_closed) {
    schedule_flush(channel, Urgency::kImmediate);
  }
}

TimePoint ChannelTransport::poll(TimePoint now) {
  const auto serve_front = [&](std::deque<ChannelPointer>& channels) {
    const ChannelPointer channel = std::move(channels.front());
    channels.pop_front();
    serve_ready_channel(channel, now);
  };
  while (!ready_client_channels_.empty() && may_deliver(*ready_client_channels_.front())) {
    serve_front(ready_client_channels_);
  }
  while (!ready_channels_.empty()) {
    serve_front(ready_channels_);
  }
  const TimePoint actor_deadline = actor_->poll(now);
  for (const ChannelPointer& channel : retained_channels_) {
    channel->reader.release_consumed_bytes();
    account_client_buffers(*channel);
  }
  retained_channels_.clear();
  client_read_size_ = 0;
  flush();
  limit_client_buffers();
  const TimePoint probe_time = probe_blocked_channels(now);
  return has_pending_work() ? now : std::min(actor_deadline, probe_time);
}

bool ChannelTransport::has_pending_work() const {
  return !flushed_channels_.empty() || !ready_channels_.empty() ||
         (!ready_client_channels_.empty() && !is_client_input_paused_);
}

// Closing.

void ChannelTransport::close_link(Endpoint peer) {
  if (const ChannelPointer channel = find_channel(peer)) {
    if (!channel->is_opener || channel->writer.get_offset() != 0) {
      send_segment(*channel, SegmentKind::kClose, "the peer closed the channel",
                   Urgency::kImmediate);
    }
    end_channel(channel, std::nullopt);
  } else {
    sending_channels_.erase(peer);
    links_.close_link(peer);
  }
  if (is_client() && is_worker_actor(peer.actor_index)) {
    release_shared_link(peer.node);
  }
}

// A client closes a link to escape from a connection that is silent, refused or at another site.
void ChannelTransport::release_shared_link(NodeId node) {
  const Endpoint peer = get_multiplexer_endpoint(node);
  if (std::none_of(sending_channels_.begin(), sending_channels_.end(),
                   [&](const auto& entry) { return entry.second && entry.first.node == node; })) {
    links_.close_link(peer);
  } else if (links_.reset_link(peer)) {
    fail_shared_link(peer, 0, {LinkFailure::kClosed, "the shared connection was reset"});
  }
}

// Only the connection has a retransmission backoff, so the channel stays unless that is closed.
bool ChannelTransport::reset_link(Endpoint peer) {
  const ChannelPointer channel = find_channel(peer);
  if (!channel) {
    return links_.reset_link(peer);
  }
  if (is_client()) {
    close_link(peer);
  } else {
    links_.send({options_.self.node, channel->path.multiplexer_actor_index},
                SharedLinkReset{channel->path.peer});
  }
  return true;
}

void ChannelTransport::handle_link_failure(Endpoint peer, LinkFailure failure,
                                           std::string_view reason, TimePoint now) {
  if (is_client() && is_multiplexer_actor(peer.actor_index)) {
    return fail_shared_link(peer, 0, {failure, std::string(reason)});
  }
  if (!find_channel(peer)) {
    sending_channels_.erase(peer);
  }
  actor_->handle_link_failure(peer, failure, reason, now);
}

// The channels that a node has opened stay, because only their opener knows whether they have lost
// anything. But it may be dead, so no incomplete frame is kept for it.
void ChannelTransport::fail_shared_link(Endpoint peer, ActorIndex multiplexer_actor_index,
                                        const ChannelFailure& failure) {
  const auto end_accepted_channel = [&](ActorIndex remote_actor_index) {
    const auto entry = accepted_channels_.find({peer, multiplexer_actor_index, remote_actor_index});
    if (entry != accepted_channels_.end() &&
        (peer.is_client() || !entry->second->reader.get_queue().empty())) {
      end_channel(ChannelPointer(entry->second), failure);
    }
  };
  if (peer.is_client()) {
    return end_accepted_channel(kControlActor);
  }
  for (ActorIndex actor_index = kFirstWorkerActor; actor_index <= UINT8_MAX; ++actor_index) {
    end_accepted_channel(actor_index);
    if (const ChannelPointer channel = find_channel({peer.node, actor_index})) {
      end_channel(channel, failure);
    }
  }
}

void ChannelTransport::end_channel(const ChannelPointer& channel,
                                   std::optional<ChannelFailure> failure) {
  if (std::exchange(channel->is_closed, true)) {
    return;
  }
  channel->failure = std::move(failure);
  channel->writer.discard_queue();
  if (!channel->is_opener) {
    accepted_channels_.erase(channel->path);
  }
  if (channel->is_opener || channel->endpoint.is_client()) {
    sending_channels_.erase(channel->endpoint);
  }
  mark_ready(channel);
  account_client_buffers(*channel);
}

void ChannelTransport::abort_channel(const ChannelPointer& channel, SegmentKind kind,
                                     const std::string& reason) {
  if (!channel->is_closed) {
    dropped_count_.add();
    send_segment(*channel, kind, reason, Urgency::kImmediate);
  }
  channel->reader.consume_queue(channel->reader.get_queue().size());
  account_client_buffers(*channel);
  const bool is_rejected = kind == SegmentKind::kReject;
  end_channel(channel, {{is_rejected ? LinkFailure::kRejected : LinkFailure::kClosed, reason}});
}

void ChannelTransport::account_client_buffers(Channel& channel) {
  if (channel.endpoint.is_client()) {
    const std::size_t bytes = channel.reader.get_queue().size() + channel.writer.get_queued_bytes();
    client_buffer_bytes_.add(
        static_cast<std::int64_t>(bytes - std::exchange(channel.accounted_bytes, bytes)));
  }
}

void ChannelTransport::limit_client_buffers() {
  const std::size_t limit = options_.settings.total_client_buffer_bytes;
  while (std::cmp_greater(client_buffer_bytes_.get(), limit)) {
    ChannelPointer largest;
    const auto compare_with = [&](const ChannelPointer& channel) {
      largest = largest && largest->accounted_bytes >= channel->accounted_bytes ? largest : channel;
    };
    for (const auto& [path, channel] : accepted_channels_) {
      compare_with(channel);
    }
    std::ranges::for_each(ready_client_channels_, compare_with);  // These may be closed.
    abort_channel(largest, SegmentKind::kClose,
                  fmt::format("total_client_buffer_bytes ({}) is exceeded", limit));
    largest->reader.release_consumed_bytes();
  }
}

}  // namespace tessdb
