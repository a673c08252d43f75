#pragma once

#include <optional>
#include <vector>

#include "cluster/durability/disk_summary.h"
#include "cluster/durability/log_segment.h"
#include "cluster/replication/replica_store.h"

namespace tessdb {

// A byte range of one segment that holds the records from `first_lsn` to `last_lsn` of an image.
// Entries of other images may lie in between, and replaced records may follow `last_lsn`.
struct LogExtent {
  EntryLocation location;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  Epoch closed_epoch{};  // Of the image, at the last of these records.
};

// The files from which one partition is restored.
struct RestorePlan {
  std::optional<LogHistoryId> image;  // std::nullopt restores the empty log.
  std::optional<CheckpointHeader> checkpoint;
  std::vector<LogExtent> extents;
  // Replay ends with the first record that closes this epoch or a later one. That record has the
  // same position on every replica. Without it, replay ends with the last extent.
  std::optional<Epoch> stop_epoch;
  LogPosition start{};  // Without a checkpoint, replay begins after this record.
};

// The records that consumers of the log still need: those after the close of `epoch`, unless they
// lie in a segment before `first_segment`.
struct LogRetention {
  Epoch epoch;
  std::uint64_t first_segment = 0;
};

// The seal of an offline group ends its log in `generation` and in each later one that has ended.
struct SealedLogEnd {
  std::uint32_t generation = 0;
  Lsn lsn = 0;
};

// The index of one partition's synced files. It decides what they restore and which of them are
// obsolete. Performs no I/O.
class PartitionFileIndex {
 public:
  // Adds a synced entry, and makes its image the current one, unless that is kRetainedLogImage.
  void add_entry(const LogEntry& entry, EntryLocation location);
  void add_checkpoint(const CheckpointHeader& checkpoint);

  // Returns kNotFound if no image restores `target`. The chosen image becomes the current one,
  // and loses any newer checkpoint than the plan has.
  Result<RestorePlan> plan_restore(RestoreTarget target, const std::vector<Epoch>& restart_epochs,
                                   std::optional<SealedLogEnd> sealed_end = std::nullopt);
  // Plans the restore of `restart_epoch` from `image`, which may have records of the next
  // generation.
  [[nodiscard]] Result<RestorePlan> plan_continued_restore(LogHistoryId image,
                                                           Epoch restart_epoch) const;
  // Plans a read of the current image's log from the record at `position`, so that the reader can
  // compare it. A checkpoint that starts there replaces that record. Returns kNotFound without
  // both.
  [[nodiscard]] Result<RestorePlan> plan_record_read(LogPosition position) const;
  // Likewise for the longest log that has that record, among all images and those that
  // retain_discarded_logs has kept. It ignores a log that ends before `first_generation`.
  [[nodiscard]] Result<RestorePlan> plan_earlier_read(LogPosition position,
                                                      std::uint32_t first_generation) const;
  // Plans a read of the current image's log from before the close of `epoch`.
  [[nodiscard]] Result<RestorePlan> plan_recent_read(Epoch epoch) const;
  // Plans a read from before the close of `epoch`, or from as early as possible, among the logs
  // that find_first_readable_lsn counts.
  [[nodiscard]] Result<RestorePlan> plan_retained_read(Epoch epoch,
                                                       std::uint32_t first_generation) const;
  // Plans a read of a checkpoint that restores `durable_epoch`, or of none if the log is complete.
  [[nodiscard]] Result<RestorePlan> plan_base_read(Epoch durable_epoch,
                                                   const std::vector<Epoch>& restart_epochs) const;
  // Removes a source that could not be read: `checkpoint` if it is given, or else all of `image`.
  void discard_source(LogHistoryId image, std::optional<CheckpointId> checkpoint);
  // Removes the records of the segments up to `last_segment`.
  void discard_segments(std::uint64_t last_segment);
  // Removes what is needed neither for `durable_epoch` or a later epoch, nor for a rejoin or for
  // `retention`.
  void discard_obsolete(Epoch durable_epoch, const std::vector<Epoch>& restart_epochs,
                        std::optional<LogRetention> retention = std::nullopt);
  void discard_all();
  // Removes the logs of the images that those two have discarded, except for what `retention`
  // needs.
  void retain_discarded_logs(std::optional<LogRetention> retention);
  // Returns the checkpoints that were removed since the last call.
  std::vector<CheckpointHeader> take_discarded_checkpoints();

