#include "cli/cluster_status.h"

#include <algorithm>

#include "cluster/membership/diagnostics.h"
#include "common/errors.h"

namespace tessdb {

const Result<NodeStatus>& ClusterStatus::get_reply(NodeId node) const {
  static const Result<NodeStatus> kUnknownNode = Status(ErrorCode::kNotFound, "no such node");
  return node.value < replies_.size() ? replies_[node.value] : kUnknownNode;
}

std::vector<const NodeStatus*> ClusterStatus::list_answers() const {
  std::vector<const NodeStatus*> answers;
  for (const Result<NodeStatus>& reply : replies_) {
    if (reply.is_ok()) {
      answers.push_back(&*reply);
    }
  }
  return answers;
}

const View* ClusterStatus::find_view() const {
  const View* newest = nullptr;
  for (const NodeStatus* answer : list_answers()) {
    if (answer->view && is_well_formed(*answer->view) &&
        (newest == nullptr || answer->view->number > newest->number)) {
      newest = &*answer->view;
    }
  }
  return newest;
}

std::optional<NodeId> ClusterStatus::find_serving_node() const {
  for (NodeId node{1}; node.value < replies_.size(); ++node.value) {
    if (get_state(node) == NodeState::kLive && get_reply(node)->is_serving) {
      return node;
    }
  }
  return std::nullopt;
}

NodeState ClusterStatus::get_state(NodeId node) const {
  const Result<NodeStatus>& reply = get_reply(node);
  const View* view = find_view();
  if (view != nullptr && !view->topology.has_process(node)) {
    return reply.is_ok() ? NodeState::kJoining : NodeState::kDown;
  }
  if (reply.is_ok()) {
    const bool is_outdated = view != nullptr && reply->view && reply->view->number < view->number;
    return is_outdated ? get_node_state(*view, {node, reply->process.incarnation}) : reply->state;
  }
  const bool is_suspended = view != nullptr && node != kArbitratorId &&
                            reply.get_code() == ErrorCode::kDeadlineExceeded &&
                            find_member(view->get_group(node).suspended, node) != nullptr;
  return is_suspended ? NodeState::kSuspended : NodeState::kDown;
}

Epoch ClusterStatus::get_durable_epoch() const {
  Epoch durable_epoch;
  for (const NodeStatus* answer : list_answers()) {
    durable_epoch = std::max(durable_epoch, answer->durable_epoch);
  }
  return durable_epoch;
}

Epoch ClusterStatus::get_protected_epoch() const {
  Epoch protected_epoch;
  for (const NodeStatus* answer : list_answers()) {
    protected_epoch = std::max(protected_epoch, answer->protected_epoch);
  }
  return protected_epoch;
}

Status ClusterStatus::check_serving() const {
  if (const SiteRole role = get_role(); role == SiteRole::kStandby || role == SiteRole::kFenced) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the role of the site is {}; this command needs the primary",
                      to_string(role));
  }
  return find_serving_node() ? Status() : Status(ErrorCode::kUnavailable, "no data node serves");
}

SiteRole ClusterStatus::get_role() const {
  if (std::ranges::any_of(list_answers(), [](const NodeStatus* answer) {
        return answer->view && answer->view->site.role == SiteRole::kFenced;
      })) {
    return SiteRole::kFenced;
  }
  return find_view() != nullptr ? find_view()->site.role : SiteRole::kPrimary;
}

bool ClusterStatus::has_standby() const {
  const View* view = find_view();
  return view != nullptr && view->site.has_standby() && get_role() != SiteRole::kFenced;
}

const NodeStatus* ClusterStatus::find_blocked_process() const {
  const View* view = find_view();
  for (const NodeStatus* answer : list_answers()) {
    // The side of a split that cannot serve waits for the other one, which needs no operator.
    if ((answer->is_blocked || !answer->awaited_nodes.empty()) && view != nullptr && answer->view &&
        answer->view->number == view->number && (answer->is_serving || !find_serving_node())) {
      return answer;
    }
  }
  return nullptr;
}

std::string ClusterStatus::get_reason(NodeId node) const {
  const Result<NodeStatus>& reply = get_reply(node);
  if (!reply.is_ok()) {
    return reply.get_status().get_message();
  }
  return reply->awaited_nodes.empty()
             ? reply->reason
             : reply->reason + "; waiting for " + describe_processes(reply->awaited_nodes);
}

}  // namespace tessdb
