#pragma once

#include <map>
#include <set>

#include "cluster/durability/file_verifier.h"
#include "cluster/durability/partition_file_index.h"
#include "cluster/durability/watermark_file.h"
#include "common/config.h"

namespace tessdb {

// The watermark, the redo log and the index of the checkpoints of one node. All partitions share
// the log, so an epoch costs one log sync. Calls block. Not thread-safe.
class DataDirectory {
 public:
  using PartitionMap = std::map<PartitionId, PartitionFileIndex>;

  // Reads the directory and makes what it finds durable. Damaged files are left out of the index
  // and reported by get_damage. Returns kFailedPrecondition if the files belong to another node or
  // format version, and kIoError if the disk fails.
  static Result<std::unique_ptr<DataDirectory>> open(FileSystem& files, const ClusterConfig& config,
                                                     NodeId node);

  // Syncs encoded LogEntry values and indexes them. After an error none of them is part of the
  // log, and the next call writes to a new segment. Precondition: `entries` is not empty.
  Status append_entries(std::span<const ByteView> entries);
  // Syncs the watermark; neither value decreases. Returns kFailedPrecondition if the directory
  // belongs to another cluster.
  Status write_watermark(ClusterId cluster_id, Epoch watermark, Term covered_term);
  // Returns the names of the files that are no longer needed, damaged ones included.
  std::vector<std::string> release_obsolete_files(Epoch durable_epoch,
                                                  const std::vector<Epoch>& restart_epochs);
  // Makes release_obsolete_files keep the records after the close of `epoch`, in the last
  // max_retained_log_bytes of the log, or less on a disk that fills up.
  void retain_log(std::optional<Epoch> epoch) { retained_epoch_ = epoch; }
  // The next write_watermark stores it. See WatermarkRecord.
  void set_subscription_epoch(std::optional<Epoch> epoch) { watermark_.subscription_epoch = epoch; }
  [[nodiscard]] std::optional<Epoch> get_subscription_epoch() const {
    return watermark_.subscription_epoch;
  }
  // Returns the size of the segments that no restore reads.
  [[nodiscard]] std::uint64_t sum_retained_bytes() const;
  // Returns the last epoch whose close record release_obsolete_files has given up.
  [[nodiscard]] Epoch get_removed_epoch() const { return removed_epoch_; }
  // Removes a checkpoint from the index, or a segment and all earlier ones. Returns false if `name`
  // is not in the index.
  bool discard_damaged_file(const std::string& name);

  // The files of any other partition become obsolete once a later epoch than theirs is durable.
  void set_stored_partitions(const std::vector<PartitionId>& owned,
                             const std::vector<PartitionId>& incoming);
  // Starts to count each incoming partition that restores the durable epoch and has closed
  // `reported_epoch`, the highest epoch that the node has reported as closed.
  void count_current_copies(Epoch durable_epoch, Epoch reported_epoch);
  // Sets what a directory without counted partitions reports as closed. It restores any epoch.
  void set_closing_epoch(Epoch epoch) { closing_epoch_ = epoch; }

  PartitionFileIndex& get_images(PartitionId partition) { return partitions_[partition]; }
  [[nodiscard]] bool is_stored(PartitionId partition) const {
    return counted_partitions_.contains(partition) || uncounted_copies_.contains(partition);
  }
  // Returns the partitions that `summarize` and `get_closed_epoch` describe.
  [[nodiscard]] const std::set<PartitionId>& get_counted_partitions() const {
    return counted_partitions_;
  }
  [[nodiscard]] const PartitionMap& get_partitions() const { return partitions_; }
  [[nodiscard]] const std::vector<Status>& get_damage() const { return damage_; }
  [[nodiscard]] DiskSummary summarize() const;
  // Returns the last epoch that is closed and synced in every counted partition.
  [[nodiscard]] Epoch get_closed_epoch() const;
  // Returns the size of the log at start plus all bytes appended since.
  [[nodiscard]] std::uint64_t get_appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] std::vector<StoredFile> list_stored_files() const;
  [[nodiscard]] std::uint64_t sum_file_bytes() const;

 private:
  DataDirectory(FileSystem& files, const ClusterConfig& config, NodeId node);

  Status load_files();
  Status load_watermark(bool has_other_files);
  Status load_checkpoint(const std::string& name);
  Status load_log(const std::vector<std::uint64_t>& segments);
  // Returns the end of each segment of the log, oldest first. The last end is unbounded.
  Result<std::vector<LogOffset>> find_segment_chain(const std::vector<std::uint64_t>& segments);
  // Indexes the entries before `end` and advances log_end_. Stops with kCorruption at invalid data.
  Status scan_segment(LogOffset end);
  Status start_segment();
  [[nodiscard]] std::uint64_t compute_retention_limit() const;
  [[nodiscard]] std::optional<LogRetention> get_retention() const;
  void index_entry(const LogEntry& entry, EntryLocation location);
  void advance_log_end(LogOffset end);

  FileSystem& files_;
  const DurabilitySettings& settings_;
  PartitionMap partitions_;
  std::set<PartitionId> counted_partitions_;
  std::set<PartitionId> uncounted_copies_;
  Epoch closing_epoch_;
  std::optional<Epoch> retained_epoch_;
  Epoch removed_epoch_;

  WatermarkFile watermark_file_;
  WatermarkState watermark_state_ = WatermarkState::kAbsent;
  WatermarkRecord watermark_;

  std::optional<SegmentWriter> segment_writer_;
  std::map<std::uint64_t, std::uint64_t> segment_sizes_;
  LogOffset log_end_;
  std::uint64_t next_segment_ = 1;
  std::uint64_t appended_bytes_ = 0;

  std::vector<Status> damage_;
  std::vector<std::string> unusable_files_;
  // A restart may still use parts of them, so they stay until each partition has a new base.
  std::vector<std::string> discarded_segments_;
};

}  // namespace tessdb
