#pragma once

#include <filesystem>

#include "common/time.h"
#include "tessdb/client.h"
#include "transfer/archive/archive_index.h"

namespace tessdb::transfer {

struct ArchiveOptions {
  std::filesystem::path directory;
  Duration backup_interval = 24h;
  Duration retention = 7 * 24h;
  std::uint64_t max_backup_bytes_per_second = 0;
  // Otherwise it ends once it has a backup, and the commits that were acknowledged at its start.
  bool follows = true;
};

// Keeps backups and the changes between them in a directory, until SIGINT or SIGTERM. Returns the
// last index. Precondition: `client` has Threading::kInternalThread.
Result<ArchiveIndex> run_archiver(Client& client, const ArchiveOptions& options);

}  // namespace tessdb::transfer
