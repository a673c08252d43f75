#include "membership/voter_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/errors.h"
#include "common/file_system.h"

namespace tessdb {
namespace {

constexpr std::uint32_t kMagic = 0x544F5654;  // "TVOT"
constexpr std::uint32_t kFormatVersion = 1;

struct VoterFileHeader {
  std::uint32_t magic = 0;
  std::uint32_t version = 0;
  std::uint32_t body_size = 0;
  std::uint64_t checksum = 0;
};

// The version is the seed, so that a damaged version field is not mistaken for a later format.
std::uint64_t compute_checksum(ByteView body, std::uint32_t version) {
  return XXH3_64bits_withSeed(body.data(), body.size(), version);
}

bool has_well_formed_views(const VoterState& state) {
  return (!state.chosen || is_well_formed(state.chosen->view)) &&
         (!state.accepted || is_well_formed(state.accepted->proposal.view));
}

}  // namespace

std::string encode_voter_file(const VoterRecord& record) {
  const std::string body = encode_to_string(record);
  const VoterFileHeader header{kMagic, kFormatVersion, static_cast<std::uint32_t>(body.size()),
                               compute_checksum(body, kFormatVersion)};
  std::string contents = encode_to_string(header) + body;
  contents.resize((contents.size() + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize);
  return contents;
}

Result<VoterRecord> decode_voter_file(ByteView contents) {
  Decoder decoder(contents);
  const auto header = decoder.read<VoterFileHeader>();
  const ByteView body = decoder.read_bytes(header.body_size);
  if (!decoder.is_ok() || header.magic != kMagic ||
      header.checksum != compute_checksum(body, header.version)) {
    return make_error(ErrorCode::kCorruption, "the header or the checksum is invalid");
  }
  if (header.version != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the voter state has format version {}; expected {}", header.version,
                      kFormatVersion);
  }
  std::optional<VoterRecord> record = decode<VoterRecord>(body);
  if (!record || !has_well_formed_views(record->state)) {
    return make_error(ErrorCode::kCorruption, "the record is malformed");
  }
  return std::move(*record);
}

}  // namespace tessdb
