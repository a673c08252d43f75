#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/durability/entry_encoder.h"
#include "cluster/durability/log_throttle.h"
#include "cluster/replication/replica_store.h"
#include "engine/partition/replicated_state.h"
#include "protocol/actor.h"

namespace tessdb {

class PartitionStore;

// The durability part of a worker: it connects the worker's partitions to the disk actors. It
// handles the families kDurability and kLocal, and is polled after replication.
class WorkerDurability final : public Actor {
 public:
  explicit WorkerDurability(const ActorContext& context);
  ~WorkerDurability() override;

  // `state` must outlive this object. The result lives as long as this object, and is the same if
  // the partition returns, so that late replies of the disk actors find it.
  ReplicaStore& add_partition(PartitionId partition, ReplicatedState& state);
  // Cancels the partition's disk work and clears its state.
  void remove_partition(PartitionId partition);
  // Call for each update. Returns kOverloaded if writes must wait for the disks of the group.
  Status check_log_backlog(const EpochUpdate& update);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  ActorContext context_;
  EntryEncoder encoder_{context_.config.durability};
  std::map<PartitionId, std::unique_ptr<PartitionStore>> stores_;
  std::vector<PartitionStore*> active_stores_;
  LogThrottle throttle_;
  Metric& throttled_epoch_count_;
};

}  // namespace tessdb
