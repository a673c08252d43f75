#include <spdlog/spdlog.h>

#include "cluster/node/actor_factory.h"
#include "testing/sim/fault_injector.h"

namespace tessdb::sim {

void FaultInjector::schedule_restart(NodeId node) {
  simulation_.get_scheduler().schedule_after(has_ended_ ? 20ms : draw_fault_duration(),
                                             [this, node] { cluster_.start_process(node); });
}

std::vector<NodeId> FaultInjector::draw_targets(NodeId target) {
  const std::uint64_t percentile = random_.draw_below(100);
  if (percentile < 12) {
    return cluster_.list_processes();
  }
  if (!cluster_.get_topology().is_member(target) || percentile >= 40) {
    return {target};
  }
  if (percentile < 22) {
    return cluster_.list_peers(target);
  }
  if (percentile < 30) {
    return cluster_.list_group(cluster_.get_topology().get_group(target));
  }
  std::vector<NodeId> targets;
  for (const GroupId group : cluster_.get_topology().list_groups()) {
    targets.push_back(random_.draw_element(cluster_.list_group(group)));
  }
  return targets;
}

void FaultInjector::stop_processes(NodeId target, bool cuts_power) {
  std::vector<NodeId> targets = draw_targets(target);
  random_.shuffle_elements(targets);
  const Duration max_gap = random_.draw_element<Duration>({0ms, 3ms});
  for (const NodeId node : targets) {
    spdlog::info("{} node {}", cuts_power ? "cut the power of" : "crash", node);
    if (cuts_power) {
      simulation_.cut_power(node);
    } else {
      simulation_.crash_process(node);
    }
    schedule_restart(node);
    cluster_.run_for(random_.draw_duration({{}, max_gap}));
  }
}

void FaultInjector::disable_node(NodeId node) {
  constexpr Duration kIndefinitely = 1h;
  const Endpoint thread{node,
                        random_.draw_element(list_actor_indexes(simulation_.get_config(), node))};
  const std::map<std::string, std::function<void()>> actions = {
      {"crash", [&] { simulation_.crash_process(node); }},
      {"cut the power of", [&] { simulation_.cut_power(node); }},
      {"pause", [&] { simulation_.pause_process(node, kIndefinitely); }},
      {fmt::format("pause {} of", format_endpoint(thread)),
       [&] { simulation_.pause_thread(thread, kIndefinitely); }},
      {"isolate", [&] { network_.partition_hosts({node}, cluster_.list_processes()); }},
      {"restart",
       [&] {
         simulation_.crash_process(node);
         cluster_.start_process(node);
       }},
  };
  const auto action = random_.draw_element(actions);
  spdlog::info("{} node {}", action.first, node);
  action.second();
}

Status FaultInjector::check_availability() {
  std::vector<NodeId> targets;
  for (const GroupId group : cluster_.get_topology().list_groups()) {
    const std::vector<NodeId> peers =
        cluster_.list_peers(random_.draw_element(cluster_.list_group(group)));
    targets.insert(targets.end(), peers.begin(), peers.end());
  }
  for (std::int64_t count = random_.draw_between(1, 2 * std::ssize(targets)); count > 0; --count) {
    wait_for_target(random_.draw_element<Duration>({1ms, 30ms, 200ms}) / std::ssize(targets));
    disable_node(random_.draw_element(targets));
  }
  ++counters_["sim_availability_checks_total"];
  Status status = cluster_.write_all_keys();
  cluster_.end_faults();
  return status;
}

bool FaultInjector::delay_threads(NodeId /*target*/) {
  simulation_.set_wake_latency({1us, random_.draw_element<Duration>({500us, 3ms, 15ms})});
  schedule_action(3 * draw_fault_duration(),
                  [this] { simulation_.set_wake_latency(kDefaultWakeLatency); });
  return true;
}

bool FaultInjector::crash_processes(NodeId target) {
  stop_processes(target, /*cuts_power=*/false);
  return true;
}

bool FaultInjector::cut_power(NodeId target) {
  stop_processes(target, /*cuts_power=*/true);
  return true;
}

bool FaultInjector::crash_peers_of_suspended_node(NodeId target) {
  if (target == kArbitratorId || !monitor_.is_live(target)) {
    return false;
  }
  constexpr Duration kPause = 200ms;
  simulation_.pause_process(target, kPause);
  if (!cluster_.run_until([&] { return monitor_.is_suspended(target); }, kPause)) {
    return false;
  }
  start_burst(10);
  cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({1ms, 30ms})}));
  const std::vector<Member> witnesses = monitor_.get_view().get_group(target).witnesses;
  if (!witnesses.empty() && random_.draw_bool(0.6)) {
    crash_peers_of_suspended_node(random_.draw_element(witnesses).node);
  }
  restart_peers(target);
  simulation_.pause_process(target, draw_fault_duration() / 4);
  return true;
}

bool FaultInjector::pause_processes(NodeId target) {
  const Duration duration = draw_fault_duration();
  for (const NodeId node : draw_targets(target)) {
    spdlog::info("pause node {} for {} ms", node, duration / 1ms);
    simulation_.pause_process(node, duration);
  }
  return true;
}

bool FaultInjector::pause_thread(NodeId target) {
  const Endpoint thread{target,
                        random_.draw_element(list_actor_indexes(simulation_.get_config(), target))};
  const Duration duration = draw_fault_duration();
  spdlog::info("pause {} for {} ms", format_endpoint(thread), duration / 1ms);
  simulation_.pause_thread(thread, duration);
  return simulation_.is_running(target);
}

bool FaultInjector::pause_client(NodeId /*target*/) {
  const NodeId host = random_.draw_element(cluster_.get_client_hosts());
  simulation_.pause_process(host, draw_fault_duration());
  return true;
}

bool FaultInjector::drain_node(NodeId target) {
  const bool is_forced = target == kArbitratorId || random_.draw_bool();
  cluster_.get_operator().send_command(target, DrainCommand{is_forced});
  cluster_.run_for(1ms);
  return true;
}

bool FaultInjector::stop_cluster(NodeId target) {
  if (!monitor_.is_serving(target)) {
    return false;
  }
  // With the short timeout, later faults interrupt the stop.
  const Duration timeout = random_.draw_element<Duration>({10ms, 500ms});
  const std::uint32_t generation = monitor_.get_view().get_generation();
  const Status status = cluster_.get_operator().run_command(target, StopClusterCommand{}, timeout);
  spdlog::info("clean stop: {}", status);
  if (status.is_ok() && generation == monitor_.get_view().get_generation()) {
    cluster_.require_durability(generation);
  }
  return true;
}

bool FaultInjector::overload_cluster(NodeId /*target*/) {
  start_burst(150);
  return true;
}

}  // namespace tessdb::sim
