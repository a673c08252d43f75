#include "cluster/membership/diagnostics.h"

#include <fmt/format.h>

#include <set>

namespace tessdb {
namespace {

// A declaration cannot replace the last disk of a group, and an empty disk does not either.
bool has_process_of_each_group(const PeerReportSet& peer_reports) {
  std::set<GroupId> groups;
  for (const GroupId group : list_offline_groups(peer_reports.get_view())) {
    if (!peer_reports.get_view().groups[group.value].has_ack_set()) {
      groups.insert(group);
    }
  }
  for (const Member process : peer_reports.get_processes()) {
    if (process.node != kArbitratorId && !peer_reports.find_report(process)->has_replaced_disk) {
      groups.insert(peer_reports.get_view().topology.get_group(process.node));
    }
  }
  // The view also has an entry for each retired group.
  const Topology& topology = peer_reports.get_view().topology;
  return std::ranges::all_of(topology.list_groups(), [&](GroupId group) {
    return groups.contains(group) || topology.list_partitions(group).empty();
  });
}

Blocker describe_silent_witnesses(const PeerReportSet& peer_reports) {
  const View& view = peer_reports.get_view();
  for (const Member node : list_live_nodes(view)) {
    const NodeReport* report = peer_reports.find_report(node);
    for (const Member witness : view.get_group(node.node).witnesses) {
      if (report != nullptr && (has_suspicion(*report, witness.node, Fault::kUnreachable) ||
                                has_suspicion(*report, witness.node, Fault::kStopped))) {
        return {fmt::format("node {} cannot reach a witness of its group on all ports", node.node),
                {witness.node},
                /*allows_declaration=*/true};
      }
      if (const NodeReport* own = peer_reports.find_report(witness);
          own != nullptr && own->replication.has_bad_witness_disk) {
        return {
            fmt::format(
                "{} cannot write the witness log of group {}, so commits wait once its memory is "
                "full; repair that disk, or start the group's absent nodes",
                get_process_name(witness.node), view.topology.get_group(node.node)),
            {witness.node}};
      }
    }
  }
  const auto has_answered = [&](Member member) {
    return peer_reports.find_report(member) != nullptr;
  };
  for (const GroupId id : view.topology.list_groups()) {
    const GroupView& group = view.groups[id.value];
    std::vector<NodeId> awaited_nodes;
    for (const Member witness : group.witnesses) {
      if (!peer_reports.has_lost_memory(witness)) {
        awaited_nodes.push_back(witness.node);
      }
    }
    if (!awaited_nodes.empty() && std::ranges::none_of(group.get_ack_set(), has_answered)) {
      return {fmt::format("only the witnesses of group {} may have its last commits", id),
              std::move(awaited_nodes), has_process_of_each_group(peer_reports)};
    }
  }
  return {};
}

// Returns true if `group` has a replica, and all that remain without `declared` are outdated.
bool leaves_outdated_replicas(const View& view, const GroupView& group,
                              const std::vector<Member>& declared) {
  return !group.live.empty() && contains_members(declared, group.live) &&
         group.live.size() < view.topology.list_peers(group.live.front().node).size() + 1;
}

// Returns one line, with a leading line break, for each sealed group of `nodes`.
std::string describe_sealed_groups(const View& view, const std::vector<NodeId>& nodes) {
  std::set<GroupId> groups;
  for (const NodeId node : nodes) {
    if (is_in_sealed_group(view, node)) {
      groups.insert(view.topology.get_group(node));
    }
  }
  std::string text;
  for (const GroupId group : groups) {
    text += fmt::format(
        "\nGroup {} is offline, and only the disks of its nodes have its rows. Do not erase them.",
        group);
  }
  return text;
}

}  // namespace

std::string describe_processes(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), get_process_name);
  return fmt::format("{}", fmt::join(names, ", "));
}

Blocker omit_sealed_nodes(const View& view, Blocker blocker) {
  const auto is_live = [&](NodeId node) {
    return node != kArbitratorId && find_member(view.get_group(node).live, node) != nullptr;
  };
  const auto is_sealed = [&](NodeId node) { return is_in_sealed_group(view, node); };
  std::vector<NodeId> sealed_nodes;
  std::ranges::copy_if(blocker.awaited_nodes, std::back_inserter(sealed_nodes), is_sealed);
  if (!sealed_nodes.empty() && std::ranges::any_of(blocker.awaited_nodes, is_live)) {
    std::erase_if(blocker.awaited_nodes, is_sealed);
    blocker.reason += fmt::format("; without a declaration, it also needs the offline {}",
                                  describe_processes(sealed_nodes));
  }
  return blocker;
}

