#include "testing/sim/operator_tool.h"

#include "testing/sim/site_adapter.h"

namespace tessdb::sim {
namespace {

struct SiteReplyReceiver final : Actor {
  SiteReplyReceiver(Transport& client_transport, const std::uint64_t& last_request_id,
                    std::map<NodeId, Result<SiteReply>>& last_replies)
      : transport(client_transport), request_id(last_request_id), replies(last_replies) {}

  void handle_message(const Message& message, TimePoint /*now*/) override {
    dispatch_message<SiteReply>(message, [&](const SiteReply& reply) {
      if (reply.request_id == request_id) {
        replies.emplace(message.sender.node, reply);
      }
    });
  }
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint /*now*/) override {
    replies.emplace(peer.node, Status(failure == LinkFailure::kRefused ? ErrorCode::kNotFound
                                                                       : ErrorCode::kUnavailable,
                                      std::string(reason)));
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  Transport& transport;
  const std::uint64_t& request_id;
  std::map<NodeId, Result<SiteReply>>& replies;
};

}  // namespace

OperatorTool::OperatorTool(Simulation& simulation, const Topology& topology)
    : simulation_(simulation) {
  endpoint_ = simulation.start_client([this](const ActorContext& context, FileSystem&) {
    return std::make_unique<SiteReplyReceiver>(context.transport, request_id_, replies_);
  });
  SiteClient::set_topology(topology);
}

Transport& OperatorTool::get_transport() {
  return static_cast<SiteReplyReceiver&>(simulation_.get_actor(endpoint_)).transport;
}

std::vector<Result<SiteReply>> OperatorTool::send_request(const std::vector<NodeId>& nodes,
                                                          const SiteCommand& command,
                                                          Duration timeout) {
  replies_.clear();
  ++request_id_;
  std::vector<NodeId> hosts;
  for (const NodeId node : nodes) {
    hosts.push_back(parse_host_name(get_topology().get_description(node).host));
    if (simulation_.is_running(get_host())) {
      get_transport().close_link(get_control_endpoint(hosts.back()));
      get_transport().send(get_control_endpoint(hosts.back()), SiteRequest{request_id_, command});
    }
  }
  const auto has_reply = [&](NodeId host) { return replies_.contains(host); };
  std::ignore = simulation_.get_scheduler().run_until(
      [&] { return std::ranges::all_of(hosts, has_reply); }, timeout);
  std::vector<Result<SiteReply>> replies;
  replies.reserve(hosts.size());
  for (const NodeId host : hosts) {
    replies.push_back(has_reply(host) ? replies_.at(host)
                                      : Status(ErrorCode::kDeadlineExceeded, "no answer"));
  }
  return replies;
}

}  // namespace tessdb::sim
