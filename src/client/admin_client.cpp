#include "client/admin_client.h"

#include <map>

#include "client/client_driver.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Limits how far late statuses extend the wait for the others.
constexpr int kMaxStatusTimeoutFactor = 4;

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

  void handle_message(const Message& message, TimePoint now) override {
    dispatch_message<Reply>(message, [&](Reply& reply) {
      if (reply.request_id == request_id_) {
        last_reply_duration_ = now - start_time_;
        set_reply(message.sender.node, std::move(reply));
      }
    });
  }

  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint /*now*/) override {
    if (is_unanswered(peer.node)) {
      link_failures_[peer.node] = failure;
    }
    set_reply(peer.node, make_link_error(failure, fmt::format("node {}: {}", peer.node, reason)));
  }

  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  [[nodiscard]] Duration get_last_reply_duration() const { return last_reply_duration_; }
  [[nodiscard]] bool is_complete() const { return unanswered_indexes_.empty(); }
  [[nodiscard]] bool is_unanswered(NodeId node) const { return unanswered_indexes_.contains(node); }
  [[nodiscard]] const std::vector<Result<Reply>>& get_replies() const { return replies_; }
  [[nodiscard]] const std::map<NodeId, LinkFailure>& get_link_failures() const {
    return link_failures_;
  }
  std::vector<Result<Reply>> take_replies() { return std::move(replies_); }

 private:
  void set_reply(NodeId node, Result<Reply> reply) {
    if (const auto entry = unanswered_indexes_.extract(node)) {
      replies_[entry.mapped()] = std::move(reply);
    }
  }

  std::uint64_t request_id_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  Duration last_reply_duration_{};
  std::map<NodeId, std::size_t> unanswered_indexes_;
  std::vector<Result<Reply>> replies_;
  std::map<NodeId, LinkFailure> link_failures_;
};

bool has_command_succeeded(const Result<AdminReply>& reply) {
  return reply.is_ok() && reply->status.is_ok();
}

}  // namespace

template <typename Reply, typename Query>
std::vector<Result<Reply>> AdminClient::query_processes(
    const std::vector<NodeId>& nodes, const Query& query, Duration timeout,
    bool (*is_sufficient)(const Result<Reply>&)) {
  EventLoop& loop = *loop_;
  // Discards the failures of connections that broke since the previous call.
  ReplyCollector<Reply> idle_collector({}, query.request_id, timeout);
  loop.run_once(idle_collector, 0ns);

  ReplyCollector<Reply> collector(nodes, query.request_id, timeout);
  for (const NodeId node : nodes) {
    loop.send(get_control_endpoint(node), query);
  }
  const TimePoint start_time = std::chrono::steady_clock::now();
  Duration extended_timeout = timeout;
  for (Duration elapsed{}; !collector.is_complete() && elapsed < extended_timeout;
       elapsed = std::chrono::steady_clock::now() - start_time) {
    loop.run_once(collector, extended_timeout - elapsed);
    if constexpr (std::is_same_v<Reply, NodeStatus>) {
      // While processes answer this late, the silence of another one does not show that it is down.
      extended_timeout = std::clamp(2 * collector.get_last_reply_duration(), timeout,
                                    kMaxStatusTimeoutFactor * timeout);
    }
    if (is_sufficient != nullptr && std::ranges::any_of(collector.get_replies(), is_sufficient)) {
      break;
    }
  }
  for (const NodeId node : nodes) {
    link_failures_.erase(node);
    if (collector.is_unanswered(node)) {
      loop.close_link(get_control_endpoint(node));
    }
  }
  link_failures_.insert(collector.get_link_failures().begin(), collector.get_link_failures().end());
  return collector.take_replies();
}

AdminClient::AdminClient(std::unique_ptr<EventLoop> loop, std::vector<ProcessConfig> processes)
    : loop_(std::move(loop)), processes_(std::move(processes)) {}

AdminClient::~AdminClient() = default;

Result<std::unique_ptr<AdminClient>> AdminClient::create(const ClusterConfig& config) {
  TESSDB_ASSIGN_OR_RETURN(credentials, load_client_credentials(config.security));
  return create(config, credentials.user, credentials.password);
}

Result<std::unique_ptr<AdminClient>> AdminClient::create(const ClusterConfig& config,
                                                         const std::string& user,
                                                         const std::string& password) {
  const ClientCredentials credentials{user, password,
                                      get_credential_path(config.security, kCaCertificateFile),
                                      config.security.tls};
  TESSDB_ASSIGN_OR_RETURN(loop, create_configured_event_loop(config, credentials));
  return std::unique_ptr<AdminClient>(new AdminClient(std::move(loop), config.processes));
}

Status AdminClient::check_node(NodeId node) const {
  return std::ranges::count(processes_, node, &ProcessConfig::id) > 0 ||
                 retired_nodes_.contains(node)
             ? Status()
             : make_error(ErrorCode::kInvalidArgument, "the cluster has no node {}", node);
}

