#include "cluster/placement/balancer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

namespace tessdb {
namespace {

// A move for memory must leave this many partition sizes between source and target, so that the
// next measurement does not reverse it.
constexpr double kMemoryMargin = 0.4;

class Balancer {
 public:
  Balancer(const Topology& topology, const ClusterLoad& load,
           const std::vector<GroupId>& complete_groups, const PlacementSettings& settings)
      : topology_(topology), load_(load), settings_(settings), groups_(topology.group_count) {
    for (const GroupId id : topology.list_groups()) {
      Group& group = groups_[id.value];
      group.members = topology.list_active_members(id);
      group.is_complete = std::ranges::count(complete_groups, id) > 0;
      for (const NodeId member : group.members) {
        group.worker_count = std::min(group.worker_count, topology.get_worker_count(member));
        if (const std::uint64_t limit = load.memory_limits[member.value]; limit > 0) {
          group.memory_limit = std::min(group.memory_limit, limit);
        }
      }
    }
    for (PartitionId id; id.value < topology.partitions.size(); ++id.value) {
      const PartitionPlacement& placement = topology.partitions[id.value];
      primaries_.push_back(placement.move_target.value_or(placement.preferred_primary));
      add_partition(id, 1);
      if (placement.move_target) {
        count_move(id);
      }
    }
    for (const auto& [node, shortage] : load.cpu_shortages) {
      add_shortage(node, shortage);
    }
  }

  std::vector<PlacementChange> plan_changes() && {
    if (load_.are_sizes_steady) {
      empty_retiring_groups();
      while (move_for_memory()) {
      }
    }
    spread_primaries();
    std::vector<PlacementChange> changes;
    for (PartitionId id; id.value < primaries_.size(); ++id.value) {
      const PartitionPlacement& placement = topology_.partitions[id.value];
      if (primaries_[id.value] != placement.move_target.value_or(placement.preferred_primary)) {
        changes.push_back({id, primaries_[id.value]});
      }
    }
    return changes;
  }

 private:
  using Worker = std::pair<NodeId, std::uint32_t>;

  struct Group {
    std::vector<NodeId> members;  // The active ones.
    bool is_complete = false;
    std::uint32_t worker_count = std::numeric_limits<std::uint32_t>::max();
    std::uint64_t memory_limit = std::numeric_limits<std::uint64_t>::max();
    double bytes = 0;
    double weight = 0;
    std::int64_t partition_count = 0;
    std::uint32_t move_count = 0;
  };

  [[nodiscard]] double get_bytes(PartitionId partition) const {
    return static_cast<double>(load_.partitions[partition.value].bytes);
  }
  [[nodiscard]] double get_weight(PartitionId partition) const {
    return get_bytes(partition) + kBasePartitionBytes;
  }
  [[nodiscard]] Worker get_worker(PartitionId partition, NodeId node) const {
    return {node, topology_.get_worker_index(partition, node)};
  }
  [[nodiscard]] Worker get_worker(PartitionId partition) const {
    return get_worker(partition, primaries_[partition.value]);
  }
  Group& get_group(NodeId node) { return groups_[topology_.get_group(node).value]; }
  Group& get_group(PartitionId partition) { return get_group(primaries_[partition.value]); }
  Group& get_owner(PartitionId partition) { return groups_[topology_.get_group(partition).value]; }

  // Returns the partitions that are neither moving nor in an incomplete group.
  std::vector<PartitionId> list_changeable_partitions() {
    std::vector<PartitionId> partitions;
    for (PartitionId id; id.value < primaries_.size(); ++id.value) {
      if (&get_group(id) == &get_owner(id) && get_owner(id).is_complete) {
        partitions.push_back(id);
      }
    }
    return partitions;
  }

  void add_partition(PartitionId partition, int sign) {
    primary_counts_[get_worker(partition)] += sign;
    get_group(partition).partition_count += sign;
    get_group(partition).bytes += sign * get_bytes(partition);
    get_group(partition).weight += sign * get_weight(partition);
  }

  // Counts so many additional primaries that an even spread takes the right share from `node`.
  void add_shortage(NodeId node, CpuShortage shortage) {
    if (!topology_.is_member(node) || get_group(node).members.size() < 2) {
      return;
    }
    const std::uint32_t worker_count = topology_.get_worker_count(node);
    const double partitions_per_worker =
        1.0 * topology_.list_partitions(topology_.get_group(node)).size() / worker_count;
    const double count = partitions_per_worker * static_cast<int>(shortage) / 2 /
                         (get_group(node).members.size() - 1);
    for (std::uint32_t index = 0; index < worker_count; ++index) {
      primary_counts_[{node, index}] += static_cast<int>(std::ceil(count));
    }
  }

  void count_move(PartitionId partition) {
    ++get_owner(partition).move_count;
    ++get_group(partition).move_count;
  }

  void set_primary(PartitionId partition, NodeId primary) {
    add_partition(partition, -1);
    primaries_[partition.value] = primary;
    add_partition(partition, 1);
    if (&get_group(partition) != &get_owner(partition)) {
      count_move(partition);
    }
  }

  [[nodiscard]] bool can_start_moves(const Group& group, std::uint32_t count) const {
    return group.is_complete && group.move_count + count <= settings_.max_moves_per_group;
  }

  // The source keeps a partition until its move ends, so no memory is credited for one.
  [[nodiscard]] bool has_memory_for(const Group& group, PartitionId partition) const {
    return group.bytes + get_bytes(partition) <=
           kMaxMemoryShare * static_cast<double>(group.memory_limit);
  }

