#pragma once

// Every thread of a tessdb process runs one actor: a state machine that exchanges frames through a
// Transport. The server and the simulator differ only in their Transport and FileSystem.

#include "common/config.h"
#include "common/ids.h"
#include "common/metrics.h"
#include "common/time.h"
#include "protocol/access.h"
#include "protocol/frame.h"

namespace tessdb {

class FileSystem;

// Identifies an actor in its process. The control actor and the workers listen on the
// process's port plus the actor. Multiplexers own the connections that workers share; other
// processes address all of them as the first. Disk actors are reachable only from their own process
// and may block.
using ActorIndex = std::uint32_t;
inline constexpr ActorIndex kControlActor = 0;
inline constexpr ActorIndex kFirstWorkerActor = 1;
inline constexpr ActorIndex kFirstMultiplexerActor = 900;
inline constexpr ActorIndex kFirstDiskActor = 1000;
inline constexpr ActorIndex kVoterStoreActor = kFirstDiskActor;
inline constexpr ActorIndex kWitnessStoreActor = kFirstDiskActor + 1;
inline constexpr ActorIndex kFirstDurabilityActor = kFirstDiskActor + 2;

constexpr bool is_worker_actor(ActorIndex actor_index) {
  return actor_index >= kFirstWorkerActor && actor_index < kFirstMultiplexerActor;
}
constexpr bool is_multiplexer_actor(ActorIndex actor_index) {
  return actor_index >= kFirstMultiplexerActor && actor_index < kFirstDiskActor;
}

// The node of a client's endpoint. Its index is a connection number that the receiver never reuses.
inline constexpr NodeId kClientNodeId{0xFFFF};

// A client uses the IDs from this one up to, but excluding, kClientNodeId for seed addresses. A
// connection to such an ID accepts whichever node or arbitrator listens at its address. A server
// uses them for the other site, to which it connects as a client.
inline constexpr NodeId kFirstSeedNodeId{0xF000};

struct Endpoint {
  NodeId node;
  ActorIndex actor_index = kControlActor;

  [[nodiscard]] bool is_client() const { return node == kClientNodeId; }
  [[nodiscard]] bool is_seed() const { return node >= kFirstSeedNodeId && !is_client(); }
  friend constexpr auto operator<=>(const Endpoint&, const Endpoint&) = default;
  friend constexpr std::size_t hash_value(Endpoint endpoint) {
    return std::size_t{endpoint.node.value} << 32 | endpoint.actor_index;
  }
};

constexpr Endpoint get_control_endpoint(NodeId node) { return {node, kControlActor}; }
constexpr Endpoint get_worker_endpoint(NodeId node, std::uint32_t worker_index) {
  return {node, kFirstWorkerActor + worker_index};
}

// Returns the worker that handles `partition` on `node`.
inline Endpoint get_partition_endpoint(const Topology& topology, PartitionId partition,
                                       NodeId node) {
  return get_worker_endpoint(node, topology.get_worker_index(partition, node));
}

struct Message {
  Endpoint sender;
  Incarnation incarnation;  // The sender's; 0 for a client.
  Role role = Role::kNode;
  std::string_view user;  // The authenticated user name of a client.
  MessageType type{};
  ByteView payload;  // `payload` and `user` are valid until the next Actor::poll returns.
  mutable bool is_malformed = false;  // Set by the handler that could not decode `payload`.
  std::string_view host{};            // The address of a client. It is valid as long as `user`.
};

enum class LinkFailure : std::uint8_t {
  kClosed,      // The connection broke or could not be established in time.
  kRefused,     // The host answered that no process listens on the port.
  kRejected,    // The handshake failed: wrong credential, identity or protocol version.
  kOverloaded,  // A client was not admitted, so none of the frames for that connection was sent.
};

enum class Urgency : std::uint8_t {
  kImmediate,  // Sent when the current or next Actor::poll returns.
  kPaced,      // The same, but delayed by up to max_flush_interval while either end is saturated.
  kDeferred,   // Sent with the next other frame for that endpoint, or paced after about 10 ms.
};

// Replication and heartbeats use few links, and their delay would stall or suspend a node.
constexpr Urgency get_default_urgency(MessageFamily family) {
  return family == MessageFamily::kClient || family == MessageFamily::kTransaction
             ? Urgency::kPaced
             : Urgency::kImmediate;
}

// Connects on demand. Frames to one endpoint arrive in order and at most once. A link failure loses
// any of the frames sent before it is reported, and frames of the failed connection may still
// arrive after those of its successor. A frame may reach a later incarnation than the sender knows.
// Frames within one process, including those that an actor sends to itself, are never lost.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns the buffer to which whole frames for `receiver` are appended. It is valid until the
  // next call on this transport. Frames for a disconnected client are discarded.
  virtual Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) = 0;

  // Returns the bytes for `receiver` that the operating system has not accepted yet.
  [[nodiscard]] virtual std::size_t get_queued_bytes(Endpoint receiver) const = 0;

  // Returns the packets for the control thread `receiver` that the network has lost so far.
  [[nodiscard]] virtual std::uint32_t count_lost_packets(Endpoint /*receiver*/) const { return 0; }

  // Returns the longest delay of paced frames that applies to a recently used link.
  [[nodiscard]] virtual Duration get_pacing_delay() const { return 0ns; }
  // Returns the part of it that is due to a queue of packets at this host.
  [[nodiscard]] virtual Duration get_congestion_interval() const { return 0ns; }
  // The control thread reports its round trip to the nearest other process, which shows that queue.
  virtual void report_link_delay(Duration /*delay*/, TimePoint /*now*/) {}

  // Returns the total time for which the thread has neither slept nor polled for input.
  [[nodiscard]] virtual Duration get_busy_time() const { return 0ns; }

  // While it is paused, the frames of clients stay in their connections. They cost nothing there,
  // and the clients' send windows see them.
  virtual void set_client_input_paused(bool /*is_paused*/) {}

  // Closes the connections to `peer` and discards queued frames, without a link failure report. The
  // next frame reconnects.
  virtual void close_link(Endpoint peer) = 0;

  // Calls close_link for a silent `peer`, which avoids TCP's retransmission backoff after a network
  // partition. It may keep a connection that is making progress, because a new one would be slower.
  // Returns false if no frame can have been discarded.
  virtual bool reset_link(Endpoint peer) {
    close_link(peer);
    return true;
  }

  // Lets the links to the workers of one node share a connection. It affects only later links.
  virtual void set_topology(const Topology& /*topology*/) {}
  // Sets where the control thread of `node` listens. A simulated network has no addresses.
  virtual void set_address(NodeId /*node*/, const std::string& /*host*/, std::uint16_t /*port*/) {}
  // Sets the cluster key with which a server logs in at the other site.
  virtual void set_remote_site_key(const std::string& /*key*/) {}

  template <typename M>
  void send(Endpoint receiver, const M& message,
            Urgency urgency = get_default_urgency(get_family(M::kType))) {
    append_frame(get_send_buffer(receiver, urgency), message);
  }
};

