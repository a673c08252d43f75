#pragma once

#include "cluster/durability/checkpoint_round.h"
#include "cluster/durability/data_directory.h"
#include "cluster/durability/disk_messages.h"
#include "cluster/durability/log_clock.h"

namespace tessdb {

// Decides when each partition of a node takes a checkpoint, how fast, and how much log the node
// accepts if the checkpoints fall behind. One runs at a time. CheckpointRound has the arithmetic.
class CheckpointScheduler {
 public:
  CheckpointScheduler(const ActorContext& context, const PartitionWorkers& workers)
      : context_(context), workers_(workers) {}

  void record_entry(PartitionId partition, const EntryAttributes& attributes);
  void record_progress(const CheckpointProgress& progress, TimePoint now);
  // Records the end of a checkpoint, or of a copy that the scheduler did not request.
  void record_end(PartitionId partition, bool is_written, TimePoint now);
  // The released files count until a checkpoint actor has removed them.
  void record_removal_start() { ++pending_removal_count_; }
  void record_removal_end() { --pending_removal_count_; }
  // While it is false, checkpoints may free no log, or the group does not wait for this disk.
  void set_can_limit_writes(bool can_limit) { can_limit_writes_ = can_limit; }

  // Sends StartCheckpoint or RequireProgress. It needs no timer, because every epoch polls it.
  void poll(const DataDirectory& directory, TimePoint now);
  // Returns the log that the node accepts in each epoch, if checkpoints of the last poll limit it.
  [[nodiscard]] std::optional<std::uint64_t> get_log_allowance() const { return log_allowance_; }

 private:
  // The point from which a checkpoint replays.
  struct Origin {
    std::uint64_t log_bytes = 0;  // LogClock::get_counted_bytes at that point.
    TimePoint time;
    std::uint64_t base_bytes = 0;  // The size of the checkpoint.
  };
  struct PartitionSchedule {
    std::optional<Origin> origin;             // Of the last complete checkpoint; set by a poll.
    std::optional<Origin> superseded_origin;  // Of the previous one, until it is removed.
    // LogClock::get_appended_bytes at the first attempt since the last complete checkpoint.
    std::optional<std::uint64_t> first_attempt_log_bytes;
    std::uint64_t data_bytes = 0;
    int failure_count = 0;  // Of consecutive attempts.
    bool has_writes = false;
    TimePoint retry_time;
  };
  struct RunningCheckpoint {
    PartitionId partition;
    Origin origin;
    double scan_log_bytes = 0;
    double rate_factor = 1;
    double required_fraction = 0;
    std::uint64_t processed_bytes = 0;  // See CheckpointProgress.
    TimePoint progress_time;
    bool is_log_delayed = false;
    bool is_urgent = false;
  };

  [[nodiscard]] bool is_scheduled(const DataDirectory& directory, PartitionId partition) const {
    return directory.is_stored(partition) && workers_.has_worker(partition);
  }
  [[nodiscard]] std::uint64_t count_log_bytes(const Origin& origin) const {
    return clock_.get_counted_bytes() - origin.log_bytes;
  }
  // Also updates the origins from `directory`.
  CheckpointRound make_round(const DataDirectory& directory, TimePoint now);
  [[nodiscard]] bool has_space_for_checkpoint(PartitionId candidate,
                                              const CheckpointRound& round) const;
  void start_due_checkpoint(const DataDirectory& directory, const CheckpointRound& round,
                            TimePoint now);
  void require_progress(RunningCheckpoint& running, const DataDirectory& directory,
                        bool is_log_delayed);
  [[nodiscard]] bool can_limit_writes(const DataDirectory& directory, TimePoint now) const;
  void update_log_allowance(const CheckpointRound& round, bool can_limit);

  ActorContext context_;
  const PartitionWorkers& workers_;
  LogClock clock_{context_.config.durability, context_.get_worker_count()};
  std::map<PartitionId, PartitionSchedule> states_;
  std::optional<RunningCheckpoint> running_;
  std::size_t pending_removal_count_ = 0;
  Epoch synced_epoch_;
  TimePoint log_delay_end_time_;

  bool can_limit_writes_ = false;
  double data_bytes_ = 0;       // Of the last round.
  double tolerated_bytes_ = 0;  // Log beyond the limit that no refusal could have prevented.
  std::optional<std::uint64_t> log_allowance_;
  Metric& limit_gauge_ = context_.metrics.get_gauge(
      "checkpoints_limit_writes", "1 while writes wait for the checkpoints to free disk space");
};

}  // namespace tessdb
