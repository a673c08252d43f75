#pragma once

#include "cluster/durability/file_format.h"

namespace tessdb {

// Returns `entry` with its records compressed into `storage`, unless that saves less than an
// eighth. Precondition: they are not compressed yet.
LogEntry compress_entry(LogEntry entry, Buffer& storage);

// Returns the uncompressed records, which point into `entry` or `storage`, or kCorruption.
Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage);

// Returns a copy of `records`, the first of which has `first_lsn`, with the LSNs that trimming has
// replaced by 0. `records` may be the contents of `storage`, into which the result points.
ByteView restore_lsns(ByteView records, Lsn first_lsn, Buffer& storage);

}  // namespace tessdb
