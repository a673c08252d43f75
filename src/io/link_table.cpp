#include "io/link_table.h"

#include "channel/messages.h"
#include "security/session_messages.h"

namespace tessdb {
namespace {

constexpr Duration kShrinkInterval = 2s;
constexpr Duration kDeliveryCheckInterval = 200ms;
constexpr int kMaxRetransmissionTimeoutCount = 2;
// Pacing would not reduce the cost of a batch of this size.
constexpr std::size_t kFullBatchSize = 48 * kKiB;
// On a congested host, even immediate frames wait for this fraction of the flush interval. A
// replica would otherwise get a packet for each one that arrives on any other link.
constexpr int kUrgentIntervalDivisor = 8;
constexpr Duration kMaxUrgentInterval = 2ms;
// A multiplexer waits this long for all workers to answer the reads of one packet.
constexpr Duration kSharedReplyDelay = 300us;
// A deferred frame for another thread starts a new batch instead of reallocating one of this size.
constexpr std::size_t kMaxExtendedBatchSize = 4 * kKiB;

Status make_frame_error(const Frame& frame, Endpoint sender) {
  if (frame.type == SessionRejection::kType) {
    return decode_rejection(frame.payload);
  }
  return make_error(ErrorCode::kPermissionDenied, "{} may not send a frame of type {:#06x}",
                    describe_process(sender.node), static_cast<unsigned>(frame.type));
}

bool carries_requests(ActorIndex actor_index) {
  return is_worker_actor(actor_index) || is_multiplexer_actor(actor_index);
}

std::size_t count_queued_bytes(const Link& link) {
  return link.connection ? link.connection->get_queued_bytes() : link.pending_frames.size();
}

}  // namespace

LinkTable::LinkTable(LoopContext& context, FlushPacer& pacer, MailboxMap mailboxes)
    : context_(context),
      mailboxes_(std::move(mailboxes)),
      connector_(context, *this),
      pacer_(pacer),
      client_count_(
          context.metrics.get_gauge("client_connections", "Authenticated client connections")),
      client_buffer_bytes_(context.metrics.get_gauge(
          "client_buffer_bytes", "Unsent replies and incomplete requests of all clients")),
      dropped_count_(context.metrics.get_counter(
          "dropped_connections_total",
          "Connections closed for an invalid frame, a buffer limit or a changed user")),
      received_bytes_(context.metrics.get_counter("network_received_bytes_total",
                                                  "Bytes of the frames received over TCP")),
      received_frame_count_(
          context.metrics.get_counter("network_received_frames_total", "Frames received over TCP")),
      write_count_(context.metrics.get_counter("network_flushes_total",
                                               "Batches of frames flushed to TCP connections")) {}

Link* LinkTable::find_link(Endpoint endpoint) const {
  const auto iterator = links_.find(endpoint);
  return iterator == links_.end() ? nullptr : iterator->second.get();
}

Link& LinkTable::create_link(Endpoint endpoint) {
  Link& link = *(links_[endpoint] = std::make_unique<Link>());
  link.endpoint = endpoint;
  if (endpoint.node == context_.self.node) {
    TESSDB_CHECK(mailboxes_.contains(endpoint.actor_index), "this process has no actor {}",
                 endpoint.actor_index);
    link.mailbox = mailboxes_[endpoint.actor_index].get();
  }
  return link;
}

Buffer& LinkTable::get_send_buffer(Endpoint receiver, Urgency urgency) {
  Link* link = find_link(receiver);
  if (link == nullptr) [[unlikely]] {
    if (receiver.is_client()) {
      discarded_frames_ = Buffer();
      return discarded_frames_;
    }
    link = &create_link(receiver);
  }
  const bool is_immediate = urgency == Urgency::kImmediate;
  if (is_immediate && (pacer_.get_congestion_interval() == 0ns || !link->connection)) {
    schedule_flush(*link);
  } else if (urgency != Urgency::kDeferred) {
    link->has_urgent_frames |= is_immediate;
    if (!std::exchange(link->has_paced_frames, true)) {
      paced_links_.push_back(link);
    }
  } else if (!link->has_deferred_frames && !link->has_immediate_frames) {
    defer_flush(*link, std::max(context_.now + context_.settings.deferred_flush_delay,
                                get_paced_flush_time(*link)));
  } else if (link->mailbox != nullptr && link->pending_frames.size() >= kMaxExtendedBatchSize) {
    link->mailbox->add_batch(
        {context_.self.actor_index, std::exchange(link->pending_frames, Buffer())});
  }
  if (link->connection) {
    return link->connection->get_send_buffer();
  }
  if (link->pending_frames.capacity() == 0 && link->mailbox != nullptr &&
      carries_requests(receiver.actor_index)) {
    link->pending_frames = batch_buffers_.acquire_buffer(link->last_batch_size);
  }
  return link->pending_frames;
}

void LinkTable::release_batches(std::vector<Mailbox::Batch>& batches) {
  if (carries_requests(context_.self.actor_index)) {
    for (Mailbox::Batch& batch : batches) {
      batch_buffers_.release_buffer(std::move(batch.frames));
    }
  }
  batches.clear();
}

std::size_t LinkTable::get_queued_bytes(Endpoint receiver) const {
  const Link* link = find_link(receiver);
  return link == nullptr ? 0 : count_queued_bytes(*link);
}

std::uint32_t LinkTable::count_lost_packets(Endpoint receiver) const {
  const auto closed = closed_loss_counts_.find(receiver);
  std::uint32_t count = closed == closed_loss_counts_.end() ? 0 : closed->second;
  if (const Link* link = find_link(receiver); link != nullptr && link->connection) {
    count += get_delivery_state(link->connection->get_socket()).lost_packet_count;
  }
  return count;
}

bool LinkTable::has_queued_frames() const {
  return std::any_of(links_.begin(), links_.end(),
                     [](const auto& entry) { return count_queued_bytes(*entry.second) != 0; });
}

void LinkTable::close_link(Endpoint peer) {
  Link* link = find_link(peer);
  if (link == nullptr || link->mailbox != nullptr) {
    return;
  }
  link->is_closed = true;
  if (link->connection) {
    if (peer.actor_index == kControlActor && !context_.self.is_client()) {
      closed_loss_counts_[peer] = count_lost_packets(peer);
    }
    link->connection->close();
  } else {
    connector_.cancel_dial(peer);
  }
  if (peer.is_client()) {
    client_count_.add(-1);
    client_buffer_bytes_.add(-static_cast<std::int64_t>(link->accounted_bytes));
  }
  closed_links_.push_back(std::move(links_[peer]));
  links_.erase(peer);
}

bool LinkTable::reset_link(Endpoint peer) {
  Link* link = find_link(peer);
  if (link == nullptr) {
    return false;
  }
  if (link->connection) {
    if (get_delivery_state(link->connection->get_socket())
            .is_progressing(connector_.get_max_silence())) {
      return false;
    }
  } else if (connector_.is_dial_progressing(peer)) {
    return !std::exchange(link->pending_frames, Buffer()).empty();
  }
  close_link(peer);
  return true;
}

void LinkTable::fail_link(Link& link, const Status& status) {
  if (link.connection && status.get_code() != ErrorCode::kIoError) {
    dropped_count_.add();
    context_.log_warning(fmt::format("closed the connection with {} ({})",
                                     describe_process(link.endpoint.node), link.peer.identity.name),
                         status);
    link.connection->send_rejection(status);
  }
  failures_.push_back({link.endpoint, classify_failure(status), status.get_message()});
  close_link(link.endpoint);
}

Status LinkTable::check_admission(const AuthenticatedPeer& peer) {
  const std::uint32_t max_count = context_.settings.max_client_connections;
  if (peer.identity.endpoint.is_client()) {
    if (client_count_.get() >= max_count) {
      return make_error(ErrorCode::kOverloaded, "max_client_connections ({}) is reached",
                        max_count);
    }
    return {};
  }
  const Link* link = find_link(peer.identity.endpoint);
  if (link != nullptr && link->peer.identity.incarnation == peer.identity.incarnation &&
      link->peer.sequence > peer.sequence) {
    return {ErrorCode::kAlreadyExists, "a newer connection is established"};
  }
  return {};
}

void LinkTable::handle_connected(Endpoint endpoint, AuthenticatedPeer peer,
                                 std::unique_ptr<Connection> connection, ByteView frames) {
  if (endpoint.is_client()) {
    endpoint.actor_index = ++last_client_actor_index_;
    client_count_.add();
  }
  Link* link = find_link(endpoint);
  if (link != nullptr && link->connection) {
    fail_link(*link, {ErrorCode::kIoError, "the peer opened a new connection"});
  }
  if (link == nullptr || link->is_closed) {
    link = &create_link(endpoint);
  }
  link->peer = std::move(peer);
  link->connection = std::move(connection);
  link->connection->set_link(link);
  link->connection->get_send_buffer().append(link->pending_frames.get_view());
  link->pending_frames = Buffer();
  schedule_flush(*link);
  deliver_frames(*link, frames);
}

void LinkTable::hand_over_connection(NodeId initiator, FileDescriptor socket) {
  if (context_.multiplexer_count == 0 || context_.self.actor_index != kControlActor) {
    return;  // The initiator's view may be older than a restart with one worker.
  }
  const NodeId selector = initiator == kClientNodeId ? NodeId{next_client_selector_++} : initiator;
  Mailbox& mailbox = *mailboxes_.at(select_multiplexer_actor(selector, context_.multiplexer_count));
  mailbox.add_batch({context_.self.actor_index, {}, std::move(socket)});
  mailbox.wake();
}

bool LinkTable::is_connected(Endpoint peer, Incarnation incarnation) const {
  const Link* link = find_link(peer);
  return link != nullptr && link->connection && link->peer.identity.incarnation == incarnation;
}

void LinkTable::handle_dial_failure(Endpoint peer, LinkFailure failure, const Status& status) {
  // The connector also dials on its own, to verify an incoming connection.
  if (Link* link = find_link(peer); link != nullptr && !link->connection) {
    failures_.push_back({peer, failure, status.get_message()});
    link->pending_frames = Buffer();
  }
}

void LinkTable::handle_event(Link& link, std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0) {
    const Result<ByteView> frames =
        link.connection->finish_read(context_.arena, get_max_payload_size(link.endpoint));
    if (!frames.is_ok()) {
      fail_link(link, frames.get_status());
      return;
    }
    link.has_recent_input = true;
    if (link.endpoint.is_client() && !frames->empty()) {
      schedule_reply(link);
    }
    deliver_frames(link, *frames);
  }
  if ((events & EPOLLOUT) != 0 && !link.is_closed) {
    schedule_flush(link);
    if (const Status status = link.connection->write_backlog(); !status.is_ok()) {
      fail_link(link, status);
    }
  }
  account_client_buffers(link);
}

