#include "testing/sim/operator_client.h"

#include "cluster/node/process_exit.h"
#include "common/errors.h"

namespace tessdb::sim {

// Keeps the reply with the highest request ID of each type.
struct OperatorClient::ReplyReceiver final : Actor {
  explicit ReplyReceiver(Transport& client_transport) : transport(client_transport) {}

  template <typename Reply>
  static void keep_latest(const Message& message, Reply& latest) {
    dispatch_message<Reply>(message, [&](Reply& received) {
      if (received.request_id > latest.request_id) {
        latest = std::move(received);
      }
    });
  }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    keep_latest(message, admin_reply);
    keep_latest(message, node_status);
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  Transport& transport;
  AdminReply admin_reply;
  NodeStatus node_status;
};

OperatorClient::OperatorClient(Simulation& simulation)
    : simulation_(simulation),
      endpoint_(simulation.start_client([](const ActorContext& context, FileSystem&) {
        return std::make_unique<ReplyReceiver>(context.transport);
      })) {}

void OperatorClient::send_command(NodeId node, AdminCommand command) {
  send_request(node, AdminRequest{++last_request_id_, std::move(command)});
}

void OperatorClient::send_exit_signal(NodeId node, bool is_repeated) {
  if (simulation_.is_running(node)) {
    const Endpoint control = get_control_endpoint(node);
    simulation_.inject_message(control, control, make_exit_request(is_repeated));
  }
}

Status OperatorClient::run_command(NodeId node, AdminCommand command, Duration timeout) {
  send_command(node, std::move(command));
  const AdminReply& reply = get_receiver().admin_reply;
  return wait_for_reply(reply.request_id, timeout)
             ? reply.status
             : make_error(ErrorCode::kDeadlineExceeded, "node {} did not answer a command", node);
}

std::optional<NodeStatus> OperatorClient::fetch_status(NodeId node) {
  send_request(node, StatusRequest{++last_request_id_});
  const NodeStatus& status = get_receiver().node_status;
  return wait_for_reply(status.request_id, 10ms) ? std::optional(status) : std::nullopt;
}

template <typename Request>
void OperatorClient::send_request(NodeId node, const Request& request) {
  // Like a command line tool, it uses a new connection for each request.
  get_receiver().transport.close_link(get_control_endpoint(node));
  get_receiver().transport.send(get_control_endpoint(node), request);
}

bool OperatorClient::wait_for_reply(const std::uint64_t& reply_id, Duration timeout) {
  return simulation_.get_scheduler().run_until([&] { return reply_id == last_request_id_; },
                                               timeout);
}

OperatorClient::ReplyReceiver& OperatorClient::get_receiver() {
  return static_cast<ReplyReceiver&>(simulation_.get_actor(endpoint_));
}

}  // namespace tessdb::sim
