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
};

// The files from which one partition is restored.
struct RestorePlan {
  std::optional<ImageId> image;  // std::nullopt restores the empty log.
  std::optional<CheckpointHeader> checkpoint;
  std::vector<LogExtent> extents;
  // Replay ends with the first record that closes this epoch or a later one. That record has the
  // same position on every replica. Without it, replay ends with the last extent.
  std::optional<Epoch> stop_epoch;
};

// The seal of an offline group ends its log in `generation` and in each later one that has ended.
struct SealedLogEnd {
  std::uint32_t generation = 0;
  Lsn lsn = 0;
};

// The index of one partition's synced files. It decides what they restore and which of them are
// obsolete. Performs no I/O.
class PartitionImages {
 public:
  // Adds a synced entry, and makes its image the current one.
  void add_entry(const LogEntry& entry, EntryLocation location);
  void add_checkpoint(const CheckpointHeader& checkpoint);

  // Returns kNotFound if no image restores `target`. The chosen image becomes the current one,
  // and loses any newer checkpoint than the plan has.
  Result<RestorePlan> plan_restore(RestoreTarget target, const std::vector<Epoch>& restart_epochs,
                                   std::optional<SealedLogEnd> sealed_end = std::nullopt);
  // Plans the restore of `restart_epoch` from `image`, which may have records of the next
  // generation.
  [[nodiscard]] Result<RestorePlan> plan_continued_restore(ImageId image,
                                                           Epoch restart_epoch) const;
  // Removes a source that could not be read: `checkpoint` if it is given, or else all of `image`.
  void discard_source(ImageId image, std::optional<CheckpointId> checkpoint);
  // Removes the records of the segments up to `last_segment`.
  void discard_segments(std::uint64_t last_segment);
  // Removes what is needed neither for `durable_epoch` or a later epoch, nor for a rejoin.
  void discard_obsolete(Epoch durable_epoch, const std::vector<Epoch>& restart_epochs);
  void discard_all();
  // Returns the checkpoints that were removed since the last call.
  std::vector<CheckpointHeader> take_discarded_checkpoints();

  [[nodiscard]] std::vector<EpochRange> list_restorable_ranges() const;
  [[nodiscard]] bool is_empty() const { return images_.empty(); }
  // Returns the epochs that the current image restores.
  [[nodiscard]] std::optional<EpochRange> find_current_range() const {
    return images_.empty() ? std::nullopt : images_.back().find_restorable_range();
  }
  // Returns the last epoch closed in the current image.
  [[nodiscard]] Epoch get_closed_epoch() const;
  // Returns true if the current image has records but nothing on which to replay them.
  [[nodiscard]] bool lacks_base() const;
  [[nodiscard]] std::size_t count_current_checkpoints() const;
  [[nodiscard]] std::optional<std::uint64_t> find_first_segment() const;
  // Returns the size of the newest checkpoint of the current image, or 0.
  [[nodiscard]] std::uint64_t get_data_bytes() const;
  [[nodiscard]] std::vector<CheckpointHeader> list_checkpoints() const;

 private:
  struct Image {
    ImageId id;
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

  std::vector<Image>::iterator find_or_add_image(ImageId id);
  Image& make_current(ImageId id);
  template <typename Predicate>
  void discard_checkpoints(Image& image, Predicate predicate);
  template <typename Predicate>
  void discard_images(Predicate predicate);
  void discard_lost_checkpoints(const std::vector<Epoch>& restart_epochs);

  std::vector<Image> images_;  // The last one is the current one.
  std::vector<CheckpointHeader> discarded_checkpoints_;
};

}  // namespace tessdb
