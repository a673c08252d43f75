#pragma once

#include <optional>
#include <vector>

#include "protocol/admin_messages.h"

namespace tessdb {

// The state of a cluster, combined from the replies of all its processes.
class ClusterStatus {
 public:
  // `replies` is indexed by NodeId.
  explicit ClusterStatus(std::vector<Result<NodeStatus>> replies) : replies_(std::move(replies)) {}

  [[nodiscard]] const Result<NodeStatus>& get_reply(NodeId node) const;
  // Returns the replies of the processes that answered.
  [[nodiscard]] std::vector<const NodeStatus*> list_answers() const;

  // Returns the newest view that any process has, or null.
  [[nodiscard]] const View* find_view() const;
  // Returns a data node that serves and is live in the newest view.
  [[nodiscard]] std::optional<NodeId> find_serving_node() const;
  // Returns kUnavailable without such a node, or kFailedPrecondition if the site's role has none.
  [[nodiscard]] Status check_serving() const;
  // A process that did not answer is down, unless it timed out and the newest view suspends it.
  [[nodiscard]] NodeState get_state(NodeId node) const;
  [[nodiscard]] Epoch get_durable_epoch() const;
  [[nodiscard]] Epoch get_protected_epoch() const;
  // Returns kFenced as soon as one process knows that.
  [[nodiscard]] SiteRole get_role() const;
  // Returns true if the site is a primary whose standby can be promoted.
  [[nodiscard]] bool has_standby() const;
  // Returns why `node` did not answer or does not serve; may be empty.
  [[nodiscard]] std::string get_reason(NodeId node) const;
  // Returns the reply of a process that has the newest view and knows what blocks it, or null.
  [[nodiscard]] const NodeStatus* find_blocked_process() const;

 private:
  std::vector<Result<NodeStatus>> replies_;
};

}  // namespace tessdb
