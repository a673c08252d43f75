#pragma once

#include "engine/transaction/memory_share.h"
#include "engine/transaction/replica_registry.h"

namespace tessdb {

// Applies the memory limit to the replicas of one worker, and frees and compacts their memory.
class WorkerMemoryManager {
 public:
  WorkerMemoryManager(WorkerEnvironment& environment, const ReplicaRegistry& registry)
      : environment_(environment), registry_(registry), memory_share_(environment.context) {}

  // Sets the environment's limits for its view.
  void handle_view_change();
  void handle_message(const Message& message) { memory_share_.handle_message(message); }
  // Precedes the execution of each batch. Returns true if work remains.
  bool poll();

  // Of all replicas, as it counts toward the limit.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t get_limit_bytes() const { return memory_share_.get_limit_bytes(); }

 private:
  void limit_retained_replies(std::uint64_t reply_bytes);

  WorkerEnvironment& environment_;
  const ReplicaRegistry& registry_;
  RowMemory& row_memory_ = registry_.get_row_memory();
  MemoryShare memory_share_;
  std::uint64_t used_bytes_ = 0;
  std::size_t replica_count_ = 1;           // The live nodes of the group.
  std::uint64_t retained_reply_bytes_ = 0;  // Of all replicas, at the last limit_retained_replies.
  TimePoint next_reply_limit_time_ = TimePoint::min();
};

}  // namespace tessdb
