#pragma once

// What the leader learns about load, and what it asks a view to change.

#include <string>
#include <vector>

#include "protocol/frame.h"
#include "protocol/view.h"

namespace tessdb {

struct PartitionLoad {
  static constexpr bool kIsExtensible = true;
  double request_rate = 0;     // Requests and prepares that the primary handles in a second.
  std::uint64_t bytes = 0;     // The memory of one replica.
  bool has_long_scan = false;  // A scan has been open for the whole interval.
};

// Estimated from a sample of the requests.
struct NamedRate {
  std::string name;
  double request_rate = 0;
};

void add_rates(const std::vector<NamedRate>& rates, std::map<std::string, double>& rate_by_name);
// Returns the `count` highest positive rates, in descending order.
std::vector<NamedRate> select_highest_rates(const std::map<std::string, double>& rate_by_name,
                                            std::size_t count);

// Each load_interval, from a worker to its control thread, and from there to the leader.
struct LoadReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 65);
  std::vector<std::pair<PartitionId, PartitionLoad>> partitions;  // Those that the sender serves.
  std::uint64_t memory_limit_bytes = 0;                           // Of the node.
  std::vector<NamedRate> tables;
  std::vector<NamedRate> keys;
};

// Makes `primary` the preferred primary of `partition`. In another group, that starts a move.
struct PlacementChange {
  PartitionId partition;
  NodeId primary;

  friend bool operator==(const PlacementChange&, const PlacementChange&) = default;
};

// The part of a node's report that concerns placement.
struct PlacementReport {
  static constexpr bool kIsExtensible = true;
  // The leader's decision, which only the successor of the report's view may apply.
  std::vector<PlacementChange> changes;
  std::vector<NodePlacement> desired_nodes;  // Of a running `cluster reconfigure`.
  // Incoming partitions that the node's disk restores, and that limit the epochs it reports as
  // closed. Each holds while its source group has the given term and the node's group has `term`.
  std::vector<std::pair<PartitionId, Term>> durable_copies;
  Term term;
  // One of those copies has waited too long for its view. It may delay durable epochs.
  bool has_stalled_copy = false;
  // The report's view is on disk, and has a removed node or only one live node.
  bool has_synced_view = false;

  friend bool operator==(const PlacementReport&, const PlacementReport&) = default;
};

}  // namespace tessdb
