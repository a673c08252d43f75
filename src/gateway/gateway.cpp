#include "gateway/gateway.h"

#include <openssl/ssl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "config/config_file.h"
#include "gateway/runtime/gateway_worker.h"
#include "gateway/runtime/user_watcher.h"
#include "security/certificates.h"
#include "security/credentials.h"
#include "security/secret_file.h"
#include "server/http_server.h"
#include "server/logging.h"
#include "server/prometheus_format.h"

namespace tessdb::gateway {
namespace {

// RFC 5929: the hash of the certificate, with the hash function of its signature.
ChannelBinding compute_channel_binding(const TlsContext& tls) {
  const OpenSslPointer<ASN1_OCTET_STRING> digest(
      X509_digest_sig(SSL_CTX_get0_certificate(tls.get_native_handle()), nullptr, nullptr),
      ASN1_OCTET_STRING_free);
  return {"tls-server-end-point",
          digest ? std::string(digest->data, digest->data + digest->length) : ""};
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
  counts.get_gauge("gateway_max_connections", "The setting max_client_connections")
      .set(gateway.config.network.max_client_connections);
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
    } else if (socket->is_open()) {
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
  GatewayState gateway(config);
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
    workers.push_back(
        std::make_unique<GatewayWorker>(gateway, std::move(client), std::move(poller)));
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
  accept_until_stopped(listener, stop_signals, gateway, workers);
  spdlog::info("stopping");
  workers.clear();
  exit_after_logging(EXIT_SUCCESS);
}

}  // namespace tessdb::gateway
