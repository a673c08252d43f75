#pragma once

#include "cluster/placement/cpu_wait.h"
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
  void handle_wait_report(NodeId sender, const CpuWaitReport& report, TimePoint now) {
    wait_reports_[sender] = {report, now};
  }
  // Returns the changes that this node wants the successor of `view` to make.
  std::vector<PlacementChange> plan_changes(const View& view, TimePoint now);

  // Returns the last reports of all workers together.
  [[nodiscard]] LoadReport get_load() const;
  [[nodiscard]] CpuShortage get_shortage() const {
    return std::max(shortage_detector_.get_shortage(), wait_detector_.get_shortage());
  }

 private:
  void update_gauges(const LoadReport& load);
  // Returns the usage since the last call.
  std::pair<CpuUsage, CpuWaitReport> measure_cpu_usage(TimePoint now);
  // Returns the recent reports of the live peers, or else those of other live nodes.
  [[nodiscard]] std::vector<CpuWaitReport> list_wait_references(const View& view,
                                                                TimePoint now) const;
  void update_wait_shortage(const View& view, CpuWaitReport report, TimePoint now);
  void send_cpu_report(const View& view, TimePoint now);

  ActorContext context_;
  std::vector<LoadReport> worker_reports_;
  std::vector<ThreadProgress> worker_progress_;
  TimePoint progress_time_;                      // Of `worker_progress_`.
  std::map<NodeId, double> descheduled_shares_;  // From the last CpuReport of each sender.
  CpuShortageDetector shortage_detector_;
  std::map<NodeId, std::pair<CpuWaitReport, TimePoint>> wait_reports_;  // The last of each sender.
  CpuWaitDetector wait_detector_;
  std::vector<Metric*> rate_gauges_;       // Those that the last report has set.
  std::optional<PlacementLeader> leader_;  // Set while this node is the leader.
};

}  // namespace tessdb
