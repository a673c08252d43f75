#include "cli/cluster_session.h"

#include <thread>

#include "common/errors.h"
#include "common/process_start_time.h"
#include "config/config_file.h"

namespace tessdb {
namespace {

constexpr Duration kStatusTimeout = 1s;
// For a node's reply that the timeout of a command has passed.
constexpr Duration kReplyTimeout = 2s;

}  // namespace

Result<ClusterSession> ClusterSession::open(const std::string& config_path) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
  return ClusterSession(std::move(config), std::move(client));
}

Result<NodeId> ClusterSession::parse_node_id(std::string_view option, int number,
                                             int lowest_number) const {
  const NodeId node{static_cast<std::uint16_t>(number)};
  if (number < lowest_number || number > UINT16_MAX ||
      std::ranges::count(get_processes(), node, &ProcessConfig::id) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is {}; expected {} to {}, and no retired node", option, number,
                      lowest_number, get_processes().back().id);
  }
  return node;
}

ClusterStatus ClusterSession::fetch_status(bool includes_metrics) {
  return ClusterStatus(client_->get_statuses(kStatusTimeout, includes_metrics));
}

Status ClusterSession::run_command(NodeId node, const AdminCommand& command, Duration timeout) {
  return run_request({node}, {.command = command}, timeout).get_status();
}

Result<AdminReply> ClusterSession::run_request(const std::vector<NodeId>& nodes,
                                               AdminRequest request, Duration timeout) {
  request.timeout = timeout;
  TESSDB_ASSIGN_OR_RETURN(
      reply, client_->send_command(nodes, std::move(request), timeout + kReplyTimeout));
  if (!reply.text.empty()) {
    fmt::print("{}\n", reply.text);
  }
  TESSDB_RETURN_IF_ERROR(reply.status);
  return std::move(reply);
}

Status ClusterSession::wait_for_exit(const NodeStatus& status, bool has_announced_exit,
                                     Duration timeout) {
  const NodeId node = status.process.node;
  return retry_while_unavailable(timeout, [&] {
    const Result<NodeStatus> current = client_->get_status(node, kStatusTimeout);
    const bool is_running_locally =
        status.process_start_time &&
        status.process_start_time == read_process_start_time(std::to_string(status.pid));
    if (current.is_ok() ? current->process == status.process : is_running_locally) {
      return make_error(ErrorCode::kUnavailable, "{} (pid {}) is still running",
                        get_process_name(node), status.pid);
    }
    const std::optional<LinkFailure> failure = find_link_failure(node);
    return current.is_ok() || failure == LinkFailure::kRefused ||
                   (has_announced_exit && failure == LinkFailure::kClosed)
               ? Status()
               : make_error(ErrorCode::kUnavailable, "{} may still be running: {}",
                            get_process_name(node), current.get_status().get_message());
  });
}

Status ClusterSession::stop_process(const NodeStatus& status, Duration timeout) {
  constexpr Duration kUnannouncedExitTimeout = 15s;
  // Every reply announces the exit. There is none if the process is already exiting or unreachable.
  const bool has_replied =
      client_
          ->send_command({status.process.node},
                         {.command = DrainCommand{.is_forced = true}, .timeout = timeout},
                         timeout + kReplyTimeout)
          .is_ok();
  return wait_for_exit(status, has_replied,
                       has_replied ? timeout : std::min(timeout, kUnannouncedExitTimeout));
}

Status retry_while_unavailable(Duration timeout, const std::function<Status()>& attempt,
                               Duration interval) {
  constexpr Duration kReportInterval = 3s;
  const TimePoint start_time = std::chrono::steady_clock::now();
  TimePoint report_time = start_time + kReportInterval;
  while (true) {
    Status status = attempt();
    const TimePoint now = std::chrono::steady_clock::now();
    if (status.get_code() != ErrorCode::kUnavailable || now - start_time >= timeout) {
      return status;
    }
    if (now >= report_time) {
      fmt::print(stderr, "waiting: {}\n", status.get_message());
      report_time = now + kReportInterval;
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace tessdb
