#pragma once

#include <functional>
#include <memory>

#include "cli/cluster_status.h"
#include "client/admin_client.h"

namespace tessdb {

// A cluster's configuration and an administrative connection to its processes.
class ClusterSession {
 public:
  static Result<ClusterSession> open(const std::string& config_path);

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  // Returns kInvalidArgument, naming `option`, unless `number` is the ID of one of get_processes.
  // `lowest_number` is 0 if the arbitrator is acceptable, and 1 otherwise.
  Result<NodeId> parse_node_id(std::string_view option, int number, int lowest_number) const;

  // Returns the processes of the file, as changed by the newest view that fetch_status has seen.
  [[nodiscard]] const std::vector<ProcessConfig>& get_processes() const {
    return client_->get_processes();
  }
  ClusterStatus fetch_status(bool includes_metrics = false);

  // Sends `command`, prints the text of the reply to standard output, and returns its status.
  // The node itself ends the command after `timeout`.
  Status run_command(NodeId node, const AdminCommand& command, Duration timeout);
  // Like run_command. It succeeds as soon as the command has succeeded on one of `nodes`.
  Result<AdminReply> run_request(const std::vector<NodeId>& nodes, AdminRequest request,
                                 Duration timeout);

  // Returns the failure of the connection that ended the last request to `node`, if one did.
  [[nodiscard]] std::optional<LinkFailure> find_link_failure(NodeId node) const {
    return client_->find_link_failure(node);
  }

  // Waits until the process that sent `status` has closed its port and, if it is local, has exited.
  // An unreachable address counts as closed only if the process `has_announced_exit`.
  Status wait_for_exit(const NodeStatus& status, bool has_announced_exit, Duration timeout);
  // Ends the process that sent `status` as SIGTERM does, and waits for its exit.
  Status stop_process(const NodeStatus& status, Duration timeout);

 private:
  ClusterSession(ClusterConfig config, std::unique_ptr<AdminClient> client)
      : config_(std::move(config)), client_(std::move(client)) {}

  ClusterConfig config_;
  std::unique_ptr<AdminClient> client_;
};

// Calls `attempt` until it returns another code than kUnavailable or `timeout` passes, and returns
// its last result. Prints the reason for a long wait to standard error.
Status retry_while_unavailable(Duration timeout, const std::function<Status()>& attempt,
                               Duration interval = 25ms);

}  // namespace tessdb
