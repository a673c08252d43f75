#include "io/epoll_event_loop.h"

#include <sched.h>

#include <thread>

#include "common/prefetch.h"

namespace tessdb {
namespace {

// Paused clients stay ready, so a thread without other input sleeps for this long instead of
// waiting.
constexpr Duration kPausedInputSleep = 100us;

// The frames are in the cache of another core, and the address of each depends on the last one.
void prefetch_batches(std::span<const Mailbox::Batch> batches) {
  constexpr std::size_t kMaxTotalSize = 32 * kKiB;
  constexpr std::size_t kMaxBatchSize = 8 * kKiB;
  std::size_t total_size = 0;
  for (auto batch = batches.begin(); batch != batches.end() && total_size < kMaxTotalSize;
       ++batch) {
    const std::size_t size = std::min(batch->frames.size(), kMaxBatchSize);
    if (size > 0) {
      prefetch_memory(batch->frames.data(), size);
    }
    total_size += size;
  }
}

}  // namespace

EpollEventLoop::EpollEventLoop(const EventLoopOptions& options, const SessionIdentity& identity,
                               Poller poller)
    : context_{identity.endpoint,     identity.incarnation, options.settings,
               options.authenticator, std::move(poller),    options.multiplexer_count},
      mailbox_(options.mailboxes.at(options.actor_index)),
      congestion_pacer_(options.congestion_pacer),
      links_(context_, pacer_, options.mailboxes),
      idle_strategy_(options.is_worker ? IdleStrategy(options.settings) : IdleStrategy()),
      shared_loops_(options.shared_loops),
      is_worker_(options.is_worker),
      actor_deadline_(read_clock()),
      iteration_count_(
          context_.metrics.get_counter("loop_iterations_total", "Iterations of the event loop")),
      postponed_read_count_(context_.metrics.get_counter(
          "postponed_client_reads_total",
          "Reads of clients that waited for a later iteration of a saturated thread")),
      flush_interval_(context_.metrics.get_gauge(
          "flush_interval_microseconds",
          "Time between writes to a remote connection; 0 unless saturated or congested")),
      busy_nanoseconds_(
          context_.metrics.get_counter("loop_busy_nanoseconds_total",
                                       "Time that the thread spent neither sleeping nor polling")),
      polling_nanoseconds_(context_.metrics.get_counter("loop_polling_nanoseconds_total",
                                                        "Time that the thread polled for input")) {
  context_.now = actor_deadline_;
  if (context_.self.is_client() || (is_worker_ && options.multiplexer_count > 0)) {
    channels_.emplace(
        *this,
        ChannelOptions{context_.self, options.multiplexer_count,
                       static_cast<std::uint32_t>(context_.incarnation.value), options.settings},
        context_.metrics);
  }
  if (is_worker_) {
    mailbox_->set_receiver_waiting(false);
  }
}

Result<std::unique_ptr<EpollEventLoop>> EpollEventLoop::create(EventLoopOptions options) {
  TESSDB_ASSIGN_OR_RETURN(poller, Poller::create());
  Mailbox& mailbox = *options.mailboxes.at(options.actor_index);
  TESSDB_RETURN_IF_ERROR(
      poller.add_descriptor(mailbox.get_descriptor(), EPOLLIN | EPOLLET, &mailbox));
  std::unique_ptr<EpollEventLoop> loop(new EpollEventLoop(
      options, options.authenticator->get_identity(options.actor_index), std::move(poller)));
  if (options.listener.is_open()) {
    TESSDB_RETURN_IF_ERROR(
        loop->links_.get_connector().start_listening(std::move(options.listener)));
  }
  return loop;
}

void EpollEventLoop::flush() {
  if (channels_) {
    channels_->flush();
  }
  links_.flush();
}

void EpollEventLoop::run_once(Actor& actor, Duration max_wait) {
  if (channels_) {
    channels_->set_actor(actor);
  }
  run_iteration(channels_ ? *channels_ : actor, max_wait);
}

void EpollEventLoop::run_iteration(Actor& actor, Duration max_wait) {
  links_.set_actor(actor);
  flush();
  wait_for_input(max_wait);
  const TimePoint start_time = context_.now = read_clock();
  links_.revalidate_peers();
  if (const bool is_signaled = mailbox_->is_signaled(); is_signaled || !events_.empty()) {
    const std::int64_t frame_count = links_.get_received_frame_count();
    read_ready_links();
    if (is_signaled) {
      had_only_paused_input_ = false;
      deliver_local_frames(actor);
    }
    handle_events();
    idle_strategy_.record_batch(start_time, links_.get_received_frame_count() - frame_count);
    context_.now = read_clock();
  }
  links_.run_timers();
  actor_deadline_ = actor.poll(context_.now);
  links_.flush();
  links_.release_closed_links();
  context_.arena.clear();
  links_.release_batches(local_batches_);
  iteration_count_.add();
  if (shared_loops_ != nullptr) {
    using enum SharedLoops::WorkerState;
    shared_loops_->run_due_loops(context_.self.actor_index, read_clock(),
                                 idle_strategy_.is_polling() ? kPollsWhenIdle : kSleepsWhenIdle);
  }
  const TimePoint end_time = read_clock();
  busy_nanoseconds_.add((end_time - start_time).count());
  pacer_.record_iteration(is_worker_ ? start_time : end_time, end_time);
  if (is_worker_) {
    polling_nanoseconds_.set(idle_strategy_.get_polling_time().count());
    flush_interval_.set(pacer_.get_interval() / 1us);
  }
}

void EpollEventLoop::send_remaining_frames(Duration timeout) {
  struct : Actor {
    void handle_message(const Message& /*message*/, TimePoint /*now*/) override {}
    TimePoint poll(TimePoint /*now*/) override { return kNever; }
  } discarding_actor;
  const TimePoint deadline = read_clock() + timeout;
  while (links_.has_queued_frames() && context_.now < deadline) {
    run_once(discarding_actor, deadline - context_.now);
  }
}

void EpollEventLoop::wait_for_input(Duration max_wait) {
  if (std::exchange(had_only_paused_input_, false)) {
    std::this_thread::sleep_for(kPausedInputSleep);
  }
  if (max_wait <= 0ns) {
    poll_input();
  } else {
    idle_strategy_.wait_for_input(*this, get_next_deadline(), max_wait);
  }
}

bool EpollEventLoop::poll_input() {
  events_ = context_.poller.wait_for_events(0ns);
  return !events_.empty() || mailbox_->is_signaled();
}

void EpollEventLoop::use_idle_time(TimePoint now) {
  if (shared_loops_ != nullptr) {
    shared_loops_->run_due_loops(context_.self.actor_index, now, SharedLoops::WorkerState::kIdle);
  }
  if (!mailbox_->is_signaled()) {
    sched_yield();  // Any other runnable thread takes precedence over polling.
  }
}

void EpollEventLoop::sleep_until_input(Duration timeout) {
  mailbox_->set_receiver_waiting(true);
  if (mailbox_->is_signaled()) {
    timeout = 0ns;
  } else if (shared_loops_ != nullptr) {
    shared_loops_->record_sleep(context_.self.actor_index);
  }
  events_ = context_.poller.wait_for_events(timeout);
  if (is_worker_) {
    mailbox_->set_receiver_waiting(false);
  }
}

Connection* EpollEventLoop::find_connection(const epoll_event& event) {
  void* token = event.data.ptr;
  return token == mailbox_.get() || token == &links_.get_connector()
             ? nullptr
             : static_cast<Connection*>(token);
}

void EpollEventLoop::read_ready_links() {
  // The windows of channels limit the clients of a multiplexer.
  const bool limits_clients = !is_multiplexer_actor(context_.self.actor_index);
  for (const epoll_event& event : events_) {
    Connection* connection = find_connection(event);
    if (connection != nullptr && connection->get_link() != nullptr && event.events != EPOLLOUT) {
      read_scheduler_.add_ready_connection(
          *connection, limits_clients && connection->get_link()->endpoint.is_client());
    }
  }
  const std::size_t postponed_count = read_scheduler_.start_reads(context_.batch, context_.arena);
  postponed_read_count_.add(postponed_count);
  if (postponed_count > 0) {
    pacer_.record_input_backlog();
  }
  had_only_paused_input_ = postponed_count == events_.size();
  context_.batch.submit();
}

void EpollEventLoop::handle_events() {
  Connector& connector = links_.get_connector();
  for (const epoll_event& event : events_) {
    Connection* connection = find_connection(event);
    if (connection == nullptr) {
      if (event.data.ptr == &connector) {
        connector.accept_connections();
      }
    } else if (Link* link = connection->get_link()) {
      links_.handle_event(*link, event.events);
    } else if (connection->is_open()) {
      ready_handshakes_.push_back(connection);
    }
  }
  if (!ready_handshakes_.empty()) {
    connector.handle_events(ready_handshakes_);
    ready_handshakes_.clear();
  }
}

void EpollEventLoop::deliver_local_frames(Actor& actor) {
  mailbox_->take_batches(local_batches_);
  prefetch_batches(local_batches_);
  for (Mailbox::Batch& batch : local_batches_) {
    if (batch.socket.is_open()) {
      links_.get_connector().adopt_connection(std::move(batch.socket));
    }
    ByteView frames = batch.frames.get_view();
    while (const std::optional<Frame> frame = consume_frame(frames)) {
      actor.handle_message({.sender = {context_.self.node, batch.sender},
                            .incarnation = context_.incarnation,
                            .type = frame->type,
                            .payload = frame->payload},
                           context_.now);
    }
  }
}

Result<std::unique_ptr<EventLoop>> create_client_event_loop(const ClientCredentials& credentials,
                                                            const NetworkSettings& settings) {
  TESSDB_ASSIGN_OR_RETURN(mailbox, Mailbox::create());
  EventLoopOptions options{kControlActor, settings, std::make_shared<Authenticator>(credentials)};
  options.mailboxes[kControlActor] = mailbox;
  TESSDB_ASSIGN_OR_RETURN(loop, EpollEventLoop::create(std::move(options)));
  return std::unique_ptr<EventLoop>(std::move(loop));
}

}  // namespace tessdb
