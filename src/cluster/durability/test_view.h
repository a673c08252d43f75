#pragma once

#include "protocol/view.h"

namespace tessdb {

// For tests: returns the first view of `group_count` groups of two nodes, led by node 1. The
// incarnation of each node equals its ID.
inline View make_test_view(std::uint16_t group_count) {
  View view{.cluster_id = {9},
            .number = {1},
            .topology = Topology::make_uniform({.group_count = group_count}),
            .leader = {1}};
  view.groups.resize(group_count, GroupView{.term = view.number});
  view.live_since.resize(view.topology.get_node_count() + 1);
  for (NodeId node{1}; node.value < view.live_since.size(); ++node.value) {
    GroupView& group = view.groups[view.topology.get_group(node).value];
    group.live.push_back({node, {node.value}});
    group.primaries.push_back(node);
  }
  return view;
}

}  // namespace tessdb