  [[nodiscard]] std::vector<EpochRange> list_restorable_ranges() const;
  [[nodiscard]] bool is_empty() const { return images_.empty(); }
  [[nodiscard]] bool has_discarded_logs() const { return !discarded_logs_.empty(); }
  // Returns the last epoch whose close record this object has removed as obsolete.
  [[nodiscard]] Epoch get_removed_epoch() const { return removed_epoch_; }
  [[nodiscard]] bool is_current_image(LogHistoryId image) const {
    return !images_.empty() && images_.back().id == image;
  }
  // Returns the epochs that the current image restores.
  [[nodiscard]] std::optional<EpochRange> find_current_range() const {
    return images_.empty() ? std::nullopt : images_.back().find_restorable_range();
  }
  // Returns the last epoch closed in the current image.
  [[nodiscard]] Epoch get_closed_epoch() const;
  // Returns true if a restore of `image` reaches `lsn`. That of LSN 0 needs no file.
  [[nodiscard]] bool can_restore_lsn(LogHistoryId image, Lsn lsn) const;
  // Returns the first and the last LSN of the current image, or zeros.
  [[nodiscard]] std::pair<Lsn, Lsn> get_lsn_range() const;
  // Returns the LSN from which the current image and the logs that overlap have every record, or 0.
  [[nodiscard]] Lsn find_first_readable_lsn() const;
  // Returns the first segment that a restore may read.
  [[nodiscard]] std::optional<std::uint64_t> find_first_replayed_segment() const;
  // Returns true if the current image has records but nothing on which to replay them.
  [[nodiscard]] bool lacks_base() const;
  [[nodiscard]] std::size_t count_current_checkpoints() const;
  [[nodiscard]] std::optional<std::uint64_t> find_first_segment() const;
  // Returns the size of the newest checkpoint of the current image, or 0.
  [[nodiscard]] std::uint64_t get_data_bytes() const;
  [[nodiscard]] std::vector<CheckpointHeader> list_checkpoints() const;

 private:
  struct Image {
    LogHistoryId id;
    std::uint32_t generation = 0;  // Of the last entry.
    // It may exceed the last close record after a recovery replaced records, but only by lost
    // epochs.
    Epoch closed_epoch;
    std::vector<LogExtent> extents;             // Consecutive LSNs.
    std::vector<CheckpointHeader> checkpoints;  // In ascending order of start LSN.

    [[nodiscard]] bool has_complete_log() const;
    [[nodiscard]] bool has_log_for(const CheckpointHeader& checkpoint) const;
    // Returns the newest checkpoint that the log completes and whose epoch is at most `max_epoch`.
    [[nodiscard]] const CheckpointHeader* find_checkpoint(std::optional<Epoch> max_epoch) const;
    [[nodiscard]] std::optional<EpochRange> find_restorable_range() const;
    [[nodiscard]] std::optional<RestorePlan> make_plan(std::optional<Epoch> stop_epoch) const;
    // Returns a copy without the records after `lsn`.
    [[nodiscard]] Image copy_prefix(Lsn lsn) const;
  };

  std::vector<Image>::iterator find_or_add_image(LogHistoryId id);
  Image& make_current(LogHistoryId id);
  Image& find_or_add_retained_log();
  // Returns the current image, and then each log that overlaps the previous one and starts earlier.
  [[nodiscard]] std::vector<const Image*> list_overlapping_logs(
      std::uint32_t first_generation) const;
  template <typename Predicate>
  void discard_checkpoints(Image& image, Predicate predicate);
  template <typename Predicate>
  void discard_images(Predicate predicate);
  void discard_lost_checkpoints(const std::vector<Epoch>& restart_epochs);
  // Removes the first extents, as far as they end at or before `lsn` and `retention` allows.
  void remove_extents(Image& image, Lsn lsn, std::optional<LogRetention> retention);

  std::vector<Image> images_;  // The last one is the current one.
  // Without checkpoints. A copy or a new owner lacks these records, so only consumers read them.
  std::vector<Image> discarded_logs_;
  Epoch removed_epoch_;
  std::vector<CheckpointHeader> discarded_checkpoints_;
};

}  // namespace tessdb
