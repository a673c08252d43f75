#pragma once

#include <boost/context/fiber.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "channel/channel_transport.h"
#include "testing/sim_kernel/network.h"

namespace tessdb::sim {

class Thread;

inline constexpr DurationRange kDefaultWakeLatency{1us, 30us};

// Called just before an actor handles a frame. It may inject any fault.
using FrameObserver = std::function<void(const FrameEvent&)>;

// Why a thread handles no events.
enum class PauseKind : std::uint8_t {
  kStopped,      // By a signal or a debugger.
  kDescheduled,  // It waits for a core.
  kComputing,    // It uses CPU time in one long iteration.
};

// The CPU time of one iteration of a worker, by its input.
struct ServiceTime {
  [[nodiscard]] bool is_zero() const { return per_packet + per_frame + per_byte == Duration(); }

  Duration per_packet{};
  Duration per_frame{};
  Duration per_byte{};
};

// What all threads of a simulation share.
struct ThreadEnvironment {
  Scheduler& scheduler;
  Network& network;
  Random& random;
  DurationRange wake_latency = kDefaultWakeLatency;
  std::map<NodeId, ServiceTime> service_times;  // The other hosts are infinitely fast.
  bool charges_cpu_time = false;                // See Simulation::charge_cpu_time.
  std::list<FrameObserver> observers;
  Thread* running_thread = nullptr;
};

// What the threads of one process share.
struct ProcessState {
  Incarnation incarnation;
  ClusterId cluster_id;
  // The process's clock shows clock_offset + clock_rate * simulated time.
  Duration clock_offset{};
  double clock_rate = 1;
};

// The event loop and transport of one actor. A disk actor runs on a fiber, so that other threads
// run, and faults occur, while it is blocked in a file system call.
class Thread final : public Transport, public SocketOwner, private Actor {
 public:
  Thread(ThreadEnvironment& environment, const ProcessState& process, Endpoint endpoint);

  // Lets the actor's links share connections. Call it before get_transport.
  void enable_channels(ChannelOptions options) {
    channels_.emplace(*this, std::move(options), metrics_).set_actor(*this);
  }
  // Returns the transport for the actor.
  Transport& get_transport() { return channels_ ? static_cast<Transport&>(*channels_) : *this; }
  void start_actor(std::unique_ptr<Actor> actor);
  // The actor receives no more calls. Safe at any time, also during one of the actor's calls.
  void stop_actor(bool flushes_frames);
  // Lets a blocked call return and destroys the actor. Precondition: it is stopped and no thread
  // runs.
  void destroy_actor();

  // A later call replaces `time` and `kind`.
  void pause_until(TimePoint time, PauseKind kind = PauseKind::kStopped);
  // Schedules an iteration of the event loop.
  void wake_up();
  // Precondition: called by this thread's actor, which is a disk actor.
  void block_until(TimePoint time);

  [[nodiscard]] Actor& get_actor() const { return *actor_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] std::optional<ThreadProgress> get_progress() const;
  [[nodiscard]] Duration get_busy_time() const override {
    return total_service_time_ + descheduled_time_;
  }
  MetricRegistry& get_metrics() { return metrics_; }

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override;
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint receiver) const override;
  [[nodiscard]] std::uint32_t count_lost_packets(Endpoint receiver) const override;
  void close_link(Endpoint peer) override;
  bool reset_link(Endpoint peer) override;
  void set_client_input_paused(bool is_paused) override { is_client_input_paused_ = is_paused; }

  [[nodiscard]] Endpoint get_endpoint() const override { return endpoint_; }
  [[nodiscard]] Incarnation get_incarnation() const override { return process_.incarnation; }
  [[nodiscard]] ClusterId get_cluster_id() const override { return process_.cluster_id; }
  void push_event(SocketEvent event) override;

 private:
  struct SendQueue {
    Buffer frames;
    TimePoint flush_time = kNever;  // kNever if the receiver is not in `pending_receivers_`.
  };

  // These pass the input of the actor on, after the channels have unpacked it.
  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;
  Actor& get_receiver() { return channels_ ? static_cast<Actor&>(*channels_) : *this; }

  void schedule_run(TimePoint time);
  void run_if_due();
  void run_iteration();
  // Moves the input of one iteration to `current_events_`, and returns its service time.
  Duration select_events();
  void handle_event(const SocketEvent& event);
  void finish_iteration(TimePoint poll_time);
  // Sends the queues that are due at `time`. Returns the earliest flush time of the others.
  TimePoint flush_queues(TimePoint time);
  void discard_queue(Endpoint receiver);
  [[nodiscard]] TimePoint read_clock() const;
  [[nodiscard]] TimePoint to_simulated_time(TimePoint clock_time) const;

  ThreadEnvironment& environment_;
  const ProcessState& process_;
  Endpoint endpoint_;
  MetricRegistry metrics_;
  std::optional<ChannelTransport> channels_;
  std::unique_ptr<Actor> actor_;
  std::optional<Endpoint> sending_host_;  // Of the current event, unless it is from a multiplexer.
  bool is_stopped_ = false;

  TimePoint run_time_ = kNever;
  std::vector<TimePoint> scheduled_times_;  // Of this thread's events, in descending order.
  TimePoint paused_until_;
  PauseKind pause_kind_ = PauseKind::kStopped;
  Duration descheduled_time_{};
  Duration total_service_time_{};
  std::int64_t iteration_count_ = 0;
  TimePoint blocked_until_;
  std::optional<TimePoint> postponed_poll_time_;  // Present while an iteration's CPU time passes.
  boost::context::fiber fiber_;
  boost::context::fiber scheduler_fiber_;

  std::vector<SocketEvent> inbox_;
  std::deque<SocketEvent> postponed_client_events_;
  bool is_client_input_paused_ = false;
  std::vector<SocketEvent> current_events_;  // They are handled at the end of their service time.
  boost::unordered_flat_map<Endpoint, SendQueue> send_queues_;
  std::vector<Endpoint> pending_receivers_;
};

}  // namespace tessdb::sim
