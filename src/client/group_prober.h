#pragma once

#include <functional>

#include "tessdb/client.h"

namespace tessdb {

// Sends probes that control threads answer. Like heartbeats, they wait in the queues of a node's
// link, but not for its workers.
class GroupProber {
 public:
  explicit GroupProber(Client& client) : client_(client) {}

  // Probes the live nodes of `group`, modulo the number of groups, in the next poll.
  // `callback` receives each node that answers.
  void probe_group(GroupId group, std::function<void(NodeId)> callback);

 private:
  Client& client_;
};

}  // namespace tessdb