Blocker describe_missing_quorum(const PeerReportSet& peer_reports) {
  const Responders responders = peer_reports.get_responders();
  Blocker blocker{fmt::format("no quorum of view {} is reachable", peer_reports.get_view().number)};
  blocker.allows_declaration = has_process_of_each_group(peer_reports);
  for (const Member voter : list_unsealed_voters(peer_reports.get_view())) {
    if (responders.contains(voter.node)) {
      continue;
    }
    blocker.awaited_nodes.push_back(voter.node);
    if (peer_reports.get_node(voter.node).report != nullptr) {
      blocker.reason += fmt::format("; node {} restarted without its voter state", voter.node);
    }
  }
  const auto is_running = [&](NodeId node) {
    return peer_reports.get_node(node).report != nullptr;
  };
  const auto has_restarted = [&](Member live) -> bool {
    return responders.unverified[live.node.value];
  };
  // If every voter runs, only an absent process can know a later view: see is_recovery_quorum. The
  // disk of the only live node may be an old copy, so its recovery waits for the absent disks too.
  const std::vector<Member> live_nodes = list_live_nodes(peer_reports.get_view());
  if (std::ranges::all_of(blocker.awaited_nodes, is_running) ||
      (live_nodes.size() == 1 && has_restarted(live_nodes.front()))) {
    for (const NodeId node : peer_reports.get_view().topology.list_members()) {
      if (!is_running(node) && std::ranges::count(blocker.awaited_nodes, node) == 0) {
        blocker.awaited_nodes.push_back(node);
      }
    }
  }
  return omit_sealed_nodes(peer_reports.get_view(), std::move(blocker));
}

Blocker describe_unsynced_votes(const PeerReportSet& peer_reports) {
  std::vector<NodeId> nodes;
  for (const Member voter : list_voters(peer_reports.get_view())) {
    if (const NodeReport* report = peer_reports.get_node(voter.node).report;
        report != nullptr && report->cannot_sync_votes) {
      nodes.push_back(voter.node);
    }
  }
  if (nodes.empty()) {
    return {};
  }
  return {fmt::format("the next view waits for the disk of {}; repair that disk, or start the "
                      "absent processes",
                      describe_processes(nodes)),
          nodes};
}

Blocker describe_unavailable_groups(const PeerReportSet& peer_reports) {
  for (const GroupView& group : peer_reports.get_view().groups) {
    if (peer_reports.get_view().is_discarding_epochs && peer_reports.lacks_working_disk(group)) {
      const NodeId node = group.live.front().node;
      return {fmt::format("the declaration waits for the disk of node {}; repair that disk, or "
                          "start another node of its group with an empty data directory",
                          node),
              {node}};
    }
  }
  if (has_single_counted_disk(peer_reports.get_view()) &&
      peer_reports.get_node(kArbitratorId).report == nullptr) {
    const std::vector<GroupView>& groups = peer_reports.get_view().groups;
    // No offline group returns while the only serving one waits for its witness.
    const auto waiting_group = std::ranges::find_if(groups, [](const GroupView& group) {
      return group.has_ack_set() && group.is_witnessed_by_arbitrator();
    });
    return {
        fmt::format("no epoch becomes durable until the arbitrator or {} with a working disk runs",
                    waiting_group == groups.end()
                        ? "a second data node"
                        : fmt::format("another node of group {}", waiting_group - groups.begin())),
        {kArbitratorId}};
  }
  Blocker blocker;
  std::vector<GroupId> groups;
  for (GroupId group; group.value < peer_reports.get_view().topology.group_count; ++group.value) {
    const std::vector<NodeId> survivors = peer_reports.list_possible_survivors(group);
    const auto is_absent = [&](NodeId node) {
      return peer_reports.get_node(node).report == nullptr;
    };
    if (is_quorum_group(peer_reports.get_view().groups[group.value]) &&
        std::ranges::all_of(survivors, is_absent)) {
      groups.push_back(group);
      blocker.awaited_nodes.insert(blocker.awaited_nodes.end(), survivors.begin(), survivors.end());
    }
  }
  if (!groups.empty()) {
    blocker.reason = fmt::format("no replica of group {} is reachable", fmt::join(groups, ", "));
    blocker.allows_declaration = has_process_of_each_group(peer_reports);
    return blocker;
  }
  return describe_silent_witnesses(peer_reports);
}

Blocker describe_pending_takeovers(const PeerReportSet& peer_reports) {
  const View& view = peer_reports.get_view();
  const auto can_continue = [&](Member member) {
    return peer_reports.find_report(member) != nullptr || peer_reports.awaits_successor(member);
  };
  Blocker blocker;
  std::vector<GroupId> groups;
  for (const GroupId id : view.topology.list_groups()) {
    const GroupView& group = view.groups[id.value];
    if (is_quorum_group(group) && std::ranges::none_of(group.live, can_continue)) {
      groups.push_back(id);
      std::ranges::copy(peer_reports.list_possible_survivors(id),
                        std::back_inserter(blocker.awaited_nodes));
    }
  }
  if (!groups.empty()) {
    blocker.reason = fmt::format(
        "no replica of group {} has restored its disk and fetched the witnesses' log yet",
        fmt::join(groups, ", "));
  }
  return blocker;
}

