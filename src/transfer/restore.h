#pragma once

#include <string>

#include "tessdb/client.h"
#include "transfer/backup_file.h"

namespace tessdb::transfer {

// Verifies the file, creates its tables, loads the rows, compares a snapshot of the tables with the
// backup, and opens the tables to programs. Then it waits until all of that is durable. None of the
// tables may exist, unless `is_resuming` and an interrupted restore of this backup has created it.
// Precondition: `client` is caller-driven.
Result<BackupManifest> restore_backup(Client& client, const std::string& path, bool is_resuming);

}  // namespace tessdb::transfer
