#include "io/connector.h"

#include <charconv>

#include "io/event_loop.h"

namespace tessdb {
namespace {

// A node's connection has priority only once it is accepted.
constexpr int kAcceptsPerIteration = 64;
// Bounds the duration of an iteration, and so the delay of heartbeats and acknowledgements.
constexpr Duration kHandshakeBudget = 250us;
constexpr Duration kAcceptPause = 100ms;
constexpr Duration kPostponedEventCheckInterval = 50ms;
constexpr Duration kMinBackoff = 1ms;
constexpr Duration kMinSilentAttemptDuration = 50ms;
constexpr Duration kMinSilence = 300ms;
constexpr Duration kAnsweredHandshakeSilence = 1s;
constexpr int kRoundTripsPerHandshake = 4;
constexpr int kSilencePerHandshakeDelay = 8;
// A rejection lasts until an operator acts, so it is retried less often.
constexpr int kRejectionBackoffFactor = 10;
constexpr std::size_t kHandshakeReadSize = 4 * kKiB;

// A TLS handshake record starts with these bytes. As the start of a frame they would declare at
// least 790 bytes, which no valid Hello has.
Result<bool> starts_with_tls_record(const FileDescriptor& socket) {
  constexpr ByteView kPrefix = "\x16\x03";
  std::array<char, kPrefix.size()> bytes{};
  const ssize_t count = recv(socket.get(), bytes.data(), bytes.size(), MSG_PEEK);
  if (count <= 0) {
    return Status(ErrorCode::kIoError, "the peer closed the connection without sending data");
  }
  return kPrefix.starts_with(ByteView(bytes.data(), count));
}

// A shared connection goes to the control port, and starts with these bytes and the initiator's
// NodeId. They are in plain text, so that the control thread can pass on the socket unread.
constexpr ByteView kSharedConnectionPrefix = "MX";

Status send_shared_connection_preamble(const FileDescriptor& socket, NodeId initiator) {
  const std::string preamble = encode_to_string(TrailingBytes{kSharedConnectionPrefix}, initiator);
  return send(socket.get(), preamble.data(), preamble.size(), MSG_NOSIGNAL) == std::ssize(preamble)
             ? Status()
             : make_system_error("write to", "the connection");
}

// Returns the initiator, and removes the preamble, if the input starts with one.
std::optional<NodeId> consume_shared_connection_preamble(const FileDescriptor& socket) {
  std::array<char, kSharedConnectionPrefix.size() + sizeof(NodeId)> bytes{};
  if (recv(socket.get(), bytes.data(), bytes.size(), MSG_PEEK) != std::ssize(bytes) ||
      !ByteView(bytes.data(), bytes.size()).starts_with(kSharedConnectionPrefix) ||
      recv(socket.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    return std::nullopt;
  }
  return load_unaligned<NodeId>(bytes.data() + kSharedConnectionPrefix.size());
}

ActorIndex get_public_actor_index(ActorIndex actor_index) {
  return is_multiplexer_actor(actor_index) ? kFirstMultiplexerActor : actor_index;
}

}  // namespace

Connector::Connector(LoopContext& context, Observer& observer)
    : context_(context),
      observer_(observer),
      incoming_count_(context.metrics.get_gauge("unauthenticated_connections",
                                                "Incoming connections in their handshake")),
      rejection_count_(context.metrics.get_counter(
          "rejected_connections_total",
          "Incoming connections that failed authentication, timed out or exceeded a limit")) {}

Status Connector::start_listening(FileDescriptor listener) {
  listener_ = std::move(listener);
  return context_.poller.add_descriptor(listener_, EPOLLIN, this);
}

void Connector::set_address(NodeId node, const std::string& host, std::uint16_t port) {
  addresses_[node] = {host, port};
  known_nodes_.insert(node);
}

void Connector::set_remote_site_key(const std::string& key) {
  const ClientCredentials credentials = context_.authenticator->make_site_credentials(key);
  site_authenticator_ = &site_authenticators_.try_emplace(key, credentials).first->second;
}

void Connector::start_dial(Endpoint peer) {
  Dial& dial = dials_[peer];
  if (dial.attempt != nullptr) {
    return;
  }
  dial.is_waiting = false;
  if (context_.now < dial.earliest_time) {
    schedule_dial(dial, dial.earliest_time);
  } else if (const Status status = open_outgoing_connection(peer, dial); !status.is_ok()) {
    fail_dial(peer, status, Stage::kOpening);
  }
}

void Connector::cancel_dial(Endpoint peer) {
  if (const auto iterator = dials_.find(peer); iterator != dials_.end()) {
    Dial& dial = iterator->second;
    if (dial.attempt != nullptr) {
      // A caller that resets the link more often than connect_timeout must reach the next address.
      if (dial.attempt->stage == Stage::kOpening &&
          context_.now - dial.attempt->start_time >= kMinSilentAttemptDuration) {
        address_selectors_[peer].record_failure(make_error(
            ErrorCode::kDeadlineExceeded, "{} did not answer", to_string(dial.attempt->address)));
      }
      close_attempt(*dial.attempt);
    }
    dial = {};
  }
}

bool Connector::is_dial_progressing(Endpoint peer) const {
  const auto dial = dials_.find(peer);
  if (dial == dials_.end() || dial->second.attempt == nullptr) {
    return false;
  }
  const Attempt& attempt = *dial->second.attempt;
  const FileDescriptor& socket = attempt.connection->get_socket();
  if (attempt.stage == Stage::kOpening) {
    return is_connected(socket);
  }
  const DeliveryState state = get_delivery_state(socket);
  return is_readable(socket) ||
         state.is_progressing(get_max_silence() +
                              (state.has_received_data ? kAnsweredHandshakeSilence : 0ns));
}

Duration Connector::get_max_silence() const {
  return kMinSilence + (context_.now < handshake_delay_expiry_time_
                            ? kSilencePerHandshakeDelay * handshake_delay_
                            : 0ns);
}

void Connector::record_handshake_delay(Duration delay) {
  if (delay >= handshake_delay_ || context_.now >= handshake_delay_expiry_time_) {
    handshake_delay_ = std::min(delay, context_.settings.handshake_timeout);
    handshake_delay_expiry_time_ = context_.now + context_.settings.handshake_timeout;
  }
}

Status Connector::open_outgoing_connection(Endpoint peer, Dial& dial) {
  const auto target = addresses_.find(peer.node);
  if (target == addresses_.end() || peer.actor_index >= kFirstDiskActor) {
    return make_error(ErrorCode::kIoError, "actor {} of node {} has no address", peer.actor_index,
                      peer.node);
  }
  const auto lookup = resolver_.find_address(target->second.host, context_.now);
  if (!lookup) {
    schedule_dial(dial, context_.now + kMinBackoff);
    return {};
  }
  TESSDB_RETURN_IF_ERROR(lookup->get_status());
  SocketAddress address = address_selectors_[peer].select_address(**lookup);
  address.set_port(target->second.port +
                   (is_multiplexer_actor(peer.actor_index) ? kControlActor : peer.actor_index));
  Result<FileDescriptor> socket = start_connect(address);
  if (!socket.is_ok()) {
    fail_address(peer, socket.get_status(), Stage::kOpening);
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(attempt, add_attempt(std::move(*socket), address, peer));
  dial.attempt = attempt;
  attempt->claimant = claims_[peer].incarnation;
  return {};
}

void Connector::schedule_dial(Dial& dial, TimePoint time) {
  dial.is_waiting = true;
  dial.earliest_time = time;
  next_deadline_ = std::min(next_deadline_, time);
}

void Connector::fail_address(Endpoint peer, const Status& status, Stage stage) {
  if (stage == Stage::kAwaitingFinal) {  // The peer has answered at this address.
    fail_dial(peer, status, stage);
    return;
  }
  const std::optional<Status> error = address_selectors_[peer].record_failure(status);
  if (stage != Stage::kOpening) {
    fail_dial(peer, status, stage);
  } else if (error) {
    fail_dial(peer, *error, stage);
  } else {
    schedule_dial(dials_[peer], context_.now);
  }
}

void Connector::fail_dial(Endpoint peer, const Status& status, Stage stage) {
  Dial& dial = dials_[peer];
  const Duration interval = context_.settings.reconnect_interval;
  if (status.get_code() == ErrorCode::kAlreadyExists) {
    // The peer's own connection is about to arrive and will carry the queued frames.
    schedule_dial(dial, context_.now + interval);
    return;
  }
  LinkFailure failure = classify_failure(status);
  if (stage == Stage::kOpening && status.get_code() == ErrorCode::kNotFound) {
    failure = LinkFailure::kRefused;
  } else if (context_.self.is_client() && status.get_code() == ErrorCode::kOverloaded) {
    failure = LinkFailure::kOverloaded;
  }
  dial.backoff = std::min(std::max(2 * dial.backoff, kMinBackoff), interval);
  if (failure == LinkFailure::kRejected) {
    dial.backoff = kRejectionBackoffFactor * interval;
  }
  if (stage != Stage::kOpening && status.get_code() != ErrorCode::kIoError) {
    context_.log_warning("handshake with " + describe_process(peer.node) + " failed", status);
  }
  dial.earliest_time = context_.now + dial.backoff;
  claims_[peer].refutation = make_error(
      ErrorCode::kUnavailable, "{} cannot reach {} at its configured address: {}",
      describe_process(context_.self.node), describe_process(peer.node), status.get_message());
  observer_.handle_dial_failure(peer, failure, status);
}

void Connector::accept_connections() {
  for (int index = 0; index < kAcceptsPerIteration; ++index) {
    SocketAddress address;
    Result<FileDescriptor> socket = accept_connection(listener_, address);
    if (!socket.is_ok()) {
      // Without a free descriptor, the listener would stay readable and the loop would spin.
      context_.log_warning("listener paused", socket.get_status());
      context_.poller.set_events(listener_, 0, this);
      accept_resume_time_ = context_.now + kAcceptPause;
      next_deadline_ = std::min(next_deadline_, accept_resume_time_);
      return;
    }
    if (!socket->is_open() || !add_incoming_attempt(std::move(*socket), address)) {
      return;
    }
  }
}

void Connector::adopt_connection(FileDescriptor socket) {
  if (const std::optional<SocketAddress> address = get_peer_address(socket)) {
    add_incoming_attempt(std::move(socket), *address);
  }
}

bool Connector::add_incoming_attempt(FileDescriptor socket, const SocketAddress& address) {
  if (!add_attempt(std::move(socket), address, std::nullopt).is_ok()) {
    return false;
  }
  if (incoming_count_.get() > context_.settings.max_unauthenticated_connections) {
    evict_oldest_incoming();
  }
  return true;
}

// Refusing the newest connection instead would let idle connections lock everyone out.
void Connector::evict_oldest_incoming() {
  const auto oldest = std::find_if(attempts_.begin(), attempts_.end(),
                                   [](const auto& entry) { return !entry.second.dialed_peer; });
  fail_attempt(oldest->second,
               make_error(ErrorCode::kOverloaded, "max_unauthenticated_connections ({}) is reached",
                          context_.settings.max_unauthenticated_connections));
}

Result<Connector::Attempt*> Connector::add_attempt(FileDescriptor socket,
                                                   const SocketAddress& address,
                                                   std::optional<Endpoint> dialed_peer) {
  const NetworkSettings& settings = context_.settings;
  configure_connection(socket, settings);
  const std::uint64_t id = ++sequence_;
  TESSDB_ASSIGN_OR_RETURN(connection, Connection::create(std::move(socket), context_.poller, id,
                                                         dialed_peer.has_value()));
  const TimePoint deadline =
      context_.now + (dialed_peer ? settings.connect_timeout : settings.handshake_timeout);
  next_deadline_ = std::min(next_deadline_, deadline);
  incoming_count_.add(dialed_peer ? 0 : 1);
  Attempt& attempt = attempts_[id] = {std::move(connection), address, dialed_peer, deadline};
  attempt.start_time = attempt.event_time = context_.now;
  attempt.has_priority =
      dialed_peer || std::ranges::any_of(known_nodes_, [&](NodeId node) {
        return node < kFirstSeedNodeId && is_address_of_host(address, addresses_.at(node).host);
      });
  return &attempt;
}

// If all handshakes of a burst took turns, they would also reach handshake_timeout together. A node
// that waited behind thousands of clients would count as unreachable.
void Connector::handle_events(std::span<Connection*> connections) {
  const auto others =
      std::partition(connections.begin(), connections.end(), [&](const Connection* connection) {
        return connection->is_open() && attempts_.at(connection->get_id()).has_priority;
      });
  std::ranges::sort(connections.begin(), others, {}, &Connection::get_id);
  std::ranges::sort(others, connections.end(), {}, &Connection::get_id);
  const TimePoint deadline = read_clock() + kHandshakeBudget;
  for (Connection* connection : connections) {
    if (connection->is_open()) {
      handle_event(*connection);
      if (read_clock() >= deadline) {
        return;
      }
    }
  }
}

void Connector::handle_event(Connection& connection) {
  Attempt& attempt = attempts_.at(connection.get_id());
  // The time for which the input has waited for this thread does not count against the peer.
  if (is_connected(connection.get_socket())) {
    const Duration delay = std::min(get_delivery_state(connection.get_socket()).silence_duration,
                                    context_.now - attempt.event_time);
    attempt.deadline += delay;
    record_handshake_delay(delay);
  }
  attempt.event_time = context_.now;
  if (const Status status = advance_attempt(attempt); !status.is_ok()) {
    fail_attempt(attempt, status);
  }
}

// Removes `attempt` if its handshake completes.
Status Connector::advance_attempt(Attempt& attempt) {
  Connection& connection = *attempt.connection;
  if (attempt.stage == Stage::kOpening) {
    if (const std::optional<NodeId> initiator =
            attempt.dialed_peer ? std::nullopt
                                : consume_shared_connection_preamble(connection.get_socket())) {
      observer_.hand_over_connection(*initiator, close_attempt(attempt));
      return {};
    }
    TESSDB_RETURN_IF_ERROR(attempt.dialed_peer ? start_outgoing_handshake(attempt)
                                               : start_incoming_handshake(attempt));
    attempt.stage = Stage::kAwaitingFirst;
  }
  connection.start_read(context_.batch, context_.arena, kHandshakeReadSize);
  context_.batch.submit();
  TESSDB_ASSIGN_OR_RETURN(frames, connection.finish_read(context_.arena, kMaxNodePayloadSize));
  while (const std::optional<Frame> frame = consume_frame(frames)) {
    Buffer answer;
    TESSDB_RETURN_IF_ERROR(check_payload_size(frame->payload.size(), kMaxHandshakePayloadSize));
    TESSDB_ASSIGN_OR_RETURN(peer, attempt.handshake->handle_frame(*frame, ++sequence_, answer));
    if (peer && !attempt.dialed_peer) {
      TESSDB_RETURN_IF_ERROR(check_admission(*peer));
    }
    connection.get_send_buffer().append(answer.get_view());
    if (peer) {
      return complete_attempt(attempt, std::move(*peer), frames);
    }
    if (attempt.dialed_peer && !handle_challenge(attempt)) {
      cancel_dial(*attempt.dialed_peer);
      return {};
    }
    attempt.stage = Stage::kAwaitingFinal;
  }
  // Frames that follow the Welcome may be large, so finish_read cannot apply this limit.
  TESSDB_RETURN_IF_ERROR(
      check_payload_size(connection.get_partial_payload_size(), kMaxHandshakePayloadSize));
  return connection.flush();
}

Status Connector::start_outgoing_handshake(Attempt& attempt) {
  Connection& connection = *attempt.connection;
  const NodeId node = attempt.dialed_peer->node;
  Authenticator& authenticator = site_authenticator_ != nullptr && attempt.dialed_peer->is_seed()
                                     ? *site_authenticator_
                                     : *context_.authenticator;
  TESSDB_RETURN_IF_ERROR(finish_connect(connection.get_socket(), attempt.address));
  if (is_multiplexer_actor(attempt.dialed_peer->actor_index)) {
    TESSDB_RETURN_IF_ERROR(
        send_shared_connection_preamble(connection.get_socket(), context_.self.node));
  }
  if (authenticator.get_tls_policy().requires_tls(attempt.address.is_loopback())) {
    TESSDB_ASSIGN_OR_RETURN(session, authenticator.create_tls_client(addresses_.at(node).host));
    TESSDB_RETURN_IF_ERROR(connection.start_tls(std::move(session)));
  }
  attempt.handshake =
      initiate_handshake(authenticator, get_public_actor_index(context_.self.actor_index),
                         node < kFirstSeedNodeId ? attempt.dialed_peer : std::nullopt, ++sequence_,
                         connection.get_send_buffer());
  attempt.deadline = context_.now + context_.settings.handshake_timeout;
  next_deadline_ = std::min(next_deadline_, attempt.deadline);
  return {};
}

Status Connector::start_incoming_handshake(Attempt& attempt) {
  const Authenticator& authenticator = *context_.authenticator;
  attempt.handshake =
      accept_handshake(authenticator, get_public_actor_index(context_.self.actor_index),
                       format_host(attempt.address));
  TESSDB_ASSIGN_OR_RETURN(is_tls, starts_with_tls_record(attempt.connection->get_socket()));
  if (is_tls) {
    // An overloaded thread would otherwise sign only for peers that have stopped waiting.
    if (is_closed_by_peer(attempt.connection->get_socket())) {
      return {ErrorCode::kIoError, "the peer closed the connection before the TLS handshake"};
    }
    TESSDB_ASSIGN_OR_RETURN(session, authenticator.create_tls_server());
    return attempt.connection->start_tls(std::move(session));
  }
  if (authenticator.get_tls_policy().requires_tls(attempt.address.is_loopback())) {
    return make_error(ErrorCode::kUnauthenticated, "{} requires TLS",
                      describe_process(context_.self.node));
  }
  return {};
}

Status Connector::verify_claim(const SessionIdentity& peer) {
  // With an old or empty disk, the arbitrator may know only nodes that have retired.
  if (const std::size_t colon = peer.name.rfind(':');
      context_.self == get_control_endpoint(kArbitratorId) &&
      !known_nodes_.contains(peer.endpoint.node) && colon != std::string::npos) {
    HostPort& address = addresses_[peer.endpoint.node];
    address.host = peer.name.substr(0, colon);
    std::from_chars(peer.name.data() + colon + 1, peer.name.data() + peer.name.size(),
                    address.port);
  }
  Claim& claim = claims_[peer.endpoint];
  if (claim.incarnation != peer.incarnation) {
    claim = {peer.incarnation};
    cancel_dial(peer.endpoint);  // An earlier attempt may reach the previous process.
  }
  const Status refutation = claim.refutation;
  start_dial(peer.endpoint);
  return refutation.is_ok() ? Status(ErrorCode::kAlreadyExists, "the peer dials back") : refutation;
}

bool Connector::handle_challenge(const Attempt& attempt) {
  const Endpoint peer = *attempt.dialed_peer;
  address_selectors_[peer].record_success();
  const Incarnation listener = context_.authenticator->get_listening_incarnation(peer.node);
  if (Claim& claim = claims_[peer]; claim.incarnation == attempt.claimant) {
    claim.refutation =
        listener == claim.incarnation
            ? Status()
            : make_error(ErrorCode::kFailedPrecondition, "{} is already running at {}",
                         describe_process(peer.node), to_string(attempt.address));
  }
  return !observer_.is_connected(peer, listener);
}

Status Connector::check_admission(const AuthenticatedPeer& peer) {
  const SessionIdentity& identity = peer.identity;
  if (!identity.endpoint.is_client() &&
      identity.incarnation !=
          context_.authenticator->get_listening_incarnation(identity.endpoint.node)) {
    return verify_claim(identity);
  }
  const auto dial = dials_.find(peer.identity.endpoint);
  if (dial != dials_.end() && context_.self < dial->first && dial->second.attempt != nullptr &&
      dial->second.attempt->stage == Stage::kAwaitingFinal) {
    return {ErrorCode::kAlreadyExists, "a connection in the opposite direction has precedence"};
  }
  TESSDB_RETURN_IF_ERROR(context_.authenticator->revalidate_peer(peer));
  return observer_.check_admission(peer);
}

Status Connector::complete_attempt(Attempt& attempt, AuthenticatedPeer peer, ByteView frames) {
  TESSDB_RETURN_IF_ERROR(attempt.connection->flush());
  const Endpoint endpoint = attempt.dialed_peer.value_or(peer.identity.endpoint);
  if (attempt.dialed_peer) {
    record_handshake_delay((context_.now - attempt.start_time) / kRoundTripsPerHandshake);
  }
  std::unique_ptr<Connection> connection = remove_attempt(attempt);
  cancel_dial(endpoint);
  if (!endpoint.is_client()) {
    address_selectors_[endpoint].forget_failures();
  }
  observer_.handle_connected(endpoint, std::move(peer), std::move(connection), frames);
  return {};
}

void Connector::fail_attempt(Attempt& attempt, const Status& status) {
  const std::optional<Endpoint> dialed_peer = attempt.dialed_peer;
  const Stage stage = attempt.stage;
  if (!dialed_peer && status.get_code() != ErrorCode::kIoError) {
    if (status.get_code() != ErrorCode::kAlreadyExists) {
      rejection_count_.add();
      context_.log_warning("rejected the connection from " + to_string(attempt.address), status);
    }
    attempt.connection->send_rejection(status);
  }
  close_attempt(attempt);
  if (dialed_peer) {
    fail_address(*dialed_peer, status, stage);
  }
}

std::unique_ptr<Connection> Connector::remove_attempt(Attempt& attempt) {
  if (attempt.dialed_peer) {
    dials_[*attempt.dialed_peer].attempt = nullptr;
  } else {
    incoming_count_.add(-1);
  }
  std::unique_ptr<Connection> connection = std::move(attempt.connection);
  attempts_.erase(connection->get_id());
  return connection;
}

FileDescriptor Connector::close_attempt(Attempt& attempt) {
  closed_connections_.push_back(remove_attempt(attempt));
  return closed_connections_.back()->close();
}

void Connector::run_timers() {
  closed_connections_.clear();
  if (context_.now < next_deadline_) {
    return;
  }
  if (context_.now >= accept_resume_time_) {
    context_.poller.set_events(listener_, EPOLLIN, this);
    accept_resume_time_ = kNever;
  }
  next_deadline_ = accept_resume_time_;
  for (auto iterator = attempts_.begin(); iterator != attempts_.end();) {
    Attempt& attempt = (iterator++)->second;
    if (context_.now < attempt.deadline) {
      next_deadline_ = std::min(next_deadline_, attempt.deadline);
      continue;
    }
    const bool is_connecting = attempt.dialed_peer && attempt.stage == Stage::kOpening;
    const FileDescriptor& socket = attempt.connection->get_socket();
    if (is_connecting ? is_connected(socket)
                      : attempt.event_time < attempt.deadline && is_readable(socket)) {
      // Its event is postponed behind other handshakes.
      next_deadline_ = std::min(next_deadline_, context_.now + kPostponedEventCheckInterval);
      continue;
    }
    fail_attempt(attempt, make_error(ErrorCode::kDeadlineExceeded, "{} expired for {}",
                                     is_connecting ? "connect_timeout" : "handshake_timeout",
                                     to_string(attempt.address)));
  }
  for (const auto& [peer, dial] : dials_) {
    if (dial.is_waiting) {
      start_dial(peer);
    }
  }
}

}  // namespace tessdb
