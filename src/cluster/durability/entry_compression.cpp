#include "cluster/durability/entry_compression.h"

#include <lz4.h>

#include "engine/records/record_delta.h"

namespace tessdb {
namespace {

// A third faster than the default of 1, for 2% more bytes (journal/charging_log_volume.md).
constexpr int kAcceleration = 4;

bool is_an_eighth_smaller(std::size_t size, std::size_t other_size) {
  return size <= other_size - other_size / 8;
}

}  // namespace

LogEntry compress_entry(LogEntry entry, Buffer& storage) {
  const int size = static_cast<int>(entry.records.bytes.size());
  // With this capacity, LZ4 omits its bounds checks.
  const int capacity = LZ4_compressBound(size);
  storage.clear();
  storage.truncate(LZ4_compress_fast(entry.records.bytes.data(), storage.extend(capacity), size,
                                     capacity, kAcceleration));
  if (!storage.empty() && is_an_eighth_smaller(storage.size(), size)) {
    entry.uncompressed_bytes = size;
    entry.records = {storage.get_view()};
  }
  return entry;
}

LogEntry EntryCompressor::encode_deltas(LogEntry entry) {
  const ByteView records = entry.records.bytes;
  if (encode_record_deltas(records, deltas_) && !records.empty() &&
      is_an_eighth_smaller(deltas_.size(), records.size())) {
    entry.uncompressed_bytes = static_cast<std::uint32_t>(records.size()) | kRecordDeltaFlag;
    entry.records = {deltas_.get_view()};
  }
  return entry;
}

LogEntry EntryCompressor::compress_records(const LogEntry& entry) {
  constexpr std::size_t kMinSampleBytes = kKiB;
  constexpr int kSampleInterval = 32;
  deltas_.clear_and_shrink(kMiB);
  block_.clear_and_shrink(kMiB);
  const bool is_large = entry.records.bytes.size() >= kMinSampleBytes;
  const bool is_sample = is_large && entry_count_ == 0;
  entry_count_ = (entry_count_ + (is_large ? 1 : 0)) % kSampleInterval;
  if (prefers_lz4_ && !is_sample) {
    return compress_entry(entry, block_);
  }
  const LogEntry deltas = encode_deltas(entry);
  if (deltas.uncompressed_bytes != 0 && !is_sample) {
    return deltas;
  }
  const LogEntry block = compress_entry(entry, block_);
  const bool is_lz4_better =
      is_an_eighth_smaller(block.records.bytes.size(), deltas.records.bytes.size());
  // LZ4 also skips records that neither compresses faster.
  prefers_lz4_ = is_sample ? is_lz4_better || deltas.uncompressed_bytes == 0 : prefers_lz4_;
  return is_lz4_better ? block : deltas;
}

Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage) {
  if (const auto records = expand_records(entry.records.bytes, entry.uncompressed_bytes, storage)) {
    return *records;
  }
  return make_error(
      ErrorCode::kCorruption, "the log entry of partition {} at LSN {} {} of {} bytes",
      entry.partition, entry.first_lsn,
      (entry.uncompressed_bytes & kRecordDeltaFlag) != 0 ? "has no deltas" : "is not an LZ4 block",
      entry.uncompressed_bytes & ~kRecordDeltaFlag);
}

}  // namespace tessdb
