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
  if (is_live_process(view, process)) {
    return NodeState::kLive;
  }
  return contains_member(view.get_group(process.node).suspended, process) ? NodeState::kSuspended
                                                                          : NodeState::kJoining;
}

}  // namespace tessdb
