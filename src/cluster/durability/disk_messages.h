#pragma once

// Messages between the threads of one data node:
//   log actor          owns the DataDirectory; its writes are small and decide the durable epoch
//   checkpoint actors  write checkpoints, read images, verify and remove files, which may take long

#include "cluster/durability/file_verifier.h"
#include "cluster/durability/image_reader.h"
#include "protocol/actor.h"

namespace tessdb {

inline constexpr ActorIndex kLogActor = kFirstDurabilityActor;
inline constexpr ActorIndex kFirstCheckpointActor = kLogActor + 1;

// Several actors keep the disk and all workers busy during a restore.
inline std::uint32_t get_checkpoint_actor_count(std::uint32_t worker_count) {
  constexpr std::uint32_t kMaxActorCount = 4;
  return std::min(2 * worker_count, kMaxActorCount);
}

inline ActorIndex get_checkpoint_actor(std::uint32_t worker_count, PartitionId partition) {
  return kFirstCheckpointActor + partition.value % get_checkpoint_actor_count(worker_count);
}

// Tells a disk actor which worker has each partition. That does not change while the process runs.
class PartitionWorkers {
 public:
  explicit PartitionWorkers(Transport& transport) : transport_(transport) {}

  // Call for the first message about `partition`: PlanRestore or CancelDiskWork.
  void record_worker(PartitionId partition, Endpoint worker) { workers_[partition] = worker; }
  [[nodiscard]] bool has_worker(PartitionId partition) const {
    return workers_.contains(partition);
  }

  template <typename M>
  void send(const M& message) const {
    transport_.send(workers_.at(message.partition), message);
  }

 private:
  Transport& transport_;
  std::map<PartitionId, Endpoint> workers_;
};

constexpr MessageType make_durability_type(std::uint8_t number) {
  return make_message_type(MessageFamily::kDurability, number);
}

// Distinguishes the replies to a partition's current restore attempt from those to earlier ones.
using RestoreId = std::uint64_t;

// Control to log actor. It is written even if nothing changed, so it also probes the disk.
struct SyncWatermark {
  static constexpr MessageType kType = make_durability_type(16);
  std::uint64_t request_number = 0;
  ClusterId cluster_id;
  Epoch watermark;
  Epoch durable;
  std::vector<Epoch> restart_epochs;
  Epoch closing_epoch;           // A node without partitions reports it as closed.
  bool is_disk_counted = false;  // The group's durable epochs wait for this disk.
};

// Control to log actor: the partitions that its reports describe. Until the first one there are
// none.
struct SetStoredPartitions {
  static constexpr MessageType kType = make_durability_type(40);
  std::uint64_t number = 0;
  std::vector<PartitionId> owned;
  std::vector<PartitionId> incoming;  // Each counts from the time at which it delays no epoch.
};

// Log actor to control, whenever a field changes.
struct DiskReport {
  static constexpr MessageType kType = make_durability_type(17);
  std::uint64_t synced_request_number = 0;
  std::optional<DiskSummary> summary;  // Absent until the directory has been read.
  Epoch closed_epoch;
  Epoch last_write_epoch;  // See EpochReport.
  bool has_error = false;
  std::uint64_t stored_partitions_number = 0;
  std::vector<PartitionId> counted_copies;  // The incoming partitions that the report includes.
  std::uint64_t backlog_limit = 0;          // See LogRateMeter for both.
  std::uint64_t peak_backlog_limit = 0;
  std::optional<std::uint64_t> log_allowance;  // See CheckpointScheduler.

