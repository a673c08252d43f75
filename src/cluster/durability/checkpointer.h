#pragma once

#include "cluster/durability/disk_channel.h"
#include "engine/partition/replicated_state.h"

namespace tessdb {

// The worker's side of writing one partition's checkpoint. The pieces come either from a paced scan
// of the local state or from a peer's streamed copy.
class Checkpointer {
 public:
  // Both arguments outlive this object.
  Checkpointer(DiskChannel& channel, ReplicatedState& state);

  // `header` has every field but `end_lsn` and `file_bytes`; its epoch is a lower bound.
  // Precondition for both: !is_active(). For a scan, `header.start` is the last applied record.
  void start_scan(const CheckpointHeader& header, TimePoint now);
  void start_copy(const CheckpointHeader& header);
  // Ends the pieces. The checkpoint is completed once `applied_lsn` is committed.
  void end_pieces(Lsn applied_lsn);
  void cancel();
  // Cancels the checkpoint if its pieces may show uncommitted records.
  void handle_revocation();

  // See ReplicaStore::set_checkpoint_limit.
  void set_start_limit(Lsn lsn) { start_limit_ = lsn; }

  [[nodiscard]] bool is_active() const { return phase_ != Phase::kIdle; }

  void handle_message(const Message& message);
  // Reads at most one piece.
  TimePoint poll(Lsn applied_lsn, Lsn commit_lsn, TimePoint now);

 private:
  enum class Phase : std::uint8_t { kIdle, kScanning, kCopying, kAwaitingCommit, kAwaitingDisk };

  void create_file(const CheckpointHeader& header, Phase phase);
  void scan_piece(Lsn applied_lsn, TimePoint now);
  [[nodiscard]] std::uint64_t get_bytes_per_second() const;
  void handle_requirement(const RequireProgress& progress);
  void handle_written(const CheckpointWritten& written);
  void report_end(const std::optional<CheckpointHeader>& checkpoint);

  DiskChannel& channel_;
  std::uint32_t partition_count_ = 1;  // Of the node.
  ReplicatedState& state_;
  Phase phase_ = Phase::kIdle;
  CheckpointHeader header_;
  std::unique_ptr<SnapshotCursor> cursor_;
  Buffer piece_;
  std::uint64_t initial_bytes_ = 0;  // The estimated size at the start of the scan.
  std::uint64_t scanned_bytes_ = 0;
  std::uint64_t required_bytes_ = 0;
  std::uint64_t catch_up_bytes_per_second_ = 0;  // It applies up to `required_bytes_`.
  bool is_log_delayed_ = false;
  bool is_urgent_ = false;  // It ignores `start_limit_`.
  Lsn start_limit_ = std::numeric_limits<Lsn>::max();
  TimePoint next_piece_time_;
  Metric& active_count_;
  Metric& completed_count_;
};

}  // namespace tessdb
