#pragma once

#include <atomic>

#include "tessdb/client.h"
#include "transfer/backup_file.h"

namespace tessdb::transfer {

// Writes one durable snapshot of `table_names`, or of all tables if it is empty. A regular file is
// then read back and verified. `max_bytes_per_second` of 0 leaves only the servers' rate limit.
// Another thread may set `is_cancelled`. Unless `omits_restoring_tables`, the snapshot has the rows
// that a running restore has loaded, and normally those of staged tables. The later changes of an
// archive can complete both.
Result<BackupManifest> create_backup(Client& client, const std::vector<std::string>& table_names,
                                     const std::string& path, std::uint64_t max_bytes_per_second,
                                     const std::atomic<bool>* is_cancelled = nullptr,
                                     bool omits_restoring_tables = false);

// The rows may still violate a unique key that is being built.
TableSchema remove_unfinished_indexes(TableSchema table);

// Checks every checksum and row of a backup. It needs no cluster.
Result<BackupManifest> verify_backup(const std::string& path);

}  // namespace tessdb::transfer
