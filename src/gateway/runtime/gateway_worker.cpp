#include "gateway/runtime/gateway_worker.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "gateway/protocol/query_protocol.h"
#include "gateway/protocol/startup.h"
#include "gateway/runtime/grant_writer.h"
#include "protocol/session_owner.h"

namespace tessdb::gateway {
namespace {

// The resolution of timeouts, cancellation and shutdown.
constexpr Duration kTimerInterval = 20ms;
// PostgreSQL's default. A JVM that starts on a busy host needs more than network.handshake_timeout.
constexpr Duration kAuthenticationTimeout = 60s;
constexpr std::size_t kAddressSpaceHeadroom = 64 * kMiB;

// Counts itself in `count` for its lifetime.
class ConnectionSlot {
 public:
  explicit ConnectionSlot(std::atomic<std::uint32_t>& count) : count_(count), number_(++count) {}
  ConnectionSlot(const ConnectionSlot&) = delete;
  ~ConnectionSlot() { --count_; }

  [[nodiscard]] bool exceeds_limit(std::uint32_t limit) const { return number_ > limit; }

  void check_limit(std::uint32_t limit) const {
    if (exceeds_limit(limit)) {
      throw ConnectionEnd(sqlstate::kTooManyConnections,
                          fmt::format("too many connections; max_client_connections is {}", limit));
    }
  }

 private:
  std::atomic<std::uint32_t>& count_;
  std::uint32_t number_;
};

}  // namespace

class GatewayWorker::Session {
 public:
  // If the stack cannot be mapped, throws std::bad_alloc and leaves `socket` open.
  Session(GatewayWorker& worker, FileDescriptor& socket, const SocketAddress& peer)
      : task(
            worker.ready_tasks_, [this] { run_session(); },
            [this, &worker] { worker.request_wake(&task); }),
        stream(std::move(socket), task),
        gateway_(worker.gateway_),
        cluster_(worker.cluster_),
        latency_(worker.latency_),
        pending_logins_(worker.pending_logins_),
        peer_(peer) {}

  // Ends the session if its user was changed or removed since the login, and updates its grants.
  void revalidate_user() {
    const std::uint64_t revision = gateway_.users_revision;
    if (!startup_ || std::exchange(users_revision_, revision) == revision) {
      return;
    }
    User user = gateway_.users.get_user(startup_->identity.user);
    if (!user.permits_login(startup_->user)) {
      stream.request_shutdown("the session's user was changed or removed");
    }
    if (session_ != nullptr) {
      session_->set_grants(std::move(user.grants));
    }
  }

  SessionTask task;
  ClientStream stream;

 private:
  void run_session() {
    try {
      serve_connection();
    } catch (const ConnectionEnd& end) {
      if (end.code.empty()) {
        return;
      }
      report_fatal_error(SqlError(end.code, "{}", end.reason));
    } catch (const SqlError& error) {
      ++gateway_.rejection_count;
      spdlog::warn("rejected the connection from {}: {}", tessdb::to_string(peer_),
                   quote_excerpt(error.what(), 1000));
      report_fatal_error(error);
    } catch (const std::bad_alloc&) {
      report_fatal_error(SqlError(sqlstate::kOutOfMemory, "the gateway is out of memory"));
    } catch (const std::exception& error) {
      spdlog::error("session of {} failed: {}", tessdb::to_string(peer_),
                    quote_excerpt(error.what(), 1000));
      report_fatal_error(SqlError(sqlstate::kInternalError, "{}", error.what()));
    }
    try {
      stream.set_deadline(read_clock());
      stream.flush_output();
    } catch (const ConnectionEnd&) {
      // The client is gone or does not read.
    }
  }

  void report_fatal_error(const SqlError& error) {
    append_report(stream.get_output(), "FATAL", task.mask_error(error));
  }

