#pragma once

#include "cluster/placement/placement_leader.h"
#include "protocol/actor.h"

namespace tessdb {

// The load reporting of a control thread: it merges the reports of the node's workers and sends
// them to the leader. On the leader it also runs the balancer.
class LoadMonitor {
 public:
  explicit LoadMonitor(const ActorContext& context);

  void handle_report(const std::optional<View>& view, Endpoint sender, LoadReport report,
                     TimePoint now);
  void handle_cpu_report(NodeId sender, const CpuReport& report);
  // Returns the changes that this node wants the successor of `view` to make.
  std::vector<PlacementChange> plan_changes(const View& view, TimePoint now);

  // Returns the last reports of all workers together.
  [[nodiscard]] LoadReport get_load() const;

 private:
  void update_gauges(const LoadReport& load);
  // Returns the usage since the last call.
  CpuUsage measure_cpu_usage(TimePoint now);
  void send_cpu_report(const View& view, TimePoint now);

  ActorContext context_;
  std::vector<LoadReport> worker_reports_;
  std::vector<ThreadProgress> worker_progress_;
  TimePoint progress_time_;                      // Of `worker_progress_`.
  std::map<NodeId, double> descheduled_shares_;  // From the last CpuReport of each sender.
  CpuShortageDetector shortage_detector_;
  std::vector<Metric*> rate_gauges_;       // Those that the last report has set.
  std::optional<PlacementLeader> leader_;  // Set while this node is the leader.
};

}  // namespace tessdb
