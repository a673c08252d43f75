#pragma once

#include "cluster/durability/data_directory.h"
#include "cluster/durability/disk_messages.h"

namespace tessdb {

// Decides when each partition of a node takes a checkpoint, and how fast. One runs at a time, so
// the disk holds two checkpoints of about one largest partition. With D bytes of data outside the
// largest partition, a checkpoint starts after at most checkpoint_log_bytes + D/8 of log, and all
// partitions finish within another checkpoint_log_bytes + D/4.
class CheckpointScheduler {
 public:
  CheckpointScheduler(const ActorContext& context, const PartitionWorkers& workers)
      : context_(context), workers_(workers) {}

  // Records that `partition` logged something other than epoch records.
  void record_write(PartitionId partition) { states_[partition].has_writes = true; }
  // Records the end of a checkpoint, or of a copy that the scheduler did not request.
  void record_end(PartitionId partition, bool is_written, const DataDirectory& directory,
                  TimePoint now);
  // Sends StartCheckpoint or RequireProgress. It needs no timer, because every epoch polls it.
  void poll(const DataDirectory& directory, TimePoint now);

 private:
  // The point from which a checkpoint replays.
  struct Origin {
    std::uint64_t log_bytes = 0;  // DataDirectory::get_appended_bytes at that point.
    TimePoint time;
  };
  struct PartitionSchedule {
    std::optional<Origin> origin;  // Of the last complete checkpoint; set by the first poll.
    // DataDirectory::get_appended_bytes at the first attempt since that checkpoint.
    std::optional<std::uint64_t> due_log_bytes;
    bool has_writes = false;
    TimePoint retry_time;
  };
  struct RunningCheckpoint {
    PartitionId partition;
    Origin origin;
    double required_fraction = 0;
    bool is_log_delayed = false;
    bool is_urgent = false;
  };

  void start_due_checkpoint(const DataDirectory& directory, TimePoint now);
  void require_progress(RunningCheckpoint& running, const DataDirectory& directory,
                        bool is_log_delayed);

  ActorContext context_;
  const PartitionWorkers& workers_;
  std::map<PartitionId, PartitionSchedule> states_;
  std::optional<RunningCheckpoint> running_;
  Epoch synced_epoch_;
  TimePoint log_delay_end_time_;
};

}  // namespace tessdb
