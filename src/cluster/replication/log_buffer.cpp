#include "cluster/replication/log_buffer.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "common/errors.h"
#include "common/prefetch.h"

namespace tessdb {
namespace {

constexpr std::size_t kMinChunkBytes = 256;
constexpr std::size_t kMaxChunkBytes = 64 * kKiB;
constexpr std::size_t kPrefetchDistance = kKiB;

// Precedes the appending of `size` bytes. A chunk is reused long after it has left the cache.
void prefetch_free_memory(const Buffer& bytes, std::size_t size) {
  if (const std::size_t offset = bytes.size() + std::max(size, kPrefetchDistance);
      offset + kPrefetchDistance <= bytes.capacity()) {
    prefetch_memory(bytes.data() + offset, std::min(size, kPrefetchDistance));
  }
}

}  // namespace

void LogBuffer::reset(LogPosition base) {
  base_ = base;
  term_ends_ = {base};
  end_offset_ = 0;
  chunks_.clear();
}

inline bool LogBuffer::has_capacity(std::size_t size) const {
  return !chunks_.empty() &&
         chunks_.back().bytes->size() + size <= chunks_.back().bytes->capacity();
}

inline void LogBuffer::advance_tail(LogPosition position) {
  LogPosition& tail = term_ends_.back();
  TESSDB_CHECK(position.lsn == tail.lsn + 1 && position.term >= tail.term,
               "record {}:{} follows tail {}:{}", position.term, position.lsn, tail.term, tail.lsn);
  if (position.term == tail.term) [[likely]] {
    tail.lsn = position.lsn;
  } else {
    term_ends_.push_back(position);
  }
}

void LogBuffer::append(const LogRecord& record) {
  const std::size_t size = kRecordHeaderSize + record.payload.size();
  if (!has_capacity(size)) [[unlikely]] {
    add_chunk(size);
  }
  advance_tail(record.position);
  Chunk& chunk = chunks_.back();
  prefetch_free_memory(*chunk.bytes, size);
  append_log_record(*chunk.bytes, record);
  chunk.record_ends.push_back(chunk.bytes->size());
  end_offset_ += size;
}

void LogBuffer::append_encoded(ByteView records) {
  // Usually the last chunk takes all records, with one copy.
  if (has_capacity(records.size())) {
    Chunk& chunk = chunks_.back();
    prefetch_free_memory(*chunk.bytes, records.size());
    chunk.bytes->append(records);
    end_offset_ += records.size();
    while (const std::optional<LogRecord> record = consume_log_record(records)) {
      advance_tail(record->position);
      chunk.record_ends.push_back(chunk.bytes->size() - records.size());
    }
  }
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    append(*record);
  }
  TESSDB_CHECK(records.empty(), "{} bytes follow the last whole record", records.size());
}

void LogBuffer::add_chunk(std::size_t record_size) {
  // Chunks grow with the log, so that a short log is small and is trimmed in small steps.
  const std::size_t capacity =
      std::clamp<std::size_t>(count_bytes_after(base_.lsn) / 8, kMinChunkBytes, kMaxChunkBytes);
  const std::uint64_t large_offset = chunks_.empty() ? 0 : chunks_.back().large_end_offset;
  Chunk& chunk = chunks_.emplace_back(std::exchange(spare_chunk_, {}));
  chunk.large_end_offset = large_offset + (record_size > kMaxChunkBytes ? record_size : 0);
  chunk.first_lsn = get_tail().lsn + 1;
  chunk.start_offset = end_offset_;
  if (chunk.bytes.use_count() != 1) {
    chunk.bytes = std::make_shared<Buffer>();
  }
  chunk.bytes->clear();
  chunk.bytes->reserve(std::max(capacity, record_size));
  chunk.record_ends.clear();
}

void LogBuffer::truncate_after(Lsn lsn) {
  const LogPosition tail = get_position(lsn);
  end_offset_ -= count_bytes_after(lsn);
  while (!chunks_.empty() && chunks_.back().first_lsn > lsn) {
    chunks_.pop_back();
  }
  if (!chunks_.empty()) {
    Chunk& chunk = chunks_.back();
    chunk.record_ends.resize(lsn + 1 - chunk.first_lsn);
    chunk.bytes->truncate(chunk.record_ends.back());
  }
  std::erase_if(term_ends_, [&](LogPosition end) { return end.term >= tail.term; });
  term_ends_.push_back(tail);
}

void LogBuffer::trim(std::size_t retained_bytes, Lsn max_lsn) {
  constexpr int kMaxChunksPerCall = 128;
  for (int count = 0; count < kMaxChunksPerCall && !chunks_.empty(); ++count) {
    Chunk& chunk = chunks_.front();
    if (end_offset_ - chunk.start_offset <= retained_bytes || chunk.get_last_lsn() > max_lsn) {
      return;
    }
    base_ = get_position(chunk.get_last_lsn());
    std::erase_if(term_ends_, [&](LogPosition end) { return end.lsn < base_.lsn; });
    if (chunk.bytes->capacity() <= kMaxChunkBytes) {
      spare_chunk_ = std::move(chunk);
    }
    chunks_.pop_front();
  }
}

