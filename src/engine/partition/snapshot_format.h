#pragma once

// The snapshot format of PartitionState. A piece is a PieceKind and its content. One header comes
// first, then the sealed logs, the slices, the sessions and the rows.

#include "engine/partition/partition_state.h"

namespace tessdb {

enum class PieceKind : std::uint8_t { kHeader = 1, kSessions, kRows, kSealedPiece, kSlice };

struct StoredPrepare {
  LogPosition position;
  Epoch vote_epoch;
  ByteView payload;
};

struct SnapshotHeader {
  static constexpr bool kIsExtensible = true;
  Epoch epoch;
  Epoch closed_epoch;
  Epoch expiry_epoch;
  Catalog catalog;
  std::vector<StoredPrepare> prepares;
  DecisionMap decisions;
  std::vector<Lsn> decision_lsns{};  // In the order of `decisions`. Release 0.2.0 wrote none.
  // Release 0.3.0 wrote none of these.
  std::vector<Outage> outages{};
  RowStore::WriteSchemaVersions write_schema_versions{};
  std::vector<EpochInterval> epoch_intervals{};
  std::vector<RecentCommit> recent_commits{};  // Release 0.5.0 wrote none, and skips them.
};

}  // namespace tessdb
