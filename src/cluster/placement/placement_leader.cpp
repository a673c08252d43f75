#include "cluster/placement/placement_leader.h"

#include <algorithm>
#include <cmath>

#include "common/backoff.h"

namespace tessdb {
namespace {

// Sizes must be steady over this many reports.
constexpr std::size_t kSampleCount = 5;

// Nodes report at different times, so their sizes cannot be compared during a bulk load.
constexpr double kMaxSteadyChange = 0.05;
// A load at a constant rate exceeds this for its first 800 load intervals.
constexpr double kMinGrowth = 0.005;

// Returns the relative change of the total size from the oldest samples to the newest.
double compute_growth(const std::vector<std::deque<PartitionLoad>>& partitions) {
  double first_bytes = 0;
  double last_bytes = 0;
  for (const std::deque<PartitionLoad>& samples : partitions) {
    first_bytes += kBasePartitionBytes + static_cast<double>(samples.front().bytes);
    last_bytes += kBasePartitionBytes + static_cast<double>(samples.back().bytes);
  }
  return (last_bytes - first_bytes) / last_bytes;
}

}  // namespace

void PlacementLeader::record_report(const View& view, NodeId sender, const LoadReport& report) {
  samples_.resize(view.topology.get_partition_count());
  memory_limits_.resize(view.topology.nodes.size());
  if (!view.topology.is_member(sender)) {
    return;
  }
  memory_limits_[sender.value] = report.memory_limit_bytes;
  for (const auto& [partition, load] : report.partitions) {
    if (partition.value < samples_.size() && view.get_group(partition).has_ack_set() &&
        view.get_primary(partition) == sender) {
      std::deque<PartitionLoad>& samples = samples_[partition.value];
      samples.push_back(load);
      if (samples.size() > kSampleCount) {
        samples.pop_front();
      }
    }
  }
}

void PlacementLeader::record_ended_moves(const Topology& topology, TimePoint now) {
  constexpr int kMaxBackoffIntervalCount = 16;
  for (PartitionId partition; partition.value < placements_.size(); ++partition.value) {
    const PartitionPlacement& previous = placements_[partition.value];
    if (!previous.move_target || topology.get_target_group(partition)) {
      continue;
    }
    for (const GroupId group : {previous.group, topology.get_group(*previous.move_target)}) {
      MoveBackoff& backoff = backoffs_[group];
      if (topology.get_group(partition) != previous.group) {
        backoff.cancellation_count = 0;
      } else if (now >= backoff.retry_time) {
        backoff.retry_time =
            now + compute_backoff(backoff.cancellation_count++, settings_.load_interval,
                                  kMaxBackoffIntervalCount * settings_.load_interval, 0);
      }
    }
  }
  placements_ = topology.partitions;
}

const std::vector<PlacementChange>& PlacementLeader::plan_changes(const View& view, TimePoint now) {
  if (view.number == planned_view_ && now < next_plan_time_) {
    return changes_;
  }
  planned_view_ = view.number;
  record_ended_moves(view.topology, now);
  const bool is_new_interval = now >= next_plan_time_;
  if (is_new_interval) {
    next_plan_time_ = now + settings_.load_interval;
  }
  changes_.clear();
  if (samples_.empty() || std::ranges::any_of(samples_, &std::deque<PartitionLoad>::empty)) {
    return changes_;
  }
  const double growth = compute_growth(samples_);
  ClusterLoad load{.memory_limits = memory_limits_,
                   .cpu_shortages = cpu_shortages_,
                   .are_sizes_steady = std::abs(growth) <= kMaxSteadyChange,
                   .is_growing = growth > kMinGrowth};
  load.memory_limits.resize(view.topology.nodes.size());
  for (const std::deque<PartitionLoad>& samples : samples_) {
    load.partitions.push_back(samples.back());
  }
  std::vector<GroupId> complete_groups = view.topology.list_groups();
  const auto has_reported = [&](Member member) { return cpu_shortages_.contains(member.node); };
  std::erase_if(complete_groups, [&](GroupId group) {
    return !is_group_complete(view, group) || now < backoffs_[group].retry_time ||
           !std::ranges::all_of(view.groups[group.value].live, has_reported);
  });
  changes_ = plan_placement_changes(view.topology, load, complete_groups, settings_);
  return changes_;
}

}  // namespace tessdb
