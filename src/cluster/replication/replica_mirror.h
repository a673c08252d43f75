#pragma once

#include <deque>
#include <set>

#include "cluster/replication/mirror_memory.h"

namespace tessdb {

// Copies the ends of one worker's replica and witness logs to the memory of the host, where they
// survive a crash of the process. The position of each end is always current. MirrorThrottle keeps
// the records within the capacity. They are dropped if shared memory is exhausted nevertheless,
// which the successor notices.
//
// No frame may leave the worker between a change of a log and the next call for that log.
class ReplicaMirror {
 public:
  // `actor` outlives this object.
  explicit ReplicaMirror(const ActorContext& actor) : actor_(actor) {}

  // Call it for each view. The first call creates the file, if the process has shared memory.
  void start_generation(std::uint32_t generation, std::uint32_t partition_count);
  // Also creates a missing file, and releases unused memory.
  void record_epochs(Epoch announced, Epoch durable, TimePoint now);
  // A required mirror keeps the records in flight that exceed max_mirror_bytes. Any other one drops
  // them, because no write waits for its disk.
  void set_required(bool is_required) { is_required_ = is_required; }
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
    if (std::exchange(is_new_file_, false)) [[unlikely]] {
      publish_worker();
      update_health();
    }
    if (std::exchange(has_changed_, false)) {
      memory_->confirm_stores();
    }
  }

  [[nodiscard]] bool is_active() const { return memory_.has_value(); }
  // Returns true if there is no room for records that the local disk has.
  [[nodiscard]] bool is_short_of_space() const { return record_bytes_ > capacity_bytes_ / 4; }
  // Returns true if writes must wait for the disk. The other half is for those in flight.
  [[nodiscard]] bool is_full() const { return record_bytes_ > capacity_bytes_ / 2 && is_required_; }
  // Returns the logs whose writes must wait. Precondition: is_full().
  [[nodiscard]] std::vector<PartitionId> list_full_logs() const;

 private:
  struct Stream {
    MirroredLog replica;
    bool has_records = false;  // The last call was record_log.
    Lsn dropped_lsn = 0;       // If not 0, records up to it are missing.
    std::uint64_t published_bytes = 0;
    std::deque<MirrorMemory::BlockIndex> blocks;
  };

  [[nodiscard]] std::string get_file_name() const;
  void create_file();
  void measure_capacity();
  void set_dropped_lsn(Stream& stream, Lsn lsn);
  void update_health();
  Result<MirrorMemory::BlockIndex> allocate_block();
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
  MirrorHealth health_{actor_.metrics};
  std::uint32_t partition_count_ = 0;  // 0 unless the process keeps a mirror.
  // The file has no generation until it has every log, because a missing one would count as empty.
  bool is_new_file_ = false;
  bool is_required_ = false;
  bool has_changed_ = false;  // Since the last finish_update.
  MirroredWorker worker_;
  std::vector<std::unique_ptr<Stream>> streams_;  // By partition.
  std::vector<MirrorMemory::BlockIndex> unpublished_free_blocks_;
  std::uint64_t record_bytes_ = 0;    // Of all streams.
  std::uint64_t capacity_bytes_ = 0;  // At most max_mirror_bytes.
  std::size_t incomplete_stream_count_ = 0;
  bool can_grow_ = true;  // False from an error until the next maintenance.
  bool has_reported_error_ = false;
  Metric& byte_gauge_ =
      actor_.metrics.get_gauge("mirror_bytes", "Shared memory that holds the ends of the logs");
  Metric& overflow_count_ = actor_.metrics.get_counter(
      "mirror_overflows_total", "Times that records did not fit in shared memory");
};

}  // namespace tessdb
