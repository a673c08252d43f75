#include "cluster/durability/worker_durability.h"

#include "cluster/durability/epoch_messages.h"
#include "cluster/durability/partition_store.h"
#include "protocol/local_messages.h"

namespace tessdb {

WorkerDurability::WorkerDurability(const ActorContext& context)
    : context_(context),
      throttled_epoch_count_(
          context.metrics.get_counter("disk_overload_refusals_total",
                                      "Epochs in which a worker refused writes because the disks "
                                      "of its group were overloaded")) {}

WorkerDurability::~WorkerDurability() = default;

ReplicaStore& WorkerDurability::add_partition(PartitionId partition, ReplicatedState& state) {
  std::unique_ptr<PartitionStore>& store = stores_[partition];
  if (store == nullptr) {
    store = std::make_unique<PartitionStore>(context_, partition, state, encoder_);
  }
  if (std::ranges::count(active_stores_, store.get()) == 0) {
    active_stores_.push_back(store.get());
  }
  encoder_.set_partition_count(active_stores_.size());
  return *store;
}

void WorkerDurability::remove_partition(PartitionId partition) {
  PartitionStore* store = stores_.at(partition).get();
  store->clear();
  std::erase(active_stores_, store);
  encoder_.set_partition_count(active_stores_.size());
}

Status WorkerDurability::check_log_backlog(const EpochUpdate& update) {
  std::uint64_t logged_bytes = 0;
  for (const auto& [partition, store] : stores_) {
    logged_bytes += store->get_logged_bytes();
  }
  Status status = throttle_.check_backlog(update, logged_bytes);
  throttled_epoch_count_.add(status.is_ok() ? 0 : 1);
  return status;
}

void WorkerDurability::handle_message(const Message& message, TimePoint now) {
  dispatch_message<SetLogLimit>(message, [&](const auto& limit) { throttle_.set_limit(limit); });
  dispatch_message<InstallView>(message, [&](const InstallView& install) {
    const bool is_counted = !contains_member(install.view.get_group(context_.self.node).bad_disks,
                                             {context_.self.node, context_.incarnation});
    for (PartitionStore* store : active_stores_) {
      store->set_disk_counted(is_counted);
    }
  });
  if (message.type == StopFence::kType) {
    auto echo = Decoder(message.payload).read<StopFence>();
    for (PartitionStore* store : active_stores_) {
      echo.partition_epoch = std::max(echo.partition_epoch, store->get_epoch());
    }
    context_.transport.send(message.sender, echo);
  } else if (message.sender.node == context_.self.node && message.sender.actor_index >= kLogActor) {
    // Every message from a disk actor starts with its partition.
    const auto partition = Decoder(message.payload).read<PartitionId>();
    if (const auto store = stores_.find(partition); store != stores_.end()) {
      store->second->handle_message(message, now);
    }
  }
}

TimePoint WorkerDurability::poll(TimePoint now) {
  encoder_.reset_budget();
  TimePoint next_poll_time = kNever;
  for (PartitionStore* store : active_stores_) {
    next_poll_time = std::min(next_poll_time, store->poll(now));
  }
  return next_poll_time;
}

}  // namespace tessdb
