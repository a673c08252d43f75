#pragma once

#include <thread>

#include "client/admin_client.h"
#include "gateway/runtime/gateway_state.h"

namespace tessdb::gateway {

// Keeps the gateway's users equal to the cluster's, from its own thread. Each answer of a serving
// node renews their lease.
class UserWatcher {
 public:
  // Waits for at most `timeout` until the users are known. `gateway` must outlive the result.
  static Result<std::unique_ptr<UserWatcher>> start(GatewayState& gateway, Duration timeout);

 private:
  UserWatcher(GatewayState& gateway, std::unique_ptr<AdminClient> client);

  // Waits briefly for a change. After a failure, the next call asks another node.
  Status fetch_users();
  Status fetch_users_from(NodeId node);
  // Returns true if each live node in the view of `node` serves and has `directory_text`.
  bool do_all_live_nodes_agree(NodeId node, const std::string& directory_text);
  void choose_next_node();
  void watch_users(const std::stop_token& stop);

  GatewayState& gateway_;
  std::unique_ptr<AdminClient> client_;
  UserDirectory directory_;
  std::vector<SiteAddress> configured_addresses_;  // Both are of the other site.
  std::vector<SiteAddress> standby_addresses_;
  std::uint32_t node_index_;
  bool waits_for_change_ = false;  // After a failure, the next node answers at once.
  std::jthread thread_;
};

}  // namespace tessdb::gateway
