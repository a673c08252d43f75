#pragma once

#include <set>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace tessdb {

struct WorkerEnvironment;

// A scan shows the commits up to an epoch, but partitions leave that epoch at different times. So
// no result of a later epoch may reach a client until all have left it: a commit that follows that
// result could otherwise be in the scan. One instance serves all primaries of a worker.
class ScanFence {
 public:
  explicit ScanFence(const WorkerEnvironment& environment) : environment_(environment) {}

  void record_scan(Epoch epoch);
  // Returns true if a recent scan includes `first`, but not `last`.
  [[nodiscard]] bool has_scan_between(Epoch first, Epoch last) const {
    return first < last && scan_epochs_.lower_bound(first) != scan_epochs_.lower_bound(last);
  }

  void record_partition_epoch(PartitionId partition, Epoch epoch);
  // An offline partition counts as having left.
  [[nodiscard]] bool have_all_left(Epoch epoch) const;
  // Asks the partitions that may be in `epoch` to leave it, unless that was done recently. `sender`
  // is a primary of this worker. Returns the time of the next repetition.
  TimePoint request_advance(Epoch epoch, PartitionId sender);

 private:
  [[nodiscard]] bool has_left(PartitionId partition, Epoch epoch) const;

  const WorkerEnvironment& environment_;
  std::set<Epoch> scan_epochs_;
  std::vector<Epoch> partition_epochs_;  // Lower bounds.
  Epoch requested_epoch_;
  TimePoint next_request_time_;
};

}  // namespace tessdb
