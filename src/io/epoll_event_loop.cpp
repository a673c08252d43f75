#include "io/epoll_event_loop.h"

#include <thread>

namespace tessdb {
namespace {

// Paused clients stay ready, so a thread without other input sleeps for this long instead of
// waiting.
constexpr Duration kPausedInputSleep = 100us;

}  // namespace

EpollEventLoop::EpollEventLoop(const EventLoopOptions& options, const SessionIdentity& identity,
                               Poller poller)
    : context_{identity.endpoint, identity.incarnation, options.settings, options.authenticator,
               std::move(poller)},
      mailbox_(options.mailboxes.at(options.lane)),
      links_(context_, pacer_, options.mailboxes),
      idle_strategy_(options.is_worker ? IdleStrategy(options.settings) : IdleStrategy()),
      is_worker_(options.is_worker),
      actor_deadline_(read_clock()),
      iteration_count_(
          context_.metrics.get_counter("loop_iterations_total", "Iterations of the event loop")),
      postponed_read_count_(context_.metrics.get_counter(
          "postponed_client_reads_total",
          "Reads of clients that waited for a later iteration of a saturated thread")),
      flush_interval_(context_.metrics.get_gauge(
          "flush_interval_microseconds",
          "Time between writes to a remote connection; 0 unless saturated")),
      busy_nanoseconds_(
          context_.metrics.get_counter("loop_busy_nanoseconds_total",
                                       "Time that the thread spent neither sleeping nor polling")),
      polling_nanoseconds_(context_.metrics.get_counter("loop_polling_nanoseconds_total",
                                                        "Time that the thread polled for input")) {
  context_.now = actor_deadline_;
}

Result<std::unique_ptr<EpollEventLoop>> EpollEventLoop::create(EventLoopOptions options) {
  TESSDB_ASSIGN_OR_RETURN(poller, Poller::create());
  Mailbox& mailbox = *options.mailboxes.at(options.lane);
  TESSDB_RETURN_IF_ERROR(
      poller.add_descriptor(mailbox.get_descriptor(), EPOLLIN | EPOLLET, &mailbox));
  std::unique_ptr<EpollEventLoop> loop(new EpollEventLoop(
      options, options.authenticator->get_identity(options.lane), std::move(poller)));
  if (options.listener.is_open()) {
    TESSDB_RETURN_IF_ERROR(
        loop->links_.get_connector().start_listening(std::move(options.listener)));
  }
  return loop;
}

void EpollEventLoop::run_once(Actor& actor, Duration max_wait) {
  links_.set_actor(actor);
  links_.flush();
  const std::span<const epoll_event> events = wait_for_events(max_wait);
  const TimePoint start_time = context_.now = read_clock();
  links_.revalidate_peers();
  if (!events.empty()) {
    const std::int64_t frame_count = links_.get_received_frame_count();
    read_ready_links(events);
    handle_events(events, actor);
    idle_strategy_.record_batch(start_time, links_.get_received_frame_count() - frame_count);
    context_.now = read_clock();
  }
  links_.run_timers();
  actor_deadline_ = actor.poll(context_.now);
  links_.flush();
  links_.release_closed_links();
  context_.arena.clear();
  local_batches_.clear();
  iteration_count_.add();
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

std::span<const epoll_event> EpollEventLoop::wait_for_events(Duration max_wait) {
  if (std::exchange(had_only_paused_input_, false)) {
    std::this_thread::sleep_for(kPausedInputSleep);
  }
  if (max_wait <= 0ns) {
    return context_.poller.wait_for_events(0ns);
  }
  const TimePoint deadline = get_next_deadline();
  return idle_strategy_.wait_for_events(context_.poller, deadline, max_wait);
}

Connection* EpollEventLoop::find_connection(const epoll_event& event) {
  void* token = event.data.ptr;
  return token == mailbox_.get() || token == &links_.get_connector()
             ? nullptr
             : static_cast<Connection*>(token);
}

void EpollEventLoop::read_ready_links(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    Connection* connection = find_connection(event);
    if (connection != nullptr && connection->get_link() != nullptr && event.events != EPOLLOUT) {
      read_scheduler_.add_ready_connection(*connection,
                                           connection->get_link()->endpoint.is_client());
    }
  }
  const std::size_t postponed_count = read_scheduler_.start_reads(context_.batch, context_.arena);
  postponed_read_count_.add(postponed_count);
  if (postponed_count > 0) {
    pacer_.record_input_backlog();
  }
  had_only_paused_input_ = postponed_count == events.size();
  context_.batch.submit();
}

void EpollEventLoop::handle_events(std::span<const epoll_event> events, Actor& actor) {
  Connector& connector = links_.get_connector();
  for (const epoll_event& event : events) {
    Connection* connection = find_connection(event);
    if (event.data.ptr == mailbox_.get()) {
      deliver_local_frames(actor);
    } else if (connection == nullptr) {
      connector.accept_connections();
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
  for (const Mailbox::Batch& batch : local_batches_) {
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
  EventLoopOptions options{kControlLane, settings, std::make_shared<Authenticator>(credentials)};
  options.mailboxes[kControlLane] = mailbox;
  TESSDB_ASSIGN_OR_RETURN(loop, EpollEventLoop::create(std::move(options)));
  return std::unique_ptr<EventLoop>(std::move(loop));
}

}  // namespace tessdb
