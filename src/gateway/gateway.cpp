#include "gateway/gateway.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "common/resource_limits.h"
#include "config/config_file.h"
#include "gateway/process_memory.h"
#include "gateway/protocol/startup.h"
#include "gateway/runtime/gateway_worker.h"
#include "gateway/runtime/user_watcher.h"
#include "security/credentials.h"
#include "server/descriptor_limit.h"
#include "server/http_server.h"
#include "server/listen_address.h"
#include "server/logging.h"
#include "server/prometheus_format.h"

namespace tessdb::gateway {
namespace {

using WorkerList = std::vector<std::unique_ptr<GatewayWorker>>;

// The client library takes its user from the environment.
void select_gateway_user(const SecuritySettings& security) {
  if (std::getenv("TESSDB_USER") != nullptr || std::getenv("TESSDB_PASSWORD") != nullptr) {
    return;
  }
  const std::string path = get_credential_path(security, get_password_file(kGatewayUser));
  if (access(path.c_str(), F_OK) == 0) {
    setenv("TESSDB_USER", kGatewayUser, 1);
  } else {
    spdlog::warn("{} does not exist, so the gateway logs in as \"{}\"", path, kAdminUser);
  }
}

std::string report_metrics(const GatewayState& gateway, const WorkerList& workers) {
  MetricRegistry counts;
  counts.get_gauge("gateway_connections", "Open connections of SQL clients")
      .set(gateway.connection_count);
  counts.get_gauge("gateway_max_connections", "The effective max_client_connections")
      .set(gateway.limits.max_client_count);
  counts.get_gauge("unauthenticated_connections", "Incoming connections in their handshake")
      .set(gateway.unauthenticated_count);
  counts.get_counter("rejected_connections_total", "Incoming connections that failed to log in")
      .set(gateway.rejection_count);
  std::map<std::string, const MetricRegistry*> registries = {{"listener", &counts},
                                                             {"main", &gateway.metrics}};
  for (std::size_t index = 0; gateway.is_started && index < workers.size(); ++index) {
    registries[fmt::format("worker-{}", index)] = &workers[index]->get_metrics();
  }
  return format_prometheus_metrics(registries);
}

// Statements need a serving node's recent confirmation of the users.
Result<std::string> report_readiness(const GatewayState& gateway) {
  constexpr Duration kGracePeriod = 2s;  // A view change or a switchover only delays statements.
  if (!gateway.is_started || gateway.is_draining) {
    return Status(ErrorCode::kUnavailable, gateway.is_draining
                                               ? "the gateway is draining"
                                               : "the gateway waits for the cluster");
  }
  if (read_clock() >= gateway.users_lease_end.load() + kGracePeriod) {
    return Status(ErrorCode::kUnavailable, "no serving node answers");
  }
  return std::string("ok\n");
}

// Blocks SIGTERM, SIGINT and SIGHUP in this thread and in those that it starts.
class SignalReader {
 public:
  SignalReader() {
    sigemptyset(&signals_);
    for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
      sigaddset(&signals_, signal);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    descriptor_ = FileDescriptor(signalfd(-1, &signals_, SFD_CLOEXEC));
  }

