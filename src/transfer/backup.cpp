#include "transfer/backup.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "common/errors.h"
#include "transfer/bulk_loader.h"
#include "transfer/progress.h"
#include "transfer/schema_text.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

Result<std::vector<TableSchema>> select_tables(Client& client,
                                               const std::vector<std::string>& names) {
  TESSDB_ASSIGN_OR_RETURN(tables, client.list_tables());
  for (const std::string& name : names) {
    if (std::ranges::count(tables, name, &TableSchema::name) == 0) {
      return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist", name);
    }
  }
  std::erase_if(tables, [&](const TableSchema& table) {
    return !names.empty() && std::ranges::count(names, table.name) == 0;
  });
  return std::move(tables);
}

std::vector<ScanQuery> build_queries(const std::vector<TableSchema>& tables) {
  std::vector<ScanQuery> queries(tables.size());
  for (std::size_t index = 0; index < tables.size(); ++index) {
    queries[index]
        .program.scan(tables[index].name)
        .returning_columns(list_column_names(tables[index]));
  }
  return queries;
}

// Returns a function that writes to `file` and sleeps as needed to stay within the rate.
std::function<Status(ByteView)> make_paced_writer(OutputFile& file,
                                                  std::uint64_t bytes_per_second) {
  return [&file, bytes_per_second, next_time = TimePoint()](ByteView bytes) mutable {
    if (bytes_per_second > 0) {
      constexpr Duration kMaxBurst = 10ms;
      next_time = std::max(next_time, std::chrono::steady_clock::now() - kMaxBurst) +
                  Duration(Duration(1s) * bytes.size() / bytes_per_second);
      std::this_thread::sleep_until(next_time);
    }
    return file.write(bytes);
  };
}

Status write_snapshot(Client& client, const std::vector<std::string>& table_names,
                      BackupWriter& writer) {
  TESSDB_ASSIGN_OR_RETURN(tables, select_tables(client, table_names));
  if (tables.empty()) {
    return {ErrorCode::kFailedPrecondition, "the cluster has no table"};
  }
  TESSDB_ASSIGN_OR_RETURN(cursor, client.open_scan(build_queries(tables)));
  // The first page proves that the epoch has ended, so the later schema includes all its changes.
  Result<ScanPage> page = client.read_scan_page(cursor);
  TESSDB_ASSIGN_OR_RETURN(later_tables, select_tables(client, table_names));
  if (encode_to_string(later_tables) != encode_to_string(tables)) {
    return {ErrorCode::kSchemaChanged, "the schema changed while the snapshot was opened"};
  }
  TESSDB_RETURN_IF_ERROR(writer.write_header(cursor.get_epoch(), tables));
  ProgressPrinter progress("writing the backup");
  for (std::vector<ValueView> values; page.is_ok(); page = client.read_scan_page(cursor)) {
    page->rows.read_values(values);
    TESSDB_RETURN_IF_ERROR(writer.write_rows(page->query_index, values));
    progress.add_rows(page->rows.get_row_count());
    if (page->is_last) {
      return writer.write_trailer();
    }
  }
  return page.get_status();
}

Status create_tables(Client& client, const std::vector<TableSchema>& tables, bool is_resuming) {
  TESSDB_ASSIGN_OR_RETURN(existing_tables, client.list_tables());
  std::vector<TableSchema> missing_tables;
  for (const TableSchema& table : tables) {
    const auto existing = std::ranges::find(existing_tables, table.name, &TableSchema::name);
    if (existing == existing_tables.end()) {
      missing_tables.push_back(table);
    } else if (encode_to_string(*existing) != encode_to_string(table)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "table '{}' exists with another schema; drop it first", table.name);
    } else if (!is_resuming) {
      return make_error(ErrorCode::kAlreadyExists,
                        "table '{}' exists; drop it first, or pass --resume to continue an "
                        "interrupted restore",
                        table.name);
    }
  }
  for (const TableSchema& table : missing_tables) {
    TESSDB_RETURN_IF_ERROR(client.create_table(table));
  }
  return {};
}

Status load_rows(Client& client, const std::string& path, const std::vector<TableSchema>& tables) {
  std::deque<BulkLoader> loaders;
  for (const TableSchema& table : tables) {
    loaders.emplace_back(client, table);
  }
  ProgressPrinter progress("restoring");
  const auto load_row = [&](std::uint32_t table_index, ByteView row) {
    progress.add_rows(1);
    return loaders.at(table_index).add_row(row, 0);
  };
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  TESSDB_RETURN_IF_ERROR(read_backup(file, load_row).get_status());
  for (BulkLoader& loader : loaders) {
    TESSDB_RETURN_IF_ERROR(loader.finish());
  }
  return {};
}

Status compare_with_cluster(Client& client, const BackupManifest& manifest) {
  std::vector<TableDigest> digests(manifest.tables.size());
  ProgressPrinter progress("comparing");
  Buffer encoded_row;
  const auto digest_page = [&](const ScanPage& page) {
    visit_rows(page, [&](std::span<const ValueView> row) {
      encoded_row.clear();
      encode_parameters(encoded_row, row);
      digests[page.query_index].add_row(encoded_row.get_view());
    });
    progress.add_rows(page.rows.get_row_count());
    return Status();
  };
  TESSDB_ASSIGN_OR_RETURN(epoch, client.scan(build_queries(manifest.tables), digest_page));
  for (std::size_t index = 0; index < digests.size(); ++index) {
    // The servers delete expired rows by themselves.
    if (digests[index] != manifest.digests[index] && manifest.tables[index].expiry_column.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the {} rows of table '{}' differ from the {} rows of the backup; no other "
                        "client may write to it before the restore has ended",
                        digests[index].row_count, manifest.tables[index].name,
                        manifest.digests[index].row_count);
    }
  }
  return client.wait_until_durable(epoch);
}

}  // namespace

Result<BackupManifest> create_backup(Client& client, const std::vector<std::string>& table_names,
                                     const std::string& path, std::uint64_t max_bytes_per_second) {
  BackupManifest manifest;
  const auto write_file = [&](OutputFile& file) {
    BackupWriter writer(make_paced_writer(file, max_bytes_per_second));
    Status status = write_snapshot(client, table_names, writer);
    manifest = writer.get_manifest();
    return status;
  };
  TESSDB_RETURN_IF_ERROR(write_snapshot_file(path, write_file));
  return is_replaceable_path(path) ? verify_backup(path) : manifest;
}

Result<BackupManifest> verify_backup(const std::string& path) {
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  ProgressPrinter progress("verifying the backup");
  return read_backup(file, [&](std::uint32_t /*table_index*/, ByteView /*row*/) {
    progress.add_rows(1);
    return Status();
  });
}

Result<BackupManifest> restore_backup(Client& client, const std::string& path, bool is_resuming) {
  if (std::error_code error;
      path == kStandardStreamPath || std::filesystem::is_other(path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a stream; expected a file, because it is read twice", path);
  }
  TESSDB_ASSIGN_OR_RETURN(manifest, verify_backup(path));
  TESSDB_RETURN_IF_ERROR(create_tables(client, manifest.tables, is_resuming));
  TESSDB_RETURN_IF_ERROR(load_rows(client, path, manifest.tables));
  TESSDB_RETURN_IF_ERROR(
      retry_interrupted_scan([&] { return compare_with_cluster(client, manifest); }));
  return std::move(manifest);
}

}  // namespace tessdb::transfer
