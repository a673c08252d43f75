#include "sim/cluster_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/admin_messages.h"
#include "protocol/local_messages.h"

namespace tessdb::sim {

ClusterMonitor::ClusterMonitor(Simulation& simulation) : simulation_(simulation) {
  simulation.add_observer([this](const FrameEvent& event) {
    if (get_family(event.frame.type) == MessageFamily::kLocal &&
        event.receiver.lane <= kFirstWorkerLane) {
      observe_frame(event);
    }
  });
}

bool ClusterMonitor::is_live(NodeId node) const {
  return !views_.empty() && simulation_.is_running(node) &&
         get_node_state(get_view(), {node, simulation_.get_incarnation(node)}) == NodeState::kLive;
}

bool ClusterMonitor::is_suspended(NodeId node) const {
  return find_member(get_view().get_group(node).suspended, node) != nullptr;
}

ClusterMonitor::ServiceState ClusterMonitor::get_service_state(NodeId node) const {
  if (!simulation_.is_running(node)) {
    return {};
  }
  const auto entry = service_states_.find({node, simulation_.get_incarnation(node)});
  return entry == service_states_.end() ? ServiceState{} : entry->second;
}

Epoch ClusterMonitor::get_durable_epoch() const {
  return durable_epoch_by_generation_.empty() ? Epoch{}
                                              : durable_epoch_by_generation_.rbegin()->second;
}

void ClusterMonitor::report_violation(std::string description) {
  if (violation_.is_ok()) {
    spdlog::error("violation: {}", description);
    violation_ = Status(ErrorCode::kFailedPrecondition, std::move(description));
  }
}

bool ClusterMonitor::is_running(Member member) const {
  return simulation_.is_running(member.node) &&
         simulation_.get_incarnation(member.node) == member.incarnation;
}

void ClusterMonitor::observe_frame(const FrameEvent& event) {
  const Member member{event.receiver.node, simulation_.get_incarnation(event.receiver.node)};
  if (const auto install = event.decode_as<InstallView>()) {
    record_view(install->view);
  } else if (const auto serving = event.decode_as<ServingUpdate>()) {
    service_states_[member].is_serving = serving->is_serving;
  } else if (const auto report = event.decode_as<WorkerReport>(); report && report->has_lost_data) {
    failed_restores_.insert(member);
  } else if (const auto epochs = event.decode_as<EpochUpdate>()) {
    service_states_[member].accepts_writes = epochs->write_refusal.is_ok();
    Epoch& durable = durable_epoch_by_generation_[epochs->durable.generation];
    durable = std::max(durable, epochs->durable);
  }
  check_durable_epochs();
}

void ClusterMonitor::record_view(const View& view) {
  const auto [entry, is_new] = views_.try_emplace(view.number, view);
  if (entry->second != view) {
    report_violation(fmt::format("P5: two different views have number {}", view.number));
  }
  if (!is_new) {
    return;
  }
  check_witness_rule(view);
  if (entry == views_.begin()) {
    return;
  }
  const auto previous = std::prev(entry);
  const bool is_recovery = previous->second.get_generation() != view.get_generation();
  if (view.number.value > previous->first.value + (is_recovery ? 2 : 1)) {
    return;
  }
  if (is_recovery) {
    check_recovery_cause(previous->second, view);
  }
  // A process that is admitted again has its rows again.
  std::erase_if(failed_restores_, [&](Member member) {
    return is_recovery || find_member(previous->second, member.node) == nullptr;
  });
}

void ClusterMonitor::check_recovery_cause(const View& previous, const View& view) {
  const auto has_memory = [&](const GroupView& group) {
    const auto runs = [this](Member member) { return is_running(member); };
    const auto has_rows = [&](Member member) {
      return is_running(member) &&
             !(failed_restores_.contains(member) &&
               simulation_.sum_metrics(member.node)["failed_restores_total"] > 0);
    };
    const bool has_witness = std::any_of(group.witnesses.begin(), group.witnesses.end(), runs);
    return (std::any_of(group.live.begin(), group.live.end(), has_rows) &&
            (has_witness || !group.is_promoting)) ||
           (std::any_of(group.suspended.begin(), group.suspended.end(), has_rows) && has_witness);
  };
  if (std::all_of(previous.groups.begin(), previous.groups.end(), has_memory)) {
    report_violation(fmt::format(
        "P1: view {} starts a cluster recovery although every group has its memory", view.number));
  }
}

void ClusterMonitor::check_witness_rule(const View& view) {
  for (const GroupView& group : view.groups) {
    const std::vector<Member> ack_set = group.get_ack_set();
    const auto is_in_ack_set = [&](Member member) { return contains_member(ack_set, member); };
    const auto is_contained = [&](const GroupView& other) {
      return std::all_of(other.live.begin(), other.live.end(), is_in_ack_set) &&
             std::all_of(other.suspended.begin(), other.suspended.end(), is_in_ack_set);
    };
    if (std::none_of(view.groups.begin(), view.groups.end(), is_contained)) {
      report_violation(
          fmt::format("P5: an ack set of view {} contains no whole group", view.number));
    }
  }
}

void ClusterMonitor::check_durable_epochs() {
  for (const auto& [generation, epoch] : durable_epoch_by_generation_) {
    if (epoch.number != 0 && !views_.empty() && is_epoch_lost(get_view().restart_epochs, epoch)) {
      report_violation(
          fmt::format("P2: view {} discards the durable epoch {}", get_view().number, epoch));
    }
  }
}

}  // namespace tessdb::sim
