// Measures the latency, the messages and the stalls of a large cluster in simulated time. See
// docs/design/benchmarks.md.

#include <CLI/CLI.hpp>
#include <ctime>
#include <set>

#include "cluster/guard/guard_messages.h"
#include "common/errors.h"
#include "testing/sim/charge_load.h"

namespace tessdb::sim {
namespace {

struct Arguments {
  ClusterOptions cluster{.shape = {.partitions_per_worker = 2}, .client_count = 4};
  ChargeLoad::Options load{.account_count = 10'000'000};
  int node_count = 24;
  double rate = 2000;
  double warm_up_seconds = 0.5;
  double seconds = 1;
  double round_trip_milliseconds = 0.2;
  double frame_microseconds = 0;
  double steal_share = 0;
  double slow_steal_share = 0.5;
  int slow_node_count = 0;
  double slow_frame_factor = 1;
  int timeout_milliseconds = 5000;
  double steal_milliseconds = 4;
  std::string fault;
  std::vector<std::string> counter_names;
  bool prints_frames = false;
  bool charges_cpu_time = false;
  int link_gigabits = 0;
};

void add_options(CLI::App& app, Arguments& arguments) {
  app.add_option("--seed", arguments.cluster.seed);
  app.add_option("--nodes", arguments.node_count, "In groups of 2")->check(CLI::Range(2, 900));
  app.add_option("--workers", arguments.cluster.shape.worker_count)->check(CLI::Range(1, 8));
  app.add_option("--clients", arguments.cluster.client_count)->check(CLI::Range(1, 10'000));
  app.add_option("--rate", arguments.rate, "Transactions per second")->check(CLI::Range(1e2, 1e7));
  app.add_flag("--one-partition", arguments.load.omits_sessions, "Instead of two");
  app.add_option("--warm-up", arguments.warm_up_seconds, "Seconds");
  app.add_option("--duration", arguments.seconds, "Seconds")->check(CLI::Range(0.1, 1e3));
  app.add_option("--round-trip-ms", arguments.round_trip_milliseconds, "The mean, without steal");
  app.add_option("--frame-us", arguments.frame_microseconds,
                 "A worker's time for each received frame, and again for each packet");
  app.add_flag("--cpu-time", arguments.charges_cpu_time, "Charge each thread its real CPU time");
  app.add_option("--link-gbit", arguments.link_gigabits, "The rate of each data node's link")
      ->check(CLI::IsMember({1, 2, 4, 8}));
  app.add_option("--steal", arguments.steal_share, "The share of the time that each host stops")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--slow-nodes", arguments.slow_node_count, "Hosts with --slow-steal instead");
  app.add_option("--slow-steal", arguments.slow_steal_share)->check(CLI::Range(0.0, 0.9));
  app.add_option("--slow-factor", arguments.slow_frame_factor, "Multiplies their --frame-us");
  app.add_option("--timeout-ms", arguments.timeout_milliseconds)->check(CLI::PositiveNumber);
  app.add_option("--steal-ms", arguments.steal_milliseconds, "The mean of its exponential stops");
  app.add_option("--fault", arguments.fault, "At the end of the warm-up")
      ->check(CLI::IsMember({"kill", "kill-leader", "rack"}));
  app.add_option("--counters", arguments.counter_names, "Print those whose names contain these")
      ->delimiter(',');
  app.add_flag("--frames", arguments.prints_frames, "Print the frames of each type");
  app.add_option("--trace", arguments.cluster.trace_level)
      ->transform(CLI::CheckedTransformer(list_trace_levels()));
}

Duration from_milliseconds(double milliseconds) {
  return std::chrono::duration_cast<Duration>(milliseconds * 1.0ms);
}

// Stops all threads of `host` for `share` of the time, as its hypervisor would.
void schedule_steal(Simulation& simulation, NodeId host, double share, double mean_milliseconds) {
  const auto draw_time = [&](double mean) {
    return from_milliseconds(-mean *
                             std::log(simulation.get_random().draw_between(1, 1'000'000) / 1e6));
  };
  const Duration duration = draw_time(mean_milliseconds);
  simulation.pause_process(host, duration, PauseKind::kDescheduled);
  simulation.get_scheduler().schedule_at(
      simulation.get_time() + duration + draw_time(mean_milliseconds * (1 - share) / share),
      [=, &simulation] { schedule_steal(simulation, host, share, mean_milliseconds); });
}

// Returns the groups of the slow hosts.
std::set<GroupId> set_conditions(Cluster& cluster, const Arguments& arguments) {
  Simulation& simulation = cluster.get_simulation();
  const Duration round_trip = from_milliseconds(arguments.round_trip_milliseconds);
  simulation.get_network().get_conditions().latency = {round_trip * 4 / 10, round_trip * 6 / 10};
  std::set<GroupId> slow_groups;
  std::vector<NodeId> nodes = cluster.get_topology().list_members();
  Random random(arguments.cluster.seed);
  for (int index = 0; !nodes.empty(); ++index) {
    const NodeId node = random.draw_element(nodes);
    std::erase(nodes, node);
    const bool is_slow = index < arguments.slow_node_count;
    if (is_slow) {
      slow_groups.insert(cluster.get_topology().get_group(node));
    }
    const Duration frame_time = from_milliseconds(arguments.frame_microseconds / 1000 *
                                                  (is_slow ? arguments.slow_frame_factor : 1));
    simulation.set_service_time(node, {.per_packet = frame_time, .per_frame = frame_time});
    if (arguments.link_gigabits > 0) {
      simulation.get_network().get_conditions().host_links[node].transmission_time_per_byte =
          8ns / arguments.link_gigabits;
    }
    const double share = is_slow ? arguments.slow_steal_share : arguments.steal_share;
    if (share > 0) {
      schedule_steal(simulation, node, share, arguments.steal_milliseconds);
    }
  }
  return slow_groups;
}

void inject_fault(Cluster& cluster, const std::string& fault) {
  Simulation& simulation = cluster.get_simulation();
  const Topology topology = cluster.get_topology();
  if (fault == "kill") {
    simulation.crash_process(topology.list_members().back());
  } else if (fault == "kill-leader") {
    simulation.crash_process(cluster.get_monitor().get_view().leader);
  } else if (fault == "rack") {
    for (const GroupId group : topology.list_groups()) {
      simulation.cut_power(topology.list_members(group).front());
    }
  }
}

// The frames between hosts that actors have received.
struct Traffic {
  struct Count {
    std::int64_t frame_count = 0;
    std::int64_t byte_count = 0;
  };

  void record_frame(const FrameEvent& event) {
    if (event.sender.node == event.receiver.node) {
      return;
    }
    Count& count = counts_by_type[event.frame.type];
    ++count.frame_count;
    count.byte_count += std::ssize(event.frame.payload);
    if (event.frame.type >= GuardProbe::kType && event.frame.type <= GuardAnswer::kType) {
      ++guard_frame_count;
      ++guard_counts_by_sender[event.sender.node];
    }
  }

  std::map<MessageType, Count> counts_by_type;
  std::map<NodeId, std::int64_t> guard_counts_by_sender{{NodeId(), 0}};
  std::int64_t guard_frame_count = 0;
};

void print_report(const Arguments& arguments, const ChargeLoad::Tally& tally,
                  const Traffic& traffic, const MetricTotals& counters) {
  const double seconds = arguments.seconds;
  const auto get_quantile = [&](double quantile) {
    return tally.get_latency_quantile(quantile) / 1.0ms;
  };
  const auto busiest = *std::ranges::max_element(traffic.guard_counts_by_sender, {},
                                                 [](const auto& entry) { return entry.second; });
  fmt::print("{:.0f} tx/s; p50 {:.2f}, p99 {:.2f}, max {:.1f} ms; {} errors; {} views\n",
             tally.commit_count / seconds, get_quantile(0.5), get_quantile(0.99), get_quantile(1),
             std::ssize(tally.charges) - tally.commit_count, counters.at("views"));
  fmt::print("{:.1f} packets/tx; guard frames/s of a node: mean {:.0f}, max {:.0f}\n",
             counters.at("packets") / (arguments.rate * seconds),
             traffic.guard_frame_count / seconds / arguments.node_count, busiest.second / seconds);
  for (const auto& [code, count] : tally.error_counts) {
    fmt::print("{:>10} {}\n", count, to_string(code));
  }
  for (const auto& counter : counters) {
    const auto& [name, count] = counter;
    if (count != 0 && std::ranges::any_of(arguments.counter_names, [&](const std::string& part) {
          return counter.first.find(part) != std::string::npos;
        })) {
      fmt::print("{:>10} {}\n", count, name);
    }
  }
  for (const auto& [type, count] : traffic.counts_by_type) {
    if (arguments.prints_frames) {
      fmt::print("{:>10} frames of type {}.{:<3} {:>8} KB\n", count.frame_count,
                 static_cast<int>(get_family(type)), static_cast<int>(type) % 256,
                 count.byte_count / 1000);
    }
  }
}

void print_healthy_groups(ChargeLoad::Tally tally, const std::set<GroupId>& slow_groups) {
  std::erase_if(tally.charges, [&](const ChargeLoad::Charge& charge) {
    return slow_groups.contains(charge.session_group) || slow_groups.contains(charge.account_group);
  });
  if (!slow_groups.empty() && !tally.charges.empty()) {
    fmt::print("without the groups of slow hosts: p50 {:.2f}, p99 {:.2f} ms; {} errors\n",
               tally.get_latency_quantile(0.5) / 1.0ms, tally.get_latency_quantile(0.99) / 1.0ms,
               std::ranges::count_if(tally.charges, [](const ChargeLoad::Charge& charge) {
                 return charge.code != ErrorCode::kOk;
               }));
  }
}

MetricTotals read_counters(Cluster& cluster) {
  MetricTotals counters = cluster.get_simulation().sum_counters();
  counters["packets"] = cluster.get_simulation().get_network().get_remote_packet_count();
  counters["views"] = static_cast<std::int64_t>(cluster.get_monitor().get_view().number.value);
  counters["cpu_milliseconds"] = std::clock() / (CLOCKS_PER_SEC / 1000);
  return counters;
}

void run_benchmark(Arguments& arguments) {
  arguments.cluster.shape.group_count = arguments.node_count / 2;
  arguments.load.timeout = arguments.timeout_milliseconds * 1ms;
  Traffic traffic;
  Cluster cluster(arguments.cluster);
  const Status status = cluster.start();
  TESSDB_CHECK(status.is_ok(), "the start failed: {}", status);
  ChargeLoad load(cluster, arguments.load);
  const std::set<GroupId> slow_groups = set_conditions(cluster, arguments);
  load.offer_load(arguments.rate, from_milliseconds(1000 * arguments.warm_up_seconds));

  cluster.get_simulation().add_observer(std::bind_front(&Traffic::record_frame, &traffic));
  MetricTotals initial_counters = read_counters(cluster);
  if (arguments.charges_cpu_time) {
    cluster.get_simulation().charge_cpu_time();
  }
  inject_fault(cluster, arguments.fault);
  const ChargeLoad::Tally tally =
      load.offer_load(arguments.rate, from_milliseconds(1000 * arguments.seconds));
  MetricTotals counters = read_counters(cluster);
  for (auto& [name, count] : counters) {
    count -= initial_counters[name];
  }
  fmt::print("{} pending; ", load.get_pending_count());
  print_report(arguments, tally, traffic, counters);
  print_healthy_groups(tally, slow_groups);
  cluster.get_simulation().destroy_processes();  // Their callbacks refer to `load`.
}

}  // namespace
}  // namespace tessdb::sim

int main(int argc, char** argv) {
  CLI::App app("Measures a cluster in simulated time");
  tessdb::sim::Arguments arguments;
  add_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  run_benchmark(arguments);
}
