#pragma once

#include "cluster/durability/file_format.h"
#include "engine/records/stored_records.h"

namespace tessdb {

// Returns `entry` with its records as an LZ4 block in `storage`, unless that saves less than an
// eighth. Precondition: they are not compressed yet.
LogEntry compress_entry(LogEntry entry, Buffer& storage);

// Compresses entries as record deltas, or with LZ4 while samples show that it saves an eighth more,
// as it does for text.
class EntryCompressor {
 public:
  // The result is valid until the next call. Precondition: `entry` is not compressed yet.
  LogEntry compress_records(const LogEntry& entry);
  // Returns the size for which LZ4 takes as long as the next call for `byte_count` probably does.
  [[nodiscard]] std::size_t estimate_cost(std::size_t byte_count) const {
    return prefers_lz4_ ? byte_count : byte_count / 3;
  }

 private:
  LogEntry encode_deltas(LogEntry entry);

  bool prefers_lz4_ = true;
  int entry_count_ = 0;  // Of the entries since the last sample that were large enough for one.
  Buffer deltas_;
  Buffer block_;
};

// Returns the uncompressed records, which point into `entry` or `storage`, or kCorruption.
Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage);

}  // namespace tessdb
