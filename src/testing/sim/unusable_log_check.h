#pragma once

#include <map>

#include "cluster/replication/messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/cluster_monitor.h"

namespace tessdb::sim {

// ClusterMonitor excuses a replica that reports an unusable log. This check derives the positions
// of the logs from the replication messages, and finds such a report if a running witness has
// received every record that the replica lacks. It covers the first generation of groups without a
// seal, and assumes that no disk has lost data.
class UnusableLogCheck {
 public:
  UnusableLogCheck(Simulation& simulation, ClusterMonitor& monitor)
      : simulation_(simulation), monitor_(monitor) {}

  void observe_frame(const FrameEvent& event);

 private:
  using LogId = std::pair<Member, PartitionId>;

  struct WitnessRange {
    Term witness_term;
    std::optional<Lsn> base_lsn;  // The witness has received every later record.
    Lsn tail_lsn = 0;             // When it last requested a stream.
  };

  [[nodiscard]] Member get_process(NodeId node) const {
    return {node, simulation_.get_incarnation(node)};
  }
  void record_response(const FrameEvent& event, const FetchResponse& response);
  void check_report(Endpoint worker, const WorkerReport& report);

  Simulation& simulation_;
  ClusterMonitor& monitor_;
  std::map<LogId, WitnessRange> witness_ranges_;
  // The term in which a witness that can extend a replica's log has answered it, and since when.
  std::map<LogId, std::pair<Term, TimePoint>> extensible_logs_;
  bool has_overflowed_ = false;
};

}  // namespace tessdb::sim
