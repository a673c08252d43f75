#pragma once

// The format of a voter state file: magic (4), format version (4), body size (4), XXH3 of the body
// (8), body, padding. The body is an encoded VoterRecord.

#include "cluster/membership/messages.h"
#include "protocol/format_upgrade.h"

namespace tessdb {

struct VoterRecord {
  std::uint64_t sequence = 0;  // Of two files, the one with the higher sequence is current.
  NodeId node;
  VoterState state;
};

inline constexpr std::size_t kVoterFileCount = 2;
std::string get_voter_file_name(std::size_t index);

// Returns whole disk blocks, so that most updates overwrite the file without changing its size.
std::string encode_voter_file(const VoterRecord& record);

// Returns kCorruption for damaged `contents`, and kFailedPrecondition for an intact file of an
// unknown format version.
Result<VoterRecord> decode_voter_file(ByteView contents,
                                      FormatUpgrader upgrader = refuse_format_upgrade);

}  // namespace tessdb
