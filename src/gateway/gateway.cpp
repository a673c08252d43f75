#include "gateway/gateway.h"

#include <openssl/ssl.h>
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
#include "security/certificates.h"
#include "security/credentials.h"
#include "security/secret_file.h"
#include "server/descriptor_limit.h"
#include "server/http_server.h"
#include "server/logging.h"
#include "server/prometheus_format.h"

namespace tessdb::gateway {
namespace {

// RFC 5929: the hash of the certificate, with the hash function of its signature, or with SHA-256
// instead of MD5 and SHA-1. Returns std::nullopt if the signature names no hash function.
std::optional<ChannelBinding> compute_channel_binding(const TlsContext& tls) {
  X509* certificate = SSL_CTX_get0_certificate(tls.get_native_handle());
  int hash_id = NID_undef;
  X509_get_signature_info(certificate, &hash_id, nullptr, nullptr, nullptr);
  const EVP_MD* hash =
      hash_id == NID_md5 || hash_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(hash_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (hash == nullptr || X509_digest(certificate, hash, digest.data(), &size) != 1) {
    return std::nullopt;
  }
  return ChannelBinding{"tls-server-end-point", std::string(digest.data(), digest.data() + size)};
}

Status load_certificate(const GatewayOptions& options, bool is_loopback, GatewayState& gateway) {
  const SecuritySettings& security = gateway.config.security;
  const bool is_explicit = !options.certificate_file.empty();
  const std::string path =
      is_explicit ? options.certificate_file
                  : get_credential_path(security, get_host_certificate_file(options.host));
  const auto tls = TlsContext::create_server(path);
  if (tls.is_ok()) {
    TESSDB_ASSIGN_OR_RETURN(text, read_secret_file(path));
    report_certificate_expiry(find_earliest_expiry(text), gateway.metrics);
    gateway.tls = *tls;
    gateway.channel_binding = compute_channel_binding(*tls);
  }
  return is_explicit || security.tls.requires_tls(is_loopback) ? tls.get_status() : Status();
}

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

std::string report_metrics(const GatewayState& gateway,
                           const std::vector<std::unique_ptr<GatewayWorker>>& workers) {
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
  for (std::size_t index = 0; index < workers.size(); ++index) {
    registries[fmt::format("worker-{}", index)] = &workers[index]->get_metrics();
  }
  return format_prometheus_metrics(registries);
}

FileDescriptor open_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
}

void accept_until_stopped(const FileDescriptor& listener, const FileDescriptor& stop_signals,
                          GatewayState& gateway,
                          const std::vector<std::unique_ptr<GatewayWorker>>& workers) {
  std::array<pollfd, 2> descriptors = {{{stop_signals.get(), POLLIN}, {listener.get(), POLLIN}}};
  constexpr int kErrorPauseMilliseconds = 100;
  for (std::size_t accepted_count = 0; descriptors[0].revents == 0;) {
    SocketAddress peer;
    Result<FileDescriptor> socket = accept_connection(listener, peer);
    if (!socket.is_ok()) {
      spdlog::warn("{}", socket.get_status().get_message());
    } else if (socket->is_open() && gateway.socket_count >= gateway.limits.max_socket_count) {
      refuse_connection(*socket, gateway,
                        SqlError(sqlstate::kTooManyConnections,
                                 "too many connections; the descriptor limit allows {}",
                                 gateway.limits.max_socket_count));
    } else if (socket->is_open()) {
      ++gateway.socket_count;
      configure_connection(*socket, gateway.config.network);
      workers[accepted_count++ % workers.size()]->add_connection(std::move(*socket), peer);
    }
    // After an error, such as too many open files, the listener stays readable and is left out.
    poll(descriptors.data(), socket.is_ok() ? 2 : 1, socket.is_ok() ? -1 : kErrorPauseMilliseconds);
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
  start_logging("gateway");
  TESSDB_ASSIGN_OR_RETURN(address, resolve_address(options.host, options.port));
  TESSDB_RETURN_IF_ERROR(load_certificate(options, address.is_loopback(), gateway));
  const FileDescriptor stop_signals = open_stop_signals();
  std::vector<std::unique_ptr<GatewayWorker>> workers;
  while (workers.size() < options.thread_count) {
    TESSDB_ASSIGN_OR_RETURN(poller, Poller::create());
    const ClientOptions client_options{.threading = Threading::kCallerDriven,
                                       .default_timeout = options.request_timeout};
    TESSDB_ASSIGN_OR_RETURN(client, Client::connect(options.config_path, client_options));
    workers.push_back(std::make_unique<GatewayWorker>(gateway, std::move(client), std::move(poller),
                                                      workers.empty()));
  }
  const auto user_watcher = UserWatcher::start(gateway, options.request_timeout);
  TESSDB_RETURN_IF_ERROR(user_watcher.get_status());
  TESSDB_ASSIGN_OR_RETURN(listener, open_listener(address));
  HttpServer http_server({{"/metrics", [&] { return report_metrics(gateway, workers); }},
                          {"/health", [] { return std::string("ok\n"); }}});
  if (options.metrics_port != 0) {
    address.set_port(options.metrics_port);
    TESSDB_RETURN_IF_ERROR(http_server.start(address));
  }
  spdlog::info("listening on {} with {} threads", tessdb::to_string(get_local_address(listener)),
               workers.size());
  if (gateway.limits.max_client_count < config.network.max_client_connections) {
    spdlog::warn("the descriptor limit of {} lowers max_client_connections to {}",
                 get_descriptor_limit(), gateway.limits.max_client_count);
  }
  accept_until_stopped(listener, stop_signals, gateway, workers);
  spdlog::info("stopping");
  workers.clear();
  exit_after_logging(EXIT_SUCCESS);
}

}  // namespace tessdb::gateway