const LogBuffer::Chunk& LogBuffer::find_chunk(Lsn lsn) const {
  TESSDB_CHECK(lsn > base_.lsn && lsn <= get_tail().lsn, "lsn is {}; expected ({}, {}]", lsn,
               base_.lsn, get_tail().lsn);
  if (lsn >= chunks_.back().first_lsn) {
    return chunks_.back();
  }
  return *std::prev(std::partition_point(
      chunks_.begin(), chunks_.end(), [&](const Chunk& chunk) { return chunk.first_lsn <= lsn; }));
}

RecordRange LogBuffer::read(Lsn after_lsn, Lsn last_lsn, std::size_t max_bytes) const {
  const Chunk& chunk = find_chunk(after_lsn + 1);
  const std::size_t offset = chunk.get_record_offset(after_lsn + 1);
  const auto first = chunk.record_ends.begin() + (after_lsn + 1 - chunk.first_lsn);
  const auto limit = first + (std::min(last_lsn, chunk.get_last_lsn()) - after_lsn);
  const auto end = std::partition_point(
      first + 1, limit, [&](std::uint32_t record_end) { return record_end - offset <= max_bytes; });
  return {chunk.bytes->get_view().substr(offset, *std::prev(end) - offset),
          after_lsn + (end - first)};
}

LogPiece LogBuffer::copy_records(Lsn after_lsn, Lsn last_lsn, std::size_t target_bytes) const {
  LogPiece piece{.base = get_position(after_lsn), .last_lsn = after_lsn};
  while (piece.last_lsn < last_lsn && piece.records.size() < target_bytes) {
    const RecordRange range = read(piece.last_lsn, last_lsn, target_bytes - piece.records.size());
    piece.records.append(range.bytes);
    piece.last_lsn = range.last_lsn;
  }
  return piece;
}

LogPiece LogBuffer::copy_piece(Lsn lsn, ReadDirection direction, std::size_t target_bytes) const {
  if (lsn <= base_.lsn || lsn > get_tail().lsn) {
    return {};
  }
  if (direction == ReadDirection::kForward) {
    return copy_records(lsn - 1, get_tail().lsn, target_bytes);
  }
  // A binary search for the longest run of at most `target_bytes`, or else a single record.
  Lsn after_lsn = lsn - 1;
  for (Lsn step = std::bit_floor(lsn - base_.lsn); step > 0; step /= 2) {
    if (step <= after_lsn - base_.lsn &&
        count_bytes_after(after_lsn - step) - count_bytes_after(lsn) <= target_bytes) {
      after_lsn -= step;
    }
  }
  return copy_records(after_lsn, lsn, std::numeric_limits<std::size_t>::max());
}

LogPosition LogBuffer::get_position(Lsn lsn) const {
  TESSDB_CHECK(lsn >= base_.lsn && lsn <= get_tail().lsn, "lsn is {}; expected [{}, {}]", lsn,
               base_.lsn, get_tail().lsn);
  const auto term_end = std::partition_point(term_ends_.begin(), term_ends_.end(),
                                             [&](LogPosition end) { return end.lsn < lsn; });
  return {term_end->term, lsn};
}

std::uint64_t LogBuffer::count_bytes_after(Lsn lsn) const {
  if (lsn == get_tail().lsn) {
    return 0;
  }
  const Chunk& chunk = find_chunk(lsn + 1);
  return end_offset_ - chunk.start_offset - chunk.get_record_offset(lsn + 1);
}

std::uint64_t LogBuffer::Chunk::get_large_start_offset() const {
  return large_end_offset - (record_ends.front() > kMaxChunkBytes ? record_ends.front() : 0);
}

std::uint64_t LogBuffer::count_large_bytes_after(Lsn lsn) const {
  if (lsn == get_tail().lsn) {
    return 0;
  }
  const Chunk& chunk = find_chunk(lsn + 1);
  return chunks_.back().large_end_offset -
         (lsn < chunk.first_lsn ? chunk.get_large_start_offset() : chunk.large_end_offset);
}

LogSummary LogBuffer::summarize(Lsn commit_lsn) const {
  LogSummary summary{get_position(commit_lsn), term_ends_};
  std::erase_if(summary.term_ends, [&](LogPosition end) { return end.lsn <= commit_lsn; });
  return summary;
}

std::optional<Lsn> LogBuffer::find_common_prefix(const LogSummary& other) const {
  // One primary writes each term, so two logs that hold a position are equal up to that position.
  for (auto other_end = other.term_ends.rbegin(); other_end != other.term_ends.rend();
       ++other_end) {
    for (const LogPosition own_end : term_ends_) {
      const Lsn common_lsn = std::min(own_end.lsn, other_end->lsn);
      if (own_end.term == other_end->term && common_lsn >= std::max(base_.lsn, other.commit.lsn)) {
        return common_lsn;
      }
    }
  }
  return contains(other.commit) ? std::optional(other.commit.lsn) : std::nullopt;
}

}  // namespace tessdb
