#pragma once

#include <string>
#include <vector>

#include "common/settings/durability.h"
#include "common/settings/membership.h"
#include "common/settings/network.h"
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
};

// The validated contents of cluster.toml.
struct ClusterConfig {
  Topology topology;
  std::vector<ProcessConfig> processes;  // Indexed by NodeId; element 0 is the arbitrator.
  TransactionSettings transaction;
  ReplicationSettings replication;
  MembershipSettings membership;
  DurabilitySettings durability;
  NetworkSettings network;
  SecuritySettings security;

  // Calls visit(table_name, settings) for each settings table.
  template <typename Visitor>
  void visit_settings_tables(Visitor&& visit) {
    visit("transaction", transaction);
    visit("replication", replication);
    visit("membership", membership);
    visit("durability", durability);
    visit("network", network);
    visit("security", security);
  }
};

}  // namespace tessdb
