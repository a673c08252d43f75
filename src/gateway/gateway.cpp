#include "gateway/gateway.h"

#include <openssl/ssl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "config/config_file.h"
#include "gateway/runtime/gateway_worker.h"
#include "security/credentials.h"

namespace tessdb::gateway {
namespace {

constexpr auto kUserReloadInterval = 500ms;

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
  const auto tls = TlsContext::create_server(
      is_explicit ? options.certificate_file
                  : get_credential_path(security, get_host_certificate_file(options.host)));
  if (tls.is_ok()) {
    gateway.tls = *tls;
    gateway.channel_binding = compute_channel_binding(*tls);
  }
  return is_explicit || security.tls.requires_tls(is_loopback) ? tls.get_status() : Status();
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
  TimePoint reload_time = read_clock();
  for (std::size_t accepted_count = 0; descriptors[0].revents == 0;) {
    if (read_clock() >= reload_time) {
      reload_time = read_clock() + kUserReloadInterval;
      if (const Result<bool> has_changed = gateway.users.reload(); !has_changed.is_ok()) {
        spdlog::warn("keeping the previous users: {}", has_changed.get_status().get_message());
      } else if (*has_changed) {
        ++gateway.users_revision;
      }
    }
    SocketAddress peer;
    Result<FileDescriptor> socket = accept_connection(listener, peer);
    if (!socket.is_ok()) {
      spdlog::warn("{}", socket.get_status().get_message());
    } else if (socket->is_open()) {
      configure_connection(*socket, gateway.config.network);
      workers[accepted_count++ % workers.size()]->add_connection(std::move(*socket), peer);
    }
    // After an error, such as too many open files, the listener stays readable and is left out.
    poll(descriptors.data(), socket.is_ok() ? 2 : 1, kUserReloadInterval.count());
  }
}

}  // namespace

Status run_gateway(const GatewayOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  GatewayState gateway(config);
  TESSDB_RETURN_IF_ERROR(gateway.users.reload().get_status());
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
  TESSDB_ASSIGN_OR_RETURN(listener, open_listener(address));
  spdlog::info("listening on {} with {} threads", tessdb::to_string(get_local_address(listener)),
               workers.size());
  accept_until_stopped(listener, stop_signals, gateway, workers);
  spdlog::info("stopping");
  return {};
}

}  // namespace tessdb::gateway
