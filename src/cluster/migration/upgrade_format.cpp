#include "cluster/migration/upgrade_format.h"

#include "cluster/migration/format_1.h"

namespace tessdb {

Result<std::string> upgrade_format(StoredData kind, std::uint32_t format_version, ByteView bytes) {
  TESSDB_CHECK(format_version == 1, "format version is {}", format_version);
  switch (kind) {
    case StoredData::kSnapshotPiece:
      return format_1::upgrade_snapshot_piece(bytes);
    case StoredData::kLogRecords:
      return format_1::upgrade_log_records(bytes);
    case StoredData::kVoterRecord:
      return format_1::upgrade_voter_record(bytes);
  }
  fail_check(__FILE__, __LINE__, "kind is valid");
}

}  // namespace tessdb
