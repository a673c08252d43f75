#include <spdlog/spdlog.h>

#include "engine/transaction/transaction_messages.h"
#include "testing/sim/fault_injector.h"

namespace tessdb::sim {

void FaultInjector::schedule_heal(Duration delay) {
  schedule_action(delay, [this, number = ++partition_number_] {
    if (number == partition_number_) {
      spdlog::info("heal the network");
      cluster_.heal_network();
    }
  });
}

std::array<std::vector<NodeId>, 2> FaultInjector::draw_sides() {
  std::array<std::vector<NodeId>, 2> sides;
  const bool are_both_viable = random_.draw_bool(0.7);
  for (const GroupId group : cluster_.get_topology().list_groups()) {
    std::vector<NodeId> nodes = cluster_.list_group(group);
    random_.shuffle_elements(nodes);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      sides[are_both_viable && index < 2 ? index : random_.draw_below(2)].push_back(nodes[index]);
    }
  }
  // A joining or retiring node on neither side would connect them.
  for (const NodeId node : simulation_.get_config().topology.list_processes()) {
    if (node != kArbitratorId &&
        std::ranges::count(sides[0], node) + std::ranges::count(sides[1], node) == 0) {
      sides[0].push_back(node);
    }
  }
  // The arbitrator and each client reach one side or both.
  std::vector<NodeId> other_hosts = cluster_.get_client_hosts();
  other_hosts.push_back(kArbitratorId);
  for (const NodeId host : other_hosts) {
    if (const std::size_t side = random_.draw_below(3); side < sides.size()) {
      sides[side].push_back(host);
    }
  }
  spdlog::info("split {} from {}", fmt::join(sides[0], ","), fmt::join(sides[1], ","));
  return sides;
}

bool FaultInjector::delay_packets(NodeId /*target*/) {
  NetworkConditions& conditions = network_.get_conditions();
  conditions.delay_probability = random_.draw_element({0.01, 0.1, 0.5});
  conditions.delay = {100us, random_.draw_element<Duration>({2ms, 20ms, 200ms})};
  schedule_action(draw_fault_duration(), [&conditions] { conditions.delay_probability = 0; });
  return true;
}

bool FaultInjector::slow_down_link(NodeId target) {
  const auto delay = random_.draw_element<Duration>({0ms, 4ms, 10ms, 30ms});
  const auto time_per_byte = random_.draw_element<Duration>({0ns, 0ns, 100ns, 1us});
  spdlog::info("delay the packets of node {} by up to {} ms, and by {} ns for each byte", target,
               delay / 1ms, time_per_byte / 1ns);
  std::map<NodeId, HostLink>& links = network_.get_conditions().host_links;
  links[target] = {{delay / random_.draw_between(1, 3), delay}, time_per_byte};
  schedule_action(4 * draw_fault_duration(), [&links, target] { links.erase(target); });
  return true;
}

bool FaultInjector::lose_packets(NodeId target) {
  NetworkConditions& conditions = network_.get_conditions();
  conditions.lossy_host = target;
  conditions.loss_probability = random_.draw_element({0.01, 0.1, 0.3});
  schedule_action(4 * draw_fault_duration(), [&conditions] { conditions.loss_probability = 0; });
  return true;
}

bool FaultInjector::break_connections(NodeId target) {
  network_.break_connections(target, random_.draw_element({0.2, 1.0}));
  return true;
}

bool FaultInjector::delay_failure_reports(NodeId target) {
  const NodeId host =
      random_.draw_bool() ? target : random_.draw_element(cluster_.get_client_hosts());
  const Duration report_delay = random_.draw_element<Duration>({200us, 2ms, 20ms});
  spdlog::info("break connections of host {}; report after {} us", host, report_delay / 1us);
  network_.break_connections(host, random_.draw_element({0.2, 1.0}), report_delay);
  start_burst(random_.draw_below(24));
  return true;
}

bool FaultInjector::delay_rare_frames(NodeId /*target*/) {
  network_.set_interceptor([this](const FrameEvent& event) {
    if (event.sender.node == event.receiver.node ||
        random_.draw_below(frame_counts_[event.frame.type] / 4 + 4) != 0) {
      return FrameAction::kDeliver;
    }
    return random_.draw_element({FrameAction::kHold, FrameAction::kBreak,
                                 FrameAction::kBreakAndHold, FrameAction::kBreakAndHold});
  });
  schedule_action(draw_fault_duration(), [this] {
    network_.set_interceptor(nullptr);
    schedule_action(draw_fault_duration(), [this] {
      spdlog::info("release the held frames");
      network_.release_held_frames();
    });
  });
  return true;
}

