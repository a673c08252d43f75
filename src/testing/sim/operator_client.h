#pragma once

#include <optional>

#include "protocol/admin_messages.h"
#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {

// Sends admin requests from a host of its own, once each.
class OperatorClient {
 public:
  explicit OperatorClient(Simulation& simulation);

  void send_command(NodeId node, AdminCommand command);
  // SIGTERM, which needs no network. A stopped process is ignored.
  void send_exit_signal(NodeId node, bool is_repeated = false);
  // The remaining functions run the scheduler until the reply arrives or a timeout passes.
  Status run_command(NodeId node, AdminCommand command, Duration timeout);
  std::optional<NodeStatus> fetch_status(NodeId node);

 private:
  struct ReplyReceiver;

  template <typename Request>
  void send_request(NodeId node, const Request& request);
  bool wait_for_reply(const std::uint64_t& reply_id, Duration timeout);
  ReplyReceiver& get_receiver();

  Simulation& simulation_;
  Endpoint endpoint_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace tessdb::sim
