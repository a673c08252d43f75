#pragma once

#include "cluster/durability/file_format.h"

namespace tessdb {

// Returns the encoding of `entry`, with its records compressed unless that saves less than an
// eighth. Precondition: they are not compressed yet.
std::string encode_compressed_entry(LogEntry entry);

// Returns the uncompressed records, which point into `entry` or `storage`, or kCorruption.
Result<ByteView> decompress_records(const LogEntry& entry, Buffer& storage);

}  // namespace tessdb
