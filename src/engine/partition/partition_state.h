#pragma once

#include <optional>

#include "engine/partition/decision.h"
#include "engine/partition/open_record_queue.h"
#include "engine/partition/outcome_table.h"
#include "engine/partition/prepare_table.h"
#include "engine/partition/replicated_state.h"
#include "engine/partition/sealed_log_table.h"
#include "engine/partition/slice_table.h"
#include "engine/partition/undo_log.h"
#include "engine/storage/row_cursors.h"
#include "engine/storage/row_store.h"

namespace tessdb {

// Sees each change of the rows.
class WriteObserver {
 public:
  virtual ~WriteObserver() = default;
  // Called before the write set is applied.
  virtual void observe_write(ByteView write_set, Epoch commit_epoch) = 0;
  // These two are called after the change.
  virtual void observe_catalog_change(Epoch commit_epoch) = 0;
  virtual void observe_revocation() = 0;
  // Called before each step of a copy or a restore, and before the state is cleared.
  virtual void observe_replacement() = 0;
};

// A primary's index of the locks in the slices. It ignores those of `owner`. A conflict is a key
// for which to wait in LockWaiters.
class SliceLockIndex {
 public:
  virtual ~SliceLockIndex() = default;
  // `open_writes` are encoded OpenWrites.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_write_conflict(
      ByteView write_set, ByteView open_writes, SliceOwner owner) const = 0;
  // With `will_write`, the reader also waits for writes that have not prepared.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_read_conflict(const RowRead& read,
                                                                        SliceOwner owner,
                                                                        bool will_write) const = 0;
  // Sees each write set before it is applied.
  virtual void observe_write(ByteView write_set) = 0;
};

// Everything that the replicas of a partition agree on. Only log records and snapshot pieces change
// it, on primaries, backups and learners alike. Not thread-safe.
class PartitionState final : public ReplicatedState {
 public:
  PartitionState(std::uint64_t hash_seed, std::size_t retained_result_bytes,
                 std::shared_ptr<RowMemory> memory = nullptr);
  PartitionState(const PartitionState&) = delete;
  PartitionState& operator=(const PartitionState&) = delete;

  void apply_record(const LogRecord& record, bool is_revocable) override;
  void apply_records(ByteView records, bool is_revocable) override;
  void confirm_records(Lsn commit_lsn) override;
  void revoke_records() override;
  Status replay_record(const LogRecord& record, const std::vector<Epoch>& restart_epochs) override;
  void trim_disk_records(ByteView records, Buffer& output) const override;
  [[nodiscard]] bool awaits_trimming(Lsn first_lsn, Lsn last_lsn) const override;
  std::unique_ptr<SnapshotCursor> start_snapshot() override;
  Status install_piece(ByteView piece) override;
  Status verify_piece(ByteView piece) const override;
  void clear() override;
  // After a replay it may be a lost epoch, until the next generation's first advance.
  [[nodiscard]] Epoch get_epoch() const override { return epoch_; }
  [[nodiscard]] Epoch get_closed_epoch() const override { return closed_epoch_; }
  [[nodiscard]] bool has_unfinished_transaction(ByteView records) const override;
  [[nodiscard]] std::uint64_t estimate_snapshot_bytes() const override;

  // Returns the position of the last record that was applied, even if it was revoked since.
  [[nodiscard]] LogPosition get_last_position() const { return position_; }
  [[nodiscard]] const RowStore& get_store() const { return store_; }
  [[nodiscard]] const Catalog& get_catalog() const { return store_.get_catalog(); }
  // The contents are PrepareViews and OpenDecisions.
  [[nodiscard]] const OpenRecordQueue& get_open_prepares() const { return prepares_; }
  [[nodiscard]] const OpenRecordQueue& get_open_decisions() const { return decisions_; }
  [[nodiscard]] const OutcomeTable& get_outcomes() const { return outcomes_; }
  [[nodiscard]] const std::vector<Outage>& get_outages() const { return outages_; }
  [[nodiscard]] const std::vector<EpochInterval>& get_epoch_intervals() const {
    return epoch_intervals_;
  }
  [[nodiscard]] const SealedLogTable& get_sealed_logs() const { return sealed_logs_; }
  [[nodiscard]] const SliceTable& get_slices() const { return slices_; }
  void set_cluster_id(ClusterId cluster_id) { store_.set_cluster_id(cluster_id); }

  // The results of the next three functions are valid until the state changes.
  [[nodiscard]] PrepareView get_prepare_record(const Prepare& prepare) const;
  // Precondition: the decision at `lsn` is open.
  [[nodiscard]] Decision get_decision(Lsn lsn) const;
  // Returns the open decisions, and their LSNs in the same order.
  [[nodiscard]] std::pair<DecisionMap, std::vector<Lsn>> collect_decisions() const;

  // Returns true if the record of `queue` at `lsn` is open at no position where a restore can end.
  [[nodiscard]] bool is_obsolete(const OpenRecordQueue& queue, Lsn lsn) const {
    return lsn > released_restore_point_ && !queue.contains_record(lsn);
  }

  // Only a primary looks up prepares and locks, so the table is empty unless it is enabled.
  void set_prepare_table_enabled(bool is_enabled);
  [[nodiscard]] const PrepareTable& get_prepare_table() const { return prepare_table_; }
  // Null unless this is a primary with sliced transactions.
  void set_slice_locks(SliceLockIndex* locks) { slice_locks_ = locks; }
  [[nodiscard]] const SliceLockIndex* get_slice_locks() const { return slice_locks_; }
  // A key counts once for each of its holders. Takes time linear in the number of prepares.
  [[nodiscard]] std::size_t count_locked_keys() const;

