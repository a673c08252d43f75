#pragma once

#include "cluster/durability/file_format.h"

namespace tessdb {

// Returns `entry` with its records compressed into `storage`, unless that saves less than an
// eighth. Precondition: they are not compressed yet.
LogEntry compress_entry(LogEntry entry, Buffer& storage);

// Returns the uncompressed records, which point into `entry` or `storage`, or kCorruption.
Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage);

}  // namespace tessdb
