#include "protocol/view.h"

#include <algorithm>

#include "common/errors.h"

namespace tessdb {
namespace {

bool is_data_node(const Topology& topology, NodeId node) {
  return node != kArbitratorId && node.value <= topology.get_node_count();
}

bool is_well_formed(const Seal& seal, std::size_t partition_count, const Topology& topology) {
  return seal.state <= SealState::kResumed && seal.partitions.size() == partition_count &&
         std::ranges::all_of(seal.partitions, [&](const PartitionSeal& partition) {
           return std::max(partition.holder, partition.log.partition).value <
                  topology.get_partition_count();
         });
}

bool is_well_formed(const GroupView& group, GroupId group_id, const Topology& topology) {
  const auto is_replica = [&](Member member) {
    return is_data_node(topology, member.node) && topology.get_group(member.node) == group_id;
  };
  const auto is_foreign = [&](Member member) {
    return member.node.value <= topology.get_node_count() && !is_replica(member);
  };
  const auto is_foreign_set = [&](const WitnessSet& set) {
    return std::ranges::all_of(set.members, is_foreign);
  };
  const auto is_in_group = [&](NodeId node) { return is_replica({node}); };
  const auto is_live = [&](NodeId node) { return find_member(group.live, node) != nullptr; };
  const auto is_valid_seal = [&](const Seal& seal) {
    return is_well_formed(seal, group.primaries.size(), topology);
  };
  return std::all_of(group.live.begin(), group.live.end(), is_replica) &&
         contains_members(group.live, group.bad_disks) &&
         std::all_of(group.suspended.begin(), group.suspended.end(), is_replica) &&
         std::ranges::all_of(group.list_witness_sets(), is_foreign_set) &&
         std::ranges::all_of(
             group.former_live_sets,
             [&](const auto& set) { return std::ranges::all_of(set, is_replica); }) &&
         (!group.seal || is_valid_seal(*group.seal)) &&
         std::ranges::all_of(group.earlier_seals, is_valid_seal) &&
         (group.is_sealed()
              ? group.live.empty() && std::ranges::all_of(group.primaries, is_in_group)
              : std::ranges::all_of(group.primaries, is_live));
}

}  // namespace

bool contains_member(const std::vector<Member>& members, Member member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

bool contains_members(const std::vector<Member>& members, const std::vector<Member>& subset) {
  return std::ranges::all_of(subset,
                             [&](Member member) { return contains_member(members, member); });
}

const Member* find_member(const std::vector<Member>& members, NodeId node) {
  const auto iterator = std::find_if(members.begin(), members.end(),
                                     [&](const Member& member) { return member.node == node; });
  return iterator == members.end() ? nullptr : &*iterator;
}

const Seal* GroupView::find_complete_seal() const {
  if (seal && seal->state != SealState::kSealing) {
    return &*seal;
  }
  return earlier_seals.empty() ? nullptr : &earlier_seals.back();
}

std::vector<Member> GroupView::get_ack_set() const {
  if (is_sealed()) {
    return {};
  }
  std::vector<Member> ack_set = live;
  ack_set.insert(ack_set.end(), witnesses.begin(), witnesses.end());
  return ack_set;
}

std::vector<Member> GroupView::get_replicas() const {
  std::vector<Member> replicas = live;
  replicas.insert(replicas.end(), suspended.begin(), suspended.end());
  return replicas;
}

std::vector<Member> GroupView::list_counted_disks() const {
  std::vector<Member> members = live;
  std::erase_if(members, [&](Member member) { return contains_member(bad_disks, member); });
  return members;
}

std::vector<WitnessSet> GroupView::list_witness_sets() const {
  std::vector<WitnessSet> sets = former_witnesses;
  if (!witnesses.empty()) {
    sets.push_back({witness_term, witnesses});
  }
  return sets;
}

std::vector<Member> GroupView::list_log_holders() const {
  std::vector<Member> holders = witnesses;
  for (const WitnessSet& set : former_witnesses) {
    for (const Member member : set.members) {
      if (!contains_member(holders, member)) {
        holders.push_back(member);
      }
    }
  }
  return holders;
}

Term GroupView::get_suspension_term(Member member) const {
  const auto entry = suspension_terms.find(member);
  return entry == suspension_terms.end() ? Term{} : entry->second;
}

const Member* find_member(const View& view, NodeId node) {
  if (node == kArbitratorId) {
    return &view.arbitrator;
  }
  const GroupView& group = view.get_group(node);
  const Member* live = find_member(group.live, node);
  return live != nullptr ? live : find_member(group.suspended, node);
}

const Member* find_last_replica(const View& view, NodeId node) {
  const Member* listed = find_member(view, node);
  return listed != nullptr ? listed : find_member(view.former_replicas, node);
}

void record_former_replicas(const View& view, View& next) {
  next.former_replicas.clear();
  for (const NodeId node : view.topology.list_members()) {
    if (const Member* replica = find_last_replica(view, node);
        replica != nullptr && next.topology.is_member(node) && find_member(next, node) == nullptr) {
      next.former_replicas.push_back(*replica);
    }
  }
}

bool is_live_process(const View& view, Member process) {
  return process == view.arbitrator || contains_member(view.get_group(process.node).live, process);
}

std::vector<Member> list_live_nodes(const View& view) {
  std::vector<Member> nodes;
  for (const GroupView& group : view.groups) {
    nodes.insert(nodes.end(), group.live.begin(), group.live.end());
  }
  return nodes;
}

bool is_arbitrator_witness(const View& view) {
  return std::ranges::any_of(view.groups, &GroupView::is_witnessed_by_arbitrator);
}

bool can_be_survivor(const View& view, NodeId node) {
  return view.live_since[node.value] != kNeverLive &&
         std::ranges::count(view.lost_nodes, node) == 0;
}

bool is_ack_set_safe(const View& view, const std::vector<Member>& ack_set) {
  const auto is_covered = [&](NodeId node) {
    return find_member(ack_set, node) != nullptr || !can_be_survivor(view, node);
  };
  return std::ranges::any_of(ack_set, [&](Member member) {
    return member.node == kArbitratorId ||
           std::ranges::all_of(view.topology.list_peers(member.node), is_covered);
  });
}

bool are_ack_sets_safe(const View& view) {
  return std::ranges::all_of(view.groups, [&](const GroupView& group) {
    return !group.has_ack_set() || group.is_offline() || is_ack_set_safe(view, group.get_ack_set());
  });
}

bool is_arbitrator_irreplaceable(const View& view) {
  const std::vector<Member> nodes = list_live_nodes(view);
  return is_arbitrator_witness(view) && (nodes.size() == 1 || !is_ack_set_safe(view, nodes));
}

std::vector<GroupId> list_offline_groups(const View& view) {
  std::vector<GroupId> groups;
  for (GroupId group; group.value < view.groups.size(); ++group.value) {
    if (view.groups[group.value].is_offline()) {
      groups.push_back(group);
    }
  }
  return groups;
}

const PartitionSeal* find_complete_seal(const View& view, PartitionId partition) {
  const Seal* seal = view.get_group(partition).find_complete_seal();
  return seal != nullptr ? &seal->partitions[view.topology.get_index_in_group(partition)] : nullptr;
}

bool has_one_unsealed_group(const View& view) {
  return std::ranges::count_if(view.groups, &GroupView::has_ack_set) == 1;
}

Status make_offline_error(const View& view, PartitionId partition) {
  return make_error(ErrorCode::kUnavailable,
                    "group {} is offline; partition {} is unavailable until a node of that group "
                    "returns",
                    view.topology.get_group(partition), partition);
}

bool is_group_complete(const View& view, GroupId group_id) {
  const GroupView& group = view.groups[group_id.value];
  return !group.live.empty() && group.live.size() == view.topology.list_members(group_id).size() &&
         group.witnesses.empty() && group.bad_disks.empty() && !group.is_promoting &&
         std::ranges::none_of(view.groups,
                              [](const GroupView& other) { return other.seal.has_value(); });
}

bool has_single_counted_disk(const View& view) {
  std::size_t disk_count = 0;
  for (const GroupView& group : view.groups) {
    disk_count += group.list_counted_disks().size();
  }
  return disk_count == 1;
}

std::string format_groups(const View& view) {
  std::vector<std::string> words;
  const auto append_members = [&](std::string_view prefix, const std::vector<Member>& members) {
    for (const Member member : members) {
      words.push_back(fmt::format("{}{}", prefix, member.node));
    }
  };
  for (const GroupView& group : view.groups) {
    if (group.is_vacant()) {
      continue;
    }
    if (!words.empty()) {
      words.emplace_back("|");
    }
    if (group.is_offline()) {
      words.emplace_back(group.is_sealed() ? "offline" : "sealing");
    }
    append_members("b", group.bad_disks);
    append_members("", group.list_counted_disks());
    append_members("s", group.suspended);
    append_members("w", group.witnesses);
  }
  return fmt::format("{}", fmt::join(words, " "));
}

bool is_well_formed(const View& view) {
  const Topology& topology = view.topology;
  if (!is_well_formed(topology) || !is_data_node(topology, view.leader) ||
      view.arbitrator.node != kArbitratorId || view.groups.size() != topology.group_count ||
      view.live_since.size() != topology.get_node_count() + 1) {
    return false;
  }
  std::vector<std::size_t> partition_counts(topology.group_count);
  for (const PartitionPlacement& partition : topology.partitions) {
    ++partition_counts[partition.group.value];
  }
  for (std::uint16_t index = 0; index < topology.group_count; ++index) {
    if (view.groups[index].primaries.size() != partition_counts[index] ||
        !is_well_formed(view.groups[index], GroupId{index}, topology)) {
      return false;
    }
  }
  const auto is_node = [&](Member process) { return is_data_node(topology, process.node); };
  return std::ranges::all_of(view.absent_voters, is_node) &&
         std::ranges::all_of(view.drained_processes, is_node) &&
         std::ranges::all_of(view.former_replicas, is_node);
}

Status check_compatibility(const View& view, NodeId self) {
  if (self.value >= view.topology.nodes.size()) {
    return make_error(ErrorCode::kFailedPrecondition, "cluster {:016x} has no node {}",
                      view.cluster_id, self);
  }
  return check_active_version(view.active_version);
}

bool may_have_discarded_log(const View& view, NodeId node) {
  return std::ranges::count(view.excluded_processes, node) > 0 &&
         (node == kArbitratorId || find_member(view.get_group(node).live, node) == nullptr);
}

// All skipped generations have the same restart epoch.
bool may_have_discarded_history(const View& view, std::uint32_t generation) {
  const std::vector<Epoch>& epochs = view.restart_epochs;
  for (std::size_t index = std::max(generation - 1, kMaxDiscardedGenerationCount);
       index < epochs.size(); ++index) {
    if (epochs[index] == epochs[index - kMaxDiscardedGenerationCount]) {
      return true;
    }
  }
  return false;
}

bool is_epoch_lost(const std::vector<Epoch>& restart_epochs, Epoch epoch) {
  return epoch.generation >= 1 && epoch.generation <= restart_epochs.size() &&
         epoch > restart_epochs[epoch.generation - 1];
}

bool is_epoch_forked(const View& view, Epoch epoch) {
  const auto fork = std::ranges::find(view.forks, epoch.generation, &HistoryFork::generation);
  if (fork == view.forks.end() || !fork->bounds || epoch.generation == 0 ||
      epoch.generation >= view.get_generation() || epoch <= fork->bounds->last_common_epoch) {
    return false;
  }
  // A later recovery may have returned to the common history.
  const Epoch kept = view.restart_epochs[epoch.generation - 1];
  return epoch <= kept ||
         (fork->bounds->has_unconfirmed_writes && kept > fork->bounds->last_common_epoch);
}

const HistoryFork* find_open_fork(const View& view) {
  return !view.forks.empty() && view.forks.back().generation == view.get_generation()
             ? &view.forks.back()
             : nullptr;
}

bool have_histories_diverged(const std::vector<ViewNumber>& first,
                             const std::vector<ViewNumber>& second) {
  const auto [first_end, second_end] = std::ranges::mismatch(first, second);
  return first_end != first.end() && second_end != second.end();
}

}  // namespace tessdb
