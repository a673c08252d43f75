#pragma once

#include <memory>
#include <vector>

#include "channel/channel_transport.h"
#include "io/event_loop.h"
#include "io/idle_strategy.h"
#include "io/link_table.h"
#include "io/read_scheduler.h"

namespace tessdb {

// Event loops without a thread of their own, which the workers of a process run.
class SharedLoops {
 public:
  enum class WorkerState : std::uint8_t {
    kIdle,            // It is polling for input.
    kPollsWhenIdle,   // It has ended an iteration.
    kSleepsWhenIdle,  // Likewise.
  };

  virtual ~SharedLoops() = default;

  virtual void run_due_loops(ActorIndex worker, TimePoint now, WorkerState state) = 0;
  // Called before `worker` sleeps.
  virtual void record_sleep(ActorIndex worker) = 0;
};

struct EventLoopOptions {
  ActorIndex actor_index = kControlActor;
  NetworkSettings settings;
  std::shared_ptr<Authenticator> authenticator;
  MailboxMap mailboxes;     // One for each actor of the process, including `actor_index`.
  FileDescriptor listener;  // Not open for a client or a disk actor.
  bool is_worker = false;   // Only workers poll, apply batch_interval and pace their links.
  std::uint32_t multiplexer_count = 0;  // Of the process.
  SharedLoops* shared_loops = nullptr;  // For a worker. They must outlive its iterations.
  // For the workers, the multiplexers and the control thread of a node. It must outlive the loop.
  CongestionPacer* congestion_pacer = nullptr;
};

// The event loop of every server thread and of the client library. One iteration reads all ready
// connections in one batch, and writes all output in another.
class EpollEventLoop final : public EventLoop, private InputSource {
 public:
  static Result<std::unique_ptr<EpollEventLoop>> create(EventLoopOptions options);

  // Returns the registry of the loop's metrics, to which its actor may add its own.
  MetricRegistry& get_metrics() { return context_.metrics; }
  // Thread-safe.
  Mailbox& get_mailbox() { return *mailbox_; }
  [[nodiscard]] std::int64_t get_iteration_count() const { return iteration_count_.get(); }
  [[nodiscard]] Duration get_busy_time() const override {
    return Duration(busy_nanoseconds_.get());
  }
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
  [[nodiscard]] Duration get_congestion_interval() const override {
    return pacer_.get_congestion_interval();
  }
  void report_link_delay(Duration delay, TimePoint now) override {
    if (congestion_pacer_ != nullptr) {
      congestion_pacer_->adjust_interval(delay, now);
    }
  }
  void set_client_input_paused(bool is_paused) override {
    read_scheduler_.set_clients_paused(is_paused);
  }
  void close_link(Endpoint peer) override { links_.close_link(peer); }
  bool reset_link(Endpoint peer) override { return links_.reset_link(peer); }

  void set_address(NodeId node, const std::string& host, std::uint16_t port) override {
    links_.get_connector().set_address(node, host, port);
  }
  void set_remote_site_key(const std::string& key) override {
    links_.get_connector().set_remote_site_key(key);
  }
  Transport& get_transport() override {
    return channels_ ? static_cast<Transport&>(*channels_) : *this;
  }
  [[nodiscard]] std::string get_user_name() const override {
    return context_.authenticator->get_identity(kControlActor).name;
  }
  void run_once(Actor& actor, Duration max_wait) override;
  void flush() override;
  void wake() override { mailbox_->wake(); }
  [[nodiscard]] int get_descriptor() const override { return context_.poller.get_descriptor(); }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return channels_ && channels_->has_pending_work()
               ? context_.now
               : std::min(actor_deadline_, links_.get_next_deadline());
  }

 private:
  EpollEventLoop(const EventLoopOptions& options, const SessionIdentity& identity, Poller poller);

  void run_iteration(Actor& actor, Duration max_wait);
  void wait_for_input(Duration max_wait);
  bool poll_input() override;
  void use_idle_time(TimePoint now) override;
  void sleep_until_input(Duration timeout) override;
  // Returns null for an event of the mailbox or the listener.
  Connection* find_connection(const epoll_event& event);
  void read_ready_links();
  void handle_events();
  void deliver_local_frames(Actor& actor);

  LoopContext context_;
  std::shared_ptr<Mailbox> mailbox_;
  CongestionPacer* congestion_pacer_;
  FlushPacer pacer_{context_.settings,
                    context_.self.actor_index == kControlActor ? nullptr : congestion_pacer_};
  LinkTable links_;
  ReadScheduler read_scheduler_;
  IdleStrategy idle_strategy_;
  std::optional<ChannelTransport> channels_;
  SharedLoops* shared_loops_;
  bool is_worker_;
  std::span<const epoll_event> events_;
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