// Reads no clock and performs no network I/O: equal inputs produce equal outputs. Not thread-safe.
// `now` never decreases between calls.
class Actor {
 public:
  virtual ~Actor() = default;

  // Ignores message types that the actor does not know.
  virtual void handle_message(const Message& message, TimePoint now) = 0;

  // `reason` is a diagnostic text. For a client endpoint, the call reports its disconnection.
  virtual void handle_link_failure(Endpoint /*peer*/, LinkFailure /*failure*/,
                                   std::string_view /*reason*/, TimePoint /*now*/) {}

  // Called at start, after each batch of events and at the time that it last returned. Runs timers
  // and emits batched output. Returning `now` requests another call after pending input is read.
  virtual TimePoint poll(TimePoint now) = 0;
};

// What the host knows about the thread of an actor.
struct ThreadProgress {
  Duration cpu_time{};
  std::int64_t iteration_count = 0;  // Of the event loop.
  Duration busy_time{};              // The length of all iterations.
  Duration descheduled_time{};       // Grows by at most the part of `busy_time` without a core.
};

// Requests from an actor to the process that hosts it. Thread-safe.
class ProcessControl {
 public:
  virtual ~ProcessControl() = default;

  // Makes handshakes reject peers that have a different, nonzero cluster ID.
  virtual void set_cluster_id(ClusterId cluster_id) = 0;
  // Flushes queued frames and ends the process; with a nonzero exit code if `status` is an error.
  virtual void request_exit(Status status) = 0;
  // Like request_exit, but a new incarnation follows.
  virtual void request_restart() { request_exit({}); }

  // The defaults describe a host that is not an operating system process.
  // Starts the char migration of the cluster's tables in the background, unless it is running.
  virtual void request_char_migration() {}
  [[nodiscard]] virtual std::int32_t get_pid() const { return 0; }
  // Returns each metric's sum over all actors of the process.
  [[nodiscard]] virtual std::map<std::string, std::int64_t> collect_metrics() const { return {}; }
  // Returns std::nullopt if the thread of `actor_index` is stopped or does not exist.
  [[nodiscard]] virtual std::optional<ThreadProgress> get_thread_progress(
      ActorIndex /*actor_index*/) const {
    return std::nullopt;
  }
  // The result of get_grants changes only when that of get_users_revision does.
  [[nodiscard]] virtual std::uint64_t get_users_revision() const { return 0; }
  [[nodiscard]] virtual Grants get_grants(std::string_view /*user*/) const { return {}; }
  // Returns the time since 1970 at `now`. No safety argument depends on it.
  [[nodiscard]] virtual Duration get_unix_time(TimePoint now) const {
    return now.time_since_epoch();
  }
};

// The environment of one actor of a node or the arbitrator. The referents outlive the actor.
struct ActorContext {
  const ClusterConfig& config;
  Endpoint self;
  Incarnation incarnation;
  std::uint64_t random_seed;
  Transport& transport;
  MetricRegistry& metrics;
  ProcessControl& process;
  FileSystem* shared_memory = nullptr;  // See FileSystem::get_shared_memory.

  // Precondition: the actor is a worker.
  [[nodiscard]] std::uint32_t get_worker_index() const {
    return self.actor_index - kFirstWorkerActor;
  }
  // Returns the number of workers of this process.
  [[nodiscard]] std::uint32_t get_worker_count() const {
    return config.topology.get_worker_count(self.node);
  }
  // Gives the transport the addresses of the nodes that the configuration file does not list.
  void learn_addresses(const Topology& topology) const {
    transport.set_topology(topology);
    for (NodeId node; node.value < topology.nodes.size(); ++node.value) {
      const NodeDescription& description = topology.get_description(node);
      if (config.find_process(node) == nullptr && !description.host.empty()) {
        transport.set_address(node, description.host, description.port);
      }
    }
  }
};

// Calls `handler` with the decoded payload and returns true if `message` is a well-formed M.
template <typename M, typename Handler>
bool dispatch_message(const Message& message, Handler&& handler) {
  if (message.type != M::kType) {
    return false;
  }
  std::optional<M> decoded = decode<M>(message.payload);
  if (decoded) {
    handler(*decoded);
  } else {
    message.is_malformed = true;
  }
  return decoded.has_value();
}

}  // namespace tessdb
