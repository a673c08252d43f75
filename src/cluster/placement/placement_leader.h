#pragma once

#include <deque>
#include <map>

#include "cluster/placement/balancer.h"
#include "common/time.h"

namespace tessdb {

// Collects the load reports of all nodes on the leader, and runs the balancer. Not thread-safe.
class PlacementLeader {
 public:
  explicit PlacementLeader(const PlacementSettings& settings) : settings_(settings) {}

  // Ignores partitions of which `sender` is not the primary in `view`.
  void record_report(const View& view, NodeId sender, const LoadReport& report);
  void record_shortage(NodeId sender, CpuShortage shortage) { cpu_shortages_[sender] = shortage; }

  // Returns the changes for the successor of `view`. They change only with the view and once in
  // each load_interval. There are none until every partition has been reported.
  const std::vector<PlacementChange>& plan_changes(const View& view, TimePoint now);

 private:
  // After a cancelled move, neither of its groups starts another one before `retry_time`.
  struct MoveBackoff {
    std::uint32_t cancellation_count = 0;  // Since the group's last completed move.
    TimePoint retry_time;
  };

  void record_ended_moves(const Topology& topology, TimePoint now);

  const PlacementSettings& settings_;
  std::vector<std::deque<PartitionLoad>> samples_;  // Indexed by PartitionId; oldest first.
  std::vector<std::uint64_t> memory_limits_;        // Indexed by NodeId.
  std::vector<PartitionPlacement> placements_;      // Of `planned_view_`.
  std::map<NodeId, CpuShortage> cpu_shortages_;
  std::map<GroupId, MoveBackoff> backoffs_;
  ViewNumber planned_view_;
  TimePoint next_plan_time_ = TimePoint::min();
  std::vector<PlacementChange> changes_;
};

}  // namespace tessdb