  void serve_connection() {
    const ConnectionSlot slot(gateway_.connection_count);
    StartupRequest& request = startup_.emplace(authenticate_client());
    slot.check_limit(gateway_.limits.max_client_count);
    task.set_id_owner(get_session_owner(request.identity.user));
    task.set_access_check([this] {
      gateway_.wait_for_users_lease(task);
      revalidate_user();
      task.check_shutdown();
    });
    // During an outage, pools can still connect. Their statements wait for the users.
    if (gateway_.is_access_denied) {
      task.check_access();
    }
    const CancelRegistry::Registration registration(gateway_.cancel_registry, task);
    const CancelKey key = registration.get_key();
    request.identity.process_id = key.process_id;
    request.identity.host = format_host(peer_);
    spdlog::info("audit: login of user \"{}\" from {}", request.identity.user,
                 request.identity.host);
    task.set_client(cluster_.client);
    SqlSession session(cluster_, task, request.identity);
    session_ = &session;
    const absl::Cleanup forget_session = [this] { session_ = nullptr; };
    users_revision_ = 0;  // The first statement gets the grants.
    for (const auto& [name, value] : request.settings) {
      session.get_settings().set_value(SessionSettings::resolve_name(name), value,
                                       SessionSettings::Scope::kStartup);
    }
    session.finish_batch();
    WireMessage(stream.get_output(), backend::kBackendKeyData)
        .add_integer<std::int32_t>(key.process_id)
        .add_integer<std::int32_t>(key.secret);
    QueryProtocol(stream, session, &latency_).serve_messages();
  }

  StartupRequest authenticate_client() {
    const ConnectionSlot slot(gateway_.unauthenticated_count);
    if (slot.exceeds_limit(gateway_.limits.max_unauthenticated_count)) {
      evict_oldest_login();
    }
    const auto position = pending_logins_.insert(pending_logins_.end(), &stream);
    const absl::Cleanup remove_login = [&] { pending_logins_.erase(position); };
    stream.set_deadline(read_clock() + kAuthenticationTimeout);
    StartupRequest request = run_startup(stream, gateway_, peer_);
    stream.set_deadline(kNever);
    return request;
  }

  // Refusing the new connection instead would let silent ones lock every client out.
  void evict_oldest_login() {
    const auto oldest = std::find_if_not(pending_logins_.begin(), pending_logins_.end(),
                                         std::mem_fn(&ClientStream::is_shutting_down));
    if (oldest != pending_logins_.end()) {
      (*oldest)->request_shutdown(
          fmt::format("the login is the oldest of max_unauthenticated_connections ({})",
                      gateway_.limits.max_unauthenticated_count));
    }
  }

