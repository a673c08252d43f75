#include "cluster/durability/worker_durability.h"

#include "cluster/durability/epoch_messages.h"
#include "cluster/durability/partition_store.h"
#include "protocol/local_messages.h"

namespace tessdb {

WorkerDurability::WorkerDurability(const ActorContext& context) : context_(context) {}

WorkerDurability::~WorkerDurability() = default;

ReplicaStore& WorkerDurability::add_partition(PartitionId partition, ReplicatedState& state) {
  std::unique_ptr<PartitionStore>& store = stores_[partition];
  if (store == nullptr) {
    store = std::make_unique<PartitionStore>(context_, partition, state, encoder_);
  }
  encoder_.set_partition_count(active_stores_.size() + 1);
  return *active_stores_.emplace_back(store.get());
}

void WorkerDurability::remove_partition(PartitionId partition) {
  PartitionStore* store = stores_.at(partition).get();
  store->clear();
  std::erase(active_stores_, store);
  encoder_.set_partition_count(active_stores_.size());
}

void WorkerDurability::handle_message(const Message& message, TimePoint now) {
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
  } else if (message.sender.node == context_.self.node && message.sender.lane >= kLogLane) {
    // Every message from a disk lane starts with its partition.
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
