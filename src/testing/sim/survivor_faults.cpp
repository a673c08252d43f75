#include <spdlog/spdlog.h>

#include "client/view_tracker.h"
#include "testing/sim/fault_injector.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {

void FaultInjector::run_with_transient_fault(NodeId node) {
  const Duration duration = draw_fault_duration() * random_.draw_element({1, 1, 4});
  const std::vector<NodeId> nodes =
      random_.draw_bool() ? list_rack(cluster_, node) : std::vector{node};
  const int count = random_.draw_between(2, 4);
  const std::vector<std::function<void()>> faults = {
      [&] { run_with_paused_nodes(cluster_, nodes, duration); },
      [&] { run_with_isolated_nodes(cluster_, nodes, duration); },
      [&] { run_with_stalled_disk(cluster_, node, duration); },
      [&] { run_with_throttled_node(cluster_, node, duration); },
      [&] { pause_repeatedly(cluster_, node, count, duration / 4, draw_fault_duration()); },
      // The cluster must have reacted to the crash, or the group loses all replicas at one instant.
      [&] { run_with_stopped_node(cluster_, node, 500ms + duration); },
  };
  random_.draw_element(faults)();
  cluster_.run_for(random_.draw_bool() ? Duration{} : draw_fault_duration() / 4);
}

Status FaultInjector::check_survival() {
  const NodeId survivor = random_.draw_element(cluster_.get_topology().list_members());
  run_with_transient_fault(survivor);
  start_burst(random_.draw_below(24));
  cluster_.run_for(random_.draw_duration({{}, 500us}));
  if (monitor_.has_exceeded_witness_log()) {
    return {};
  }
  for (const NodeId peer : cluster_.list_peers(survivor)) {
    spdlog::info("crash node {}", peer);
    simulation_.crash_process(peer);
  }
  ++counters_["sim_survival_checks_total"];
  Status status = cluster_.write_all_keys();
  cluster_.end_faults();
  return monitor_.has_exceeded_witness_log() ? Status() : status;
}

bool FaultInjector::crash_peers_after_transient_fault(NodeId target) {
  if (target == kArbitratorId || !monitor_.is_live(target)) {
    return false;
  }
  run_with_transient_fault(target);
  for (const NodeId peer : cluster_.list_peers(target)) {
    spdlog::info("crash node {}", peer);
    simulation_.crash_process(peer);
    schedule_restart(peer);
  }
  return true;
}

}  // namespace tessdb::sim
