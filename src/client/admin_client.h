#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/config.h"
#include "common/time.h"
#include "protocol/actor.h"
#include "protocol/admin_messages.h"
#include "protocol/site_messages.h"
#include "protocol/user_messages.h"

namespace tessdb {

class EventLoop;

// Sends blocking requests to the control threads of single processes. It needs no view or quorum,
// and keeps its connections between calls. Not thread-safe.
//
// A request fails with kUnavailable if the connection is refused or breaks, with kUnauthenticated
// if the handshake is rejected, and with kDeadlineExceeded after `timeout`.
class AdminClient {
 public:
  // Loads the credentials as load_client_credentials does.
  static Result<std::unique_ptr<AdminClient>> create(const ClusterConfig& config);
  static Result<std::unique_ptr<AdminClient>> create(const ClusterConfig& config,
                                                     const std::string& user,
                                                     const std::string& password);
  ~AdminClient();

  // Returns the processes of the configuration file, as the views in get_statuses have changed
  // them.
  [[nodiscard]] const std::vector<ProcessConfig>& get_processes() const { return processes_; }

  // Asks all processes in parallel. The result is indexed by NodeId, with kNotFound for other IDs.
  // A late reply extends `timeout` to twice its delay, and at most fourfold.
  std::vector<Result<NodeStatus>> get_statuses(Duration timeout, bool includes_metrics = false);
  Result<NodeStatus> get_status(NodeId node, Duration timeout, bool includes_metrics = false);

  // If a process at one of `addresses` serves, the processes of its view replace the current ones.
  // Returns true in that case.
  bool switch_to_serving_site(const std::vector<SiteAddress>& addresses, Duration timeout);

  // Returns the failure of the connection that ended the last request to `node`, if one did.
  [[nodiscard]] std::optional<LinkFailure> find_link_failure(NodeId node) const;

  // Sets the `request_id` of `request` and sends it to all `nodes`, of which there is at least one.
  // Returns the first reply of a command that has succeeded, or else the first reply or error. The
  // error of the command itself is AdminReply::status.
  Result<AdminReply> send_command(const std::vector<NodeId>& nodes, AdminRequest request,
                                  Duration timeout);
  // Waits for all `nodes`, and returns their replies in the same order.
  std::vector<Result<SiteReply>> send_site_command(const std::vector<NodeId>& nodes,
                                                   const SiteCommand& command, Duration timeout);
  Result<UserListReply> list_users(NodeId node, const std::string& known_digest, Duration timeout);
  // Sets the `request_id` of `request`.
  Result<AdminReply> change_user(NodeId node, UserChangeRequest request, Duration timeout);

 private:
  AdminClient(std::unique_ptr<EventLoop> loop, std::vector<ProcessConfig> processes);

  [[nodiscard]] Status check_node(NodeId node) const;
  // Waits for all `nodes`, or for the first reply that satisfies `is_sufficient`.
  template <typename Reply, typename Query>
  std::vector<Result<Reply>> query_processes(const std::vector<NodeId>& nodes, const Query& query,
                                             Duration timeout,
                                             bool (*is_sufficient)(const Result<Reply>&) = nullptr);
  // Drops the nodes that `topology` has retired, and adds and returns the unknown ones.
  std::vector<NodeId> adopt_topology(const Topology& topology);

  std::unique_ptr<EventLoop> loop_;
  std::vector<ProcessConfig> processes_;  // In ascending order of ID.
  std::set<NodeId> retired_nodes_;        // They may still run, so they can still be asked.
  std::map<NodeId, LinkFailure> link_failures_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace tessdb
