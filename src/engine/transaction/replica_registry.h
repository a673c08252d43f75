#pragma once

#include <memory>
#include <span>
#include <vector>

#include "engine/storage/row_memory.h"
#include "engine/transaction/partition_server.h"

namespace tessdb {

// The partitions that one worker stores or has stored, and the servers of its primaries.
class ReplicaRegistry {
 public:
  struct Replica {
    Replica(WorkerEnvironment& environment, PartitionId partition_id,
            std::shared_ptr<RowMemory> memory)
        : partition(partition_id),
          state(environment.random(), environment.settings.retained_result_bytes,
                std::move(memory)),
          scans(environment, partition, state) {}

    PartitionId partition;
    std::uint64_t request_count = 0;  // Since `count_start_time`.
    TimePoint count_start_time;
    PartitionState state;
    ReplicaScans scans;
    std::unique_ptr<PartitionServer> server;  // Null unless this worker is the primary.
  };

  explicit ReplicaRegistry(WorkerEnvironment& environment) : environment_(environment) {}

  // The replica lives as long as the registry.
  Replica& find_or_add_replica(PartitionId partition);
  // Returns nullptr if the worker has never stored `partition`.
  [[nodiscard]] Replica* find_replica(PartitionId partition) const {
    return partition.value < replica_by_partition_.size() ? replica_by_partition_[partition.value]
                                                          : nullptr;
  }
  // Precondition: the worker is the primary of `partition`.
  [[nodiscard]] PartitionServer& get_server(PartitionId partition) const {
    return *find_replica(partition)->server;
  }

  // Both require a replica of `partition`. remove_server returns null if it has no server.
  void add_server(PartitionId partition, PrimaryLog& log);
  std::unique_ptr<PartitionServer> remove_server(PartitionId partition);

  [[nodiscard]] std::span<const std::unique_ptr<Replica>> get_replicas() const { return replicas_; }
  [[nodiscard]] std::span<PartitionServer* const> get_servers() const { return servers_; }
  // Returns the batches of get_servers.
  [[nodiscard]] std::span<RequestBatch* const> get_batches() const { return batches_; }
  [[nodiscard]] RowMemory& get_row_memory() const { return *row_memory_; }

 private:
  WorkerEnvironment& environment_;
  std::shared_ptr<RowMemory> row_memory_ = std::make_shared<RowMemory>();
  std::vector<std::unique_ptr<Replica>> replicas_;
  std::vector<Replica*> replica_by_partition_;
  std::vector<PartitionServer*> servers_;
  std::vector<RequestBatch*> batches_;
};

}  // namespace tessdb