  // Needs no record, because retained replies are a cache.
  void free_acknowledged_replies(const SessionId& session, std::uint32_t acknowledged_below) {
    outcomes_.free_acknowledged_replies(session, acknowledged_below);
  }

  void limit_reply_growth(std::size_t small_reply_bytes, std::size_t large_reply_bytes) {
    outcomes_.limit_reply_growth(small_reply_bytes, large_reply_bytes);
  }

  // `observer` may be null.
  void set_write_observer(WriteObserver* observer) { write_observer_ = observer; }

  // Frees a bounded amount of discarded data and digests about `digest_bytes` of rows. Returns true
  // if work remains.
  bool run_background_task(std::size_t digest_bytes);
  // Returns what counts toward the memory limit beside the rows.
  [[nodiscard]] std::uint64_t get_metadata_bytes() const {
    return prepares_.get_reserved_bytes() + slices_.get_reserved_bytes() +
           outcomes_.get_archive_bytes();
  }
  [[nodiscard]] std::uint64_t get_used_bytes() const {
    return store_.get_used_bytes() + sealed_logs_.get_bytes() + get_metadata_bytes();
  }
  bool update_indexes(std::size_t row_limit, bool has_memory) {
    return store_.update_indexes(row_limit, has_memory);
  }

  // Returns true if the digest of the record at `lsn` is running or complete. A later digest
  // record, a catalog change, a revocation or a snapshot piece cancels it.
  [[nodiscard]] bool has_digest(Lsn lsn) const { return digest_ && digest_->lsn == lsn; }
  // Returns that digest once it is complete.
  [[nodiscard]] std::optional<StateDigest> get_digest(Lsn lsn) const;

 private:
  struct DigestJob {
    Lsn lsn = 0;
    StateDigest digest;
    std::unique_ptr<DigestCursor> cursor;  // Null once `digest` is complete.
  };

  // These return false if the record is malformed or contradicts the state.
  template <typename Payload>
  bool apply_payload(const LogRecord& record, const Payload& payload, bool is_revocable);
  bool apply_change(const OutcomeRecord& record);
  bool apply_change(const PrepareView& record) {
    return add_prepare(record, payload_, position_, epoch_);
  }
  bool apply_change(const ResolveRecord& record);
  bool apply_change(const ResolveByIdRecord& record);
  bool apply_change(const DecisionRecord& record);
  bool apply_change(const ForgetDecisionsRecord& record);
  bool apply_change(const ForgetAttemptsRecord& record);
  bool apply_change(const WriteRecord& record);
  bool apply_change(const EpochAdvanceRecord& record) { return set_epoch(epoch_, record.epoch); }
  bool apply_change(const EpochCloseRecord& record);
  bool apply_change(const ExpireOutcomesRecord& record);
  bool apply_change(const OutagesRecord& record);
  bool apply_change(const EpochIntervalsRecord& record);
  bool apply_change(const TermStartRecord& record);
  bool apply_change(const DigestRecord& record);
  bool apply_change(const SealedPieceRecord& record);
  bool apply_change(const DropSealedLogRecord& record);
  bool apply_change(const SliceRecord& record);
  bool apply_change(const DropSliceRecord& record);
  bool apply_outcome(const OutcomeRecord& record, Epoch commit_epoch);
  bool add_prepare(const PrepareView& record, ByteView payload, LogPosition position,
                   Epoch vote_epoch);
  bool set_epoch(Epoch& field, Epoch epoch);
  bool apply_effects(const Effects& effects, Epoch commit_epoch);
  bool apply_write_set(ByteView write_set, Epoch commit_epoch);
  bool apply_catalog_change(ByteView encoded_change, Epoch commit_epoch);

  void announce_replacement() {
    if (write_observer_ != nullptr) {
      write_observer_->observe_replacement();
    }
  }
  // Keeps `undo` if the current record is revocable.
  template <typename Action>
  void add_undo_action(Action&& undo);
  [[nodiscard]] PrepareView decode_prepare(const OpenRecordQueue::Entry& entry) const;
  // Appends the part of a snapshot that is captured atomically.
  // A digest omits the remote effects and LSNs of decisions, which files of release 0.2.0 lack.
  void write_header(Buffer& output, bool is_for_digest) const;
  Status install_header(ByteView encoded);

  std::size_t retained_result_bytes_;
  RowStore store_;
  OpenRecordQueue prepares_;
  OpenRecordQueue decisions_;
  PrepareTable prepare_table_;
  bool is_prepare_table_enabled_ = false;
  OutcomeTable outcomes_;
  std::vector<Outage> outages_;
  std::vector<EpochInterval> epoch_intervals_;
  SealedLogTable sealed_logs_;
  SliceTable slices_;
  Epoch epoch_;
  Epoch closed_epoch_;
  std::optional<LogPosition> replayed_advance_position_;  // No write had this version.

  // The record that is being applied.
  LogPosition position_;
  ByteView payload_;
  bool is_revocable_ = false;

  UndoLog undo_log_;
  Lsn irrevocable_lsn_ = 0;  // The last record that is confirmed, or was not revocable.
  Lsn confirmed_lsn_ = 0;    // The argument of the last confirm_records.
  // Close and term start records: the last one up to which records are released, and later ones.
  Lsn released_restore_point_ = 0;
  std::deque<Lsn> restore_points_;
  // The last unconfirmed record that drops a table or expires sessions, or 0. Their memory is kept
  // until it is confirmed.
  Lsn unconfirmed_removal_lsn_ = 0;
  WriteObserver* write_observer_ = nullptr;
  SliceLockIndex* slice_locks_ = nullptr;
  std::optional<DigestJob> digest_;
};

}  // namespace tessdb
