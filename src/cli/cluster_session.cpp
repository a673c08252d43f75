#include "cli/cluster_session.h"

#include <thread>

#include "cli/process.h"
#include "common/errors.h"
#include "config/config_file.h"

namespace tessdb {
namespace {

constexpr Duration kStatusTimeout = 1s;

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
  TESSDB_ASSIGN_OR_RETURN(reply, client_->send_command(node, command, timeout));
  if (!reply.text.empty()) {
    fmt::print("{}\n", reply.text);
  }
  return reply.status;
}

Status ClusterSession::wait_for_exit(const NodeStatus& status, Duration timeout) {
  const NodeId node = status.process.node;
  const bool is_local = std::ranges::any_of(get_processes(), [&](const ProcessConfig& process) {
    return process.id == node && process.host.starts_with("127.");
  });
  return retry_while_unavailable(timeout, [&] {
    const Result<NodeStatus> current = client_->get_status(node, kStatusTimeout);
    const bool is_replaced = current.is_ok() && current->process != status.process;
    const bool has_exited = current.get_code() == ErrorCode::kUnavailable &&
                            !(is_local && is_process_running(status.pid));
    return is_replaced || has_exited
               ? Status()
               : make_error(ErrorCode::kUnavailable, "{} (pid {}) is still running",
                            get_process_name(node), status.pid);
  });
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
