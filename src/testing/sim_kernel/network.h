#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/actor.h"
#include "testing/sim_kernel/random.h"
#include "testing/sim_kernel/scheduler.h"

namespace tessdb::sim {

// Each process has its own host, which a NodeId names. Hosts from this one on run clients.
inline constexpr NodeId kFirstClientHost{1000};

// Applies to all packets that one host sends to others.
struct HostLink {
  DurationRange delay;
  Duration transmission_time_per_byte{};  // Its connections share one queue.
};

// Applies to the packets between `remote_hosts` and all other hosts.
struct SiteLink {
  std::set<NodeId> remote_hosts;
  Duration delay{};                       // In each direction.
  Duration transmission_time_per_byte{};  // Limits the rate of each connection.
};

// May be changed at any time.
struct NetworkConditions {
  DurationRange latency{20us, 200us};
  DurationRange local_latency{1us, 20us};  // Between the threads of one process.
  double delay_probability = 0;            // Of an additional `delay`, for each packet.
  DurationRange delay{1ms, 30ms};
  // With this probability, a packet from or to `lossy_host` is late by `retransmission_delay`.
  NodeId lossy_host;
  double loss_probability = 0;
  DurationRange retransmission_delay{100ms, 220ms};
  DurationRange connect_timeout{100ms, 500ms};
  // A connection fails when a partition has blocked one of its packets for this long.
  DurationRange retransmission_timeout{500ms, 5s};
  std::size_t socket_buffer_bytes = 256 * kKiB;
  Duration transmission_time_per_byte{};  // Limits the rate of each connection between hosts.
  std::map<NodeId, HostLink> host_links;
  SiteLink site_link;
};

// A frame with the hosts and actor indexes of both ends; a client appears with its host.
struct FrameEvent {
  Endpoint sender;
  Endpoint receiver;
  Frame frame;

  // Returns the payload if the frame is an M.
  template <typename M>
  [[nodiscard]] std::optional<M> decode_as() const {
    return frame.type == M::kType ? decode<M>(frame.payload) : std::nullopt;
  }
};

// What happens to a frame that is being sent. Each action stays within the Transport contract.
enum class FrameAction : std::uint8_t {
  kDeliver,
  kHold,          // It and the later frames of its connection wait for release_held_frames.
  kBreak,         // The connection fails and loses it. Not within a process.
  kBreakAndHold,  // The connection fails, but it arrives after release_held_frames. Likewise.
};

// Whole frames from `peer`, or the failure of the link to `peer`.
struct SocketEvent {
  Endpoint peer;       // As the actor sees it.
  Endpoint peer_host;  // As FrameEvent shows it.
  Incarnation incarnation;
  std::string frames;
  std::optional<LinkFailure> failure;
};

// A thread, as the network sees it. It must outlive the network's events.
class SocketOwner {
 public:
  virtual ~SocketOwner() = default;
  [[nodiscard]] virtual Endpoint get_endpoint() const = 0;
  [[nodiscard]] virtual Incarnation get_incarnation() const = 0;
  [[nodiscard]] virtual ClusterId get_cluster_id() const = 0;
  virtual void push_event(SocketEvent event) = 0;
};

// TCP between threads. A thread of a node sends to another one through a connection that it opens
// itself; the connections that clients open carry both directions.
class Network {
 public:
  using Interceptor = std::function<FrameAction(const FrameEvent&)>;

