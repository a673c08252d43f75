#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "protocol/log_record.h"

namespace tessdb {

// What a peer needs to find the longest prefix that its log shares with this one.
struct LogSummary {
  LogPosition commit;
  // The last position of each term after `commit`, in ascending order.
  std::vector<LogPosition> term_ends;

  [[nodiscard]] LogPosition get_tail() const {
    return term_ends.empty() ? commit : term_ends.back();
  }
  [[nodiscard]] bool contains_uncommitted(LogPosition position) const {
    return position.lsn > commit.lsn && std::ranges::any_of(term_ends, [&](LogPosition end) {
             return end.term == position.term && end.lsn >= position.lsn;
           });
  }
};

// A run of whole records.
struct RecordRange {
  ByteView bytes;
  Lsn last_lsn = 0;
};

// A copy of whole, consecutive records, which follow the record at `base`.
struct LogPiece {
  LogPosition base;
  std::string records;
  Lsn last_lsn = 0;
};

// Returns std::nullopt unless `record` is a close record.
inline std::optional<Epoch> find_closed_epoch(const LogRecord& record) {
  return record.type == RecordType::kEpochClose
             ? std::optional(Decoder(record.payload).read<Epoch>())
             : std::nullopt;
}

enum class ReadDirection : std::uint8_t { kForward, kBackward };

// The records of one partition after a base position, in memory. Not thread-safe.
class LogBuffer {
 public:
  // Discards all records. The next record follows `base`.
  void reset(LogPosition base);

  // Precondition: `record` has the LSN after the tail, and at least the tail's term.
  void append(const LogRecord& record);
  // Appends whole encoded records under the same precondition.
  void append_encoded(ByteView records);

  // Precondition: `lsn` is between the base and the tail.
  void truncate_after(Lsn lsn);
  // Frees some of the oldest records, up to `max_lsn`, while more than `retained_bytes` remain. One
  // call does a bounded amount of work.
  void trim(std::size_t retained_bytes, Lsn max_lsn);

  // Returns a prefix of the records in (`after_lsn`, `last_lsn`] that has at least one record and
  // otherwise at most `max_bytes`. It is valid until the buffer changes.
  // Precondition: base <= `after_lsn` < `last_lsn` <= tail.
  [[nodiscard]] RecordRange read(Lsn after_lsn, Lsn last_lsn, std::size_t max_bytes) const;

  // While a copy of the result exists, the bytes that read returns from the record `lsn` on stay
  // valid, unless truncate_after removes them.
  [[nodiscard]] const std::shared_ptr<Buffer>& get_storage(Lsn lsn) const {
    return find_chunk(lsn).bytes;
  }

  // Like read, but copies across chunks until it has about `target_bytes`.
  [[nodiscard]] LogPiece copy_records(Lsn after_lsn, Lsn last_lsn, std::size_t target_bytes) const;
  // Returns about `target_bytes` of records that start (kForward) or end (kBackward) with `lsn`, or
  // none if the buffer lacks `lsn`.
  [[nodiscard]] LogPiece copy_piece(Lsn lsn, ReadDirection direction,
                                    std::size_t target_bytes) const;

  [[nodiscard]] std::size_t get_chunk_count() const { return chunks_.size(); }
  [[nodiscard]] LogPosition get_base() const { return base_; }
  [[nodiscard]] LogPosition get_tail() const { return term_ends_.back(); }
  // These three require an LSN between the base and the tail.
  [[nodiscard]] LogPosition get_position(Lsn lsn) const;
  [[nodiscard]] std::uint64_t count_bytes_after(Lsn lsn) const;
  [[nodiscard]] LogSummary summarize(Lsn commit_lsn) const;
  // Returns the size of the records after `lsn` that exceed 64 KiB each.
  [[nodiscard]] std::uint64_t count_large_bytes_after(Lsn lsn) const;
  [[nodiscard]] bool contains(LogPosition position) const {
    return position.lsn >= base_.lsn && position.lsn <= get_tail().lsn &&
           get_position(position.lsn) == position;
  }

  // Returns the last LSN up to which `other` equals this log, or std::nullopt if this buffer cannot
  // extend `other`, because the records that follow are trimmed or its commit position differs.
  [[nodiscard]] std::optional<Lsn> find_common_prefix(const LogSummary& other) const;

 private:
  struct Chunk {
    Lsn first_lsn = 0;
    std::uint64_t start_offset = 0;
    // The size of all large records up to this chunk. Only its first record can be one.
    std::uint64_t large_end_offset = 0;
    std::shared_ptr<Buffer> bytes;
    std::vector<std::uint32_t> record_ends;

    [[nodiscard]] std::uint64_t get_large_start_offset() const;
    [[nodiscard]] Lsn get_last_lsn() const { return first_lsn + record_ends.size() - 1; }
    [[nodiscard]] std::size_t get_record_offset(Lsn lsn) const {
      return lsn == first_lsn ? 0 : record_ends[lsn - first_lsn - 1];
    }
  };

  [[nodiscard]] const Chunk& find_chunk(Lsn lsn) const;
  // Returns true if the last chunk can take `size` more bytes.
  [[nodiscard]] bool has_capacity(std::size_t size) const;
  void add_chunk(std::size_t record_size);
  void advance_tail(LogPosition position);

  LogPosition base_;
  std::vector<LogPosition> term_ends_{LogPosition{}};  // Covers the base; the last one is the tail.
  std::uint64_t end_offset_ = 0;
  std::deque<Chunk> chunks_;  // None is empty.
  Chunk spare_chunk_;         // Keeps the steady state free of allocations.
};

}  // namespace tessdb
