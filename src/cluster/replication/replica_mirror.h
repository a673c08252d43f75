#pragma once

#include <deque>
#include <set>

#include "cluster/replication/mirror_memory.h"

namespace tessdb {

// Copies the ends of one worker's replica and witness logs to the memory of the host, where they
// survive a crash of the process. The position of each end is always current. Records are dropped
// if space is short, which the successor notices.
//
// No frame may leave the worker between a change of a log and the next call for that log.
class ReplicaMirror {
 public:
  // `actor` outlives this object.
  explicit ReplicaMirror(const ActorContext& actor) : actor_(actor) {}

  // Call it for each view. The first call creates the file, if the process has shared memory.
  void start_generation(std::uint32_t generation, std::uint32_t partition_count);
  void record_epochs(Epoch announced, Epoch durable, TimePoint now);
  // The next two require is_active(). Call this one before the records that depend on `views`.
  void record_views(const std::set<ViewNumber>& views);
  // Keeps the records after `base_lsn`, which is at most `commit_lsn`. If `buffer` starts later,
  // the older records stay as far as earlier calls have copied them.
  void record_log(PartitionId partition, const LogBuffer& buffer, Lsn base_lsn, Lsn commit_lsn,
                  bool is_witness = false);
  // For a partition without records in memory: where its restore will end, if anywhere.
  void record_end(PartitionId partition, std::optional<ReplicaLogEnd> end);
  // Call it after the other calls of each iteration. It requires is_active().
  void finish_update() {
    if (std::exchange(has_changed_, false)) {
      memory_->confirm_stores();
    }
  }

  [[nodiscard]] bool is_active() const { return memory_.has_value(); }

 private:
  struct Stream {
    MirroredLog replica;
    bool has_records = false;  // The last call was record_log.
    std::deque<MirrorMemory::BlockIndex> blocks;
  };

  Stream& get_stream(PartitionId partition);
  // Empties `stream`. Its blocks are freed by the next publish_stream.
  void restart_stream(Stream& stream, LogPosition base);
  void drop_records(Stream& stream, const LogBuffer& buffer, Lsn base_lsn);
  Status append_records(Stream& stream, const LogBuffer& buffer);
  Status append_bytes(Stream& stream, ByteView bytes);
  void publish_worker();
  void publish_stream(PartitionId partition, Stream& stream);
  void report_error(const Status& error);

  const ActorContext& actor_;
  std::optional<MirrorMemory> memory_;
  bool has_started_ = false;
  bool has_changed_ = false;  // Since the last finish_update.
  MirroredWorker worker_;
  std::vector<std::unique_ptr<Stream>> streams_;  // By partition.
  std::vector<MirrorMemory::BlockIndex> unpublished_free_blocks_;
  bool can_grow_ = true;  // False from an error until the next maintenance.
  bool has_reported_error_ = false;
  TimePoint maintenance_time_ = TimePoint::min();
  Metric& byte_gauge_ =
      actor_.metrics.get_gauge("mirror_bytes", "Shared memory that holds the ends of the logs");
  Metric& overflow_count_ = actor_.metrics.get_counter(
      "mirror_overflows_total", "Times that records did not fit in shared memory");
};

}  // namespace tessdb
