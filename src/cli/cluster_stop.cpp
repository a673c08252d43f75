#include "cli/cluster_stop.h"

#include <sys/file.h>

#include <filesystem>
#include <map>

#include "common/file_descriptor.h"
#include "io/socket.h"

namespace tessdb {
namespace {

// A firewall also refuses connections. Returns true if `process` would run on this host, and does
// not hold the lock of its data directory.
bool is_stopped_locally(const ProcessConfig& process) {
  if (std::error_code error; !std::filesystem::is_empty(process.data_directory, error) && !error) {
    return flock(open_directory(process.data_directory).get(), LOCK_SH | LOCK_NB) == 0;
  }
  const Result<SocketAddress> address = resolve_address(process.host, process.port);
  return address.is_ok() && address->is_loopback();
}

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
                      "epoch {} can be lost; --force stops the remaining processes anyway",
                      status.get_message(), durable_epoch_);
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

  // Silence does not show that a process has stopped.
  Status check_all_stopped(bool accepts_unreachable_hosts) {
    const ClusterStatus status = session_.fetch_status();
    for (const ProcessConfig& process : session_.get_processes()) {
      const std::optional<LinkFailure> failure = session_.find_link_failure(process.id);
      const bool is_unreachable = failure == LinkFailure::kClosed;
      if (failure == LinkFailure::kRefused || (is_unreachable && answers_.contains(process.id))) {
        continue;
      }
      Status error = make_error(ErrorCode::kFailedPrecondition, "{}{} may still be running: {}",
                                is_confirmed_ ? "every acknowledged commit is durable, but " : "",
                                get_process_name(process.id), status.get_reason(process.id));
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
        return make_error(ErrorCode::kUnavailable,
                          "{} refuses connections: it has already stopped, or is behind a firewall",
                          get_process_name(process.id));
      }
    }
    return {};
  }

  ClusterSession& session_;
  Duration timeout_;
  std::map<NodeId, NodeStatus> answers_;  // The last one of each process, with its current state.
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
