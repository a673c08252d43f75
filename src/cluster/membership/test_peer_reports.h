#pragma once

// Builds planner inputs for tests.

#include "cluster/membership/recovery_planner.h"
#include "cluster/membership/view_planner.h"

namespace tessdb {

// A view, and processes that all answer and are healthy until a test changes that.
class TestPeerReports {
 public:
  TestPeerReports(std::uint16_t group_count, std::uint16_t replica_count)
      : processes_(group_count * replica_count + 1) {
    std::vector<Member> members;
    for (NodeId node; node.value < processes_.size(); ++node.value) {
      restart_node(node.value);
      members.push_back(get_member(node.value));
    }
    install_view(make_first_view(
        {7}, Topology::make_uniform({.group_count = group_count, .replica_count = replica_count}),
        members));
  }

  [[nodiscard]] const View& get_view() const { return view_; }
  [[nodiscard]] Member get_member(std::uint16_t node) const {
    return {{node}, processes_[node].incarnation};
  }
  NodeReport& get_report(std::uint16_t node) { return processes_[node].report; }

  void set_answering(std::uint16_t node, bool is_answering) {
    processes_[node].is_answering = is_answering;
  }
  // The proposer's connections to `node` are refused.
  void set_refusing(std::uint16_t node) {
    set_answering(node, false);
    processes_[node].is_refusing = true;
  }
  void set_failure_domain(std::uint16_t node, std::string name) {
    view_.topology.nodes[node].description.failure_domain = std::move(name);
    processes_[node].report.description = view_.topology.nodes[node].description;
  }
  void restart_node(std::uint16_t node) {
    processes_[node] = {Incarnation{++last_incarnation_}, make_report()};
  }

  // Has no effect if the view does not list `suspect`.
  void report_suspicion(std::uint16_t reporter, std::uint16_t suspect, Fault fault) {
    if (const Member* listed = find_member(view_, {suspect})) {
      add_suspicion(get_report(reporter), {*listed, fault});
    }
  }
  void silence_node(std::uint16_t suspect, std::uint16_t reporter, Fault fault) {
    set_answering(suspect, false);
    report_suspicion(reporter, suspect, fault);
  }

  // Returns the replication report of `node`, for the current term.
  WorkerReport& get_replication(std::uint16_t node) {
    get_report(node).replication.term = view_.get_group(NodeId{node}).term;
    return get_report(node).replication;
  }

  // `node` has no open scan in the partitions of its group.
  void report_switchable(std::uint16_t node) {
    get_replication(node).switchable_partitions =
        view_.topology.list_partitions(view_.topology.get_group(NodeId{node}));
  }

  // Every primary of the group of `learner` reports it ready.
  void report_ready(std::uint16_t learner) {
    set_answering(learner, true);
    for (const PartitionId partition :
         view_.topology.list_partitions(view_.topology.get_group(NodeId{learner}))) {
      get_replication(view_.get_primary(partition).value)
          .ready_learners.push_back({partition, get_member(learner)});
      report_switchable(view_.get_primary(partition).value);
    }
  }

  // The witness `node` reports that it needs no former witness of any group.
  void report_backfill(std::uint16_t node) {
    for (GroupId group; group.value < view_.groups.size(); ++group.value) {
      get_replication(node).backfilled_groups.emplace_back(group,
                                                           view_.groups[group.value].witness_term);
    }
  }
  // The absent process `node` answers, and has installed the current view.
  void report_log_state(std::uint16_t node, LogState state) {
    set_answering(node, true);
    get_replication(node).log_state = state;
  }

  [[nodiscard]] PeerReportSet collect_peer_reports(std::uint16_t proposer = 1) const {
    std::vector<PeerState> nodes;
    for (NodeId node; node.value < processes_.size(); ++node.value) {
      const Process& process = processes_[node.value];
      const Member* listed = find_member(view_, node);
      nodes.push_back(
          {.incarnation = process.incarnation,
           .report = process.is_answering ? &process.report : nullptr,
           .is_replaced = listed != nullptr && listed->incarnation != process.incarnation,
           .is_refusing = process.is_refusing && !process.is_answering,
           .had_congested_link = process.report.has_congested_link,
           .was_degraded = is_degraded(process.report)});
    }
    return {view_, {proposer}, std::move(nodes)};
  }

  // Plans and installs the next view. Returns its groups, or "unchanged".
  std::string change_view(std::uint16_t proposer = 1) {
    const std::optional<Proposal> proposal = plan_view(collect_peer_reports(proposer));
    if (!proposal) {
      return "unchanged";
    }
    install_view(proposal->view);
    return format_groups(view_);
  }

  // Resets all reports.
  void install_view(const View& view) {
    view_ = view;
    for (Process& process : processes_) {
      process.report = make_report();
    }
  }

 private:
  struct Process {
    Incarnation incarnation;
    NodeReport report;
    bool is_answering = true;
    bool is_refusing = false;
  };

  [[nodiscard]] NodeReport make_report() const {
    return {.view = view_.number,
            .is_voter = true,
            .has_complete_memory = true,
            .has_complete_disk = true,
            .subscription_term = view_.number};
  }

  View view_;
  std::vector<Process> processes_;
  std::uint64_t last_incarnation_ = 0;
};

}  // namespace tessdb
