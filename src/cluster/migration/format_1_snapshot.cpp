#include "cluster/migration/format_1.h"
#include "engine/partition/snapshot_format.h"

namespace tessdb::format_1 {
namespace {

struct Decision {
  AttemptId attempt;
  Epoch commit_epoch;
  PrepareLocations prepares;
};

Result<std::string> upgrade_header(ByteView bytes) {
  Decoder input(bytes);
  SnapshotHeader header;
  input.read_into(header.epoch, header.closed_epoch, header.expiry_epoch);
  TESSDB_ASSIGN_OR_RETURN(encoded_catalog, upgrade_catalog(input));
  TESSDB_ASSIGN_OR_RETURN(catalog, decode_stored<Catalog>("catalog", encoded_catalog));
  header.catalog = std::move(catalog);
  input.read_into(header.prepares);
  for (const Decision& decision : input.read<std::vector<Decision>>()) {
    header.decisions[decision.attempt] = {.commit_epoch = decision.commit_epoch,
                                          .prepares = decision.prepares};
  }
  if (!input.is_complete()) {
    return Status(ErrorCode::kCorruption, "malformed snapshot header of format version 1");
  }
  std::vector<std::string> payloads;
  payloads.reserve(header.prepares.size());
  for (StoredPrepare& prepare : header.prepares) {
    TESSDB_ASSIGN_OR_RETURN(payload, upgrade_prepare(prepare.payload));
    prepare.payload = payloads.emplace_back(std::move(payload));
  }
  return encode_to_string(header);
}

}  // namespace

Result<std::string> upgrade_snapshot_piece(ByteView bytes) {
  Decoder input(bytes);
  const auto kind = input.read<PieceKind>();
  if (kind != PieceKind::kHeader && kind != PieceKind::kSessions) {
    return std::string(bytes);
  }
  TESSDB_ASSIGN_OR_RETURN(content, kind == PieceKind::kHeader
                                       ? upgrade_header(input.get_remainder())
                                       : upgrade_sessions(input.get_remainder()));
  return encode_to_string(kind, TrailingBytes{content});
}

}  // namespace tessdb::format_1
