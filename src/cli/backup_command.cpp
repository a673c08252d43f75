#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "common/errors.h"
#include "common/file_descriptor.h"
#include "common/ids.h"
#include "common/user_text.h"
#include "config/quantity.h"
#include "transfer/archive/archive_reader.h"
#include "transfer/archive/archiver.h"
#include "transfer/backup.h"
#include "transfer/change_pump.h"
#include "transfer/restore.h"
#include "transfer/value_text.h"

namespace tessdb {
namespace {

struct BackupOptions {
  std::string path;
  std::vector<std::string> tables;
  std::uint32_t max_mebibytes_per_second = 256;
  transfer::RestoreOptions restore;
  std::string target;
  std::string config_path;
  ClientOptions client{.default_timeout = 60s};
  transfer::ArchiveOptions archive;
  bool prints_json = false;
};

Status print_manifest(
    const Result<transfer::BackupManifest>& manifest, const BackupOptions& options,
    const nlohmann::ordered_json& extra_fields = nlohmann::ordered_json::object()) {
  TESSDB_RETURN_IF_ERROR(manifest.get_status());
  std::map<std::string, std::uint64_t> row_counts;
  for (std::size_t index = 0; index < manifest->tables.size(); ++index) {
    row_counts[manifest->tables[index].name] = manifest->digests[index].row_count;
  }
  if (options.prints_json) {
    nlohmann::ordered_json report{{"epoch", to_string(manifest->epoch)},
                                  {"row_counts", row_counts}};
    report.update(extra_fields);
    print_json(report);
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
      client, options.tables, options.path, options.max_mebibytes_per_second * kMiB,
      /*is_cancelled=*/nullptr, /*omits_restoring_tables=*/true);
  return transfer::writes_to_stream(options.path, stdout) ? manifest.get_status()
                                                          : print_manifest(manifest, options);
}

nlohmann::ordered_json describe_point(const transfer::ArchivePoint& point) {
  Buffer time;
  transfer::append_value_text(time, point.get_time());
  return {{"epoch", to_string(point.epoch)}, {"time", time.get_view()}};
}

Status print_archive(const Result<transfer::ArchiveIndex>& index, const BackupOptions& options) {
  TESSDB_RETURN_IF_ERROR(index.get_status());
  if (!options.prints_json) {
    fmt::print("the archive has {}\nits subscription is {}\n",
               transfer::format_ranges(index->list_ranges()), index->subscription);
    return {};
  }
  nlohmann::ordered_json report{{"subscription", index->subscription},
                                {"ranges", nlohmann::json::array()},
                                {"backups", nlohmann::json::array()}};
  for (const auto& [first, last] : index->list_ranges()) {
    report["ranges"].push_back({{"first", describe_point(first)}, {"last", describe_point(last)}});
  }
  for (const transfer::ArchivedBackup& backup : index->backups) {
    report["backups"].push_back(describe_point(backup.point));
  }
  print_json(report);
  return {};
}

Status run_archive(const BackupOptions& options) {
  transfer::ArchiveOptions archive = options.archive;
  archive.directory = options.path;
  archive.max_backup_bytes_per_second = options.max_mebibytes_per_second * kMiB;
  TESSDB_ASSIGN_OR_RETURN(
      client, transfer::connect_consumer(options.config_path, options.client, archive.follows));
  return print_archive(transfer::run_archiver(*client, archive), options);
}

bool is_archive_path(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_directory(path, error);
}

// Each element is "TABLE" or "TABLE=NEW_NAME".
Result<std::map<std::string, std::string>> parse_new_names(const std::vector<std::string>& tables) {
  std::map<std::string, std::string> new_names;
  std::set<std::string> used_names;
  for (const std::string& text : tables) {
    const std::size_t separator = text.find('=');
    const std::string new_name = text.substr(separator == std::string::npos ? 0 : separator + 1);
    if (!new_names.emplace(text.substr(0, separator), new_name).second ||
        !used_names.insert(new_name).second || new_name.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--tables has {}; expected TABLE or TABLE=NEW_NAME, with each name once",
                        quote_excerpt(text));
    }
  }
  return new_names;
}

// The point in time becomes an ordinary backup first, so a damaged archive changes nothing.
Result<transfer::RestoreReport> restore_archive(Client& client, const BackupOptions& options,
                                                const transfer::RestoreOptions& restore,
                                                nlohmann::ordered_json& extra_fields) {
  if (options.target.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a directory; an archive needs --until TIME, EPOCH or latest",
                      options.path);
  }
  TESSDB_ASSIGN_OR_RETURN(target, transfer::parse_recovery_target(options.target));
  std::set<std::string> tables;
  for (const auto& [name, new_name] : restore.new_names) {
    tables.insert(name);
  }
  // Without a name, the file ends with the process.
  const std::string directory = std::filesystem::temp_directory_path();
  const FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_system_error("create a temporary file in", directory);
  }
  TESSDB_ASSIGN_OR_RETURN(point,
                          transfer::extract_backup(options.path, target, tables, file.get()));
  extra_fields["time"] = describe_point(point)["time"];
  fmt::print(stderr, "restoring {}\n", transfer::format_point(point));
  return transfer::restore_backup(client, fmt::format("/proc/self/fd/{}", file.get()), restore);
}

