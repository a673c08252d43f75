#pragma once

#include <memory>
#include <vector>

#include "common/time.h"
#include "engine/program/read_set.h"

namespace tessdb {

// For each partition, the highest version that its votes have shown one worker to be committed.
class CommittedVersions {
 public:
  using Snapshot = std::vector<RowVersion>;  // Indexed by PartitionId.

  static RowVersion get_version(const Snapshot& versions, PartitionId partition) {
    return partition.value < versions.size() ? versions[partition.value] : 0;
  }

  void record_version(PartitionId partition, RowVersion version) {
    versions_.resize(std::max<std::size_t>(versions_.size(), partition.value + 1));
    versions_[partition.value] = std::max(versions_[partition.value], version);
  }
  [[nodiscard]] RowVersion get_version(PartitionId partition) const {
    return get_version(versions_, partition);
  }
  // Returns a copy that is at most a millisecond old.
  const std::shared_ptr<const Snapshot>& get_snapshot(TimePoint now) {
    if (!snapshot_ || now >= snapshot_time_ + 1ms) {
      snapshot_ = std::make_shared<const Snapshot>(versions_);
      snapshot_time_ = now;
    }
    return snapshot_;
  }

 private:
  Snapshot versions_;
  std::shared_ptr<const Snapshot> snapshot_;
  TimePoint snapshot_time_;
};

}  // namespace tessdb