bool FaultInjector::duplicate_prepares(NodeId /*target*/) {
  duplication_end_time_ = simulation_.get_time() + draw_fault_duration();
  start_burst(random_.draw_below(24));
  return true;
}

void FaultInjector::schedule_duplicate_prepare(const FrameEvent& event) {
  const std::optional<ParticipantRequest> step = event.decode_as<ParticipantRequest>();
  if (!step || !takes_locks(step->kind) || !simulation_.is_running(event.sender.node) ||
      random_.draw_bool()) {
    return;
  }
  const auto max_delay = random_.draw_element<Duration>({200us, 2ms, 200ms});
  schedule_action(
      random_.draw_duration({{}, max_delay}),
      [this, sender = event.sender, receiver = event.receiver,
       receiver_incarnation = simulation_.get_incarnation(event.receiver.node),
       incarnation = simulation_.get_incarnation(event.sender.node),
       payload = std::string(event.frame.payload)] {
        if (simulation_.is_running(sender.node) && simulation_.is_running(receiver.node) &&
            simulation_.get_incarnation(sender.node) == incarnation &&
            simulation_.get_incarnation(receiver.node) == receiver_incarnation &&
            !network_.is_blocked(sender.node, receiver.node)) {
          simulation_.inject_message(sender, receiver, decode<ParticipantRequest>(payload).value());
        }
      });
}

bool FaultInjector::isolate_host(NodeId target) {
  network_.partition_hosts({target}, cluster_.list_processes());
  if (random_.draw_bool()) {
    network_.partition_hosts({target}, cluster_.get_client_hosts());
  }
  schedule_heal();
  return true;
}

bool FaultInjector::split_network(NodeId /*target*/) {
  cluster_.start_split(draw_sides());
  schedule_heal();
  return true;
}

bool FaultInjector::split_network_until_refusal(NodeId /*target*/) {
  const auto sides = draw_sides();
  ++partition_number_;
  cluster_.start_split(sides);
  cluster_.run_for(history::CheckOptions{}.refusal_timeout);
  const auto has_serving_node = [this](const std::vector<NodeId>& side) {
    return std::any_of(side.begin(), side.end(),
                       [&](NodeId node) { return monitor_.is_serving(node); });
  };
  if (has_serving_node(sides[0]) && has_serving_node(sides[1])) {
    monitor_.report_violation("P5: both sides still serve 3 s after a split");
  }
  schedule_heal();
  return true;
}

// The side that loses the arbitration then has the arbitrator to itself.
bool FaultInjector::split_network_until_grant(NodeId /*target*/) {
  auto sides = draw_sides();
  for (std::vector<NodeId>& side : sides) {
    std::erase(side, kArbitratorId);
  }
  ++partition_number_;
  cluster_.start_split(sides);
  granted_node_.reset();
  if (cluster_.run_until([this] { return granted_node_.has_value(); }, 700ms)) {
    cluster_.end_split();
    spdlog::info("cut the arbitrator off from the side of node {}", *granted_node_);
    network_.partition_hosts({kArbitratorId},
                             sides[std::count(sides[1].begin(), sides[1].end(), *granted_node_)]);
  }
  schedule_heal();
  return true;
}

bool FaultInjector::cut_links(NodeId target) {
  const std::vector<NodeId> nodes = cluster_.list_processes();
  for (std::int64_t count = random_.draw_between(1, 3); count > 0; --count) {
    const bool cuts_peer = cluster_.get_topology().is_member(target) && random_.draw_bool();
    const NodeId other = random_.draw_element(cuts_peer ? cluster_.list_peers(target) : nodes);
    spdlog::info("cut the link between {} and {}", target, other);
    network_.partition_hosts({target}, {other});
    target = random_.draw_element(nodes);
  }
  schedule_heal();
  return true;
}

bool FaultInjector::block_one_direction(NodeId target) {
  const bool is_outbound = random_.draw_bool();
  const double probability = random_.draw_element({0.4, 1.0});
  for (const auto& hosts : {cluster_.list_processes(), cluster_.get_client_hosts()}) {
    for (const NodeId other : hosts) {
      if (random_.draw_bool(probability)) {
        const auto [sender, receiver] =
            is_outbound ? std::pair(target, other) : std::pair(other, target);
        spdlog::info("block {} to {}", sender, receiver);
        network_.block_direction(sender, receiver);
      }
    }
  }
  schedule_heal();
  return true;
}

}  // namespace tessdb::sim
