#include "cluster/replication/mirror_throttle.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr Duration kPressureRepeatInterval = 50ms;
constexpr Duration kPressureTimeout = 500ms;

}  // namespace

void MirrorThrottle::handle_pressure(Member sender, const MirrorPressure& pressure, TimePoint now) {
  if (!pressure.is_full) {
    expiry_times_.erase({pressure.partition, sender});
  } else if (pressure.partition.value < context_.view.topology.get_partition_count()) {
    expiry_times_[{pressure.partition, sender}] = now + kPressureTimeout;
  }
}

void MirrorThrottle::send_pressure(const MirrorPressure& pressure, TimePoint now) {
  const View& view = context_.view;
  if (view.get_group(pressure.partition).is_offline()) {
    return;
  }
  const NodeId primary = view.get_primary(pressure.partition);
  if (primary == context_.actor.self.node) {
    handle_pressure(context_.get_self(), pressure, now);
  } else if (view.active_version >= kVersion6) {
    context_.send_unless_backlogged(primary, pressure);
  }
}

bool MirrorThrottle::update_logs(std::vector<PartitionId> full_logs, TimePoint now) {
  if (full_logs != full_logs_ || now >= repeat_time_) {
    repeat_time_ = now + kPressureRepeatInterval;
    for (const PartitionId partition : full_logs_) {
      if (!std::ranges::binary_search(full_logs, partition)) {
        send_pressure({partition, /*is_full=*/false}, now);
      }
    }
    full_logs_ = std::move(full_logs);
    for (const PartitionId partition : full_logs_) {
      send_pressure({partition, /*is_full=*/true}, now);
    }
  }
  std::erase_if(expiry_times_, [&](const auto& entry) {
    const auto& [partition, sender] = entry.first;
    const GroupView& group = context_.view.get_group(partition);
    return now >= entry.second ||
           !(contains_member(group.live, sender) || contains_member(group.witnesses, sender));
  });
  if (expiry_times_.empty() == refusal_.is_ok()) {
    return false;
  }
  if (expiry_times_.empty()) {
    refusal_ = {};
    return true;
  }
  const auto& [partition, sender] = expiry_times_.begin()->first;
  refusal_counter_.add();
  refusal_ = make_error(ErrorCode::kOverloaded,
                        "the log of partition {} waits for the disk of node {}, and fills half of "
                        "its room in /dev/shm (durability.max_mirror_bytes)",
                        partition, sender.node);
  return true;
}

}  // namespace tessdb
