#pragma once

#include <deque>

#include "cluster/durability/checkpointer.h"
#include "cluster/durability/entry_encoder.h"
#include "cluster/durability/restorer.h"
#include "cluster/replication/replica_store.h"

namespace tessdb {

// The ReplicaStore of one partition. It runs on the worker and leaves all I/O to the disk actors.
class PartitionStore final : public ReplicaStore {
 public:
  PartitionStore(const ActorContext& context, PartitionId partition, ReplicatedState& state,
                 EntryEncoder& encoder);

  void start_restore(const View& view, RestoreTarget target) override;
  std::optional<Result<LogPosition>> poll_restore() override;
  void set_kept_record_bytes(std::size_t byte_count) override {
    restorer_.set_kept_record_bytes(byte_count);
  }
  std::optional<LogBuffer> take_restored_records() override { return restorer_.take_records(); }
  [[nodiscard]] Lsn get_checkpoint_lsn() const override { return checkpoint_lsn_; }
  void set_checkpoint_limit(Lsn lsn) override { checkpointer_.set_start_limit(lsn); }
  void resume_restore() override { restorer_.resume(); }
  [[nodiscard]] bool can_continue_log() const override {
    return restorer_.get_continued_image().has_value();
  }
  void continue_log(LogPosition position) override;
  void append_committed(const std::shared_ptr<Buffer>& storage, ByteView records,
                        LogPosition last) override;
  void set_applied_position(LogPosition position) override { applied_ = position; }
  void handle_revocation() override;
  void start_copy(const View& view, LogPosition start) override;
  void append_copy_piece(ByteView piece) override;
  void finish_copy() override;
  [[nodiscard]] Lsn get_synced_lsn() const override { return synced_lsn_; }
  void flush_log() override;
  [[nodiscard]] bool is_flushing_log() const override { return is_flushing_log_; }
  [[nodiscard]] bool has_log_gap() const override { return has_log_gap_; }
  [[nodiscard]] bool is_backlogged() const override { return channel_.is_backlogged(); }

  // While the view lists the disk as bad, records that it cannot keep up with are skipped. A
  // checkpoint then replaces them.
  void set_disk_counted(bool is_counted) { is_disk_counted_ = is_counted; }
  // Cancels any restore, copy or checkpoint and clears the state.
  void clear();
  // For a standby, until the next restore or copy: append_committed may get records that are not
  // applied yet. A cluster recovery continues from the state if it has no later epoch than that.
  void store_ahead_of_state() { is_ahead_of_state_ = true; }

  [[nodiscard]] PartitionId get_partition() const { return channel_.get_partition(); }
  [[nodiscard]] std::uint64_t get_logged_bytes() const { return channel_.get_logged_bytes(); }
  [[nodiscard]] Epoch get_epoch() const { return state_.get_epoch(); }
  // Precondition: `message` comes from a disk actor and names this partition.
  void handle_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  struct HeldEntry {
    AppendEntry request;
    SharedRecords records;
  };

  void cancel_disk_work();
  void reset(const View& view);
  void continue_image(LogHistoryId image, LogPosition position);
  void hold_buffered_records();
  void send_trimmable_entries();
  void send_held_entry();
  [[nodiscard]] bool can_trim() const { return !is_ahead_of_restore_ && !is_ahead_of_state_; }
  void send_buffered_records();
  void update_skipping();
  void start_checkpoint(TimePoint now);
  CheckpointHeader make_checkpoint_header();
  std::uint64_t generate_id();

  DiskChannel channel_;
  ReplicatedState& state_;
  EntryEncoder& encoder_;
  Restorer restorer_;
  Checkpointer checkpointer_;
  std::uint64_t id_count_ = 0;

  bool is_state_complete_ = false;  // False before and during a restore or a copy.
  bool is_disk_counted_ = true;
  bool is_skipping_records_ = false;
  bool has_log_gap_ = false;
  bool is_flushing_log_ = false;
  bool is_ahead_of_restore_ = false;
  bool is_ahead_of_state_ = false;
  LogPosition applied_;
  LogPosition committed_;
  Lsn synced_lsn_ = 0;
  Lsn checkpoint_lsn_ = 0;
  AppendEntry next_entry_;  // Describes buffered_records_.
  SharedRecords buffered_records_;
  // Full entries that wait until their prepares and decisions can be trimmed.
  std::deque<HeldEntry> held_entries_;
};

}  // namespace tessdb
