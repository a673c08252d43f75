#pragma once

#include "tessdb/client.h"
#include "transfer/backup_file.h"

namespace tessdb::transfer {

// Writes one snapshot of `table_names`, or of all tables if it is empty. A regular file is then
// read back and verified. `max_bytes_per_second` of 0 leaves only the servers' rate limit.
Result<BackupManifest> create_backup(Client& client, const std::vector<std::string>& table_names,
                                     const std::string& path, std::uint64_t max_bytes_per_second);

// Checks every checksum and row of a backup. It needs no cluster.
Result<BackupManifest> verify_backup(const std::string& path);

// Verifies the file, creates its tables, loads the rows, waits until they are durable, and compares
// a snapshot of the tables with the backup. Unless `is_resuming`, none of the tables may exist.
// Precondition: `client` is caller-driven.
Result<BackupManifest> restore_backup(Client& client, const std::string& path, bool is_resuming);

}  // namespace tessdb::transfer