void LinkTable::deliver_frames(Link& link, ByteView frames) {
  received_bytes_.add(std::ssize(frames));
  Message message{.sender = link.endpoint, .role = link.peer.user.role};
  if (link.endpoint.is_client()) {
    message.user = link.peer.identity.name;
    message.host = link.peer.host;
  } else {
    message.incarnation = link.peer.identity.incarnation;
  }
  while (!frames.empty() && !link.is_closed) {
    const Frame frame = *consume_frame(frames);
    received_frame_count_.add();
    if (!is_permitted(get_family(frame.type), link.endpoint)) [[unlikely]] {
      if (accept_pacing_request(link, frame)) {
        continue;
      }
      fail_link(link, make_frame_error(frame, link.endpoint));
      return;
    }
    message.type = frame.type;
    message.payload = frame.payload;
    actor_->handle_message(message, context_.now);
  }
}

bool LinkTable::accept_pacing_request(Link& link, const Frame& frame) const {
  return !link.endpoint.is_client() &&
         dispatch_message<SessionPacing>(
             {.type = frame.type, .payload = frame.payload}, [&](const SessionPacing& request) {
               link.peer_flush_interval =
                   std::min(request.flush_interval, context_.settings.max_flush_interval);
             });
}

// The requests have already waited for the client's interval, which also limits these packets.
void LinkTable::schedule_reply(Link& link) {
  if (link.reply_time || pacer_.get_reply_interval() == 0ns) {
    return;
  }
  link.reply_time =
      context_.now + (is_multiplexer_actor(context_.self.actor_index) ? kSharedReplyDelay : 0ns);
  if (std::exchange(link.has_deferred_frames, false)) {
    defer_flush(link, *link.reply_time);
  }
}

