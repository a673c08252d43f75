#pragma once

#include <string>
#include <vector>

#include "common/settings/durability.h"
#include "common/settings/membership.h"
#include "common/settings/network.h"
#include "common/settings/placement.h"
#include "common/settings/replication.h"
#include "common/settings/security.h"
#include "common/settings/transaction.h"
#include "common/topology.h"

namespace tessdb {

// A data node or the arbitrator.
struct ProcessConfig {
  NodeId id;
  std::string host;
  std::uint16_t port = 0;          // The control thread's port. Worker w listens on port + 1 + w.
  std::uint16_t metrics_port = 0;  // 0 disables the HTTP endpoints.
  std::string data_directory;
  std::string failure_domain;
  // If they differ from what the [cluster] table implies. The arbitrator has no group, and by
  // default one worker.
  std::optional<std::uint16_t> group;
  std::optional<std::uint16_t> worker_count;
};

// The [cluster] table.
struct ClusterDefaults {
  std::uint16_t replica_count = 2;
  std::uint16_t worker_count = 1;
  std::optional<std::uint16_t>
      partitions_per_worker;  // By default, it depends on the worker count.
};

inline constexpr UniformShape kDefaultShape;

// The validated contents of cluster.toml.
struct ClusterConfig {
  // What the file describes: the first view of a new cluster. A running cluster uses its view's.
  Topology topology = Topology::make_uniform(kDefaultShape);
  std::vector<ProcessConfig> processes;  // In ascending order of ID, so the arbitrator is first.
  ClusterDefaults defaults;
  TransactionSettings transaction;
  ReplicationSettings replication;
  MembershipSettings membership;
  DurabilitySettings durability;
  PlacementSettings placement;
  NetworkSettings network;
  SecuritySettings security;

  // Returns nullptr if the file does not list `id`.
  [[nodiscard]] const ProcessConfig* find_process(NodeId id) const;
  // Precondition: the file lists `id`.
  [[nodiscard]] const ProcessConfig& get_process(NodeId id) const;
  [[nodiscard]] std::uint32_t get_partitions_per_worker() const;
  // Derives `topology` from `processes` and `defaults`, without partitions.
  void assign_groups();

  // Calls visit(table_name, settings) for each settings table.
  template <typename Visitor>
  void visit_settings_tables(Visitor&& visit) {
    visit("transaction", transaction);
    visit("replication", replication);
    visit("membership", membership);
    visit("durability", durability);
    visit("placement", placement);
    visit("network", network);
    visit("security", security);
  }
};

}  // namespace tessdb
