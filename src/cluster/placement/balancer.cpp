#include "cluster/placement/balancer.h"

#include <algorithm>
#include <limits>
#include <map>

namespace tessdb {
namespace {

// A move for memory must leave this many partition sizes between source and target, so that the
// next measurement does not reverse it.
constexpr double kMemoryMargin = 0.4;
// The shares of the mean worker load by which balancing must improve, and at which it starts.
constexpr double kMinLoadGain = 0.02;
constexpr double kLoadTolerance = 0.10;

class Balancer {
 public:
  Balancer(const Topology& topology, const ClusterLoad& load,
           const std::vector<GroupId>& complete_groups, const PlacementSettings& settings)
      : topology_(topology), load_(load), settings_(settings), groups_(topology.group_count) {
    std::size_t worker_count = 0;
    for (const GroupId id : topology.list_groups()) {
      Group& group = groups_[id.value];
      group.members = topology.list_active_members(id);
      group.is_complete = std::ranges::count(complete_groups, id) > 0;
      for (const NodeId member : group.members) {
        worker_count += topology.get_worker_count(member);
        group.worker_count = std::min(group.worker_count, topology.get_worker_count(member));
        if (const std::uint64_t limit = load.memory_limits[member.value]; limit > 0) {
          group.memory_limit = std::min(group.memory_limit, limit);
        }
      }
    }
    double total_rate = 0;
    for (const PartitionLoad& partition : load.partitions) {
      total_rate += partition.request_rate;
    }
    is_idle_ = total_rate < static_cast<double>(settings.min_worker_rate * worker_count);
    mean_load_ = (is_idle_ ? static_cast<double>(topology.partitions.size()) : total_rate) /
                 static_cast<double>(worker_count);
    for (PartitionId id; id.value < topology.partitions.size(); ++id.value) {
      const PartitionPlacement& placement = topology.partitions[id.value];
      primaries_.push_back(placement.move_target.value_or(placement.preferred_primary));
      add_partition(id, 1);
      if (placement.move_target) {
        count_move(id);
      }
    }
  }

  std::vector<PlacementChange> plan_changes() && {
    // A change of primary would end the scan, which may be a backup.
    if (has_long_scan(load_)) {
      return {};
    }
    empty_retiring_groups();
    while (move_for_memory()) {
    }
    employ_unused_nodes();
    if (settings_.balances_load && !is_idle_ && find_overloaded_worker(kLoadTolerance)) {
      balance_load();
    }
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
    std::uint32_t move_count = 0;
  };

  // Gives `partition` to `primary`, and `other`, if present, to the former primary of `partition`.
  struct Exchange {
    PartitionId partition;
    NodeId primary;
    std::optional<PartitionId> other;
  };

  [[nodiscard]] double get_load(PartitionId partition) const {
    return is_idle_ ? 1 : load_.partitions[partition.value].request_rate;
  }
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

  void add_partition(PartitionId partition, double sign) {
    worker_loads_[get_worker(partition)] += sign * get_load(partition);
    get_group(partition).bytes += sign * get_bytes(partition);
    get_group(partition).weight += sign * get_weight(partition);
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

  NodeId choose_primary(const Group& group, PartitionId partition) {
    return *std::ranges::min_element(
        group.members, {}, [&](NodeId node) { return worker_loads_[get_worker(partition, node)]; });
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

  // Of the partitions that would even out memory, moves the one that evens out load most.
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
        std::ranges::any_of(groups_, is_retiring)) {
      return false;
    }
    std::optional<Exchange> best;
    double best_gain = 0;
    for (const PartitionId partition : list_changeable_partitions()) {
      if (&get_group(partition) != &source || !has_memory_for(target, partition) ||
          !is_memory_uneven(source, source.weight, target, target.weight, get_weight(partition))) {
        continue;
      }
      const NodeId primary = choose_primary(target, partition);
      // The decrease of the sum of the workers' squared loads.
      const double gain = get_load(partition) *
                          (worker_loads_[get_worker(partition)] -
                           worker_loads_[get_worker(partition, primary)] - get_load(partition));
      if (!best || gain > best_gain) {
        best = {partition, primary};
        best_gain = gain;
      }
    }
    if (best) {
      set_primary(best->partition, best->primary);
    }
    return best.has_value();
  }

  // Spreads the primaries of a group that has a new member.
  void employ_unused_nodes() {
    const std::vector<PartitionId> partitions = list_changeable_partitions();
    for (Group& group : groups_) {
      const auto is_unused = [&](NodeId node) { return std::ranges::count(primaries_, node) == 0; };
      if (!std::ranges::any_of(group.members, is_unused)) {
        continue;
      }
      for (const PartitionId partition : partitions) {
        if (&get_group(partition) == &group) {
          const NodeId primary = choose_primary(group, partition);
          if (worker_loads_[get_worker(partition, primary)] + get_load(partition) <
              worker_loads_[get_worker(partition)]) {
            set_primary(partition, primary);
          }
        }
      }
    }
  }

