#include <spdlog/spdlog.h>

#include "client/view_tracker.h"
#include "cluster/membership/quorum.h"
#include "common/errors.h"
#include "testing/sim/fault_injector.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {

void FaultInjector::run_with_transient_fault(NodeId node) {
  const Duration duration = draw_fault_duration() * random_.draw_element({1, 1, 4});
  const std::vector<NodeId> nodes =
      random_.draw_bool() ? list_rack(cluster_, node) : std::vector{node};
  const int count = random_.draw_between(2, 4);
  std::vector<std::function<void()>> faults = {
      [&] { run_with_paused_nodes(cluster_, nodes, duration); },
      [&] {
        run_with_isolated_nodes(cluster_, nodes, duration);
        last_isolation_end_time_ = simulation_.get_time();
      },
      [&] { run_with_stalled_disk(cluster_, node, duration); },
      [&] { run_with_throttled_node(cluster_, node, duration); },
      [&] { pause_repeatedly(cluster_, node, count, duration / 4, draw_fault_duration()); },
      // The cluster must have reacted to the crash, or the group loses all replicas at one instant.
      [&] {
        run_with_stopped_node(cluster_, node, 500ms + duration);
        // Without another group, the new process and the arbitrator are no quorum until a view
        // lists it, and one of the two has learned that: only the operator could rule out a view
        // that its peers alone know.
        const auto is_listed_at = [&](NodeId process) {
          const View* view = monitor_.find_installed_view(process);
          return view != nullptr &&
                 contains_member(list_voters(*view), {node, simulation_.get_incarnation(node)});
        };
        const auto is_voter = [&] {
          return simulation_.is_running(node) &&
                 (is_listed_at(node) || is_listed_at(kArbitratorId));
        };
        if (count_started_groups(monitor_.get_view()) == 1) {
          std::ignore = cluster_.run_until(is_voter, 2s);
        }
      },
  };
  random_.draw_element(faults)();
  cluster_.run_for(random_.draw_bool() ? Duration{} : draw_fault_duration() / 4);
}

Status FaultInjector::check_service_without_peers(std::vector<NodeId> survivors) {
  const auto has_exceeded_log = [&](GroupId group) {
    return monitor_.has_exceeded_witness_log(group);
  };
  start_burst(random_.draw_below(24));
  cluster_.run_for(random_.draw_duration({{}, 500us}));
  std::erase_if(survivors, [&](NodeId node) {
    return has_exceeded_log(cluster_.get_topology().get_group(node));
  });
  for (const NodeId survivor : survivors) {
    crash_peers(survivor);
  }
  ++counters_["sim_survival_checks_total"];
  // No node serves until the survivors return.
  cluster_.run_for(std::max<Duration>(rack_return_time_ - simulation_.get_time(), {}));
  // After a heal, their links carry nothing until TCP retransmits or a link is reset.
  const Duration reconnection_timeout = simulation_.get_config().membership.get_quorum_timeout();
  // The requests of a group that went offline meanwhile fail until its survivor has reconnected.
  if (rack_return_time_ == simulation_.get_time()) {
    std::ignore = cluster_.run_until(
        [&] { return list_offline_groups(monitor_.get_view()).empty(); }, 2 * reconnection_timeout);
  }
  Status status = last_isolation_end_time_ > simulation_.get_time() - reconnection_timeout
                      ? cluster_.write_all_keys(reconnection_timeout)
                      : cluster_.write_all_keys();
  // The last records before the crash may have exceeded the limit.
  const auto is_unavailable = [&](NodeId node) {
    const GroupView& group = monitor_.get_view().get_group(node);
    return !monitor_.is_live(node) || group.is_promoting || group.is_offline();
  };
  std::erase_if(survivors, std::not_fn(is_unavailable));
  const bool is_excused = !survivors.empty() && std::ranges::all_of(survivors, [&](NodeId node) {
    return has_exceeded_log(cluster_.get_topology().get_group(node));
  });
  cluster_.end_faults();
  return is_excused ? Status() : status;
}