void LinkTable::schedule_flush(Link& link) {
  if (!link.has_immediate_frames) {
    link.has_immediate_frames = true;
    immediate_links_.push_back(&link);
  }
}

void LinkTable::defer_flush(Link& link, TimePoint deadline) {
  if (std::exchange(link.has_deferred_frames, true) && link.deferred_deadline <= deadline) {
    return;
  }
  link.deferred_deadline = deadline;
  link.deferred_release_time =
      deadline - std::min(deadline - context_.now, context_.settings.deferred_flush_delay) / 4;
  deferred_deadline_ = std::min(deferred_deadline_, link.deferred_deadline);
  if (!std::exchange(link.is_in_deferred_list, true)) {
    deferred_links_.push_back(&link);
  }
}

TimePoint LinkTable::get_paced_flush_time(const Link& link) const {
  if (link.endpoint.is_client()) {
    if (const Duration interval = pacer_.get_reply_interval(); interval > 0ns) {
      return link.reply_time.value_or(link.last_flush_time + interval);
    }
  }
  return link.last_flush_time + std::max(link.announced_flush_interval, link.peer_flush_interval);
}

void LinkTable::schedule_paced_links() {
  for (Link* link : paced_links_) {
    link->has_paced_frames = false;
    const TimePoint flush_time =
        link->has_urgent_frames
            ? link->last_flush_time +
                  std::min(pacer_.get_congestion_interval() / kUrgentIntervalDivisor,
                           kMaxUrgentInterval)
            : get_paced_flush_time(*link);
    if (count_queued_bytes(*link) >= kFullBatchSize) {
      schedule_flush(*link);
    } else if (flush_time <= context_.now) {
      schedule_paced_flush(*link);
    } else {
      defer_flush(*link, flush_time);
    }
  }
  paced_links_.clear();
}

