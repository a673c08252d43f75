#include "engine/transaction/scan_fence.h"

#include "engine/transaction/worker_environment.h"

namespace tessdb {

void ScanFence::record_scan(Epoch epoch) {
  constexpr std::size_t kMaxEpochCount = 1024;
  scan_epochs_.insert(epoch);
  if (scan_epochs_.size() > kMaxEpochCount) {
    scan_epochs_.erase(scan_epochs_.begin());
  }
}

void ScanFence::record_partition_epoch(PartitionId partition, Epoch epoch) {
  partition_epochs_.resize(environment_.topology.get_partition_count());
  if (partition.value < partition_epochs_.size()) {
    partition_epochs_[partition.value] = std::max(partition_epochs_[partition.value], epoch);
  }
}

bool ScanFence::has_left(PartitionId partition, Epoch epoch) const {
  return (partition.value < partition_epochs_.size() &&
          partition_epochs_[partition.value] > epoch) ||
         environment_.is_offline(partition);
}

bool ScanFence::have_all_left(Epoch epoch) const {
  for (PartitionId partition; partition.value < environment_.topology.get_partition_count();
       ++partition.value) {
    if (!has_left(partition, epoch)) {
      return false;
    }
  }
  return true;
}

TimePoint ScanFence::request_advance(Epoch epoch, PartitionId sender) {
  constexpr Duration kRepetitionInterval = 20ms;
  if (epoch <= requested_epoch_ && environment_.now < next_request_time_) {
    return next_request_time_;
  }
  requested_epoch_ = epoch;
  for (PartitionId partition; partition.value < environment_.topology.get_partition_count();
       ++partition.value) {
    if (!has_left(partition, epoch)) {
      environment_.context.transport.send(
          environment_.get_primary_endpoint(partition),
          EpochAdvanceRequest{partition, {epoch.generation, epoch.number + 1}, sender},
          Urgency::kImmediate);
    }
  }
  return next_request_time_ = environment_.now + kRepetitionInterval;
}

}  // namespace tessdb
