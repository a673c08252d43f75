#include "cluster/durability/disk_lane_watchdog.h"

#include "cluster/durability/disk_messages.h"

namespace tessdb {

void DiskLaneWatchdog::handle_message(const Message& message) {
  if (message.type == DiskLaneProbe::kType && message.sender.node == context_.self.node) {
    probe_times_.erase(message.sender.lane);
  }
}

bool DiskLaneWatchdog::detect_stall(TimePoint now) {
  const Duration timeout = context_.config.durability.disk_timeout;
  if (now >= next_probe_time_) {
    next_probe_time_ = now + timeout / 8;
    const Lane end_lane =
        kFirstCheckpointLane + get_checkpoint_lane_count(context_.get_worker_count());
    for (Lane lane = kFirstCheckpointLane; lane < end_lane; ++lane) {
      if (probe_times_.try_emplace(lane, now).second) {
        context_.transport.send({context_.self.node, lane}, DiskLaneProbe{});
      }
    }
  }
  return std::ranges::any_of(probe_times_,
                             [&](const auto& entry) { return now - entry.second > timeout; });
}

}  // namespace tessdb
