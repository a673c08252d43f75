#include "io/epoll_event_loop.h"

#include <thread>

namespace tessdb {
namespace {

// These bound the duration of an iteration, and so the delay of heartbeats and acknowledgements.
constexpr std::size_t kNodeReadSize = 256 * kKiB;
constexpr std::size_t kClientReadBudget = 256 * kKiB;  // Divided among the ready connections.
constexpr std::size_t kMinClientReadSize = kKiB;
constexpr std::size_t kMaxClientReadSize = 128 * kKiB;
constexpr Duration kHandshakeBudget = 250us;

}  // namespace

EpollEventLoop::EpollEventLoop(const EventLoopOptions& options, const SessionIdentity& identity,
                               Poller poller)
    : context_{identity.endpoint, identity.incarnation, options.settings, options.authenticator,
               std::move(poller)},
      mailbox_(options.mailboxes.at(options.lane)),
      links_(context_, options.mailboxes),
      idle_strategy_(options.may_poll ? options.settings.busy_poll_duration : 0ns),
      actor_deadline_(read_clock()),
      iteration_count_(
          context_.metrics.get_counter("loop_iterations_total", "Iterations of the event loop")),
      busy_nanoseconds_(
          context_.metrics.get_counter("loop_busy_nanoseconds_total",
                                       "Time that the thread spent neither sleeping nor polling")) {
  context_.now = actor_deadline_;
  idle_strategy_.yields = options.settings.yield_while_polling;
  if (options.settings.use_io_uring) {
    context_.batch = std::make_unique<SocketBatch>();
  }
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
    last_input_time_ = start_time;
    handle_events(events, actor);
    context_.now = read_clock();
  }
  links_.run_timers();
  actor_deadline_ = actor.poll(context_.now);
  links_.flush();
  links_.release_closed_links();
  context_.arena.clear();
  local_batches_.clear();
  iteration_count_.add();
  busy_nanoseconds_.add((read_clock() - start_time).count());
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
  if (context_.settings.batch_interval > 0ns) {
    std::this_thread::sleep_until(last_input_time_ + context_.settings.batch_interval);
  }
  const TimePoint deadline = get_next_deadline();
  if (max_wait <= 0ns || deadline <= context_.now) {
    return context_.poller.wait_for_events(0ns);
  }
  const TimePoint now = read_clock();
  return idle_strategy_.wait_for_events(context_.poller, now, std::min(max_wait, deadline - now));
}

void EpollEventLoop::handle_events(std::span<const epoll_event> events, Actor& actor) {
  Connector& connector = links_.get_connector();
  const std::size_t client_read_size =
      std::clamp(kClientReadBudget / events.size(), kMinClientReadSize, kMaxClientReadSize);
  if (context_.batch) {
    prefetch_buffer_.clear();
    prefetch_buffer_.reserve(events.size() * (kNodeReadSize + kKiB));
    for (const epoll_event& event : events) {
      auto* connection = static_cast<Connection*>(event.data.ptr);
      if (event.data.ptr != mailbox_.get() && event.data.ptr != &connector &&
          connection->get_link() != nullptr && (event.events & EPOLLIN) != 0) {
        const std::size_t size =
            connection->get_link()->endpoint.is_client() ? client_read_size : kNodeReadSize;
        connection->prepare_read(*context_.batch, prefetch_buffer_.extend(size + kKiB), size);
      }
    }
    context_.batch->submit();
  }
  Duration handshake_time{};
  for (const epoll_event& event : events) {
    if (event.data.ptr == mailbox_.get()) {
      deliver_local_frames(actor);
      continue;
    }
    if (event.data.ptr == &connector) {
      connector.accept_connections();
      continue;
    }
    Connection& connection = *static_cast<Connection*>(event.data.ptr);
    if (Link* link = connection.get_link()) {
      links_.handle_event(*link, event.events,
                          link->endpoint.is_client() ? client_read_size : kNodeReadSize);
    } else if (connection.is_open() && handshake_time < kHandshakeBudget) {
      // Events are level-triggered, so a skipped handshake continues in the next iteration.
      const TimePoint start_time = read_clock();
      connector.handle_event(connection);
      handshake_time += read_clock() - start_time;
    }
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