void LinkTable::schedule_paced_flush(Link& link) {
  if (link.connection && !link.has_immediate_frames && !link.has_urgent_frames) {
    pacer_.record_paced_flush(link.peer_flush_interval);
  }
  schedule_flush(link);
}

void LinkTable::flush() {
  schedule_paced_links();
  for (const auto step : {&LinkTable::start_flush, &LinkTable::finish_flush}) {
    for (Link* link : immediate_links_) {
      if (const Status status = link->is_closed ? Status() : (this->*step)(*link);
          !status.is_ok()) {
        fail_link(*link, status);
      }
    }
    context_.batch.submit();
  }
  // Accounting can close any link, so it must not run while a write is unfinished.
  for (Link* link : immediate_links_) {
    account_client_buffers(*link);
  }
  immediate_links_.clear();
}

Status LinkTable::start_flush(Link& link) {
  link.has_immediate_frames = false;
  link.has_urgent_frames = false;
  link.has_deferred_frames = false;
  link.reply_time.reset();
  const std::size_t limit = context_.settings.peer_send_buffer_bytes;
  if (link.mailbox == nullptr && count_queued_bytes(link) > limit) {
    return make_error(ErrorCode::kOverloaded, "peer_send_buffer_bytes ({}) is exceeded", limit);
  }
  if (link.connection) {
    const Duration interval = pacer_.get_interval();
    if (std::exchange(link.announced_flush_interval, interval) != interval &&
        !link.endpoint.is_seed()) {
      append_frame(link.connection->get_send_buffer(), SessionPacing{interval});
    }
    link.last_flush_time = context_.now;
    return link.connection->start_write(context_.batch);
  }
  if (link.mailbox != nullptr) {
    link.last_batch_size = link.pending_frames.size();
    link.mailbox->post_batch(
        {context_.self.actor_index, std::exchange(link.pending_frames, Buffer())});
  } else if (!link.pending_frames.empty()) {
    context_.now = read_clock();  // A client may flush long after its last iteration.
    connector_.start_dial(link.endpoint);
  }
  return {};
}

Status LinkTable::finish_flush(Link& link) {
  if (!link.connection) {
    return {};
  }
  write_count_.add();
  shrink_time_ = std::min(shrink_time_, context_.now + kShrinkInterval);
  link.needs_delivery_check = true;
  delivery_check_time_ = std::min(delivery_check_time_, context_.now + kDeliveryCheckInterval);
  return link.connection->finish_write(
      link.endpoint.is_client() ? context_.settings.client_send_buffer_bytes : SIZE_MAX);
}