  [[nodiscard]] const sigset_t& get_signals() const { return signals_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // Returns SIGTERM or SIGINT, or else 0. Precondition: `timeout` is below a second.
  [[nodiscard]] int wait_for_stop(Duration timeout) const {
    const timespec time{0, timeout.count()};
    const int signal = sigtimedwait(&signals_, nullptr, &time);
    return signal == SIGTERM || signal == SIGINT ? signal : 0;
  }

 private:
  sigset_t signals_{};
  FileDescriptor descriptor_;
};

// Repeats `attempt` while the cluster does not answer. A stop signal ends the process.
template <typename Attempt>
auto wait_for_cluster(const SignalReader& signals, const Attempt& attempt) {
  for (std::string last_error;;) {
    auto result = attempt();
    if (result.get_code() != ErrorCode::kUnavailable &&
        result.get_code() != ErrorCode::kDeadlineExceeded &&
        result.get_code() != ErrorCode::kOverloaded) {
      return result;
    }
    if (const std::string error = result.get_status().get_message();
        std::exchange(last_error, error) != error) {
      spdlog::warn("waiting for the cluster: {}", error);
    }
    if (signals.wait_for_stop(250ms) != 0) {
      exit_after_logging(EXIT_SUCCESS);
    }
  }
}

Status start_workers(const GatewayOptions& options, const SignalReader& signals,
                     GatewayState& gateway, WorkerList& workers) {
  const ClientOptions client_options{.threading = Threading::kCallerDriven,
                                     .default_timeout = options.request_timeout};
  while (workers.size() < options.thread_count) {
    TESSDB_ASSIGN_OR_RETURN(poller, Poller::create());
    TESSDB_ASSIGN_OR_RETURN(client, wait_for_cluster(signals, [&] {
                              return Client::connect(options.config_path, client_options);
                            }));
    workers.push_back(std::make_unique<GatewayWorker>(gateway, std::move(client), std::move(poller),
                                                      workers.empty()));
  }
  return {};
}

// Logs an error only if it differs from `last_error`, which it updates.
void reload_certificate(const std::string& path, GatewayState& gateway, std::string& last_error) {
  const Result<bool> has_changed = gateway.certificates.reload_file(path, gateway.metrics);
  const std::string error = has_changed.get_status().get_message();
  if (has_changed.is_ok() && *has_changed) {
    spdlog::info("applied the changed certificate");
  } else if (error != last_error && !error.empty() && gateway.certificates.get_certificate()) {
    spdlog::error("keeping the previous certificate: {}", error);
  }
  last_error = error;
}

// Returns the stop signal.
int accept_until_stopped(FileDescriptor listener, const SignalReader& signals,
                         const std::string& certificate_path, GatewayState& gateway,
                         const WorkerList& workers) {
  constexpr int kErrorPauseMilliseconds = 100;
  constexpr Duration kReloadInterval = 1s;
  std::array<pollfd, 2> descriptors = {
      {{signals.get_descriptor(), POLLIN}, {listener.get(), POLLIN}}};
  // The timeout would also disconnect a client that only pauses its reading.
  NetworkSettings settings = gateway.config.network;
  settings.send_timeout = {};
  std::string last_reload_error;
  TimePoint reload_time = read_clock() + kReloadInterval;
  for (std::size_t accepted_count = 0;;) {
    SocketAddress peer;
    Result<FileDescriptor> socket = accept_connection(listener, peer);
    if (!socket.is_ok()) {
      spdlog::warn("{}", socket.get_status().get_message());
    } else if (socket->is_open() && gateway.socket_count >= gateway.limits.max_socket_count) {
      decline_encryption(*socket);
      refuse_connection(*socket, gateway,
                        SqlError(sqlstate::kTooManyConnections,
                                 "too many connections; the descriptor limit allows {}",
                                 gateway.limits.max_socket_count));
    } else if (socket->is_open()) {
      ++gateway.socket_count;
      configure_connection(*socket, settings);
      workers[accepted_count++ % workers.size()]->add_connection(std::move(*socket), peer);
    }
    // After an error, such as too many open files, the listener stays readable and is left out.
    poll(descriptors.data(), socket.is_ok() ? 2 : 1,
         socket.is_ok() ? kReloadInterval / 1ms : kErrorPauseMilliseconds);
    if (const int signal = descriptors[0].revents != 0 ? signals.wait_for_stop(0s) : 0) {
      return signal;
    }
    if (read_clock() >= reload_time) {
      reload_time = read_clock() + kReloadInterval / 2;
      reload_certificate(certificate_path, gateway, last_reload_error);
    }
  }
}

// Returns when the sessions have ended, after `timeout`, or at another stop signal.
void drain_sessions(const SignalReader& signals, Duration timeout, GatewayState& gateway) {
  spdlog::info("draining {} connections for up to {} s", gateway.socket_count.load(),
               timeout / 1.0s);
  gateway.is_draining = true;
  const TimePoint deadline = read_clock() + timeout;
  while (gateway.socket_count > 0 && read_clock() < deadline && signals.wait_for_stop(10ms) == 0) {
  }
}

}  // namespace

Status run_gateway(const GatewayOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  reserve_descriptors();
  GatewayState gateway(config);
  gateway.request_timeout = options.request_timeout;
  gateway.limits = compute_connection_limits(config, options.thread_count, get_descriptor_limit());
  load_time_zones();
  set_available_memory(read_resource_limits().memory_bytes);
  select_gateway_user(config.security);
  const SignalReader signals;
  start_logging("gateway");
  if (!wait_for_own_address(options.host, signals.get_signals())) {
    exit_after_logging(EXIT_SUCCESS);
  }
  TESSDB_ASSIGN_OR_RETURN(address, resolve_address(options.host, options.port));
  const bool has_explicit_certificate = !options.certificate_file.empty();
  const std::string certificate_path =
      has_explicit_certificate
          ? options.certificate_file
          : get_credential_path(config.security, get_host_certificate_file(options.host));
  if (const auto loaded = gateway.certificates.reload_file(certificate_path, gateway.metrics);
      has_explicit_certificate || config.security.tls.requires_tls(address.is_loopback())) {
    TESSDB_RETURN_IF_ERROR(loaded.get_status());
  }
  WorkerList workers;
  HttpServer http_server({{"/metrics", [&] { return report_metrics(gateway, workers); }},
                          {"/health", [] { return std::string("ok\n"); }},
                          {"/ready", [&] { return report_readiness(gateway); }}});
  if (SocketAddress metrics_address = address; options.metrics_port != 0) {
    metrics_address.set_port(options.metrics_port);
    TESSDB_RETURN_IF_ERROR(http_server.start(metrics_address));
  }
  TESSDB_RETURN_IF_ERROR(start_workers(options, signals, gateway, workers));
  const auto user_watcher = wait_for_cluster(
      signals, [&] { return UserWatcher::start(gateway, options.request_timeout); });
  TESSDB_RETURN_IF_ERROR(user_watcher.get_status());
  TESSDB_ASSIGN_OR_RETURN(listener, open_listener(address));
  gateway.is_started = true;
  spdlog::info("listening on {} with {} threads", tessdb::to_string(get_local_address(listener)),
               workers.size());
  if (gateway.limits.max_client_count < config.network.max_client_connections) {
    spdlog::warn("the descriptor limit of {} lowers max_client_connections to {}",
                 get_descriptor_limit(), gateway.limits.max_client_count);
  }
  if (const int signal =
          accept_until_stopped(std::move(listener), signals, certificate_path, gateway, workers);
      signal == SIGTERM) {
    drain_sessions(signals, options.drain_timeout, gateway);
  }
  spdlog::info("stopping");
  gateway.is_draining = true;
  http_server.stop();
  workers.clear();
  exit_after_logging(EXIT_SUCCESS);
}

}  // namespace tessdb::gateway
