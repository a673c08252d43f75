#include "protocol/admin_messages.h"

namespace tessdb {

std::string_view to_string(NodeState state) {
  switch (state) {
    case NodeState::kJoining:
      return "joining";
    case NodeState::kSuspended:
      return "suspended";
    case NodeState::kLive:
      return "live";
    case NodeState::kDown:
      break;
  }
  return "down";
}

NodeState get_node_state(const View& view, Member process) {
  if (process.node == kArbitratorId) {
    return process == view.arbitrator ? NodeState::kLive : NodeState::kJoining;
  }
  const GroupView& group = view.get_group(process.node);
  if (contains_member(group.live, process)) {
    return NodeState::kLive;
  }
  return contains_member(group.suspended, process) ? NodeState::kSuspended : NodeState::kJoining;
}

}  // namespace tessdb
