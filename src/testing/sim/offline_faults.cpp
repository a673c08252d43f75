#include <spdlog/spdlog.h>

#include "testing/sim/fault_injector.h"

namespace tessdb::sim {
namespace {

constexpr Duration kMaxOutage = 1500ms;

}  // namespace

void FaultInjector::stop_nodes_for(const std::vector<NodeId>& nodes, Duration duration) {
  const bool cuts_power = random_.draw_bool();
  for (const NodeId node : nodes) {
    spdlog::info("{} node {} for {} ms", cuts_power ? "cut the power of" : "crash", node,
                 duration / 1ms);
    cuts_power ? simulation_.cut_power(node) : simulation_.crash_process(node);
    simulation_.get_scheduler().schedule_after(duration,
                                               [this, node] { cluster_.start_process(node); });
  }
}

void FaultInjector::stop_group_in_turn(NodeId last_node) {
  stop_nodes_for(cluster_.list_peers(last_node), random_.draw_duration({300ms, 2 * kMaxOutage}));
  cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({10ms, 300ms})}));
  start_burst(random_.draw_below(32));
  cluster_.run_for(random_.draw_duration({{}, 1500us}));
  const Duration duration = random_.draw_duration({100ms, kMaxOutage});
  const std::vector<std::function<void()>> faults = {
      [&] { stop_nodes_for({last_node}, duration); },
      [&] { stop_nodes_for({last_node}, duration); },
      [&] {
        spdlog::info("pause node {} for {} ms", last_node, duration / 1ms);
        simulation_.pause_process(last_node, duration);
      },
      [&] {
        spdlog::info("isolate node {} for {} ms", last_node, duration / 1ms);
        network_.partition_hosts({last_node}, cluster_.list_processes());
        schedule_heal(duration);
      },
  };
  random_.draw_element(faults)();
}

bool FaultInjector::take_group_offline(NodeId target) {
  if (target == kArbitratorId || count_started_groups(monitor_.get_view()) == 1 ||
      !monitor_.is_live(target)) {
    return false;
  }
  stop_group_in_turn(target);
  const auto get_group = [&]() -> const GroupView& {
    return monitor_.get_view().get_group(target);
  };
  for (const SealState state :
       {SealState::kSealing, SealState::kSealed, SealState::kReturning, SealState::kResumed}) {
    if (!random_.draw_bool(0.4)) {
      continue;
    }
    if (!cluster_.run_until([&] { return get_group().seal && get_group().seal->state >= state; },
                            state <= SealState::kSealed ? 600ms : kMaxOutage)) {
      break;
    }
    const GroupView group = get_group();
    start_burst(random_.draw_below(16));
    cluster_.run_for(
        random_.draw_duration({{}, random_.draw_element<Duration>({100us, 3ms, 250ms})}));
    disturb_offline_group(target, group);
  }
  return true;
}

void FaultInjector::disturb_offline_group(NodeId target, const GroupView& group) {
  if (group.primaries.empty()) {
    return;
  }
  const NodeId holder = monitor_.get_view().get_primary(group.seal.value().partitions[0].holder);
  const std::vector<Member> witnesses = group.list_log_holders();
  const NodeId witness = witnesses.empty() ? holder : random_.draw_element(witnesses).node;
  const NodeId other = random_.draw_element({holder, witness});
  const std::vector<std::function<void()>> faults = {
      [&] { stop_nodes_for(cluster_.list_processes(), draw_fault_duration() / 4); },
      // The other groups start again without this one.
      [&] {
        std::vector<NodeId> nodes = cluster_.list_processes();
        std::erase(nodes, target);
        stop_nodes_for({target}, kMaxOutage);
        for (const NodeId peer : cluster_.list_peers(target)) {
          std::erase(nodes, peer);
        }
        stop_nodes_for(nodes, 10ms);
      },
      [&] { stop_group_in_turn(other); },
      [&] { stop_nodes_for({other}, draw_fault_duration()); },
      [&] { stop_nodes_for({target}, draw_fault_duration()); },
      [&] { simulation_.pause_process(monitor_.get_view().leader, draw_fault_duration()); },
  };
  random_.draw_element(faults)();
}

}  // namespace tessdb::sim
