#include "client/admin_client.h"

#include <map>

#include "client/client_driver.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Collects one Reply from each of several processes.
template <typename Reply>
class ReplyCollector final : public Actor {
 public:
  ReplyCollector(const std::vector<NodeId>& nodes, std::uint64_t request_id, Duration timeout)
      : request_id_(request_id) {
    for (const NodeId node : nodes) {
      unanswered_indexes_[node] = replies_.size();
      replies_.emplace_back(make_error(ErrorCode::kDeadlineExceeded,
                                       "node {} did not answer within {} ms", node, timeout / 1ms));
    }
  }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    dispatch_message<Reply>(message, [&](Reply& reply) {
      if (reply.request_id == request_id_) {
        set_reply(message.sender.node, std::move(reply));
      }
    });
  }

  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint /*now*/) override {
    set_reply(peer.node, make_link_error(failure, fmt::format("node {}: {}", peer.node, reason)));
  }

  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  [[nodiscard]] bool is_complete() const { return unanswered_indexes_.empty(); }
  [[nodiscard]] bool is_unanswered(NodeId node) const { return unanswered_indexes_.contains(node); }
  std::vector<Result<Reply>> take_replies() { return std::move(replies_); }

 private:
  void set_reply(NodeId node, Result<Reply> reply) {
    if (const auto entry = unanswered_indexes_.extract(node)) {
      replies_[entry.mapped()] = std::move(reply);
    }
  }

  std::uint64_t request_id_;
  std::map<NodeId, std::size_t> unanswered_indexes_;
  std::vector<Result<Reply>> replies_;
};

template <typename Reply, typename Query>
std::vector<Result<Reply>> query_processes(EventLoop& loop, const std::vector<NodeId>& nodes,
                                           const Query& query, Duration timeout) {
  // Discards the failures of connections that broke since the previous call.
  ReplyCollector<Reply> idle_collector({}, query.request_id, timeout);
  loop.run_once(idle_collector, 0ns);

  ReplyCollector<Reply> collector(nodes, query.request_id, timeout);
  for (const NodeId node : nodes) {
    loop.send(get_control_endpoint(node), query);
  }
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (Duration elapsed{}; !collector.is_complete() && elapsed < timeout;
       elapsed = std::chrono::steady_clock::now() - start_time) {
    loop.run_once(collector, timeout - elapsed);
  }
  for (const NodeId node : nodes) {
    if (collector.is_unanswered(node)) {
      loop.close_link(get_control_endpoint(node));
    }
  }
  return collector.take_replies();
}

Status check_node(NodeId node, std::size_t process_count) {
  return node.value < process_count
             ? Status()
             : make_error(ErrorCode::kInvalidArgument, "node is {}; expected at most {}", node,
                          process_count - 1);
}

}  // namespace

AdminClient::AdminClient(std::unique_ptr<EventLoop> loop, std::size_t process_count)
    : loop_(std::move(loop)), process_count_(process_count) {}

AdminClient::~AdminClient() = default;

Result<std::unique_ptr<AdminClient>> AdminClient::create(const ClusterConfig& config) {
  TESSDB_ASSIGN_OR_RETURN(loop, create_configured_event_loop(config));
  return std::unique_ptr<AdminClient>(new AdminClient(std::move(loop), config.processes.size()));
}

std::vector<Result<NodeStatus>> AdminClient::get_statuses(Duration timeout, bool includes_metrics) {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < process_count_; ++node.value) {
    nodes.push_back(node);
  }
  return query_processes<NodeStatus>(*loop_, nodes,
                                     StatusRequest{++last_request_id_, includes_metrics}, timeout);
}

Result<NodeStatus> AdminClient::get_status(NodeId node, Duration timeout, bool includes_metrics) {
  TESSDB_RETURN_IF_ERROR(check_node(node, process_count_));
  const StatusRequest request{++last_request_id_, includes_metrics};
  return query_processes<NodeStatus>(*loop_, {node}, request, timeout).front();
}

Result<AdminReply> AdminClient::send_command(NodeId node, const AdminCommand& command,
                                             Duration timeout) {
  TESSDB_RETURN_IF_ERROR(check_node(node, process_count_));
  const AdminRequest request{++last_request_id_, command};
  return query_processes<AdminReply>(*loop_, {node}, request, timeout).front();
}

Result<UserListReply> AdminClient::list_users(NodeId node, const std::string& known_digest,
                                              Duration timeout) {
  TESSDB_RETURN_IF_ERROR(check_node(node, process_count_));
  const UserListRequest request{++last_request_id_, known_digest};
  return query_processes<UserListReply>(*loop_, {node}, request, timeout).front();
}

Result<AdminReply> AdminClient::change_user(NodeId node, UserChangeRequest request,
                                            Duration timeout) {
  TESSDB_RETURN_IF_ERROR(check_node(node, process_count_));
  request.request_id = ++last_request_id_;
  return query_processes<AdminReply>(*loop_, {node}, request, timeout).front();
}

}  // namespace tessdb
