#pragma once

#include "common/errors.h"
#include "common/time.h"

namespace tessdb {

// The [membership] table of the configuration file.
struct MembershipSettings {
  Duration worker_heartbeat_interval = 10ms;
  Duration min_suspicion_timeout = 30ms;
  Duration max_suspicion_timeout = 75ms;
  double suspicion_jitter_factor = 4;
  Duration descheduled_worker_timeout = 200ms;
  Duration busy_worker_timeout = 5s;
  Duration exclusion_timeout = 400ms;
  Duration slow_node_delay = 2ms;
  Duration slow_node_timeout = 3s;
  Duration flap_window = 2s;
  Duration max_readmission_delay = 10s;
  Duration control_heartbeat_interval = 100ms;
  Duration control_timeout = 400ms;
  Duration quorum_timeout = 1s;
  Duration proposal_timeout = 100ms;
  Duration recovery_delay = 2s;
  Duration command_timeout = 20s;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("worker_heartbeat_interval", worker_heartbeat_interval,
          "Longest time between heartbeats of the workers of one group");
    visit("min_suspicion_timeout", min_suspicion_timeout,
          "Lower bound of the silence after which a replica is suspended");
    visit("max_suspicion_timeout", max_suspicion_timeout,
          "Bound up to which jitter raises that timeout; longer gaps are not counted as jitter");
    visit("suspicion_jitter_factor", suspicion_jitter_factor,
          "Suspicion timeout as a multiple of the recent long delays of heartbeats");
    visit("descheduled_worker_timeout", descheduled_worker_timeout,
          "Time for which a control thread may answer for a silent worker that uses no CPU time");
    visit("busy_worker_timeout", busy_worker_timeout,
          "The same for a worker that uses CPU time, such as for one large transaction");
    visit("exclusion_timeout", exclusion_timeout,
          "Silence after which a last replica is replaced, or a replica without witnesses failed");
    visit("slow_node_delay", slow_node_delay,
          "Mean acknowledgement and scheduling delay below which a replica never counts as slow");
    visit("slow_node_timeout", slow_node_timeout, "Time after which a slow replica is suspended");
    visit("flap_window", flap_window,
          "A node that leaves the view this soon after its admission is readmitted with backoff");
    visit("max_readmission_delay", max_readmission_delay,
          "Longest backoff of a flapping node, and the backoff of a slow node");
    visit("control_heartbeat_interval", control_heartbeat_interval,
          "Time between heartbeats to and from the leader");
    visit("control_timeout", control_timeout,
          "Silence after which a control thread counts as unreachable");
    visit("quorum_timeout", quorum_timeout,
          "Time without evidence of a quorum after which a node refuses requests");
    visit("proposal_timeout", proposal_timeout,
          "Time after which the next node in rank takes over a view change");
    visit("recovery_delay", recovery_delay,
          "Time for which cluster recovery waits for nodes that it does not need");
    visit("command_timeout", command_timeout,
          "Time after which a drain, clean stop or declaration fails");
  }

  Status validate() const {
    if (min_suspicion_timeout <= worker_heartbeat_interval) {
      return make_too_short_error("min_suspicion_timeout", min_suspicion_timeout,
                                  "worker_heartbeat_interval", worker_heartbeat_interval);
    }
    if (control_timeout <= 2 * control_heartbeat_interval) {
      return make_too_short_error("control_timeout", control_timeout,
                                  "2 * control_heartbeat_interval", 2 * control_heartbeat_interval);
    }
    if (quorum_timeout <= 2 * control_timeout) {
      return make_too_short_error("quorum_timeout", quorum_timeout, "2 * control_timeout",
                                  2 * control_timeout);
    }
    return {};
  }

 private:
  static Status make_too_short_error(std::string_view key, Duration value,
                                     std::string_view bound_name, Duration bound) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {} ms; expected more than {} ({} ms)",
                      key, value / 1.0ms, bound_name, bound / 1.0ms);
  }
};

}  // namespace tessdb
