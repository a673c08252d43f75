#pragma once

#include <deque>

#include "cluster/durability/checkpoint_scheduler.h"
#include "cluster/durability/disk_messages.h"
#include "cluster/durability/entry_compression.h"
#include "cluster/durability/file_scrubber.h"
#include "cluster/durability/log_rate_meter.h"
#include "cluster/durability/recent_entries.h"

namespace tessdb {

// Runs on kLogActor and owns the node's DataDirectory. It keeps each entry in memory until it is
// synced, so after a disk error it writes the entry again instead of repeating the sync.
class LogActor final : public Actor {
 public:
  LogActor(const ActorContext& context, FileSystem& files);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  struct PendingEntry {
    PartitionId partition;
    std::size_t record_bytes = 0;
    TimePoint arrival_time;
    std::string encoded_entry;
    LogPosition close_position;
  };
  struct PartitionInput {
    Epoch closed_epoch;  // Includes pending entries.
    bool has_unclosed_writes = false;
    BacklogReleaser backlog;
  };
  struct RetainedEntry {
    StoredLogStart reply;
    std::string encoded_entry;  // Empty without records.
  };
  struct SyncedBatch {
    std::uint64_t record_bytes = 0;
    std::uint64_t written_bytes = 0;
    TimePoint start_time;
  };

  void queue_entry(const AppendEntry& request, TimePoint now);
  void release_entry(const PendingEntry& entry);
  void queue_restore(PlanRestore request);
  void answer_worker_requests(TimePoint now);
  void plan_log_reads(TimePoint now);

  // Performs the disk operations that are due.
  Status write_pending_data(TimePoint now);
  // Returns true if the checkpoint of a copy has ended, which no pending entry may follow.
  bool has_ended_copy();
  [[nodiscard]] bool should_postpone_watermark(TimePoint now) const;
  bool should_await_watermark(TimePoint now);
  Status open_directory();
  Status write_watermark(const SyncWatermark& request);
  Status write_retained_entry();
  Status write_batch(TimePoint now);
  [[nodiscard]] TimePoint get_batch_deadline() const;
  void record_disk_status(const Status& status, TimePoint now);
  void send_report(TimePoint now);

  ActorContext context_;
  const DurabilitySettings& settings_;
  FileSystem& files_;
  std::unique_ptr<DataDirectory> directory_;
  PartitionWorkers workers_;
  CheckpointScheduler scheduler_;
  FileScrubber scrubber_{context_, files_};
  SetStoredPartitions stored_partitions_;
  std::uint64_t applied_partitions_number_ = 0;
  Epoch durable_epoch_;
  Epoch highest_reported_epoch_;  // Of DiskReport::closed_epoch.

  EntryCompressor compressor_;
  std::deque<PendingEntry> pending_entries_;
  std::size_t pending_bytes_ = 0;
  std::map<PartitionId, PartitionInput> inputs_;
  std::optional<SyncWatermark> pending_watermark_;
  std::vector<CheckpointEnded> ended_checkpoints_;
  std::vector<PlanRestore> restore_requests_;
  std::vector<FlushLog> flush_requests_;
  std::vector<PlanLogRead> log_reads_;
  std::optional<RetainedEntry> retained_entry_;
  RecentEntries recent_entries_{8 * kMiB * context_.get_worker_count()};
  RetainLog retention_;
  // The first epoch closed in each term that the watermark does not cover yet.
  std::map<Term, Epoch> first_closed_epochs_;

  LogRateMeter rate_meter_{settings_, context_.get_worker_count()};
  std::optional<SyncedBatch> unmeasured_batch_;  // The next poll tells its end time.
  bool has_deferred_batch_ = false;
  std::optional<Epoch> watermark_since_batch_;       // The last one written after the last batch.
  TimePoint watermark_deadline_ = TimePoint::min();  // Of the wait after a slow batch.

  Epoch last_write_epoch_;
  std::uint64_t synced_request_number_ = 0;
  std::optional<TimePoint> retry_time_;  // Set while the last disk operation has failed.
  DiskReport last_report_;

  Metric& sync_count_;
  Metric& written_bytes_;
  Metric& file_bytes_;
  Metric& retained_bytes_ = context_.metrics.get_gauge(
      "retained_log_bytes", "Size of the redo log that only its consumers still need");
  Metric& overflow_gauge_ = context_.metrics.get_gauge(
      "subscription_log_overflow", "1 if the node has removed log that a subscription needs");
};

}  // namespace tessdb
