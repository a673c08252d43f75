#pragma once

// Reads records in the form in which the redo log stores them.

#include <optional>

#include "protocol/log_read_messages.h"

namespace tessdb {

inline constexpr std::uint32_t kRecordDeltaFlag = 1U << 31;

// `block` is an LZ4 block, record deltas if `uncompressed_bytes` includes kRecordDeltaFlag, or the
// records themselves if that is 0. The result points into `block` or `storage`, and is absent if
// `block` is malformed.
std::optional<ByteView> expand_records(ByteView block, std::uint32_t uncompressed_bytes,
                                       Buffer& storage);

// Returns a copy of `records`, the first of which has `first_lsn`, with the LSNs that trimming has
// replaced by 0. `records` may be the contents of `storage`, into which the result points.
ByteView restore_lsns(ByteView records, Lsn first_lsn, Buffer& storage);

// Replaces the contents of `output` by the final records of `reply`.
Status expand_log_reply(const ReadLogReply& reply, Buffer& output);

}  // namespace tessdb
