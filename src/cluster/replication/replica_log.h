#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "cluster/replication/copy_cursor.h"
#include "cluster/replication/log_buffer.h"
#include "cluster/replication/replica_store.h"
#include "engine/partition/replicated_state.h"
#include "protocol/history_fork.h"

namespace tessdb {

// Keeps the log, the state and the disk image of one partition replica consistent with each other:
// only committed records reach the disk, and only a primary applies uncommitted ones.
class ReplicaLog {
 public:
  enum class Content : std::uint8_t { kEmpty, kRestoring, kCopying, kComplete };

  struct CopyProgress {
    std::uint64_t id = 0;           // See CopyCursor.
    std::uint64_t total_bytes = 0;  // An estimate.
    Member source;
    // Of the installed pieces.
    std::uint64_t piece_count = 0;
    std::uint64_t byte_count = 0;
  };

  // Creates the log of a witness, which has neither state nor disk image.
  ReplicaLog() = default;
  ReplicaLog(ReplicatedState& state, ReplicaStore& store) : state_(&state), store_(&store) {}

  [[nodiscard]] bool is_witness() const { return state_ == nullptr; }
  [[nodiscard]] Content get_content() const { return content_; }
  [[nodiscard]] bool is_complete() const { return content_ == Content::kComplete; }
  [[nodiscard]] const LogBuffer& get_buffer() const { return buffer_; }
  [[nodiscard]] LogPosition get_tail() const { return buffer_.get_tail(); }
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }
  // Returns true if a primary has reported a commit LSN above the tail.
  [[nodiscard]] bool lacks_committed_records() const {
    return reported_commit_lsn_ > get_tail().lsn;
  }
  [[nodiscard]] LogSummary summarize() const { return buffer_.summarize(commit_lsn_); }
  // Returns an LSN that precedes the record that closes the durable epoch, or the first LSN after
  // the last restore or copy. The disk of every replica that was live at that epoch has this LSN.
  [[nodiscard]] Lsn get_durable_lsn() const { return durable_lsn_; }
  // Precondition: the log is complete, has no record from `fork.term` on, and no uncommitted record
  // is applied.
  [[nodiscard]] ForkBounds find_fork_bounds(const HistoryFork& fork) const;
  [[nodiscard]] ReplicatedState& get_state() const { return *state_; }

  // See ReplicaStore::set_kept_record_bytes.
  void start_restore(const View& view, RestoreTarget target, std::size_t kept_record_bytes);
  // Returns the result of the restore when it ends. After an error the content is kEmpty.
  std::optional<Status> poll_restore();

  // Call it after a restore. Keeps the restored records after the base of `piece` in memory until
  // they are durable, and takes from `piece` those that the restore has not kept.
  void restore_non_durable_records(const LogPiece& piece);
  // The same for the records that the restore has kept of `durable` and later epochs.
  void keep_records_since(Epoch durable);

  void resume_restore() { store_->resume_restore(); }
  // Returns true if a stream can extend the log although the restore has not ended. Its committed
  // records reach the disk at once, and the state when the restore ends.
  [[nodiscard]] bool can_follow_during_restore() const {
    return content_ == Content::kRestoring && store_->can_continue_log();
  }
  // Starts that log at `position`, at which the restore will end.
  void continue_during_restore(LogPosition position);
  [[nodiscard]] bool is_ahead_of_restore() const { return is_ahead_of_restore_; }
  // Returns true if the buffer shows where the log ends.
  [[nodiscard]] bool has_tail() const { return is_complete() || is_ahead_of_restore_; }

  // Starts an empty witness log after the committed position `base`.
  void start_witness_log(LogPosition base) { reset(base, Content::kComplete); }

  void start_copy(const View& view, LogPosition start, const CopyProgress& progress);
  // Valid while the content is kCopying.
  [[nodiscard]] const CopyProgress& get_copy_progress() const { return copy_progress_; }
  // Call it when the stream of a copy ends. The next one sends those pieces again.
  void discard_pending_pieces() { pending_pieces_.clear(); }
  // Queues `piece` for installation when the current tail commits. An empty piece ends the copy.
  void add_copy_piece(ByteView piece);
  [[nodiscard]] Lsn get_checkpoint_lsn() const { return store_->get_checkpoint_lsn(); }
  void set_checkpoint_limit(Lsn lsn) { store_->set_checkpoint_limit(lsn); }
  [[nodiscard]] Lsn get_synced_lsn() const { return store_->get_synced_lsn(); }
  void flush_committed_records() { store_->flush_log(); }
  [[nodiscard]] bool is_flushing() const { return store_->is_flushing_log(); }
  [[nodiscard]] bool has_disk_gap() const { return store_->has_log_gap(); }
  [[nodiscard]] bool is_backlogged() const { return store_->is_backlogged(); }

  // Follower operations. Precondition: no uncommitted record is applied.
  void append_encoded(ByteView records) { buffer_.append_encoded(records); }
  void truncate_after(Lsn lsn);
  // Adds the records of `piece` that the log lacks, in place of any that conflict with them, and
  // commits those up to `commit_lsn`. Returns false if that changes nothing, or if `piece` does not
  // continue the log. Precondition: its source is more recent than this log.
  bool merge_piece(const LogPiece& piece, Lsn commit_lsn);

  // Primary operations, in the order of use.
  void apply_uncommitted_records();
  LogPosition append_and_apply(RecordType type, Term term, ByteView payload);
  // Returns the cursor of the last copy to `receiver`. It is null after a restore or a copy has
  // replaced the state.
  std::shared_ptr<CopyCursor>& get_copy_cursor(NodeId receiver) { return copy_cursors_[receiver]; }
  // Keeps the records in the log. Returns their count.
  std::uint64_t revoke_uncommitted_records();

  // Commits the records up to `commit_lsn`, or up to the tail if that is lower.
  void advance_commit(Lsn commit_lsn);
  // Call whenever an epoch is announced.
  void record_durable_epoch(Epoch durable);
  // Frees committed records up to `max_lsn` while more than `retained_bytes` remain.
  void trim(std::size_t retained_bytes, Lsn max_lsn) {
    buffer_.trim(retained_bytes,
                 std::min(max_lsn, is_ahead_of_restore_ ? applied_lsn_ : commit_lsn_));
  }

 private:
  struct PendingPiece {
    Lsn lsn = 0;
    std::string bytes;
  };

  void reset(LogPosition base, Content content);
  void prepend_records(std::optional<LogBuffer> records);
  void apply_records(Lsn last_lsn, bool is_revocable);
  void replay_earlier_generations(Lsn last_lsn);
  void commit_records(Lsn last_lsn);
  void install_copy_piece(ByteView piece);

  ReplicatedState* state_ = nullptr;
  ReplicaStore* store_ = nullptr;
  Content content_ = Content::kEmpty;
  bool is_ahead_of_restore_ = false;
  LogBuffer buffer_;
  Lsn commit_lsn_ = 0;
  Lsn applied_lsn_ = 0;
  // A copy starts at the primary's tail, so `commit_lsn_` can be above this value during one.
  Lsn reported_commit_lsn_ = 0;
  std::deque<PendingPiece> pending_pieces_;
  CopyProgress copy_progress_;
  std::map<NodeId, std::shared_ptr<CopyCursor>> copy_cursors_;
  // Empty unless the state was restored for a rejoin, and may be in an earlier generation.
  std::vector<Epoch> restart_epochs_;
  Lsn durable_lsn_ = 0;
  std::deque<std::pair<Epoch, Lsn>> epoch_lsns_;  // Each LSN precedes the close of its epoch.
};

}  // namespace tessdb
