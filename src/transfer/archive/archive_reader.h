#pragma once

#include <set>
#include <variant>

#include "transfer/archive/archive_index.h"

namespace tessdb::transfer {

// The last epoch to include, or the time by which that has ended. The first stands for the end of
// the archive.
using RecoveryTarget = std::variant<std::monostate, Epoch, Timestamp>;

// Accepts an epoch, a time with an offset, or "latest".
Result<RecoveryTarget> parse_recovery_target(std::string_view text);

// Writes an ordinary backup of the archive's data at `target` to the file `output`, and returns its
// point. It has the tables `table_names`, or all of them and the SQL objects if that is empty. If a
// backup in the archive is damaged, it uses an earlier one. The rows that changed since the backup
// are in memory.
Result<ArchivePoint> extract_backup(const std::filesystem::path& directory,
                                    const RecoveryTarget& target,
                                    const std::set<std::string>& table_names, int output);

// Checks every file, and returns the index.
Result<ArchiveIndex> verify_archive(const std::filesystem::path& directory);

}  // namespace tessdb::transfer
