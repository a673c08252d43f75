#pragma once

// Each function converts an encoding of release 0.1.0 to the current one, or returns kCorruption.

#include <string>

#include "common/errors.h"
#include "protocol/codec.h"

namespace tessdb::format_1 {

Result<std::string> upgrade_voter_record(ByteView bytes);
Result<std::string> upgrade_snapshot_piece(ByteView bytes);
Result<std::string> upgrade_log_records(ByteView bytes);
// `bytes` is the payload of a prepare record.
Result<std::string> upgrade_prepare(ByteView bytes);

// `bytes` is a piece of sessions, without its kind.
Result<std::string> upgrade_sessions(ByteView bytes);

// Removes a catalog from `input`.
Result<std::string> upgrade_catalog(Decoder& input);
// Precondition: `bytes` is not empty.
Result<std::string> upgrade_catalog_change(ByteView bytes);

// Returns kCorruption, with `name` in the message, unless `bytes` is exactly one T.
template <typename T>
Result<T> decode_stored(std::string_view name, ByteView bytes) {
  std::optional<T> value = decode<T>(bytes);
  if (!value) {
    return make_error(ErrorCode::kCorruption, "malformed {} of format version 1 ({} bytes)", name,
                      bytes.size());
  }
  return std::move(*value);
}

}  // namespace tessdb::format_1