void LinkTable::account_client_buffers(Link& link) {
  if (!link.endpoint.is_client() || link.is_closed) {
    return;
  }
  const std::size_t bytes = link.connection->get_buffered_bytes();
  client_buffer_bytes_.add(
      static_cast<std::int64_t>(bytes - std::exchange(link.accounted_bytes, bytes)));
  const std::size_t limit = context_.settings.total_client_buffer_bytes;
  while (std::cmp_greater(client_buffer_bytes_.get(), limit)) {
    const auto largest =
        std::max_element(links_.begin(), links_.end(), [](const auto& left, const auto& right) {
          return left.second->accounted_bytes < right.second->accounted_bytes;
        });
    fail_link(*largest->second, make_error(ErrorCode::kOverloaded,
                                           "total_client_buffer_bytes ({}) is exceeded", limit));
  }
}

void LinkTable::revalidate_peers() {
  const std::uint64_t revision = context_.authenticator->get_revision();
  if (std::exchange(validated_revision_, revision) == revision) {
    return;
  }
  std::vector<Link*> connected_links;
  for (const auto& [endpoint, link] : links_) {
    if (link->connection && (context_.self.is_client() || !endpoint.is_seed())) {
      connected_links.push_back(link.get());
    }
  }
  for (Link* link : connected_links) {
    if (const Status status = context_.authenticator->revalidate_peer(link->peer);
        !status.is_ok()) {
      fail_link(*link, status);
    }
  }
}

void LinkTable::run_timers() {
  connector_.run_timers();
  if (context_.now >= deferred_deadline_) {
    schedule_due_deferred_links();
  }
  if (context_.now >= shrink_time_) {
    shrink_buffers();
  }
  if (context_.now >= delivery_check_time_) {
    check_deliveries();
  }
  for (const Failure& failure : std::exchange(failures_, {})) {
    actor_->handle_link_failure(failure.peer, failure.kind, failure.reason, context_.now);
  }
}

void LinkTable::schedule_due_deferred_links() {
  deferred_deadline_ = kNever;
  std::erase_if(deferred_links_, [&](Link* link) {
    link->is_in_deferred_list =
        link->has_deferred_frames && link->deferred_release_time > context_.now;
    if (link->is_in_deferred_list) {
      deferred_deadline_ = std::min(deferred_deadline_, link->deferred_deadline);
    } else if (link->has_deferred_frames) {
      schedule_paced_flush(*link);
    }
    return !link->is_in_deferred_list;
  });
}

void LinkTable::shrink_buffers() {
  shrink_time_ = kNever;
  for (const auto& [endpoint, link] : links_) {
    if (link->connection && link->connection->shrink_buffers()) {
      shrink_time_ = context_.now + kShrinkInterval;
    }
  }
}

// TCP doubles its retransmission timeout, so a connection can stay silent after a partition for as
// long as the partition lasted. A new connection works as soon as the network does.
void LinkTable::check_deliveries() {
  delivery_check_time_ = kNever;
  std::vector<Link*> stalled_links;
  for (const auto& [endpoint, link] : links_) {
    if (link->needs_delivery_check && !std::exchange(link->has_recent_input, false)) {
      const DeliveryState state = get_delivery_state(link->connection->get_socket());
      link->needs_delivery_check = state.has_unacknowledged_data;
      if (state.timeout_count >= kMaxRetransmissionTimeoutCount) {
        stalled_links.push_back(link.get());
      }
    }
    if (link->needs_delivery_check) {
      delivery_check_time_ = context_.now + kDeliveryCheckInterval;
    }
  }
  for (Link* link : stalled_links) {
    fail_link(*link, {ErrorCode::kIoError, "the peer's host acknowledges no TCP retransmission"});
  }
}

void LinkTable::release_closed_links() {
  if (!closed_links_.empty()) {
    const auto is_closed = [](const Link* link) { return link->is_closed; };
    std::erase_if(immediate_links_, is_closed);
    std::erase_if(paced_links_, is_closed);
    std::erase_if(deferred_links_, is_closed);
    closed_links_.clear();
  }
}

TimePoint LinkTable::get_next_deadline() const {
  if (!failures_.empty() || !immediate_links_.empty() || !paced_links_.empty()) {
    return context_.now;
  }
  return std::min(
      {deferred_deadline_, shrink_time_, delivery_check_time_, connector_.get_next_deadline()});
}

}  // namespace tessdb
