#include "engine/transaction/replica_registry.h"

namespace tessdb {

ReplicaRegistry::Replica& ReplicaRegistry::find_or_add_replica(PartitionId partition) {
  if (find_replica(partition) == nullptr) {
    replica_by_partition_.resize(
        std::max<std::size_t>(replica_by_partition_.size(), partition.value + 1));
    replica_by_partition_[partition.value] =
        replicas_.emplace_back(std::make_unique<Replica>(environment_, partition, row_memory_))
            .get();
  }
  return *find_replica(partition);
}

void ReplicaRegistry::add_server(PartitionId partition, PrimaryLog& log) {
  Replica& replica = *find_replica(partition);
  replica.state.set_cluster_id(environment_.view.cluster_id);
  replica.server =
      std::make_unique<PartitionServer>(environment_, partition, replica.state, log, replica.scans);
  replica.request_count = 0;
  replica.count_start_time = environment_.now;
  servers_.push_back(replica.server.get());
  batches_.push_back(&replica.server->get_batch());
}

std::unique_ptr<PartitionServer> ReplicaRegistry::remove_server(PartitionId partition) {
  std::unique_ptr<PartitionServer> server = std::move(find_replica(partition)->server);
  if (server) {
    std::erase(servers_, server.get());
    std::erase(batches_, &server->get_batch());
  }
  return server;
}

}  // namespace tessdb
