#pragma once

// A backup of release 0.1.0 differs from a current one only in its header block.

#include <optional>
#include <vector>

#include "cluster/migration/format_1_schema.h"
#include "common/ids.h"

namespace tessdb::format_1 {

struct BackupHeader {
  Epoch epoch;
  std::vector<tessdb::TableSchema> tables;
};

// Returns std::nullopt unless `payload` is a header block.
inline std::optional<BackupHeader> upgrade_backup_header(ByteView payload) {
  using StoredHeader = std::pair<Epoch, std::vector<TableSchema>>;
  const auto block = decode<std::variant<StoredHeader>>(payload);
  if (!block) {
    return std::nullopt;
  }
  const auto& [epoch, tables] = std::get<StoredHeader>(*block);
  BackupHeader header{epoch};
  std::ranges::transform(tables, std::back_inserter(header.tables), upgrade_table);
  return header;
}

}  // namespace tessdb::format_1
