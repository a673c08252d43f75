#include "cluster/durability/disk_actor_watchdog.h"

#include "cluster/durability/disk_messages.h"

namespace tessdb {

void DiskActorWatchdog::handle_message(const Message& message) {
  if (message.type == DiskActorProbe::kType && message.sender.node == context_.self.node) {
    probe_times_.erase(message.sender.actor_index);
  }
}

bool DiskActorWatchdog::detect_stall(TimePoint now) {
  const Duration timeout = context_.config.durability.disk_timeout;
  if (now >= next_probe_time_) {
    next_probe_time_ = now + timeout / 8;
    const ActorIndex end_actor_index =
        kFirstCheckpointActor + get_checkpoint_actor_count(context_.get_worker_count());
    for (ActorIndex actor_index = kFirstCheckpointActor; actor_index < end_actor_index;
         ++actor_index) {
      if (probe_times_.try_emplace(actor_index, now).second) {
        context_.transport.send({context_.self.node, actor_index}, DiskActorProbe{});
      }
    }
  }
  return std::ranges::any_of(probe_times_,
                             [&](const auto& entry) { return now - entry.second > timeout; });
}

}  // namespace tessdb
