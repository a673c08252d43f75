#pragma once

#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/idle_strategy.h"
#include "io/link_table.h"
#include "io/read_scheduler.h"

namespace tessdb {

struct EventLoopOptions {
  Lane lane = kControlLane;
  NetworkSettings settings;
  std::shared_ptr<Authenticator> authenticator;
  MailboxMap mailboxes;     // One for each lane of the process, including `lane`.
  FileDescriptor listener;  // Not open for a client or a disk lane.
  bool is_worker = false;   // Only workers poll, apply batch_interval and pace their links.
};

// The event loop of every server thread and of the client library. One iteration reads all ready
// connections in one batch, and writes all output in another.
class EpollEventLoop final : public EventLoop {
 public:
  static Result<std::unique_ptr<EpollEventLoop>> create(EventLoopOptions options);

  // Returns the registry of the loop's metrics, to which its actor may add its own.
  MetricRegistry& get_metrics() { return context_.metrics; }
  // Thread-safe.
  [[nodiscard]] std::int64_t get_iteration_count() const { return iteration_count_.get(); }
  [[nodiscard]] Duration get_busy_time() const { return Duration(busy_nanoseconds_.get()); }
  // Sends the queued frames for at most `timeout`, and discards all input. Ends the use of the
  // loop.
  void send_remaining_frames(Duration timeout);

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override {
    return links_.get_send_buffer(receiver, urgency);
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint receiver) const override {
    return links_.get_queued_bytes(receiver);
  }
  [[nodiscard]] std::uint32_t count_lost_packets(Endpoint receiver) const override {
    return links_.count_lost_packets(receiver);
  }
  [[nodiscard]] Duration get_pacing_delay() const override { return pacer_.get_longest_interval(); }
  void set_client_input_paused(bool is_paused) override {
    read_scheduler_.set_clients_paused(is_paused);
  }
  void close_link(Endpoint peer) override { links_.close_link(peer); }
  void reset_link(Endpoint peer) override { links_.reset_link(peer); }

  void set_address(NodeId node, const std::string& host, std::uint16_t port) override {
    links_.get_connector().set_address(node, host, port);
  }
  void run_once(Actor& actor, Duration max_wait) override;
  void flush() override { links_.flush(); }
  void wake() override { mailbox_->wake(); }
  [[nodiscard]] int get_descriptor() const override { return context_.poller.get_descriptor(); }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min(actor_deadline_, links_.get_next_deadline());
  }

 private:
  EpollEventLoop(const EventLoopOptions& options, const SessionIdentity& identity, Poller poller);

  std::span<const epoll_event> wait_for_events(Duration max_wait);
  // Returns null for an event of the mailbox or the listener.
  Connection* find_connection(const epoll_event& event);
  void read_ready_links(std::span<const epoll_event> events);
  void handle_events(std::span<const epoll_event> events, Actor& actor);
  void deliver_local_frames(Actor& actor);

  LoopContext context_;
  std::shared_ptr<Mailbox> mailbox_;
  FlushPacer pacer_{context_.settings};
  LinkTable links_;
  ReadScheduler read_scheduler_;
  IdleStrategy idle_strategy_;
  bool is_worker_;
  bool had_only_paused_input_ = false;  // In the last iteration.
  std::vector<Mailbox::Batch> local_batches_;
  std::vector<Connection*> ready_handshakes_;
  TimePoint actor_deadline_;
  Metric& iteration_count_;
  Metric& postponed_read_count_;
  Metric& flush_interval_;
  Metric& busy_nanoseconds_;
  Metric& polling_nanoseconds_;
};

}  // namespace tessdb