std::vector<NodeId> AdminClient::adopt_topology(const Topology& topology) {
  std::erase_if(processes_, [&](const ProcessConfig& process) {
    if (process.id.value < topology.nodes.size() && !topology.has_process(process.id)) {
      retired_nodes_.insert(process.id);
    }
    return retired_nodes_.contains(process.id);
  });
  std::vector<NodeId> nodes = topology.list_processes();
  std::erase_if(nodes, [&](NodeId node) { return check_node(node).is_ok(); });
  for (const NodeId node : nodes) {
    const NodeDescription& description = topology.get_description(node);
    processes_.push_back({node, description.host, description.port});
    loop_->set_address(node, description.host, description.port);
  }
  std::ranges::sort(processes_, {}, &ProcessConfig::id);
  return nodes;
}

std::vector<Result<NodeStatus>> AdminClient::get_statuses(Duration timeout, bool includes_metrics) {
  std::map<NodeId, Result<NodeStatus>> replies;
  const View* newest = nullptr;
  std::vector<NodeId> nodes;
  std::ranges::transform(processes_, std::back_inserter(nodes), &ProcessConfig::id);
  while (!nodes.empty()) {
    const StatusRequest request{++last_request_id_, includes_metrics};
    for (auto node = nodes.begin();
         Result<NodeStatus> & result : query_processes<NodeStatus>(nodes, request, timeout)) {
      const Result<NodeStatus>& reply = replies.emplace(*node++, std::move(result)).first->second;
      if (reply.is_ok() && reply->view && is_well_formed(*reply->view) &&
          (newest == nullptr || reply->view->number > newest->number)) {
        newest = &*reply->view;
      }
    }
    nodes = newest != nullptr ? adopt_topology(newest->topology) : std::vector<NodeId>();
  }
  const std::size_t size = std::max<std::size_t>(
      replies.rbegin()->first.value + 1, newest != nullptr ? newest->topology.nodes.size() : 0);
  std::vector<Result<NodeStatus>> statuses(size, Status(ErrorCode::kNotFound, "no such node"));
  for (const ProcessConfig& process : processes_) {
    statuses[process.id.value] = std::move(replies.at(process.id));
  }
  return statuses;
}

Result<NodeStatus> AdminClient::get_status(NodeId node, Duration timeout, bool includes_metrics) {
  TESSDB_RETURN_IF_ERROR(check_node(node));
  const StatusRequest request{++last_request_id_, includes_metrics};
  return query_processes<NodeStatus>({node}, request, timeout).front();
}

bool AdminClient::switch_to_serving_site(const std::vector<SiteAddress>& addresses,
                                         Duration timeout) {
  std::vector<NodeId> seeds;
  for (NodeId seed = kFirstSeedNodeId; const SiteAddress& address : addresses) {
    loop_->set_address(seed, address.host, address.port);
    seeds.push_back({seed.value++});
  }
  const auto is_serving = [](const Result<NodeStatus>& status) {
    return status.is_ok() && status->is_serving && status->view && is_well_formed(*status->view);
  };
  const std::vector<Result<NodeStatus>> statuses =
      query_processes<NodeStatus>(seeds, StatusRequest{++last_request_id_}, timeout, is_serving);
  const auto serving = std::ranges::find_if(statuses, is_serving);
  if (serving == statuses.end()) {
    return false;
  }
  for (const ProcessConfig& process : std::exchange(processes_, {})) {
    seeds.push_back(process.id);
  }
  for (const NodeId node : seeds) {
    loop_->close_link(get_control_endpoint(node));
  }
  retired_nodes_.clear();
  adopt_topology((*serving)->view.value().topology);
  return true;
}

std::optional<LinkFailure> AdminClient::find_link_failure(NodeId node) const {
  const auto entry = link_failures_.find(node);
  return entry == link_failures_.end() ? std::nullopt : std::optional(entry->second);
}

Result<AdminReply> AdminClient::send_command(const std::vector<NodeId>& nodes, AdminRequest request,
                                             Duration timeout) {
  for (const NodeId node : nodes) {
    TESSDB_RETURN_IF_ERROR(check_node(node));
  }
  request.request_id = ++last_request_id_;
  const std::vector<Result<AdminReply>> replies =
      query_processes<AdminReply>(nodes, request, timeout, has_command_succeeded);
  return *std::ranges::max_element(replies, {}, [](const Result<AdminReply>& reply) {
    return std::pair(has_command_succeeded(reply), reply.is_ok());
  });
}

std::vector<Result<SiteReply>> AdminClient::send_site_command(const std::vector<NodeId>& nodes,
                                                              const SiteCommand& command,
                                                              Duration timeout) {
  return query_processes<SiteReply>(nodes, SiteRequest{++last_request_id_, command}, timeout);
}

Result<UserListReply> AdminClient::list_users(NodeId node, const std::string& known_digest,
                                              Duration timeout) {
  TESSDB_RETURN_IF_ERROR(check_node(node));
  const UserListRequest request{++last_request_id_, known_digest};
  return query_processes<UserListReply>({node}, request, timeout).front();
}

Result<AdminReply> AdminClient::change_user(NodeId node, UserChangeRequest request,
                                            Duration timeout) {
  TESSDB_RETURN_IF_ERROR(check_node(node));
  request.request_id = ++last_request_id_;
  return query_processes<AdminReply>({node}, request, timeout).front();
}

}  // namespace tessdb
