#include "cli/cluster_stop.h"

#include <map>
#include <set>

#include "cli/process.h"
#include "io/socket.h"

namespace tessdb {
namespace {

// A firewall also refuses connections. Returns true if `process` would run on this host, and does
// not hold the lock of its data directory.
bool is_stopped_locally(const ProcessConfig& process) {
  const Result<AddressList> addresses = resolve_addresses(process.host);
  return addresses.is_ok() && std::ranges::all_of(*addresses, is_local_address) &&
         !is_data_directory_locked(process.data_directory);
}

constexpr std::string_view kRefusalExplanation =
    "refuses connections: it has already stopped, or is behind a firewall";

class ClusterStopper {
 public:
  ClusterStopper(ClusterSession& session, Duration timeout)
      : session_(session), timeout_(timeout) {}

  // Returns when every acknowledged commit is durable and the members have been told to exit, or if
  // no process of a cluster runs.
  Status request_clean_stop() {
    constexpr Duration kServingTimeout = 10s;
    Status status = retry_while_unavailable(std::min(timeout_, kServingTimeout),
                                            [this] { return attempt_clean_stop(); });
    if (status.get_code() != ErrorCode::kUnavailable) {
      return status;
    }
    return make_error(ErrorCode::kUnavailable,
                      "no data node has confirmed a clean stop ({}), so commits after the durable "
                      "epoch {}; --force stops the remaining processes anyway",
                      status.get_message(),
                      answers_.empty() ? "can be lost unless an earlier stop was clean"
                                       : fmt::format("{} can be lost", durable_epoch_));
  }

  // Stops the processes that have answered and are still running. Returns the first error.
  Status stop_processes() {
    Status result;
    for (const auto& [node, answer] : answers_) {
      const bool is_exiting = is_confirmed_ && answer.state == NodeState::kLive;
      if (!session_.wait_for_exit(answer, is_exiting, 250ms).is_ok()) {
        const Status status = session_.stop_process(answer, timeout_);
        result = result.is_ok() ? status : result;
      }
    }
    return result;
  }

  // Neither silence nor a refusal shows that a process which has never answered has stopped.
  Status check_all_stopped(bool accepts_unreachable_hosts) {
    const ClusterStatus status = session_.fetch_status();
    for (const ProcessConfig& process : session_.get_processes()) {
      const std::optional<LinkFailure> failure = session_.find_link_failure(process.id);
      const bool is_refusing = failure == LinkFailure::kRefused;
      const bool is_unreachable = is_refusing || failure == LinkFailure::kClosed;
      if ((is_unreachable && answers_.contains(process.id)) ||
          (is_refusing && (exiting_nodes_.contains(process.id) || is_stopped_locally(process)))) {
        continue;
      }
      Status error = make_error(ErrorCode::kFailedPrecondition, "{}{} may still be running: {}",
                                is_confirmed_ ? "every acknowledged commit is durable, but " : "",
                                get_process_name(process.id),
                                is_refusing ? fmt::format("its host {}", kRefusalExplanation)
                                            : status.get_reason(process.id));
      if (!is_unreachable || !accepts_unreachable_hosts) {
        return error;
      }
      fmt::print(stderr, "warning: {}\n", error);
    }
    fmt::print("stopped {} processes\n", answers_.size());
    return {};
  }

 private:
  Status attempt_clean_stop() {
    const ClusterStatus status = session_.fetch_status();
    durable_epoch_ = std::max(durable_epoch_, status.get_durable_epoch());
    if (const View* view = status.find_view()) {
      record_exiting_nodes(view->topology);
    }
    std::vector<NodeId> live_nodes;
    for (const NodeStatus* answer : status.list_answers()) {
      const NodeId node = answer->process.node;
      answers_[node] = *answer;
      answers_[node].state = status.get_state(node);
      if (node != kArbitratorId && answers_[node].state == NodeState::kLive) {
        live_nodes.push_back(node);
      }
    }
    if (live_nodes.empty()) {
      return check_no_member_runs(status);
    }
    // Any one node may fail or retire before it can confirm the stop.
    Status result =
        session_.run_request(live_nodes, {.command = StopClusterCommand{}}, timeout_).get_status();
    is_confirmed_ = result.is_ok();
    return result;
  }

  void record_exiting_nodes(const Topology& topology) {
    for (const NodeId node : topology.list_processes()) {
      if (topology.nodes[node.value].stage == NodeStage::kRemoved) {
        exiting_nodes_.insert(node);
      }
    }
  }

  // Any process with a view may hold the only copy of commits that are not durable.
  [[nodiscard]] Status check_no_member_runs(const ClusterStatus& status) const {
    for (const auto& [node, answer] : answers_) {
      if (answer.view) {
        return make_error(ErrorCode::kUnavailable, "no live data node answers{}{}",
                          answer.reason.empty() ? "" : ": ", answer.reason);
      }
    }
    for (const ProcessConfig& process : session_.get_processes()) {
      if (session_.find_link_failure(process.id) != LinkFailure::kRefused) {
        const Status error = status.get_reply(process.id).get_status();
        TESSDB_RETURN_IF_ERROR(error.get_code() == ErrorCode::kDeadlineExceeded
                                   ? Status(ErrorCode::kUnavailable, error.get_message())
                                   : error);
      } else if (!is_stopped_locally(process)) {
        return make_error(ErrorCode::kUnavailable, "{} {}", get_process_name(process.id),
                          kRefusalExplanation);
      }
    }
    return {};
  }

  ClusterSession& session_;
  Duration timeout_;
  std::map<NodeId, NodeStatus> answers_;  // The last one of each process, with its current state.
  std::set<NodeId> exiting_nodes_;        // They have left the cluster, and exit by themselves.
  Epoch durable_epoch_;
  bool is_confirmed_ = false;
};

}  // namespace

Status stop_all_processes(ClusterSession& session, bool is_forced, Duration timeout) {
  ClusterStopper stopper(session, timeout);
  if (Status status = stopper.request_clean_stop(); !status.is_ok()) {
    if (!is_forced || status.get_code() == ErrorCode::kPermissionDenied) {
      return status;
    }
    fmt::print(stderr, "warning: {}\n", status);
  }
  TESSDB_RETURN_IF_ERROR(stopper.stop_processes());
  return stopper.check_all_stopped(is_forced);
}

}  // namespace tessdb
