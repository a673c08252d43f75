#include "server/server.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/membership/readiness.h"
#include "cluster/node/actor_factory.h"
#include "cluster/node/process_exit.h"
#include "cluster/replication/inherited_mirrors.h"
#include "cluster/replication/mirror_health.h"
#include "common/cpu_affinity.h"
#include "common/huge_pages.h"
#include "io/posix_file_system.h"
#include "server/actor_host.h"
#include "server/allocator_decay.h"
#include "server/char_migration.h"
#include "server/cpu_assignment.h"
#include "server/descriptor_limit.h"
#include "server/http_server.h"
#include "server/listen_address.h"
#include "server/logging.h"
#include "server/memory_limit.h"
#include "server/process_restart.h"
#include "server/prometheus_format.h"
#include "server/user_service.h"

namespace tessdb {
namespace {

constexpr timespec kCertificateReloadInterval{1, 0};
constexpr Duration kHealthTimeout = 1s;
constexpr Duration kStopTimeout = 2s;

// Blocks the handled signals in this thread and in those that it starts, and returns them.
sigset_t block_signals() {
  std::signal(SIGXFSZ, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

std::string report_metrics(const ActorHost& host, NodeId node) {
  MetricRegistry constants;
  constants.get_gauge("node_id", "ID of the data node; 0 for the arbitrator").set(node.value);
  report_certificate_expiry(host.get_authenticator().get_certificate_expiry_time(), constants);
  std::map<std::string, const MetricRegistry*> registries = host.get_registries();
  registries["main"] = &constants;
  return format_prometheus_metrics(registries);
}

Result<std::string> report_health(const ActorHost& host) {
  TESSDB_RETURN_IF_ERROR(host.check_responsiveness(kHealthTimeout));
  return std::string("ok\n");
}

Result<std::string> report_readiness(const ActorHost& host) {
  auto metrics = host.collect_metrics();
  if (const auto readiness = static_cast<Readiness>(metrics["readiness"]);
      readiness != Readiness::kReady) {
    return Status(ErrorCode::kUnavailable, std::string(to_string(readiness)));
  }
  if (metrics[std::string(kIncompleteMirrorsGauge)] > 0) {
    return Status(ErrorCode::kUnavailable, std::string(kIncompleteMirrorReason));
  }
  return report_health(host);
}

Status start_http_server(HttpServer& server, const ClusterConfig& config, NodeId node) {
  const std::uint16_t port = config.get_process(node).metrics_port;
  if (port == 0) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(address, resolve_listen_address(config, node));
  address.set_port(port);
  return server.start(address);
}

// Logs an error only if it differs from `last_error`, which it updates.
void reload_certificates(ActorHost& host, std::string& last_error) {
  const Result<bool> has_changed = host.get_authenticator().reload_certificates();
  const std::string error = has_changed.get_status().get_message();
  if (has_changed.is_ok() && *has_changed) {
    spdlog::info("applied the changed certificates");
  } else if (!has_changed.is_ok() && error != last_error) {
    spdlog::error("keeping the previous certificates: {}", error);
  }
  last_error = error;
}

Status wait_for_exit_request(ActorHost& host, const sigset_t& signals) {
  bool is_draining = false;
  std::string last_reload_error;
  while (true) {
    const int signal = sigtimedwait(&signals, nullptr, &kCertificateReloadInterval);
    if (const std::optional<Status> status = host.get_exit_status()) {
      return *status;
    }
    if (signal != SIGTERM && signal != SIGINT) {
      reload_certificates(host, last_reload_error);
    } else {
      spdlog::info("draining because of SIG{}", sigabbrev_np(signal));
      Buffer frame;
      append_frame(frame, make_exit_request(std::exchange(is_draining, true)));
      host.post_frames(kControlActor, std::move(frame));
    }
  }
}

[[noreturn]] void exit_process(const Status& status) {
  if (status.is_ok()) {
    spdlog::info("stopped");
  } else {
    spdlog::error("stopped: {}", status);
  }
  exit_after_logging(status.is_ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Status run_server(ClusterConfig config, NodeId node) {
  include_suspended_time();
  const std::vector<int> allowed_cpus = list_allowed_cpus();
  const ThreadCpus cpus = assign_thread_cpus(config, node, allowed_cpus);
  set_allowed_cpus(cpus.background);  // New threads inherit them.
  const sigset_t signals = block_signals();
  TESSDB_ASSIGN_OR_RETURN(file_system,
                          open_posix_file_system(config.get_process(node).data_directory));
  start_logging(describe_process(node));
  if (const std::string& address = config.network.listen_address;
      !wait_for_own_address(address.empty() ? config.get_process(node).host : address, signals)) {
    const bool has_mirrors = !list_inherited_mirrors(file_system->get_shared_memory(), {}).empty();
    exit_process(has_mirrors ? make_unsaved_mirror_error() : Status());
  }
  TESSDB_ASSIGN_OR_RETURN(standby_files, prepare_standby_files(*file_system));
  const std::jthread allocator_decay_thread = start_allocator_decay_thread(
      resolve_memory_limit(config, node), config.topology.get_worker_count(node));
  if (node != kArbitratorId) {
    start_prefault_threads();
  }

  ActorHost host(config, node, [] { kill(getpid(), SIGHUP); });
  TESSDB_RETURN_IF_ERROR(
      host.listen(list_actor_indexes(config, node), file_system->get_shared_memory()));
  UserFile user_file(config.get_process(node).data_directory);
  TESSDB_ASSIGN_OR_RETURN(users, load_initial_users(user_file, config.security,
                                                    config.get_process(node).data_directory));
  host.get_authenticator().set_users(users.get_users());
  ProvisionalUsers provisional_users(config, node, host.get_authenticator());
  if (users.directory.is_empty()) {
    provisional_users.start_fetching();
  }
  HttpServer http_server({
      {"/metrics", [&] { return report_metrics(host, node); }},
      {"/health", [&] { return report_health(host); }},
      {"/ready", [&] { return report_readiness(host); }},
  });
  TESSDB_RETURN_IF_ERROR(start_http_server(http_server, config, node));
  host.start(
      [&](const ActorContext& context) -> std::unique_ptr<Actor> {
        const ActorIndex actor_index = context.self.actor_index;
        if (actor_index == kControlActor) {
          set_allowed_cpus(cpus.control);
          return std::make_unique<UserService>(context, host.get_authenticator(), user_file, users,
                                               provisional_users, standby_files);
        }
        if (actor_index < kFirstWorkerActor + cpus.workers.size()) {
          set_allowed_cpus(std::span(cpus.workers).subspan(context.get_worker_index(), 1));
        }
        return create_actor(context, *file_system);
      },
      cpus.workers);
  const std::jthread char_migration_thread([&] { serve_char_migrations(config, host); });

  const Status status = wait_for_exit_request(host, signals);
  if (!host.stop(kStopTimeout)) {
    spdlog::warn("a thread did not stop within {} s", kStopTimeout / 1s);
  }
  if (host.is_restart_requested() && status.is_ok()) {
    restart_process(allowed_cpus);
  }
  // A retired node has removed no file, and a thread may have created one again.
  if (status.is_ok()) {
    remove_saved_mirrors(file_system->get_shared_memory(), host.get_incarnation());
  }
  exit_process(status);
}

}  // namespace tessdb
