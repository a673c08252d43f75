#pragma once

// An encoding of log records as their differences from earlier records of the same type and size.
// Most transactions repeat one of a few shapes, so it is as compact as LZ4 and several times as
// fast (journal/log_compression.md). docs/design/file_formats.md defines it.

#include "common/buffer.h"

namespace tessdb {

// Replaces the contents of `output`. Returns false unless `records` are whole records.
bool encode_record_deltas(ByteView records, Buffer& output);

// Replaces the contents of `output`. Returns false unless `input` encodes `record_bytes` bytes.
bool decode_record_deltas(ByteView input, std::size_t record_bytes, Buffer& output);

}  // namespace tessdb