  // No placement gives the busiest worker less than the busiest partition.
  std::optional<Worker> find_overloaded_worker(double tolerance) const {
    const auto& [worker, worker_load] =
        *std::ranges::max_element(worker_loads_, {}, &decltype(worker_loads_)::value_type::second);
    const double max_partition_load =
        std::ranges::max(load_.partitions, {}, &PartitionLoad::request_rate).request_rate;
    const double limit =
        std::max((1 + tolerance) * mean_load_, max_partition_load + kMinLoadGain * mean_load_);
    return worker_load > limit ? std::optional(worker) : std::nullopt;
  }

  // Moves primaries, which copies nothing, until well within the tolerance. Partitions are
  // exchanged between groups only above it, and only while no other move runs.
  void balance_load() {
    const bool is_moving = std::ranges::any_of(groups_, &Group::move_count);
    while (const std::optional<Worker> worker = find_overloaded_worker(kLoadTolerance / 2)) {
      std::optional<Exchange> exchange = find_best_exchange(*worker, /*crosses_groups=*/false);
      if (!exchange && !is_moving && find_overloaded_worker(kLoadTolerance)) {
        exchange = find_best_exchange(*worker, /*crosses_groups=*/true);
      }
      if (!exchange) {
        return;
      }
      set_primary(exchange->partition, exchange->primary);
      if (exchange->other) {
        set_primary(*exchange->other, worker->first);
      }
    }
  }

  std::optional<Exchange> find_best_exchange(Worker worker, bool crosses_groups) {
    std::optional<Exchange> best;
    double best_load = worker_loads_[worker] - kMinLoadGain * mean_load_;
    const auto consider = [&](const Exchange& exchange) {
      if (const double load = predict_highest_load(exchange); load < best_load) {
        best = exchange;
        best_load = load;
      }
    };
    const std::vector<PartitionId> partitions = list_changeable_partitions();
    for (const PartitionId partition : partitions) {
      if (get_worker(partition) != worker) {
        continue;
      }
      for (const NodeId member : get_group(partition).members) {
        consider({partition, member});
      }
      for (const PartitionId other : partitions) {
        if (&get_group(other) == &get_group(partition) ||
            (crosses_groups && can_exchange_groups(partition, other))) {
          consider({partition, primaries_[other.value], other});
        }
      }
    }
    return best;
  }

  // The exchange must not cause a move for memory, which could undo it.
  bool can_exchange_groups(PartitionId partition, PartitionId other) {
    const Group& first = get_group(partition);
    const Group& second = get_group(other);
    const double difference = get_weight(other) - get_weight(partition);
    const double weight = std::min(get_weight(other), get_weight(partition));
    return !second.members.empty() && can_start_moves(first, 2) && can_start_moves(second, 2) &&
           has_memory_for(first, other) && has_memory_for(second, partition) &&
           !is_memory_uneven(first, first.weight + difference, second, second.weight - difference,
                             weight) &&
           !is_memory_uneven(second, second.weight - difference, first, first.weight + difference,
                             weight);
  }

  // Returns the highest load, after `exchange`, of its first worker and of those that gain load.
  double predict_highest_load(const Exchange& exchange) {
    const Worker first = get_worker(exchange.partition);
    std::map<Worker, double> differences;
    const auto add_difference = [&](PartitionId partition, NodeId primary) {
      differences[get_worker(partition)] -= get_load(partition);
      differences[get_worker(partition, primary)] += get_load(partition);
    };
    add_difference(exchange.partition, exchange.primary);
    if (exchange.other) {
      add_difference(*exchange.other, first.first);
    }
    double highest_load = 0;
    for (const auto& [worker, difference] : differences) {
      if (worker == first || difference > 0) {
        highest_load = std::max(highest_load, worker_loads_[worker] + difference);
      }
    }
    return highest_load;
  }

  const Topology& topology_;
  const ClusterLoad& load_;
  const PlacementSettings& settings_;
  std::vector<Group> groups_;      // Indexed by GroupId.
  std::vector<NodeId> primaries_;  // Indexed by PartitionId, as after all moves.
  std::map<Worker, double> worker_loads_;
  bool is_idle_ = false;  // Rates are too low to mean anything, so each partition counts as 1.
  double mean_load_ = 0;
};

}  // namespace

bool has_long_scan(const ClusterLoad& load) {
  return std::ranges::any_of(load.partitions, &PartitionLoad::has_long_scan);
}

std::vector<PlacementChange> plan_placement_changes(const Topology& topology,
                                                    const ClusterLoad& load,
                                                    const std::vector<GroupId>& complete_groups,
                                                    const PlacementSettings& settings) {
  return Balancer(topology, load, complete_groups, settings).plan_changes();
}

Topology predict_final_topology(Topology topology, ClusterLoad load) {
  std::vector<PlacementChange> changes;
  for (PartitionId id; id.value < topology.partitions.size(); ++id.value) {
    load.partitions[id.value] = {.bytes = load.partitions[id.value].bytes};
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
