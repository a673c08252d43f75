#pragma once

// Which tables and SQL objects of a backup a restore creates, and under which names.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tessdb/async_client.h"
#include "transfer/backup_file.h"

namespace tessdb::transfer {

struct RestoreSelection {
  // For each table of the file, its index among the restored ones.
  std::vector<std::optional<std::size_t>> table_indexes;
  std::vector<std::string> omissions;  // One message for each part that cannot be restored.
};

// Reduces `manifest` to what is restored into the cluster with the schema `target`. `new_names` is
// as in RestoreOptions. A selected table brings the sequences of its added identities.
Result<RestoreSelection> select_restored_parts(BackupManifest& manifest,
                                               const std::map<std::string, std::string>& new_names,
                                               const SchemaSnapshot& target);

}  // namespace tessdb::transfer
