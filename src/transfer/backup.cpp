#include "transfer/backup.h"

#include <algorithm>
#include <set>
#include <thread>

#include "client/schema_changer.h"
#include "common/errors.h"
#include "engine/program/sequences.h"
#include "engine/program/staged_table_name.h"
#include "engine/program/table_objects.h"
#include "transfer/durable_wait.h"
#include "transfer/progress.h"
#include "transfer/saved_objects.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

struct BackupScope {
  const std::vector<std::string>& table_names;
  bool omits_restoring_tables = false;
  bool includes_staged_tables = false;
  std::set<std::string> omitted_tables{};  // Of the last selection. They are being restored.
};

Result<SchemaSnapshot> select_tables(Client& client, BackupScope& scope) {
  TESSDB_ASSIGN_OR_RETURN(schema, client.get_schema());
  scope.omitted_tables.clear();
  std::set<std::string> names;
  for (const std::string& name : scope.table_names) {
    if (std::ranges::count(schema.tables, name, &TableSchema::name) == 0) {
      return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist", name);
    }
    names.insert(name);
    std::ranges::move(list_identity_sequences(name, schema.sql_objects),
                      std::inserter(names, names.end()));
  }
  SchemaSnapshot selection;
  for (std::size_t index = 0; index < schema.tables.size(); ++index) {
    TableSchema& table = schema.tables[index];
    if ((is_staged_table_name(table.name) && !scope.includes_staged_tables) ||
        (!names.empty() && !names.contains(table.name))) {
      continue;
    }
    if (table.restore_id != 0 && names.empty() && scope.omits_restoring_tables) {
      scope.omitted_tables.insert(table.name);
      continue;
    }
    selection.tables.push_back(remove_unfinished_indexes(std::move(table)));
    selection.sequence_ids.push_back(schema.sequence_ids[index]);
  }
  selection.sql_objects = select_saved_objects(selection.tables, schema.sql_objects, names.empty());
  return selection;
}

std::vector<ScanQuery> build_backup_queries(std::vector<TableSchema> tables,
                                            const BackupScope& scope) {
  for (TableSchema& table : tables) {
    table.name += !scope.omits_restoring_tables && table.restore_id != 0 ? kRestoringSuffix : "";
  }
  return build_table_queries(tables);
}

// `read` is the result of build_sequence_read. Until the first reservation after a cluster recovery
// has skipped the margin, values above the stored one may be in use.
std::int64_t get_highest_used_value(const TransactionResult& read, const ColumnSchema& column) {
  const std::int64_t last_value = read[0].get_value(0).get_bits();
  const ValueView generation = read[0].get_value(1);
  const std::int64_t margin =
      !generation.is_null() && generation.get_bits() < read.get_epoch().generation
          ? get_sequence_margin(column)
          : 0;
  return std::min(last_value, INT64_MAX - margin) + margin;
}

// While it keeps its ID, a sequence only grows, so a value that is read after the snapshot covers
// all of its rows.
Result<std::vector<SequenceValue>> read_sequences(Client& client,
                                                  const std::vector<TableSchema>& tables) {
  std::vector<SequenceValue> sequences;
  for (const TableSchema& table : tables) {
    for (const ColumnSchema& column : table.columns) {
      if (has_sequence(column)) {
        const TransactionResult result =
            client.execute(build_sequence_read(table.name, column.name));
        TESSDB_RETURN_IF_ERROR(result.get_status());
        sequences.push_back({table.name, column.name, get_highest_used_value(result, column)});
      }
    }
  }
  return sequences;
}

// Returns a function that writes to `file` and sleeps as needed to stay within the rate.
std::function<Status(ByteView)> make_paced_writer(OutputFile& file, std::uint64_t bytes_per_second,
                                                  const std::atomic<bool>* is_cancelled) {
  return [=, &file, next_time = TimePoint()](ByteView bytes) mutable {
    if (is_cancelled != nullptr && *is_cancelled) {
      return Status(ErrorCode::kCancelled, "the backup was cancelled");
    }
    if (bytes_per_second > 0) {
      constexpr Duration kMaxBurst = 10ms;
      next_time = std::max(next_time, std::chrono::steady_clock::now() - kMaxBurst) +
                  Duration(Duration(1s) * bytes.size() / bytes_per_second);
      std::this_thread::sleep_until(next_time);
    }
    return file.write(bytes);
  };
}

// An index without uniqueness constrains no row, so a snapshot fits the indexes of any moment.
std::string encode_without_indexes(std::vector<TableSchema> tables) {
  for (TableSchema& table : tables) {
    table.indexes.clear();
  }
  return encode_to_string(tables);
}

