#pragma once

#include <thread>

#include "client/admin_client.h"
#include "gateway/runtime/gateway_state.h"

namespace tessdb::gateway {

// Keeps the gateway's users equal to the cluster's, from its own thread. While no node answers, the
// last known users stay valid.
class UserWatcher {
 public:
  // Waits for at most `timeout` until the users are known. `gateway` must outlive the result.
  static Result<std::unique_ptr<UserWatcher>> start(GatewayState& gateway, Duration timeout);

 private:
  UserWatcher(GatewayState& gateway, std::unique_ptr<AdminClient> client);

  // Waits briefly for a change. After a failure, the next call asks another node.
  Status fetch_users();
  Status fetch_users_from(NodeId node);
  void watch_users(const std::stop_token& stop);

  GatewayState& gateway_;
  std::unique_ptr<AdminClient> client_;
  UserDirectory directory_;
  std::uint32_t node_index_;
  std::jthread thread_;
};

}  // namespace tessdb::gateway