  GatewayState& gateway_;
  ClusterContext& cluster_;
  LatencyMetric& latency_;
  std::list<ClientStream*>& pending_logins_;
  SocketAddress peer_;
  std::optional<StartupRequest> startup_;  // Set after the authentication.
  SqlSession* session_ = nullptr;
  std::uint64_t users_revision_ = 0;
};

GatewayWorker::GatewayWorker(GatewayState& gateway, std::unique_ptr<Client> client, Poller poller,
                             bool is_first)
    : gateway_(gateway),
      client_(std::move(client)),
      cluster_(*client_, gateway.row_locks),
      poller_(std::move(poller)),
      wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      lease_task_(ready_tasks_,
                  [this, is_first] {
                    cluster_.staging_leases.maintain_leases(lease_task_, gateway_.request_timeout,
                                                            is_first);
                  }),
      thread_([this](const std::stop_token& stop) { run_loop(stop); }) {}

GatewayWorker::~GatewayWorker() = default;

void GatewayWorker::add_connection(FileDescriptor socket, const SocketAddress& peer) {
  const std::lock_guard lock(mutex_);
  new_connections_.emplace_back(std::move(socket), peer);
  eventfd_write(wake_event_.get(), 1);
}

void GatewayWorker::request_wake(SessionTask* task) {
  const std::lock_guard lock(mutex_);
  requested_wakes_.push_back(task);
  eventfd_write(wake_event_.get(), 1);
}

void GatewayWorker::run_loop(const std::stop_token& stop) {
  const FileDescriptor client_descriptor(dup(client_->get_descriptor()));
  TESSDB_CHECK(poller_.add_descriptor(client_descriptor, EPOLLIN, nullptr).is_ok());
  TESSDB_CHECK(poller_.add_descriptor(wake_event_, EPOLLIN | EPOLLET, this).is_ok());
  cluster_.change_grants = std::bind_front(write_grants, std::ref(gateway_));
  cluster_.partition_count = client_->get_partition_count();
  TimePoint timer_time = read_clock();
  lease_task_.run();
  while (!lease_task_.is_finished()) {
    const TimePoint now = read_clock();
    if (now >= timer_time) {
      timer_time = now + kTimerInterval;
      update_free_memory();
      for (const auto& [task, session] : sessions_) {
        session->revalidate_user();
        if (gateway_.is_draining) {
          session->stream.request_drain();
        }
        stop.stop_requested() ? session->stream.request_shutdown("the gateway is shutting down")
                              : task->wake_if_due(now);
      }
      // The last sessions may have left tables to drop.
      stop.stop_requested() && sessions_.empty() ? lease_task_.request_shutdown("")
                                                 : lease_task_.wake_if_due(now);
    }
    const TimePoint wake_time =
        ready_tasks_.empty() ? std::clamp(client_->get_next_poll_time(), now, timer_time) : now;
    bool has_replies = false;
    for (const epoll_event& event : poller_.wait_for_events(wake_time - now)) {
      if (event.data.ptr == nullptr) {
        has_replies = true;
      } else if (event.data.ptr == this) {
        wake_requested_tasks();
        if (!lease_task_.is_shutting_down()) {
          start_new_sessions();
        }
      } else {
        static_cast<ClientStream*>(event.data.ptr)->handle_events(event.events);
      }
    }
    run_ready_sessions();
    if (has_replies || client_->get_next_poll_time() <= read_clock()) {
      client_->poll();
      run_ready_sessions();
    }
  }
}

void GatewayWorker::wake_requested_tasks() {
  const std::lock_guard lock(mutex_);
  for (SessionTask* task : std::exchange(requested_wakes_, {})) {
    if (sessions_.contains(task)) {
      task->wake();
    }
  }
}

void GatewayWorker::start_new_sessions() {
  const std::lock_guard lock(mutex_);
  for (auto& [socket, peer] : std::exchange(new_connections_, {})) {
    try {
      start_session(socket, peer);
    } catch (const std::bad_alloc&) {
      --gateway_.socket_count;
      refuse_connection(
          socket, gateway_,
          SqlError(sqlstate::kOutOfMemory, "the gateway has no memory for another connection"));
    }
  }
}

void GatewayWorker::start_session(FileDescriptor& socket, const SocketAddress& peer) {
  if (is_memory_exhausted()) {
    throw std::bad_alloc();
  }
  // The last stack that fits must leave address space for the heap of the existing sessions.
  const Fiber headroom(kAddressSpaceHeadroom, nullptr);
  auto session = std::make_unique<Session>(*this, socket, peer);
  ClientStream& stream = session->stream;
  if (!poller_
           .add_descriptor(stream.get_socket(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &stream)
           .is_ok()) {
    stream.request_shutdown("the gateway cannot poll the connection");
  }
  SessionTask* task = &session->task;
  sessions_.emplace(task, std::move(session));
  task->wake();
}

void GatewayWorker::run_ready_sessions() {
  running_tasks_.swap(ready_tasks_);
  for (SessionTask* task : running_tasks_) {
    task->run();
    if (task->is_finished()) {
      std::erase(ready_tasks_, task);  // It may have woken itself.
      gateway_.socket_count -= sessions_.erase(task);
    }
  }
  running_tasks_.clear();
}

}  // namespace tessdb::gateway
