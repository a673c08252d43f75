#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "io/address_selector.h"
#include "io/connection.h"
#include "io/loop_context.h"
#include "io/resolver.h"
#include "security/handshake.h"

namespace tessdb {

// Dials, accepts and authenticates the connections of one event loop. If two nodes dial each other
// at once, both keep the connection that the lower endpoint initiated.
//
// A node's connection is admitted only if its incarnation is the one that answers at that node's
// configured address, so a clone cannot displace the original. An unknown incarnation is dialed
// back, and that connection replaces its own. Not thread-safe.
class Connector {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // An error rejects the incoming connection of `peer`.
    virtual Status check_admission(const AuthenticatedPeer& peer) = 0;
    // `endpoint` is the dialed endpoint, or the one that an incoming peer claims. `frames` arrived
    // together with the end of the handshake.
    virtual void handle_connected(Endpoint endpoint, AuthenticatedPeer peer,
                                  std::unique_ptr<Connection> connection, ByteView frames) = 0;
    // Passes an incoming shared connection to a multiplexer, or closes it if there is none.
    virtual void hand_over_connection(NodeId initiator, FileDescriptor socket) = 0;
    [[nodiscard]] virtual bool is_connected(Endpoint peer, Incarnation incarnation) const = 0;
    virtual void handle_dial_failure(Endpoint peer, LinkFailure failure, const Status& status) = 0;
  };

  // `context` and `observer` must outlive the connector.
  Connector(LoopContext& context, Observer& observer);

  // The connector's address is the token of `listener` in the poller.
  Status start_listening(FileDescriptor listener);
  void set_address(NodeId node, const std::string& host, std::uint16_t port);
  // See Transport.
  void set_remote_site_key(const std::string& key);

  // Connects to `peer` after its backoff, unless an attempt is under way. The observer receives one
  // result, possibly before this returns.
  void start_dial(Endpoint peer);
  void cancel_dial(Endpoint peer);
  // Returns whether the attempt for `peer` is waiting for one of the two processes, rather than for
  // the network.
  [[nodiscard]] bool is_dial_progressing(Endpoint peer) const;
  // Returns the silence for which a reset of its link keeps a connection that TCP does not
  // retransmit on. It grows with the delay of recent handshakes, because they take CPU time, so
  // repeating them would make slow processes slower.
  [[nodiscard]] Duration get_max_silence() const;

  void accept_connections();
  // Continues with an incoming connection that another thread has accepted.
  void adopt_connection(FileDescriptor socket);
  // Advances the oldest handshakes of the ready `connections`, those of the cluster's own processes
  // first, and reorders that span. Events are level-triggered, so the others continue in a later
  // iteration.
  void handle_events(std::span<Connection*> connections);
  // Call after the events of each iteration.
  void run_timers();
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  enum class Stage : std::uint8_t {
    kOpening,        // Awaits the TCP connection if outgoing, and the first bytes if incoming.
    kAwaitingFirst,  // Awaits the Hello or Challenge.
    kAwaitingFinal,  // Awaits the Proof or Welcome.
  };

  struct Attempt {
    std::unique_ptr<Connection> connection;
    SocketAddress address;
    std::optional<Endpoint> dialed_peer;  // Empty for an incoming connection.
    TimePoint deadline;
    Stage stage = Stage::kOpening;
    std::unique_ptr<Handshake> handshake;
    Incarnation claimant;  // Of the dialed peer's Claim when the attempt began.
    TimePoint start_time;
    TimePoint event_time;  // Of the last event that was handled, or else the start.
    bool has_priority =
        false;  // It is outgoing, or comes from the host of a node or the arbitrator.
  };

  struct Dial {
    Attempt* attempt = nullptr;
    bool is_waiting = false;
    TimePoint earliest_time;
    Duration backoff{};
  };

  // An incarnation that has connected without being known at its node's address.
  struct Claim {
    Incarnation incarnation;
    Status refutation;  // Why the last dial did not find it there.
  };

  struct HostPort {
    std::string host;
    std::uint16_t port = 0;
  };

  Status open_outgoing_connection(Endpoint peer, Dial& dial);
  void schedule_dial(Dial& dial, TimePoint time);
  // Continues with the next address of `peer`, or fails the dial.
  void fail_address(Endpoint peer, const Status& status, Stage stage);
  void fail_dial(Endpoint peer, const Status& status, Stage stage);

  Result<Attempt*> add_attempt(FileDescriptor socket, const SocketAddress& address,
                               std::optional<Endpoint> dialed_peer);
  // Returns false if the socket cannot be polled.
  bool add_incoming_attempt(FileDescriptor socket, const SocketAddress& address);
  void handle_event(Connection& connection);
  void record_handshake_delay(Duration delay);
  Status advance_attempt(Attempt& attempt);
  Status start_outgoing_handshake(Attempt& attempt);
  Status start_incoming_handshake(Attempt& attempt);
  Status complete_attempt(Attempt& attempt, AuthenticatedPeer peer, ByteView frames);
  Status check_admission(const AuthenticatedPeer& peer);
  // Starts a dial to the configured address of `peer`, and returns the error for its connection.
  Status verify_claim(const SessionIdentity& peer);
  // Returns false if the outgoing `attempt` has reached a process that is already connected.
  bool handle_challenge(const Attempt& attempt);
  void fail_attempt(Attempt& attempt, const Status& status);
  std::unique_ptr<Connection> remove_attempt(Attempt& attempt);
  FileDescriptor close_attempt(Attempt& attempt);
  void evict_oldest_incoming();

  LoopContext& context_;
  Observer& observer_;
  FileDescriptor listener_;
  TimePoint accept_resume_time_ = kNever;
  Resolver resolver_;
  std::map<NodeId, HostPort> addresses_;
  std::set<NodeId> known_nodes_;  // Those of set_address. The others have stated their addresses.
  // By key, because a handshake may still use an earlier one.
  std::map<std::string, Authenticator> site_authenticators_;
  Authenticator* site_authenticator_ = nullptr;
  std::map<Endpoint, Dial> dials_;
  std::map<Endpoint, AddressSelector> address_selectors_;
  std::map<Endpoint, Claim> claims_;
  std::map<std::uint64_t, Attempt> attempts_;  // By connection ID, so the oldest is first.
  std::vector<std::unique_ptr<Connection>> closed_connections_;
  std::uint64_t sequence_ = 0;  // Source of connection IDs and handshake sequence numbers.
  TimePoint next_deadline_ = kNever;
  Duration handshake_delay_{};  // The longest recent one.
  TimePoint handshake_delay_expiry_time_;
  Metric& incoming_count_;
  Metric& rejection_count_;
};

}  // namespace tessdb
