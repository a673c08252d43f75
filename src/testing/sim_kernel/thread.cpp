#include "testing/sim_kernel/thread.h"

#include <boost/context/fixedsize_stack.hpp>

#include "common/thread_cpu_time.h"
#include "protocol/frame_rules.h"

namespace tessdb::sim {
namespace {

constexpr Duration kDeferredFlushDelay = 10ms;
constexpr std::size_t kFiberStackBytes = 512 * kKiB;

// Includes those in the segments of channels.
std::int64_t count_frames(ByteView frames) {
  std::int64_t count = 0;
  while (const std::optional<Frame> frame = consume_frame(frames)) {
    if (frame->type != IncomingSegment::kType) {
      ++count;
      continue;
    }
    for (ByteView bytes = decode<IncomingSegment>(frame->payload).value().segment.bytes.bytes;
         consume_frame(bytes);) {
      ++count;
    }
  }
  return count;
}

}  // namespace

Thread::Thread(ThreadEnvironment& environment, const ProcessState& process, Endpoint endpoint)
    : environment_(environment), process_(process), endpoint_(endpoint) {}

void Thread::start_actor(std::unique_ptr<Actor> actor) {
  actor_ = std::move(actor);
  environment_.network.attach_owner(*this);
  if (endpoint_.actor_index >= kFirstDiskActor) {
    fiber_ =
        boost::context::fiber(std::allocator_arg, boost::context::fixedsize_stack(kFiberStackBytes),
                              [this](boost::context::fiber&& caller) {
                                scheduler_fiber_ = std::move(caller);
                                while (!is_stopped_) {
                                  run_iteration();
                                  scheduler_fiber_ = std::move(scheduler_fiber_).resume();
                                }
                                return std::move(scheduler_fiber_);
                              });
  }
  wake_up();
}

void Thread::stop_actor(bool flushes_frames) {
  if (flushes_frames) {
    if (channels_) {
      channels_->flush();
    }
    flush_queues(kNever);
  }
  is_stopped_ = true;
  environment_.network.detach_owner(*this, flushes_frames);
}

void Thread::destroy_actor() {
  environment_.running_thread = this;
  while (fiber_) {
    fiber_ = std::move(fiber_).resume();
  }
  actor_.reset();
  environment_.running_thread = nullptr;
  inbox_.clear();
}

// Service times are not reported, so only a pause can use CPU time.
std::optional<ThreadProgress> Thread::get_progress() const {
  const TimePoint now = environment_.scheduler.get_time();
  if (now < paused_until_ && pause_kind_ == PauseKind::kStopped) {
    return std::nullopt;
  }
  return ThreadProgress{.cpu_time = pause_kind_ == PauseKind::kComputing
                                        ? std::min(now, paused_until_).time_since_epoch()
                                        : Duration{},
                        .iteration_count = iteration_count_,
                        .busy_time = get_busy_time(),
                        .descheduled_time = descheduled_time_};
}

void Thread::pause_until(TimePoint time, PauseKind kind) {
  if (kind == PauseKind::kDescheduled) {
    descheduled_time_ += time - environment_.scheduler.get_time();
  }
  pause_kind_ = kind;
  paused_until_ = time;
  wake_up();
}

void Thread::wake_up() {
  const TimePoint now = environment_.scheduler.get_time();
  if (run_time_ > now + environment_.wake_latency.maximum) {
    schedule_run(now + environment_.random.draw_duration(environment_.wake_latency));
  }
}

void Thread::block_until(TimePoint time) {
  TESSDB_CHECK(endpoint_.actor_index >= kFirstDiskActor, "actor {} made a blocking call",
               endpoint_.actor_index);
  blocked_until_ = time;
  schedule_run(time);
  scheduler_fiber_ = std::move(scheduler_fiber_).resume();
}

Buffer& Thread::get_send_buffer(Endpoint receiver, Urgency urgency) {
  SendQueue& queue = send_queues_[receiver];
  if (queue.flush_time == kNever) {
    pending_receivers_.push_back(receiver);
  }
  const Duration delay = urgency == Urgency::kDeferred ? kDeferredFlushDelay : Duration{};
  queue.flush_time = std::min(queue.flush_time, environment_.scheduler.get_time() + delay);
  return queue.frames;
}

std::size_t Thread::get_queued_bytes(Endpoint receiver) const {
  const auto queue = send_queues_.find(receiver);
  return (queue == send_queues_.end() ? 0 : queue->second.frames.size()) +
         environment_.network.get_queued_bytes(*this, receiver);
}

std::uint32_t Thread::count_lost_packets(Endpoint receiver) const {
  return environment_.network.count_lost_packets(*this, receiver);
}

void Thread::close_link(Endpoint peer) {
  if (peer.node != endpoint_.node && !is_stopped_) {
    discard_queue(peer);
    environment_.network.close_socket(*this, peer);
  }
}

// A shared connection stays while it is making progress, as in a server.
bool Thread::reset_link(Endpoint peer) {
  const Network& network = environment_.network;
  return (!is_multiplexer_actor(peer.actor_index) ||
          network.is_blocked(endpoint_.node, peer.node) ||
          network.is_blocked(peer.node, endpoint_.node)) &&
         Transport::reset_link(peer);
}

void Thread::push_event(SocketEvent event) {
  inbox_.push_back(std::move(event));
  wake_up();
}

void Thread::schedule_run(TimePoint time) {
  run_time_ = std::max({std::min(run_time_, time), paused_until_, blocked_until_,
                        environment_.scheduler.get_time()});
  // An earlier event reschedules itself, so the queue does not fill with superseded timers.
  if (run_time_ < (scheduled_times_.empty() ? kNever : scheduled_times_.back())) {
    scheduled_times_.push_back(run_time_);
    environment_.scheduler.schedule_at(run_time_, [this] { run_if_due(); });
  }
}

void Thread::run_if_due() {
  scheduled_times_.pop_back();
  if (is_stopped_) {
    return;
  }
  if (environment_.scheduler.get_time() < std::max(run_time_, paused_until_)) {
    schedule_run(run_time_);
    return;
  }
  run_time_ = kNever;
  environment_.running_thread = this;
  if (fiber_) {
    fiber_ = std::move(fiber_).resume();
  } else {
    run_iteration();
  }
  environment_.running_thread = nullptr;
}

Duration Thread::select_events() {
  const auto entry = environment_.service_times.find(endpoint_.node);
  const bool is_worker = is_worker_actor(endpoint_.actor_index);
  const ServiceTime service_time =
      is_worker && entry != environment_.service_times.end() ? entry->second : ServiceTime();
  std::size_t client_bytes = 0;
  const auto can_read_client = [&] {
    return !is_client_input_paused_ && (service_time.is_zero() || client_bytes < kClientReadTarget);
  };
  Duration duration{};
  const auto select_event = [&](SocketEvent& event) {
    client_bytes += event.peer.is_client() ? event.frames.size() : 0;
    duration += service_time.per_packet + service_time.per_byte * std::ssize(event.frames);
    if (!service_time.is_zero()) {
      duration += service_time.per_frame * count_frames(event.frames);
    }
    current_events_.push_back(std::move(event));
  };

  for (; !postponed_client_events_.empty() && can_read_client();
       postponed_client_events_.pop_front()) {
    select_event(postponed_client_events_.front());
  }
  for (SocketEvent& event : inbox_) {
    if (event.peer.is_client() && !can_read_client()) {
      postponed_client_events_.push_back(std::move(event));
    } else {
      select_event(event);
    }
  }
  inbox_.clear();
  total_service_time_ += duration;
  return duration;
}

void Thread::run_iteration() {
  if (postponed_poll_time_) {
    return finish_iteration(*std::exchange(postponed_poll_time_, std::nullopt));
  }
  if (const Duration duration = current_events_.empty() ? select_events() : Duration();
      duration > Duration()) {
    blocked_until_ = environment_.scheduler.get_time() + duration;
    schedule_run(blocked_until_);
    return;
  }
  const bool is_charged = environment_.charges_cpu_time && endpoint_.actor_index < kFirstDiskActor;
  const Duration initial_cpu_time = is_charged ? get_thread_cpu_time() : Duration();
  for (const SocketEvent& event : current_events_) {
    handle_event(event);
  }
  if (is_stopped_) {
    return;
  }
  ++iteration_count_;
  const TimePoint poll_time = to_simulated_time(get_receiver().poll(read_clock()));
  current_events_.clear();
  if (!is_charged) {
    return finish_iteration(poll_time);
  }
  postponed_poll_time_ = poll_time;
  blocked_until_ = environment_.scheduler.get_time() + (get_thread_cpu_time() - initial_cpu_time);
  schedule_run(blocked_until_);
}

void Thread::finish_iteration(TimePoint poll_time) {
  const TimePoint now = environment_.scheduler.get_time();
  const TimePoint flush_time = flush_queues(now);
  const bool has_input =
      !inbox_.empty() || (!postponed_client_events_.empty() && !is_client_input_paused_);
  const TimePoint next_time = has_input ? now : std::min(poll_time, flush_time);
  if (next_time != kNever) {
    schedule_run(std::max(next_time, now) +
                 environment_.random.draw_duration(environment_.wake_latency));
  }
}

void Thread::handle_event(const SocketEvent& event) {
  const TimePoint now = read_clock();
  if (event.failure && !is_stopped_) {
    discard_queue(event.peer);
    environment_.network.acknowledge_failure(*this, event.peer);
    get_receiver().handle_link_failure(event.peer, *event.failure, "simulated link failure", now);
  }
  const bool is_client = event.peer.is_client();
  if (!channels_ || !is_multiplexer_actor(event.peer_host.actor_index)) {
    sending_host_ = event.peer_host;
  }
  for (ByteView remainder = event.frames; !remainder.empty() && !is_stopped_;) {
    const Frame frame = consume_frame(remainder).value();
    get_receiver().handle_message(
        {event.peer, event.incarnation, is_client ? Role::kAdmin : Role::kNode,
         is_client ? "admin" : "", frame.type, frame.payload},
        now);
  }
  sending_host_.reset();
}

// An observer sees every client of a channel on the first client host.
void Thread::handle_message(const Message& message, TimePoint now) {
  const Endpoint sender = sending_host_.value_or(
      message.sender.is_client() ? get_control_endpoint(kFirstClientHost) : message.sender);
  if (!is_stopped_) {
    for (const FrameObserver& observer : environment_.observers) {
      observer({sender, endpoint_, {message.type, message.payload}});
    }
  }
  if (!is_stopped_) {
    actor_->handle_message(message, now);
  }
}

void Thread::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                 TimePoint now) {
  if (!is_stopped_) {
    actor_->handle_link_failure(peer, failure, reason, now);
  }
}