Status run_restore(Client& client, const BackupOptions& options) {
  transfer::RestoreOptions restore = options.restore;
  TESSDB_ASSIGN_OR_RETURN(new_names, parse_new_names(options.tables));
  restore.new_names = std::move(new_names);
  nlohmann::ordered_json extra_fields = nlohmann::ordered_json::object();
  TESSDB_ASSIGN_OR_RETURN(report, is_archive_path(options.path) || !options.target.empty()
                                      ? restore_archive(client, options, restore, extra_fields)
                                      : transfer::restore_backup(client, options.path, restore));
  for (const std::string& omission : report.omissions) {
    extra_fields["omissions"].push_back(omission);
    fmt::print(stderr, "{}\n", omission);
  }
  for (const auto& [table, count] : report.expired_row_counts) {
    if (count > 0) {
      extra_fields["expired_row_counts"][table] = count;
    }
    if (options.restore.keeps_expired_rows) {
      fmt::print(stderr,
                 "{}: restored without row expiry; {} rows are past their expiry, and stay\n",
                 table, count);
    } else if (count > 0) {
      fmt::print(stderr,
                 "{}: {} rows are past their expiry, and are being deleted; to keep them, drop the "
                 "tables and restore with --keep-expired\n",
                 table, count);
    }
  }
  return print_manifest(report.manifest, options, extra_fields);
}

void add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                         const std::string& description) {
  const auto check_text = [](const std::string& text) {
    return parse_duration(text) > 0s ? "" : "expected a duration such as 30min, 12h or 7d";
  };
  command
      .add_option_function<std::string>(
          name, [&duration](const std::string& text) { duration = parse_duration(text).value(); },
          description)
      ->check(check_text)
      ->default_str(format_duration(duration));
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = add_client_command(
      app, "backup", "Write a consistent snapshot to a file and verify it", options, run_backup);
  CLI::App& verify = add_command(
      app, "verify-backup", "Check a backup file or an archive without a cluster", [options] {
        return is_archive_path(options->path)
                   ? print_archive(transfer::verify_archive(options->path), *options)
                   : print_manifest(transfer::verify_backup(options->path), *options);
      });
  CLI::App& restore = add_client_command(
      app, "restore", "Load a backup, or an archive's point in time, into a cluster of any size",
      options, run_restore);
  for (CLI::App* command : {&backup, &verify, &restore}) {
    command
        ->add_option("FILE", options->path,
                     command == &backup ? "Backup file" : "Backup file, or directory of an archive")
        ->required();
    add_json_flag(*command, options->prints_json);
  }
  add_list_option(backup, "--tables", options->tables, "Tables to include; by default all");
  CLI::App& archive = add_command(
      app, "archive", "Keep backups and all later changes, for a restore to any point in time",
      [options] { return run_archive(*options); });
  archive.add_option("DIRECTORY", options->path, "Directory of the archive")->required();
  add_config_option(archive, options->config_path);
  add_timeout_option(archive, options->client.default_timeout);
  add_json_flag(archive, options->prints_json);
  add_duration_option(archive, "--retention", options->archive.retention,
                      "Age of the oldest point that must remain restorable");
  add_duration_option(archive, "--backup-interval", options->archive.backup_interval,
                      "Time between backups");
  archive.add_flag_callback(
      "--once", [options] { options->archive.follows = false; },
      "Exit once the archive is up to date");
  for (CLI::App* command : {&backup, &archive}) {
    command->add_option("--max-rate", options->max_mebibytes_per_second,
                        "Limit of a backup in MiB/s; 0 leaves only the servers' limit");
  }
  restore.add_option("--until", options->target,
                     "For an archive: the last epoch, a time with an offset, or \"latest\"");
  add_list_option(restore, "--tables", options->tables,
                  "Tables to restore, as TABLE or TABLE=NEW_NAME; by default all");
  restore.add_flag("--resume", options->restore.is_resuming, "Continue an interrupted restore");
  restore.add_flag("--keep-expired", options->restore.keeps_expired_rows,
                   "Restore the tables without row expiry, so that no row is deleted");
}

}  // namespace tessdb
