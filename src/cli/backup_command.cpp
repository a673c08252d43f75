#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "common/errors.h"
#include "common/ids.h"
#include "transfer/backup.h"
#include "transfer/restore.h"

namespace tessdb {
namespace {

struct BackupOptions {
  std::string path;
  std::vector<std::string> tables;
  std::uint32_t max_mebibytes_per_second = 256;
  bool is_resuming = false;
  bool prints_json = false;
};

Status print_manifest(const Result<transfer::BackupManifest>& manifest,
                      const BackupOptions& options) {
  TESSDB_RETURN_IF_ERROR(manifest.get_status());
  std::map<std::string, std::uint64_t> row_counts;
  for (std::size_t index = 0; index < manifest->tables.size(); ++index) {
    row_counts[manifest->tables[index].name] = manifest->digests[index].row_count;
  }
  if (options.prints_json) {
    print_json({{"epoch", to_string(manifest->epoch)}, {"row_counts", row_counts}});
    return {};
  }
  fmt::print("snapshot of epoch {}\n", manifest->epoch);
  for (const auto& [table, row_count] : row_counts) {
    fmt::print("{}: {} rows\n", table, row_count);
  }
  return {};
}

Status run_backup(Client& client, const BackupOptions& options) {
  const Result<transfer::BackupManifest> manifest = transfer::create_backup(
      client, options.tables, options.path, options.max_mebibytes_per_second * kMiB);
  return transfer::writes_to_stream(options.path, stdout) ? manifest.get_status()
                                                          : print_manifest(manifest, options);
}

Status run_restore(Client& client, const BackupOptions& options) {
  return print_manifest(transfer::restore_backup(client, options.path, options.is_resuming),
                        options);
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = add_client_command(
      app, "backup", "Write a consistent snapshot to a file and verify it", options, run_backup);
  CLI::App& verify = add_command(
      app, "verify-backup", "Check a backup file without a cluster",
      [options] { return print_manifest(transfer::verify_backup(options->path), *options); });
  CLI::App& restore = add_client_command(app, "restore", "Load a backup into a cluster of any size",
                                         options, run_restore);
  for (CLI::App* command : {&backup, &verify, &restore}) {
    command->add_option("FILE", options->path, "Backup file")->required();
    add_json_flag(*command, options->prints_json);
  }
  add_list_option(backup, "--tables", options->tables, "Tables to include; by default all");
  backup.add_option("--max-rate", options->max_mebibytes_per_second,
                    "Limit in MiB/s; 0 leaves only the servers' limit");
  restore.add_flag("--resume", options->is_resuming, "Continue an interrupted restore");
}

}  // namespace tessdb
