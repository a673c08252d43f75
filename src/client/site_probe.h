#pragma once

#include <functional>

#include "io/event_loop.h"
#include "protocol/view.h"

namespace tessdb {

using EventLoopFactory = std::function<Result<std::unique_ptr<EventLoop>>()>;

struct ProbedCluster {
  View view;
  std::vector<SiteAddress> addresses;  // Those that have sent a view.
};

// Gives `addresses` the IDs from kFirstSeedNodeId on, and returns these.
std::vector<NodeId> add_seed_addresses(EventLoop& loop, const std::vector<SiteAddress>& addresses);

// Returns a cluster other than `known_cluster` that answers at one of `addresses`, if there is one.
// It blocks until all of them have answered or failed, for at most twice `timeout`.
Result<std::optional<ProbedCluster>> find_other_cluster(const EventLoopFactory& create_loop,
                                                        std::vector<SiteAddress> addresses,
                                                        ClusterId known_cluster, Duration timeout);

}  // namespace tessdb
