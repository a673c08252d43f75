#pragma once

#include <string>

#include "common/buffer.h"
#include "common/errors.h"

namespace tessdb {

// The format of all files in a data directory.
inline constexpr std::uint32_t kFileFormatVersion = 5;
// Data of this version and later ones is valid in the current format.
inline constexpr std::uint32_t kMinCompatibleFormatVersion = 2;

enum class StoredData : std::uint8_t { kSnapshotPiece, kLogRecords, kVoterRecord };

// Returns the current encoding of `bytes`, which a file of the earlier `format_version` holds, or
// kCorruption. src/cluster/migration implements it, so that no other code knows an earlier format.
using FormatUpgrader = Result<std::string> (*)(StoredData kind, std::uint32_t format_version,
                                               ByteView bytes);

// The FormatUpgrader of a program that has no migration code.
inline Result<std::string> refuse_format_upgrade(StoredData /*kind*/, std::uint32_t format_version,
                                                 ByteView /*bytes*/) {
  return make_error(ErrorCode::kFailedPrecondition, "format version is {}; expected {}",
                    format_version, kFileFormatVersion);
}

// Returns kFailedPrecondition for a file of a later release, which must not count as damaged.
inline Status check_format_version(std::string_view file_name, std::uint32_t format_version) {
  return format_version >= 1 && format_version <= kFileFormatVersion
             ? Status()
             : make_error(ErrorCode::kFailedPrecondition,
                          "{}: format version is {}; expected 1 to {}", file_name, format_version,
                          kFileFormatVersion);
}

}  // namespace tessdb