TimePoint Thread::poll(TimePoint now) { return is_stopped_ ? kNever : actor_->poll(now); }

TimePoint Thread::flush_queues(TimePoint time) {
  TimePoint next_flush_time = kNever;
  std::erase_if(pending_receivers_, [&](Endpoint receiver) {
    SendQueue& queue = send_queues_.at(receiver);
    if (queue.flush_time > time) {
      next_flush_time = std::min(next_flush_time, queue.flush_time);
      return false;
    }
    if (!queue.frames.empty() && !is_stopped_) {
      environment_.network.send_frames(*this, receiver, queue.frames.get_view());
    }
    queue.frames.clear();
    queue.flush_time = kNever;
    return true;
  });
  return next_flush_time;
}

void Thread::discard_queue(Endpoint receiver) {
  if (const auto queue = send_queues_.find(receiver); queue != send_queues_.end()) {
    queue->second.frames.clear();
  }
}

TimePoint Thread::read_clock() const {
  const Duration elapsed = environment_.scheduler.get_time().time_since_epoch();
  return TimePoint(process_.clock_offset +
                   std::chrono::duration_cast<Duration>(elapsed * process_.clock_rate));
}

TimePoint Thread::to_simulated_time(TimePoint clock_time) const {
  constexpr TimePoint kHorizon(24h * 365 * 30);
  if (clock_time > kHorizon) {
    return kNever;
  }
  const Duration elapsed =
      std::max(clock_time.time_since_epoch(), process_.clock_offset) - process_.clock_offset;
  return TimePoint(std::chrono::ceil<Duration>(elapsed / process_.clock_rate));
}

}  // namespace tessdb::sim
