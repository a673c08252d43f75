#pragma once

#include <vector>

#include "protocol/actor.h"

namespace tessdb {

// From a worker to the other workers of its node.
struct WorkerMemoryUse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 96);
  std::uint64_t used_bytes = 0;
};

// One worker's part of its node's memory limit: what it uses, plus a part of what all workers
// leave. So a worker with large partitions is full only when the node is. Not thread-safe.
class MemoryShare {
 public:
  explicit MemoryShare(const ActorContext& context);

  // The worker has `own_count` of the node's `node_count` partitions.
  void set_partition_counts(std::size_t own_count, std::size_t node_count);
  // Tells the other workers about a significant change.
  void set_used_bytes(std::uint64_t used_bytes);
  void handle_message(const Message& message);

  [[nodiscard]] std::uint64_t get_limit_bytes() const { return limit_bytes_; }

 private:
  void update_limit();

  ActorContext context_;
  std::uint64_t node_limit_bytes_;
  std::vector<std::uint64_t> reported_bytes_;  // Indexed by worker.
  std::size_t own_partition_count_ = 0;
  std::size_t node_partition_count_ = 1;
  std::uint64_t limit_bytes_ = 0;
};

}  // namespace tessdb
