#include "cluster/durability/entry_compression.h"

#include <lz4.h>

namespace tessdb {
namespace {

// A third faster than the default of 1, for 2% more bytes (journal/charging_log_volume.md).
constexpr int kAcceleration = 4;

}  // namespace

LogEntry compress_entry(LogEntry entry, Buffer& storage) {
  const int size = static_cast<int>(entry.records.bytes.size());
  // With this capacity, LZ4 omits its bounds checks.
  const int capacity = LZ4_compressBound(size);
  storage.clear();
  storage.truncate(LZ4_compress_fast(entry.records.bytes.data(), storage.extend(capacity), size,
                                     capacity, kAcceleration));
  if (!storage.empty() && std::cmp_less_equal(storage.size(), size - size / 8)) {
    entry.uncompressed_bytes = size;
    entry.records = {storage.get_view()};
  }
  return entry;
}

Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage) {
  constexpr std::size_t kMaxCompressionRatio = 255;
  const ByteView block = entry.records.bytes;
  if (entry.uncompressed_bytes == 0) {
    return block;
  }
  const int capacity = static_cast<int>(std::min<std::size_t>(
      {entry.uncompressed_bytes, kMaxCompressionRatio * block.size(), LZ4_MAX_INPUT_SIZE}));
  storage.clear();
  const int size = LZ4_decompress_safe(block.data(), storage.extend(capacity),
                                       static_cast<int>(block.size()), capacity);
  if (std::cmp_not_equal(size, entry.uncompressed_bytes)) {
    return make_error(ErrorCode::kCorruption,
                      "the log entry of partition {} at LSN {} is not an LZ4 block of {} bytes",
                      entry.partition, entry.first_lsn, entry.uncompressed_bytes);
  }
  return storage.get_view();
}

ByteView restore_lsns(ByteView records, Lsn first_lsn, Buffer& storage) {
  if (records.data() != storage.data()) {
    storage.clear();
    storage.append(records);
  }
  ByteView remainder = storage.get_view();
  for (Lsn lsn = first_lsn; const std::optional<LogRecord> record = consume_log_record(remainder);
       ++lsn) {
    if (record->position.lsn == 0) {
      // The LSN is the last field of the header.
      store_unaligned(storage.data() + (record->payload.data() - storage.data()) - sizeof(Lsn),
                      lsn);
    }
  }
  return storage.get_view();
}

}  // namespace tessdb