Status write_snapshot(Client& client, BackupScope& scope, BackupWriter& writer,
                      ProgressPrinter& progress) {
  TESSDB_ASSIGN_OR_RETURN(schema, select_tables(client, scope));
  const std::vector<TableSchema>& tables = schema.tables;
  if (tables.empty()) {
    return {ErrorCode::kFailedPrecondition, scope.omitted_tables.empty()
                                                ? "the cluster has no table"
                                                : "every table is being restored"};
  }
  // A dropped table fails these calls, so the schema is compared before their errors are returned.
  Result<ScanCursor> opened = client.open_scan(build_backup_queries(tables, scope));
  // The first page proves that the epoch has ended, so the later schema includes all its changes.
  Result<ScanPage> page =
      opened.is_ok() ? client.read_scan_page(*opened) : Result<ScanPage>(opened.get_status());
  const Result<std::vector<SequenceValue>> sequences =
      opened.is_ok() ? read_sequences(client, tables)
                     : Result<std::vector<SequenceValue>>(opened.get_status());
  TESSDB_ASSIGN_OR_RETURN(later_schema, select_tables(client, scope));
  if (encode_without_indexes(later_schema.tables) != encode_without_indexes(tables) ||
      later_schema.sequence_ids != schema.sequence_ids ||
      later_schema.sql_objects != schema.sql_objects) {
    return {ErrorCode::kSchemaChanged, "the schema changed while the snapshot was opened"};
  }
  TESSDB_RETURN_IF_ERROR(sequences.get_status());
  ScanCursor& cursor = *opened;
  TESSDB_RETURN_IF_ERROR(
      writer.write_header(cursor.get_epoch(), tables, *sequences, schema.sql_objects));
  for (std::vector<ValueView> values; page.is_ok(); page = client.read_scan_page(cursor)) {
    page->rows.read_values(values);
    TESSDB_RETURN_IF_ERROR(writer.write_rows(page->query_index, values));
    progress.add_rows(page->rows.get_row_count());
    if (page->is_last) {
      // Without its trailer, a snapshot of commits that the cluster has lost is not a backup.
      TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(client, cursor.get_epoch()));
      return writer.write_trailer();
    }
  }
  return page.get_status();
}

}  // namespace

Result<BackupManifest> create_backup(Client& client, const std::vector<std::string>& table_names,
                                     const std::string& path, std::uint64_t max_bytes_per_second,
                                     const std::atomic<bool>* is_cancelled,
                                     bool omits_restoring_tables) {
  if (writes_to_nonempty_file(path)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the output {} is redirected to a file that is not empty; a backup cannot be appended",
        path);
  }
  BackupScope scope{table_names, omits_restoring_tables, !omits_restoring_tables};
  if (scope.includes_staged_tables) {
    SchemaChanger::allow_staged_tables(client);
  }
  BackupManifest manifest;
  const auto write_file = [&](OutputFile& file) {
    BackupWriter writer(make_paced_writer(file, max_bytes_per_second, is_cancelled));
    ProgressPrinter progress("writing the backup", writes_to_stream(path, stderr));
    const Status status = write_snapshot(client, scope, writer, progress);
    // Staged tables that come and go all the time must not fail every attempt.
    scope.includes_staged_tables &= status.get_code() != ErrorCode::kSchemaChanged;
    TESSDB_RETURN_IF_ERROR(status);
    manifest = writer.get_manifest();
    TESSDB_RETURN_IF_ERROR(file.flush());
    // A file that fails the verification must not replace the previous backup.
    return file.get_temporary_path().empty()
               ? Status()
               : verify_backup(file.get_temporary_path()).get_status();
  };
  TESSDB_RETURN_IF_ERROR(write_snapshot_file(path, write_file));
  for (const std::string& table : scope.omitted_tables) {
    fmt::print(stderr, "{}: the table is not in the backup, because it is being restored\n", table);
  }
  return manifest;
}

TableSchema remove_unfinished_indexes(TableSchema table) {
  std::erase_if(table.unique_keys, std::not_fn(&UniqueKeySchema::is_ready));
  std::erase_if(table.indexes, std::not_fn(&IndexSchema::is_ready));
  return table;
}

Result<BackupManifest> verify_backup(const std::string& path) {
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  ProgressPrinter progress("verifying the backup");
  return read_backup(file, [&](std::uint32_t /*table_index*/, ByteView /*row*/) {
    progress.add_rows(1);
    return Status();
  });
}

}  // namespace tessdb::transfer