  // Returns true if `source`, with the weight `source_weight`, should give `weight` to `target`.
  static bool is_memory_uneven(const Group& source, double source_weight, const Group& target,
                               double target_weight, double weight) {
    const bool is_target_empty = target_weight < kBasePartitionBytes / 2;
    return is_target_empty ? source_weight > weight + kBasePartitionBytes / 2
                           : (target_weight + (1 + kMemoryMargin) * weight) / target.worker_count <
                                 source_weight / source.worker_count;
  }

  // Growth postpones a move, unless the source is nearly full or the partition counts justify it.
  [[nodiscard]] bool is_postponed(const Group& source, const Group& target) const {
    return load_.is_growing &&
           source.bytes <= kMaxMemoryShare * static_cast<double>(source.memory_limit) &&
           target.partition_count > 0 &&
           (target.partition_count + 1) * source.worker_count >=
               source.partition_count * target.worker_count;
  }

  NodeId choose_primary(const Group& group, PartitionId partition) {
    return *std::ranges::min_element(group.members, {}, [&](NodeId node) {
      return primary_counts_[get_worker(partition, node)];
    });
  }

  // Returns by how many primaries the worker of `change.partition` exceeds its next one.
  int count_excess_primaries(PlacementChange change) {
    return primary_counts_[get_worker(change.partition)] -
           primary_counts_[get_worker(change.partition, change.primary)];
  }

  // Returns the active group with the least or most weight for each worker, or nullptr.
  template <typename Predicate>
  Group* find_group_by_weight(double sign, Predicate&& predicate) {
    Group* best = nullptr;
    for (Group& group : groups_) {
      if (!group.members.empty() && predicate(group) &&
          (best == nullptr ||
           sign * group.weight / group.worker_count < sign * best->weight / best->worker_count)) {
        best = &group;
      }
    }
    return best;
  }

  // A partition waits for the emptiest group instead of taking another, so it moves only once.
  void empty_retiring_groups() {
    for (const PartitionId partition : list_changeable_partitions()) {
      Group& owner = get_owner(partition);
      if (!owner.members.empty()) {
        continue;
      }
      const Group* target = find_group_by_weight(
          1, [&](const Group& group) { return has_memory_for(group, partition); });
      if (target != nullptr && can_start_moves(owner, 1) && can_start_moves(*target, 1)) {
        set_primary(partition, choose_primary(*target, partition));
      }
    }
  }

  // Of the partitions that would even out memory, moves the one that evens out the primaries most.
  bool move_for_memory() {
    const auto is_any = [](const Group&) { return true; };
    const auto can_spare_partition = [&](const Group& group) {
      return std::ranges::count_if(primaries_,
                                   [&](NodeId node) { return &get_group(node) == &group; }) > 1;
    };
    Group* const heaviest = find_group_by_weight(-1, can_spare_partition);
    if (heaviest == nullptr) {
      return false;
    }
    Group& source = *heaviest;
    Group& target = *find_group_by_weight(1, is_any);
    const auto is_retiring = [](const Group& group) {
      return group.members.empty() && group.weight >= kBasePartitionBytes / 2;
    };
    if (!can_start_moves(source, 1) || !can_start_moves(target, 1) ||
        is_postponed(source, target) || std::ranges::any_of(groups_, is_retiring)) {
      return false;
    }
    std::optional<PlacementChange> best;
    for (const PartitionId partition : list_changeable_partitions()) {
      if (&get_group(partition) != &source || !has_memory_for(target, partition) ||
          !is_memory_uneven(source, source.weight, target, target.weight, get_weight(partition))) {
        continue;
      }
      const PlacementChange change{partition, choose_primary(target, partition)};
      if (!best || count_excess_primaries(change) > count_excess_primaries(*best)) {
        best = change;
      }
    }
    if (best) {
      set_primary(best->partition, best->primary);
    }
    return best.has_value();
  }

  // Evens out the primaries of each group that has no move, such as one with a new member.
  void spread_primaries() {
    for (const PartitionId partition : list_changeable_partitions()) {
      const Group& group = get_group(partition);
      if (group.members.empty() || group.move_count > 0) {
        continue;
      }
      if (const NodeId primary = choose_primary(group, partition);
          count_excess_primaries({partition, primary}) > 1) {
        set_primary(partition, primary);
      }
    }
  }

  const Topology& topology_;
  const ClusterLoad& load_;
  const PlacementSettings& settings_;
  std::vector<Group> groups_;      // Indexed by GroupId.
  std::vector<NodeId> primaries_;  // Indexed by PartitionId, as after all moves.
  std::map<Worker, int> primary_counts_;
};

}  // namespace

std::vector<PlacementChange> plan_placement_changes(const Topology& topology,
                                                    const ClusterLoad& load,
                                                    const std::vector<GroupId>& complete_groups,
                                                    const PlacementSettings& settings) {
  return Balancer(topology, load, complete_groups, settings).plan_changes();
}

Topology predict_final_topology(Topology topology, const ClusterLoad& load) {
  std::vector<PlacementChange> changes;
  for (PartitionId id; id.value < topology.partitions.size(); ++id.value) {
    if (const std::optional<NodeId> target = topology.partitions[id.value].move_target) {
      changes.push_back({id, *target});
    }
  }
  do {
    for (const PlacementChange& change : changes) {
      topology.assign_partition(change.partition, change.primary);
    }
    changes = plan_placement_changes(topology, load, topology.list_groups(), {});
  } while (!changes.empty());
  return topology;
}

}  // namespace tessdb
