#include "cli/observer_process.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/network_site_client.h"
#include "client/site_addresses.h"
#include "cluster/standby/observer.h"
#include "io/event_loop.h"
#include "server/http_server.h"
#include "server/logging.h"
#include "server/prometheus_format.h"

namespace tessdb {
namespace {

// Returns false if the attempt has failed.
bool attempt_failover(Observer& observer, SiteClient& standby) {
  AutomaticFailover failover = observer.take_failover();
  failover.decide = [&] { return observer.decide_failover(failover.term, standby.get_time()); };
  spdlog::warn("the primary does not serve; failing over in term {}", failover.term);
  const Result<Epoch> epoch = promote_automatically(standby, failover);
  if (epoch.is_ok()) {
    spdlog::warn("promoted the standby at epoch {}", *epoch);
  } else {
    spdlog::error("cannot fail over: {}", epoch.get_status());
  }
  return epoch.is_ok();
}

}  // namespace

Status run_observer(const ClusterConfig& config, const ObserverOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(seeds, parse_site_addresses(config.network.other_site_addresses));
  for (const ProcessConfig& process : config.processes) {
    seeds.push_back({process.host, process.port});
  }
  TESSDB_ASSIGN_OR_RETURN(credentials, load_client_credentials(config.security));
  TESSDB_ASSIGN_OR_RETURN(loop, create_client_event_loop(credentials, config.network));
  MetricRegistry metrics;
  HttpServer http_server({
      {"/metrics",
       [&] {
         return format_prometheus_metrics({{"observer", &metrics}});
       }},
      {"/health", [] { return std::string("ok\n"); }},
  });
  if (options.metrics_port != 0) {
    TESSDB_ASSIGN_OR_RETURN(address, resolve_address(options.metrics_host, options.metrics_port));
    TESSDB_RETURN_IF_ERROR(http_server.start(address));
  }
  // The process has no state to save. The first process of a container needs a handler to end.
  for (const int signal : {SIGTERM, SIGINT}) {
    std::signal(signal, [](int) { std::_Exit(EXIT_SUCCESS); });
  }
  std::signal(SIGHUP, SIG_IGN);  // It has nothing to reload, and systemd would not restart it.
  start_logging("observer");
  spdlog::info("observing as user \"{}\", with a delay of {} s", credentials.user,
               options.delay_seconds);
  Metric& failover_count = metrics.get_counter("failovers_total", "Automatic failovers");
  Metric& failure_count =
      metrics.get_counter("failed_failovers_total", "Attempts that did not promote the standby");
  NetworkSiteClient standby(config);
  Observer observer(*loop, metrics, {standby.generate_random() | 1}, seeds,
                    std::chrono::duration_cast<Duration>(options.delay_seconds * 1s));
  while (true) {
    loop->run_once(observer, Duration::max());
    if (observer.is_failover_due()) {
      (attempt_failover(observer, standby) ? failover_count : failure_count).add();
    }
  }
}

}  // namespace tessdb