std::vector<NodeId> FaultInjector::crash_peers(NodeId node) {
  std::vector<NodeId> peers = cluster_.list_peers(node);
  for (const NodeId peer : peers) {
    spdlog::info("crash node {}", peer);
    simulation_.crash_process(peer);
  }
  return peers;
}

void FaultInjector::restart_peers(NodeId node) {
  for (const NodeId peer : crash_peers(node)) {
    schedule_restart(peer);
  }
}

std::vector<NodeId> FaultInjector::start_rack_outage(NodeId node) {
  std::vector<NodeId> rack = list_rack(cluster_, node);
  const Duration duration = 20ms + draw_fault_duration();
  const bool is_paused = random_.draw_bool();
  spdlog::info("{} {} for {} ms", is_paused ? "pause" : "isolate", fmt::join(rack, ","),
               duration / 1ms);
  if (is_paused) {
    const Duration max_gap = random_.draw_element<Duration>({0ms, 0ms, 40ms});
    for (const NodeId member : rack) {
      simulation_.pause_process(member, duration);
      cluster_.run_for(random_.draw_duration({{}, max_gap}));
    }
  } else {
    isolate_nodes(cluster_, rack);
    schedule_heal(duration);
    last_isolation_end_time_ = simulation_.get_time() + duration;
  }
  rack_return_time_ = simulation_.get_time() + duration;
  const Duration max_delay = random_.draw_element<Duration>({3ms, 20ms, 300ms});
  cluster_.run_for(random_.draw_bool() ? random_.draw_duration({{}, duration})
                                       : duration + random_.draw_duration({{}, max_delay}));
  return rack;
}

Status FaultInjector::check_survival() {
  const NodeId survivor = random_.draw_element(cluster_.get_topology().list_members());
  if (random_.draw_bool()) {
    return check_service_without_peers(start_rack_outage(survivor));
  }
  run_with_transient_fault(survivor);
  return check_service_without_peers({survivor});
}

// Writes stop after four silent epochs, and the last four before the crash are not durable.
Status FaultInjector::check_group_loss() {
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  TESSDB_RETURN_IF_ERROR(cluster_.write_all_keys());
  const std::uint32_t generation = monitor_.get_view().get_generation();
  const Topology& topology = cluster_.get_topology();
  const GroupId group = topology.get_group(random_.draw_element(topology.list_members()));
  spdlog::info("crash all nodes of group {}", group);
  for (const NodeId node : cluster_.list_group(group)) {
    simulation_.crash_process(node);
  }
  cluster_.run_for(500ms + draw_fault_duration());
  cluster_.end_faults();
  ++counters_["sim_group_loss_checks_total"];
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  if (monitor_.get_view().get_generation() > generation + 1) {
    return make_error(ErrorCode::kFailedPrecondition, "generation {} follows; expected at most {}",
                      monitor_.get_view().get_generation(), generation + 1);
  }
  constexpr std::size_t kMaxLostEpochCount = 8;
  return cluster_.check_lost_commits(generation, kMaxLostEpochCount);
}

bool FaultInjector::crash_processes_during_rack_outage(NodeId target) {
  if (!cluster_.get_topology().is_member(target)) {
    return false;
  }
  const std::vector<NodeId> rack = start_rack_outage(target);
  const double probability = random_.draw_element({0.0, 0.5, 1.0, 1.0});
  for (const NodeId node : rack) {
    if (random_.draw_bool(probability)) {
      restart_peers(node);
    }
  }
  if (random_.draw_bool()) {
    const auto is_promoting = [&] {
      return std::ranges::any_of(monitor_.get_view().groups, &GroupView::is_promoting);
    };
    std::ignore = cluster_.run_until(is_promoting, draw_fault_duration());
    return random_.draw_bool() ? drain_node(kArbitratorId) : crash_processes(kArbitratorId);
  }
  return true;
}

bool FaultInjector::crash_peers_after_transient_fault(NodeId target) {
  if (target == kArbitratorId || !monitor_.is_live(target)) {
    return false;
  }
  run_with_transient_fault(target);
  restart_peers(target);
  return true;
}

}  // namespace tessdb::sim
