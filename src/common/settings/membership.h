#pragma once

#include <array>

#include "common/errors.h"
#include "common/time.h"

namespace tessdb {

// The longest time between heartbeats of the workers of one ack set.
inline constexpr Duration kWorkerHeartbeatInterval = 10ms;
// The time between heartbeats to and from the leader.
inline constexpr Duration kControlHeartbeatInterval = 100ms;
// The time after which the next node in rank takes over a view change.
inline constexpr Duration kProposalTimeout = 100ms;

// The [membership] table of the configuration file.
struct MembershipSettings {
  Duration min_suspicion_timeout = 30ms;
  Duration descheduled_worker_timeout = 200ms;
  Duration busy_worker_timeout = 5s;
  Duration exclusion_timeout = 400ms;
  Duration slow_node_delay = 2ms;
  Duration slow_node_timeout = 3s;
  std::uint32_t min_packet_loss_permille = 2;
  Duration flap_window = 2s;
  Duration max_readmission_delay = 10s;
  Duration control_timeout = 400ms;
  Duration recovery_delay = 2s;
  Duration command_timeout = 20s;

  // Returns the bound up to which jitter raises the suspicion timeout. Longer gaps are pauses.
  [[nodiscard]] Duration get_max_suspicion_timeout() const { return min_suspicion_timeout * 5 / 2; }
  // Returns the time without evidence of a quorum after which a node refuses requests.
  [[nodiscard]] Duration get_quorum_timeout() const { return control_timeout * 5 / 2; }

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("min_suspicion_timeout", min_suspicion_timeout,
          "Lower bound of the silence after which a replica is suspended");
    visit("descheduled_worker_timeout", descheduled_worker_timeout,
          "Time for which a control thread may answer for a silent worker that uses no CPU time");
    visit("busy_worker_timeout", busy_worker_timeout,
          "The same for a worker that uses CPU time, such as for one large transaction");
    visit("exclusion_timeout", exclusion_timeout,
          "Silence after which a last replica is replaced, or a replica without witnesses failed");
    visit("slow_node_delay", slow_node_delay,
          "Acknowledgement, scheduling or link delay below which a node never counts as slow");
    visit("slow_node_timeout", slow_node_timeout, "Time after which a slow replica is suspended");
    visit("min_packet_loss_permille", min_packet_loss_permille,
          "Share of lost heartbeats below which no node is suspended for it; 1000 suspends none");
    visit("flap_window", flap_window,
          "A node that leaves the view this soon after its admission is readmitted with backoff");
    visit("max_readmission_delay", max_readmission_delay,
          "Longest backoff of a flapping node, and the backoff of a slow node");
    visit("control_timeout", control_timeout,
          "Silence after which a control thread counts as unreachable");
    visit("recovery_delay", recovery_delay,
          "Time for which cluster recovery waits for nodes that it does not need");
    visit("command_timeout", command_timeout,
          "Time after which a drain, clean stop or declaration fails");
  }

  Status validate() const {
    if (min_suspicion_timeout <= kWorkerHeartbeatInterval) {
      return make_too_short_error("min_suspicion_timeout", min_suspicion_timeout,
                                  "the heartbeat interval", kWorkerHeartbeatInterval);
    }
    if (control_timeout <= 2 * kControlHeartbeatInterval) {
      return make_too_short_error("control_timeout", control_timeout, "two heartbeat intervals",
                                  2 * kControlHeartbeatInterval);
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
