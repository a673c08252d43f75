#pragma once

#include <map>
#include <string>

#include "tessdb/client.h"
#include "transfer/backup_file.h"

namespace tessdb::transfer {

struct RestoreOptions {
  bool is_resuming = false;
  bool keeps_expired_rows = false;  // The tables are created without an expiry column.
  // The tables to restore, each with the name that it gets. If it is empty, all are, and also the
  // functions, types and views.
  std::map<std::string, std::string> new_names;
};

struct RestoreReport {
  BackupManifest manifest;
  // For the tables of the backup that have an expiry column: the rows that are past their time.
  std::map<std::string, std::uint64_t> expired_row_counts{};
  std::vector<std::string> omissions{};  // As in RestoreSelection.
};

// Verifies the file, creates its tables, loads the rows, compares a snapshot of the tables with the
// backup, and opens the tables to programs. Then it waits until all of that is durable. None of the
// tables may exist, unless `is_resuming` and an interrupted restore of this backup has created it.
// Precondition: `client` is caller-driven.
Result<RestoreReport> restore_backup(Client& client, const std::string& path,
                                     const RestoreOptions& options);

}  // namespace tessdb::transfer
