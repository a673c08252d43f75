#include "testing/sim/failover_run.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "testing/sim/site_pair.h"

namespace tessdb::sim {
namespace {

class FailoverRun {
 public:
  FailoverRun(std::uint64_t seed, TraceLevel trace_level)
      : random_(seed), sites_(draw_options(seed, trace_level)) {
    sites_.get_simulation().set_keeps_shared_memory(seed % 2 == 0);
  }

  RunResult run() {
    const Status status = run_rounds();
    MetricTotals counters = sites_.get_simulation().sum_counters();
    counters["sim_failovers_total"] = std::ssize(sites_.get_promotions());
    return {status, counters};
  }

 private:
  SitePairOptions draw_options(std::uint64_t seed, TraceLevel trace_level) {
    SitePairOptions options{.seed = seed, .trace_level = trace_level};
    options.round_trip = random_.draw_element(std::vector<Duration>{0ms, 10ms, 40ms});
    options.failover_delay = random_.draw_duration({kMinFailoverDelay, 3s});
    for (UniformShape& shape : options.shapes) {
      shape = {static_cast<std::uint16_t>(random_.draw_between(1, 2)),
               static_cast<std::uint16_t>(random_.draw_between(2, 3)), 1, 1};
    }
    options.config.durability.checkpoint_interval = 3s;
    return options;
  }

  // The faults of one party, or of the link between two. One client stays with each site.
  void inject_fault() {
    Simulation& simulation = sites_.get_simulation();
    const std::size_t party = random_.draw_between(0, 2);
    const std::vector<NodeId> hosts = list_party_hosts(party);
    const std::size_t kind = random_.draw_between(0, 5);
    spdlog::info("fault {} of party {}", kind, party);
    switch (kind) {
      case 0:
        std::ranges::for_each(hosts, [&](NodeId host) { simulation.cut_power(host); });
        break;
      case 1:
        std::ranges::for_each(hosts, [&](NodeId host) { simulation.crash_process(host); });
        break;
      case 2:
        std::ranges::for_each(hosts, [&](NodeId host) { simulation.pause_process(host, 1h); });
        break;
      case 3:
        sites_.isolate_site(party == 2 ? sites_.get_primary_site() : party);
        break;
      case 4:
        simulation.get_network().partition_hosts(hosts, list_party_hosts((party + 1) % 3));
        break;
      default:
        simulation.crash_process(random_.draw_element(hosts));
    }
  }

  [[nodiscard]] std::vector<NodeId> list_party_hosts(std::size_t party) const {
    return party == 2 ? sites_.list_observer_hosts() : sites_.list_hosts(party);
  }

  Status check_commits_continue() {
    sites_.run_for(8s);
    const TimePoint start_time = sites_.get_simulation().get_time();
    sites_.run_for(2s);
    return sites_.count_commits(std::nullopt, start_time) > 0
               ? Status()
               : Status(ErrorCode::kUnavailable, "liveness: no commit 10 s after a single fault");
  }

  // Some faults strike during the failover that an earlier one has caused.
  void inject_overlapping_faults() {
    Scheduler& scheduler = sites_.get_simulation().get_scheduler();
    Duration delay{};
    for (std::size_t count = random_.draw_between(1, 3); count > 0; --count) {
      delay += random_.draw_duration({0ms, random_.draw_bool(0.5) ? 1500ms : 5s});
      scheduler.schedule_after(delay, [this, ends_faults = random_.draw_bool(0.4)] {
        ends_faults ? sites_.end_faults() : inject_fault();
      });
    }
    sites_.run_for(delay + random_.draw_duration({1s, 7s}));
  }

  // A fault of some hosts of the primary, which ends by itself after `duration`.
  void inject_transient_fault(Duration duration) {
    Simulation& simulation = sites_.get_simulation();
    Scheduler& scheduler = simulation.get_scheduler();
    std::vector<NodeId> hosts = sites_.list_hosts(sites_.get_primary_site());
    random_.shuffle_elements(hosts);
    hosts.resize(random_.draw_element<std::size_t>({1, 2, hosts.size(), hosts.size()}));
    const std::size_t kind = random_.draw_between(0, 4);
    spdlog::info("transient fault {} of {} hosts for {} ms", kind, hosts.size(), duration / 1ms);
    for (const NodeId host : hosts) {
      const Duration delay = random_.draw_duration({0ms, std::min<Duration>(duration, 150ms)});
      const TimePoint end_time = simulation.get_time() + duration;
      scheduler.schedule_after(delay, [=, this, &simulation] {
        if (kind == 0) {
          simulation.crash_process(host);
        } else if (kind == 1) {
          simulation.get_disk(host).get_conditions().stalled_until = end_time;
        } else if (kind == 2 && simulation.is_running(host)) {
          simulation.pause_thread(get_control_endpoint(host), duration - delay);
        } else {
          simulation.pause_process(host, duration - delay);
        }
      });
      scheduler.schedule_after(duration + 1ms, [=, this] { sites_.start_process(host); });
    }
  }

  // The primary is lost while it recovers from faults, which may have made the standby stale.
  void lose_impaired_primary() {
    Duration duration{};
    for (std::size_t count = random_.draw_between(1, 2); count > 0; --count) {
      sites_.run_for(random_.draw_duration({0ms, duration + 300ms}));
      duration = random_.draw_duration({100ms, 2800ms});
      inject_transient_fault(duration);
    }
    sites_.run_for(duration + random_.draw_duration({2ms, 400ms}));
    sites_.isolate_site(sites_.get_primary_site());
    sites_.run_for(7s);
  }

  Status run_rounds() {
    TESSDB_RETURN_IF_ERROR(sites_.start());
    sites_.set_load(60);
    TESSDB_RETURN_IF_ERROR(sites_.create_standby());
    TESSDB_RETURN_IF_ERROR(sites_.enable_failover());
    for (int round = 0; round < 3; ++round) {
      inject_fault();
      if (random_.draw_bool(0.4)) {
        TESSDB_RETURN_IF_ERROR(check_commits_continue());
      } else {
        inject_overlapping_faults();
      }
      TESSDB_RETURN_IF_ERROR(sites_.repair_sites());
      if (random_.draw_bool(0.15)) {
        TESSDB_RETURN_IF_ERROR(sites_.switch_sites().get_status());
        TESSDB_RETURN_IF_ERROR(sites_.wait_until_armed());
      }
    }
    for (int round = 0; round < 2; ++round) {
      lose_impaired_primary();
      TESSDB_RETURN_IF_ERROR(sites_.repair_sites());
    }
    return sites_.finish();
  }

  Random random_;
  SitePair sites_;
};

}  // namespace

RunResult run_failover_seed(std::uint64_t seed, const RunOptions& options) {
  return FailoverRun(seed, options.trace_level).run();
}

}  // namespace tessdb::sim
