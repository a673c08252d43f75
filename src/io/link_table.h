#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "io/batch_buffer_pool.h"
#include "io/connector.h"
#include "io/flush_pacer.h"
#include "io/mailbox.h"

namespace tessdb {

// The path to one endpoint: a mailbox, a connection, or neither while it is being dialed. A link
// never changes its connection: a failure closes the link, and the next frame creates another.
struct Link {
  Endpoint endpoint;
  bool is_closed = false;
  bool has_immediate_frames = false;
  bool has_paced_frames = false;   // Since the last flush of the table.
  bool has_urgent_frames = false;  // Immediate ones that wait because the host is congested.
  bool has_deferred_frames = false;
  bool is_in_deferred_list = false;
  bool has_recent_input = false;  // Since the last delivery check.
  bool needs_delivery_check = false;
  std::unique_ptr<Connection> connection;
  Mailbox* mailbox = nullptr;
  Buffer pending_frames;            // Used while there is no connection.
  std::size_t last_batch_size = 0;  // Of those for `mailbox`.
  TimePoint deferred_deadline;
  TimePoint deferred_release_time;  // From then on, another link's deadline flushes this one too.
  TimePoint last_flush_time;
  // Set by the first packet of a paced client since then: when the answers to it are ready.
  std::optional<TimePoint> reply_time;
  Duration announced_flush_interval{};
  Duration peer_flush_interval{};
  std::size_t accounted_bytes = 0;  // A client's share of total_client_buffer_bytes.
  AuthenticatedPeer peer;
};

// The links of one event loop: queues and flushes outgoing frames, delivers incoming ones and
// enforces the buffer limits. See Transport for the contract of its methods. Not thread-safe.
class LinkTable final : private Connector::Observer {
 public:
  // `context` and `pacer` must outlive the table. `mailboxes` has the actors of this process.
  LinkTable(LoopContext& context, FlushPacer& pacer, MailboxMap mailboxes);

  Connector& get_connector() { return connector_; }
  // Sets the receiver of messages and link failures.
  void set_actor(Actor& actor) { actor_ = &actor; }

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency);
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint receiver) const;
  [[nodiscard]] std::uint32_t count_lost_packets(Endpoint receiver) const;
  void close_link(Endpoint peer);
  bool reset_link(Endpoint peer);
  [[nodiscard]] bool has_queued_frames() const;
  [[nodiscard]] std::int64_t get_received_frame_count() const {
    return received_frame_count_.get();
  }

  // Unless `events` is only EPOLLOUT, the caller has started and submitted a read.
  void handle_event(Link& link, std::uint32_t events);
  // Takes the batches of this thread's mailbox once Actor::poll has returned, and clears `batches`.
  void release_batches(std::vector<Mailbox::Batch>& batches);
  // Closes the links of peers that the authenticator no longer accepts.
  void revalidate_peers();
  // Runs the timers and reports link failures. Call before Actor::poll.
  void run_timers();
  void flush();
  // Frees closed links. Call after Actor::poll, because delivered messages refer to them.
  void release_closed_links();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Failure {
    Endpoint peer;
    LinkFailure kind;
    std::string reason;
  };

  Status check_admission(const AuthenticatedPeer& peer) override;
  void handle_connected(Endpoint endpoint, AuthenticatedPeer peer,
                        std::unique_ptr<Connection> connection, ByteView frames) override;
  void hand_over_connection(NodeId initiator, FileDescriptor socket) override;
  [[nodiscard]] bool is_connected(Endpoint peer, Incarnation incarnation) const override;
  void handle_dial_failure(Endpoint peer, LinkFailure failure, const Status& status) override;

  [[nodiscard]] Link* find_link(Endpoint endpoint) const;
  Link& create_link(Endpoint endpoint);
  void fail_link(Link& link, const Status& status);
  void deliver_frames(Link& link, ByteView frames);
  void schedule_reply(Link& link);
  void schedule_flush(Link& link);
  void defer_flush(Link& link, TimePoint deadline);
  [[nodiscard]] TimePoint get_paced_flush_time(const Link& link) const;
  void schedule_paced_links();
  void schedule_paced_flush(Link& link);
  bool accept_pacing_request(Link& link, const Frame& frame) const;
  Status start_flush(Link& link);
  Status finish_flush(Link& link);
  void account_client_buffers(Link& link);
  void schedule_due_deferred_links();
  void shrink_buffers();
  void check_deliveries();

  LoopContext& context_;
  MailboxMap mailboxes_;
  Connector connector_;
  FlushPacer& pacer_;
  Actor* actor_ = nullptr;
  boost::unordered_flat_map<Endpoint, std::unique_ptr<Link>> links_;
  std::vector<Link*> immediate_links_;
  std::vector<Link*> paced_links_;
  std::vector<Link*> deferred_links_;
  std::vector<std::unique_ptr<Link>> closed_links_;
  std::map<Endpoint, std::uint32_t> closed_loss_counts_;  // Of all earlier connections.
  std::vector<Failure> failures_;
  Buffer discarded_frames_;
  BatchBufferPool batch_buffers_;
  ActorIndex last_client_actor_index_ = 0;
  std::uint16_t next_client_selector_ = 0;
  std::uint64_t validated_revision_ = 0;
  TimePoint deferred_deadline_ = kNever;
  TimePoint shrink_time_ = kNever;
  TimePoint delivery_check_time_ = kNever;

  Metric& client_count_;
  Metric& client_buffer_bytes_;
  Metric& dropped_count_;
  Metric& received_bytes_;
  Metric& received_frame_count_;
  Metric& write_count_;
};

}  // namespace tessdb