  Network(Scheduler& scheduler, std::uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  NetworkConditions& get_conditions() { return conditions_; }
  // Counts the packets that have been sent between hosts.
  [[nodiscard]] std::int64_t get_remote_packet_count() const { return remote_packet_count_; }

  // Blocks the packets from host `sender` to host `receiver`. They are retransmitted with backoff.
  void block_direction(NodeId sender, NodeId receiver) { blocked_.insert({sender, receiver}); }
  // Blocks both directions between each host of `left` and each host of `right`.
  void partition_hosts(const std::vector<NodeId>& left, const std::vector<NodeId>& right);
  void heal_partitions() { blocked_.clear(); }
  [[nodiscard]] bool is_blocked(NodeId sender, NodeId receiver) const;
  // Breaks each connection between `host` and another host with `probability`. A random prefix of
  // the frames in flight still arrives, possibly late. The owners learn of the failure after
  // `report_delay`; a frame that they send during this delay opens a new connection.
  void break_connections(NodeId host, double probability = 1, Duration report_delay = {});

  // `interceptor` sees each frame when it is sent, and may inject any fault.
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  void release_held_frames();

  // The remaining functions are for the simulated threads.
  void attach_owner(SocketOwner& owner);
  // Closes the owner's sockets. Peers are notified unless its host is powered off.
  void detach_owner(SocketOwner& owner, bool delivers_sent_frames);
  // The host drops all packets until an owner attaches to it.
  void power_off_host(NodeId host) { powered_off_hosts_.insert(host); }
  void send_frames(SocketOwner& owner, Endpoint peer, ByteView frames);
  void close_socket(SocketOwner& owner, Endpoint peer);
  // Lets the next frame reconnect. Until this call, frames for a failed link are lost.
  void acknowledge_failure(SocketOwner& owner, Endpoint peer);
  [[nodiscard]] std::size_t get_queued_bytes(const SocketOwner& owner, Endpoint peer) const;
  [[nodiscard]] std::uint32_t count_lost_packets(const SocketOwner& owner, Endpoint peer) const;

 private:
  struct Packet {
    TimePoint arrival_time;
    std::string frames;  // Empty in the packet that closes the connection.
    bool is_held = false;
  };

  // One end of a connection, with the packets that it has in flight.
  struct Socket {
    SocketOwner* owner = nullptr;
    Endpoint peer;
    Endpoint peer_host;
    Socket* remote = nullptr;  // nullptr until the connection is established.
    bool is_open = true;
    bool is_scheduled = false;
    std::list<Packet> packets;
    std::size_t packet_bytes = 0;
    TimePoint transmission_end_time;  // Of the last packet.
    Duration blocked_duration{};
    Duration timeout{};
  };

  using SocketKey = std::pair<Endpoint, Endpoint>;  // The owner and the peer.

  Socket* find_socket(const SocketOwner& owner, Endpoint peer) const;
  Socket& create_socket(SocketOwner& owner, Endpoint peer, Endpoint peer_host);
  void send_intercepted_frames(Socket& socket, ByteView frames);
  void enqueue_packet(Socket& socket, ByteView frames, bool is_held = false);
  void schedule_delivery(Socket& socket, Duration minimum_delay = {});
  void deliver_packet(Socket& socket);
  void retransmit_packet(Socket& socket);
  std::optional<LinkFailure> establish_connection(Socket& socket);
  void report_failure(Socket& socket, LinkFailure failure);
  void close_with_delayed_report(Socket& socket, Duration report_delay);
  void abort_connection(Socket& socket, LinkFailure failure);
  void drop_packet_suffix(Socket& socket);
  void shut_down_socket(Socket& socket);

  Scheduler& scheduler_;
  Random random_;
  NetworkConditions conditions_;
  Interceptor interceptor_;
  boost::unordered_flat_set<std::pair<NodeId, NodeId>> blocked_;
  boost::unordered_flat_set<NodeId> powered_off_hosts_;
  std::map<Endpoint, SocketOwner*> owners_;
  std::deque<Socket> sockets_;  // Never shrinks, because events point into it.
  boost::unordered_flat_map<SocketKey, Socket*> sending_sockets_;
  std::map<SocketKey, std::uint32_t> lost_packet_counts_;
  std::map<NodeId, TimePoint> host_transmission_end_times_;
  ActorIndex next_connection_number_ = 1;
  std::int64_t remote_packet_count_ = 0;
};

}  // namespace tessdb::sim