std::string describe_return(const View& view, NodeId node, const NodeReport& report) {
  const WorkerReport& replication = report.replication;
  const PartitionId holder = view.get_group(node).seal.value().partitions.front().holder;
  if (replication.is_at_seal) {
    return report.has_bad_disk ? "the group is offline, and this node's disk does not work"
                               : "the group returns when this node reaches all others";
  }
  if (replication.log_state == LogState::kRestoring) {
    return "the group is offline while this node restores its disk";
  }
  if (view.get_group(holder).is_offline()) {
    return fmt::format("the group is offline, and so is group {}, which holds the end of its log",
                       view.topology.get_group(holder));
  }
  return replication.log_state <= LogState::kBehind
             ? "the group is offline while this node fetches its log"
             : "the group is offline, and this node's disk ends before the records that other "
               "groups hold; start the node that stopped last";
}

std::vector<NodeId> list_nodes_to_declare(const NodeStatus& status,
                                          const std::vector<Member>& running_processes) {
  if (!status.allows_declaration || !status.view) {
    return {};
  }
  std::vector<NodeId> nodes;
  for (const NodeId node : status.view->topology.list_processes()) {
    const Member* listed = find_member(*status.view, node);
    const bool is_awaited = std::ranges::count(status.awaited_nodes, node) > 0;
    if (is_awaited && listed != nullptr && contains_member(running_processes, *listed)) {
      return {};
    }
    // The next step of the recovery would wait for another listed node that does not answer, unless
    // its group is sealed.
    if (is_awaited || (listed != nullptr && find_member(running_processes, node) == nullptr &&
                       !is_in_sealed_group(*status.view, node))) {
      nodes.push_back(node);
    }
  }
  const auto is_named = [&](NodeId node) { return std::ranges::count(nodes, node) > 0; };
  if (std::ranges::none_of(status.awaited_nodes, is_named)) {
    return {};
  }
  // The command needs a receiver: a running data node that it does not name.
  const auto can_receive = [&](Member process) {
    return process.node != kArbitratorId && !is_named(process.node);
  };
  return std::ranges::any_of(running_processes, can_receive) ? nodes : std::vector<NodeId>();
}

bool may_lose_durable_commits(const View& view, const std::vector<Member>& declared) {
  return std::ranges::any_of(view.groups, [&](const GroupView& group) {
    return leaves_outdated_replicas(view, group, declared);
  });
}

std::string describe_declaration(const View& view, const std::vector<Member>& declared) {
  if (declared.empty()) {
    return "The view lists none of these nodes, so nothing changes.";
  }
  std::vector<NodeId> nodes(declared.size());
  std::ranges::transform(declared, nodes.begin(), &Member::node);
  if (std::ranges::none_of(nodes,
                           [&](NodeId node) { return find_member(view, node) != nullptr; })) {
    return fmt::format(
        "The cluster recovers without the watermark of {}, and loses the commits above the last "
        "durable epoch that a remaining disk knows.{}",
        describe_processes(nodes), describe_sealed_groups(view, nodes));
  }
  std::string text = fmt::format(
      "The votes of {} no longer count.\n"
      "A later view that only these processes know is lost, with every commit made in it. The "
      "status of the last epochs may become `unknown`; `tessdb outcome` then tells whether a "
      "transaction is present. If any of these processes "
      "still runs, two clusters may serve at once.",
      describe_processes(nodes));
  for (std::size_t index = 0; index < view.groups.size(); ++index) {
    const std::vector<Member> replicas = view.groups[index].get_replicas();
    const auto declared_count = std::ranges::count_if(
        replicas, [&](Member member) { return contains_member(declared, member); });
    if (view.groups[index].is_sealed()) {
      continue;
    }
    if (leaves_outdated_replicas(view, view.groups[index], declared)) {
      text += fmt::format(
          "\nGroup {} loses its live replicas. Another replica takes over if a witness still has "
          "the log. Otherwise all groups recover the latest epoch that the remaining disks "
          "restore, which loses every later commit, durable ones too.",
          index);
    } else if (declared_count > 0 && declared_count == std::ssize(replicas)) {
      text += fmt::format(
          "\nGroup {} loses every replica, so the cluster recovers from disk and loses the commits "
          "above the last durable epoch that a remaining disk knows. If no disk of the group "
          "restores that epoch, restore a backup.",
          index);
    } else if (declared_count > 0) {
      text += fmt::format(
          "\nGroup {} loses {} of {} replicas. If the others have restarted, the cluster recovers "
          "from disk and loses the commits above the last durable epoch that a remaining disk "
          "knows.",
          index, declared_count, replicas.size());
    } else if (const std::vector<Member>& witnesses = view.groups[index].witnesses;
               !witnesses.empty() && contains_members(declared, witnesses)) {
      text += fmt::format(
          "\nGroup {} loses its witness log, so an absent replica can no longer take over. If the "
          "live replicas have restarted, the cluster recovers from disk and loses the commits "
          "above "
          "the last durable epoch that a remaining disk knows.",
          index);
    }
  }
  return text + describe_sealed_groups(view, nodes);
}

}  // namespace tessdb