  friend bool operator==(const DiskReport&, const DiskReport&) = default;
};

// Facts about a LogEntry that are not stored.
struct EntryAttributes {
  LogPosition close_position;  // Of the record that closes LogEntry::closed_epoch.
  bool has_state_records = false;
  bool needs_compression = true;
  std::uint64_t data_bytes = 0;  // The estimated size of the partition's next checkpoint.
};

// Worker to log actor.
struct AppendEntry {
  static constexpr MessageType kType = make_durability_type(18);
  EntryAttributes attributes;
  LogEntry entry;
};

// Worker to log actor: the process exits, so no entry waits for a batch. The actor returns the
// message once its files restore `image` up to `last_lsn`, for which it may need a checkpoint.
struct FlushLog {
  static constexpr MessageType kType = make_durability_type(42);
  PartitionId partition;
  LogHistoryId image;
  Lsn last_lsn = 0;
};

// Log actor to worker, for the last entry of each partition in a batch.
struct EntrySynced {
  static constexpr MessageType kType = make_durability_type(48);
  PartitionId partition;
  LogHistoryId image;
  Lsn last_lsn = 0;
};

// Disk actor to worker: the actor no longer holds this many bytes of records or pieces.
struct ReleaseBacklog {
  static constexpr MessageType kType = make_durability_type(19);
  PartitionId partition;
  std::uint64_t byte_count = 0;
};

// Log actor to worker. The worker always answers with CheckpointEnded.
struct StartCheckpoint {
  static constexpr MessageType kType = make_durability_type(20);
  PartitionId partition;
  std::uint32_t partition_count = 0;  // Of the node.
};

// Log actor to worker: the fraction of the checkpoint that must be written to bound the log's size.
struct RequireProgress {
  static constexpr MessageType kType = make_durability_type(21);
  PartitionId partition;
  double fraction = 0;
  bool is_log_delayed = false;  // Progress beyond `fraction` is then slower.
  bool is_urgent = false;       // The checkpoint must not wait for the disks of the witnesses.
  double rate_factor = 1;       // It multiplies checkpoint_max_bytes_per_second.
};

// Checkpoint actor to log actor: more bytes of a checkpoint were written or read back.
struct CheckpointProgress {
  static constexpr MessageType kType = make_durability_type(36);
  PartitionId partition;
  std::uint64_t byte_count = 0;
};

// Worker to log actor.
struct CheckpointEnded {
  static constexpr MessageType kType = make_durability_type(22);
  PartitionId partition;
  std::optional<CheckpointHeader> checkpoint;  // Absent if it failed or was cancelled.
};

// Worker to checkpoint actor.
struct CreateCheckpoint {
  static constexpr MessageType kType = make_durability_type(23);
  PartitionId partition;
  CheckpointId id;
};

struct WritePiece {
  static constexpr MessageType kType = make_durability_type(24);
  PartitionId partition;
  TrailingBytes piece;
};

struct FinishCheckpoint {
  static constexpr MessageType kType = make_durability_type(25);
  CheckpointHeader checkpoint;
};

// Checkpoint actor to worker: the answer to FinishCheckpoint, or an earlier error.
struct CheckpointWritten {
  static constexpr MessageType kType = make_durability_type(26);
  PartitionId partition;
  CheckpointHeader checkpoint;  // After an error, only the ID is set.
  Status status;
};

// Worker to checkpoint actor: abandons the partition's checkpoint or restore.
struct CancelDiskWork {
  static constexpr MessageType kType = make_durability_type(27);
  PartitionId partition;
};

// To a checkpoint actor.
struct RemoveFiles {
  static constexpr MessageType kType = make_durability_type(28);
  std::vector<std::string> names;
};

// The answer to a RemoveFiles of the log actor.
struct FilesRemoved {
  static constexpr MessageType kType = make_durability_type(37);
};

// Log actor to a checkpoint actor. One is outstanding at a time.
struct VerifyFile {
  static constexpr MessageType kType = make_durability_type(34);
  StoredFile file;
};

// The answer to VerifyFile.
struct FileVerified {
  static constexpr MessageType kType = make_durability_type(35);
  std::string name;
  Status status;
};

struct DamagedSource {
  LogHistoryId image;
  std::optional<CheckpointId> checkpoint;  // Absent if the image's log is damaged.
};

// Worker to log actor.
struct PlanRestore {
  static constexpr MessageType kType = make_durability_type(29);
  PartitionId partition;
  RestoreId restore_id = 0;
  RestoreTarget target{};
  std::vector<Epoch> restart_epochs;
  std::optional<SealedLogEnd> sealed_end;
  // The worker may be appending to this image already, so only it may be restored.
  std::optional<LogHistoryId> continued_image;
  std::optional<DamagedSource> damaged_source;  // Found by the previous attempt.
};

// Log actor to worker, which forwards a successful one to the checkpoint actor.
struct RestorePlanned {
  static constexpr MessageType kType = make_durability_type(30);
  PartitionId partition;
  RestoreId restore_id = 0;
  Status status;
  RestorePlan plan;
};

// Checkpoint actor to worker.
struct RestoreData {
  static constexpr MessageType kType = make_durability_type(31);
  PartitionId partition;
  RestoreId restore_id = 0;
  ImageDataKind kind{};
  TrailingBytes data;
};

// Worker to checkpoint actor.
struct RestoreDataConsumed {
  static constexpr MessageType kType = make_durability_type(32);
  PartitionId partition;
  std::uint64_t byte_count = 0;
};

// Checkpoint actor to worker.
struct RestoreEnded {
  static constexpr MessageType kType = make_durability_type(33);
  PartitionId partition;
  RestoreId restore_id = 0;
  Status status;
  LogPosition position;
  std::optional<CheckpointId> unread_checkpoint;  // Set if the error occurred in the checkpoint.
};

// Accumulates the bytes that a disk actor has processed for one partition, and wakes the worker
// only for a substantial part of the backlog limit.
class BacklogReleaser {
 public:
  void release_bytes(const ActorContext& context, const PartitionWorkers& workers,
                     PartitionId partition, std::size_t byte_count) {
    unreported_bytes_ += byte_count;
    if (unreported_bytes_ > context.config.durability.disk_backlog_bytes / 8) {
      workers.send(ReleaseBacklog{partition, std::exchange(unreported_bytes_, 0)});
    }
  }

 private:
  std::uint64_t unreported_bytes_ = 0;
};

}  // namespace tessdb
