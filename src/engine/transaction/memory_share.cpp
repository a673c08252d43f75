#include "engine/transaction/memory_share.h"

#include <numeric>

namespace tessdb {

// The server replaces a setting of 0; any other host of a worker has no limit.
MemoryShare::MemoryShare(const ActorContext& context)
    : context_(context),
      node_limit_bytes_(context.config.transaction.memory_limit_bytes != 0
                            ? context.config.transaction.memory_limit_bytes
                            : INT64_MAX / 2),
      reported_bytes_(context.get_worker_count()) {}

void MemoryShare::set_partition_counts(std::size_t own_count, std::size_t node_count) {
  own_partition_count_ = own_count;
  node_partition_count_ = std::max<std::size_t>(node_count, 1);
  update_limit();
}

void MemoryShare::set_used_bytes(std::uint64_t used_bytes) {
  constexpr std::uint64_t kReportsPerLimit = 4096;
  std::uint64_t& reported = reported_bytes_[context_.get_worker_index()];
  if (std::max(reported, used_bytes) - std::min(reported, used_bytes) <=
      node_limit_bytes_ / kReportsPerLimit) [[likely]] {
    return;
  }
  reported = used_bytes;
  for (std::uint32_t index = 0; index < reported_bytes_.size(); ++index) {
    if (index != context_.get_worker_index()) {
      context_.transport.send(get_worker_endpoint(context_.self.node, index),
                              WorkerMemoryUse{used_bytes});
    }
  }
  update_limit();
}

void MemoryShare::handle_message(const Message& message) {
  dispatch_message<WorkerMemoryUse>(message, [&](const WorkerMemoryUse& use) {
    if (const std::size_t index = message.sender.actor_index - kFirstWorkerActor;
        message.sender.node == context_.self.node && index < reported_bytes_.size()) {
      reported_bytes_[index] = use.used_bytes;
      update_limit();
    }
  });
}

void MemoryShare::update_limit() {
  const std::uint64_t own_bytes = reported_bytes_[context_.get_worker_index()];
  const std::uint64_t total_bytes = std::reduce(reported_bytes_.begin(), reported_bytes_.end());
  if (total_bytes <= node_limit_bytes_) {
    limit_bytes_ = own_bytes + static_cast<std::uint64_t>(
                                   static_cast<double>(own_partition_count_) /
                                   node_partition_count_ * (node_limit_bytes_ - total_bytes));
  } else {
    limit_bytes_ = static_cast<std::uint64_t>(static_cast<double>(own_bytes) / total_bytes *
                                              node_limit_bytes_);
  }
}

}  // namespace tessdb
