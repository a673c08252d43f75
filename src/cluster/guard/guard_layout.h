#pragma once

#include <vector>

#include "common/settings/replication.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// Consecutive groups, whose workers send their requests to the same collectors.
struct GuardSection {
  std::vector<GroupId> groups;
  std::size_t node_count = 0;  // The live nodes of `groups`.
  // Up to two live replicas that are not being promoted. If possible, they are in different groups
  // and failure domains, and one is the leader. The other has primaries.
  std::vector<Member> collectors;
};

// Who probes whom in one view. Sections depend only on the view and on their number.
struct GuardLayout {
  std::vector<GuardSection> sections;
  // There are so few groups that each worker probes them itself, and no section has a collector.
  bool is_direct = true;

  // Returns 0 if `group` has no member.
  [[nodiscard]] std::size_t find_section(GroupId group) const;
};

GuardLayout plan_guard_layout(const View& view, const ReplicationSettings& settings);

// Returns the shortest time between two rounds of a collector, and between two requests for them.
// It spares the collector as far as that adds little latency.
Duration get_collector_interval(std::size_t link_count, const ReplicationSettings& settings);

// Returns true if `group` could commit on another side of a split.
inline bool can_commit(const GroupView& group) {
  return !group.is_offline() && !group.primaries.empty();
}

// Returns the worker of `node` with which the worker of `context` exchanges guard messages.
inline Endpoint get_matching_worker(const ActorContext& context, const View& view, NodeId node) {
  return get_worker_endpoint(node,
                             context.get_worker_index() % view.topology.get_worker_count(node));
}

// Returns the data nodes of each online ack set that shares none with the ack set of `node`.
std::vector<std::vector<NodeId>> list_other_ack_sets(const View& view, NodeId node);

}  // namespace tessdb
