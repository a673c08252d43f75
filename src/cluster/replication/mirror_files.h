#pragma once

// The files in which a data node mirrors, in the memory of its host, what a crash would lose. With
// them, its successor treats the crash as an orderly exit. See journal/process_crash.md.
//
// Each worker has one file: a MirrorLayout, a slot with its MirroredWorker, a slot with the
// MirroredLog of each partition of the cluster, and blocks. A block has the index of its
// successor and a part of one partition's records. The files never leave the host, so they hold
// these structures as they are in memory. A change of them needs a new kMirrorFormatVersion.

#include <array>
#include <atomic>
#include <cstring>

#include "cluster/replication/exit_record.h"
#include "cluster/replication/log_buffer.h"
#include "cluster/replication/mirror_health.h"

namespace tessdb {

inline constexpr std::string_view kMirrorFilePrefix = "replica.";

// Returns the name of the file `suffix` of the process `writer`.
std::string format_mirror_name(Incarnation writer, std::string_view suffix);
// Removes the files of each process for which `is_obsolete` returns true.
void remove_mirror_files(FileSystem& shared_memory,
                         const std::function<bool(Incarnation)>& is_obsolete);

// A value that is whole whenever its writer is killed. Memory of zeros holds T{}.
template <typename T>
class MirrorSlot {
 public:
  // It also publishes the earlier stores of this thread. The reader starts after the writer has
  // ended, so only the compiler could reorder them.
  void store_value(const T& value) {
    const std::uint64_t next_index = index_ ^ 1;
    copies_[next_index] = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    index_ = next_index;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  [[nodiscard]] const T& get_value() const { return copies_[index_ % 2]; }

 private:
  std::uint64_t index_ = 0;
  std::array<T, 2> copies_{};
};

struct MirroredWorker {
  std::uint32_t worker_count = 0;  // Of the process.
  std::uint32_t generation = 0;
  std::uint32_t view_count = 0;
  std::array<ViewNumber, 14> views{};  // See LogEnds.
  Epoch announced_epoch;
  Epoch durable_epoch;
};

// `end` covers every record that the replica or witness has acknowledged. The blocks have the
// records after `base`, and nothing states that the disk has reached `base`.
struct MirroredLog {
  std::uint32_t generation =
      0;  // 0 if the worker has neither a complete replica nor a witness log.
  std::uint32_t first_block = 0;
  bool is_witness = false;
  std::uint64_t first_offset = 0;  // In the records of that block.
  std::uint64_t byte_count = 0;
  LogPosition base;
  ReplicaLogEnd end;
};

struct MirrorLayout {
  using BlockIndex = std::uint32_t;
  static constexpr std::size_t kBlockHeaderBytes = 64;

  // Returns the value that identifies these structures.
  static std::uint64_t get_current_version();

  [[nodiscard]] static constexpr std::size_t get_worker_offset() { return sizeof(MirrorLayout); }
  [[nodiscard]] static constexpr std::size_t get_replica_offset(std::size_t partition) {
    return get_worker_offset() + sizeof(MirrorSlot<MirroredWorker>) +
           partition * sizeof(MirrorSlot<MirroredLog>);
  }
  [[nodiscard]] std::size_t get_block_offset(std::size_t block) const {
    return (get_replica_offset(partition_count) / kDiskBlockSize + 1) * kDiskBlockSize +
           block * block_bytes;
  }
  [[nodiscard]] std::size_t get_payload_bytes() const { return block_bytes - kBlockHeaderBytes; }

  std::uint64_t version = 0;
  std::uint32_t partition_count = 0;
  std::uint32_t block_bytes = 0;
};

struct MirroredTail {
  LogPiece piece;
  Lsn commit_lsn = 0;
};

// Returns the record that the ended process `writer` would have written at an orderly exit. It has
// no ends if the file of any worker is missing, malformed or not of `generation`.
ExitRecord read_mirrored_ends(FileSystem& shared_memory, Incarnation writer,
                              std::uint32_t generation);

// Returns true if the files of `writer` have any record.
bool has_mirrored_records(FileSystem& shared_memory, Incarnation writer);

// Returns the last records of `writer`'s log of `partition`, if they are whole and end at
// `tail`.
std::optional<MirroredTail> read_mirrored_tail(FileSystem& shared_memory, Incarnation writer,
                                               PartitionId partition, LogPosition tail);

}  // namespace tessdb
