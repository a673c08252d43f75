#include "cluster/membership/voter_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/errors.h"
#include "common/file_system.h"

namespace tessdb {
namespace {

constexpr std::uint32_t kMagic = 0x544F5654;  // "TVOT"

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

// Protocol version N came with format version N, and later releases only extend the record. So the
// previous release reads the file until a view activates this one.
std::uint32_t choose_format_version(const VoterState& state) {
  const ProtocolVersion active_version =
      std::max(state.chosen ? state.chosen->view.active_version : ProtocolVersion{},
               state.accepted ? state.accepted->proposal.view.active_version : ProtocolVersion{});
  return std::clamp<std::uint32_t>(active_version.value, kMinCompatibleFormatVersion,
                                   kFileFormatVersion);
}

}  // namespace

std::string get_voter_file_name(std::size_t index) { return fmt::format("voter.{}", index); }

std::string encode_voter_file(const VoterRecord& record) {
  const std::string body = encode_to_string(record);
  const std::uint32_t version = choose_format_version(record.state);
  const VoterFileHeader header{kMagic, version, static_cast<std::uint32_t>(body.size()),
                               compute_checksum(body, version)};
  std::string contents = encode_to_string(header) + body;
  contents.resize((contents.size() + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize);
  return contents;
}

Result<VoterRecord> decode_voter_file(ByteView contents, FormatUpgrader upgrader) {
  Decoder decoder(contents);
  const auto header = decoder.read<VoterFileHeader>();
  const ByteView body = decoder.read_bytes(header.body_size);
  if (!decoder.is_ok() || header.magic != kMagic ||
      header.checksum != compute_checksum(body, header.version)) {
    return make_error(ErrorCode::kCorruption, "the header or the checksum is invalid");
  }
  TESSDB_RETURN_IF_ERROR(check_format_version("the voter state", header.version));
  TESSDB_ASSIGN_OR_RETURN(current_body,
                          header.version >= kMinCompatibleFormatVersion
                              ? std::string(body)
                              : upgrader(StoredData::kVoterRecord, header.version, body));
  std::optional<VoterRecord> record = decode<VoterRecord>(current_body);
  if (!record || !has_well_formed_views(record->state)) {
    return make_error(ErrorCode::kCorruption, "the record is malformed");
  }
  return std::move(*record);
}

}  // namespace tessdb
