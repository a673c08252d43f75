#include "transfer/restore.h"

#include <deque>
#include <filesystem>
#include <set>
#include <thread>

#include "client/schema_changer.h"
#include "common/errors.h"
#include "engine/program/sequences.h"
#include "engine/program/table.h"
#include "engine/program/table_objects.h"
#include "transfer/backup.h"
#include "transfer/bulk_loader.h"
#include "transfer/durable_wait.h"
#include "transfer/progress.h"
#include "transfer/restore_selection.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

Status check_existing_table(const TableSchema& table, std::uint64_t backup_id, bool is_resuming) {
  if (table.restore_id == backup_id) {
    return is_resuming ? Status()
                       : make_error(ErrorCode::kAlreadyExists,
                                    "the restore of table '{}' has not ended; if it was "
                                    "interrupted, pass --resume",
                                    table.name);
  }
  return make_error(ErrorCode::kAlreadyExists, "table '{}' exists{}; drop it first", table.name,
                    is_resuming ? ", and no restore of this backup into it was interrupted" : "");
}

Status create_tables(Client& client, const BackupManifest& manifest,
                     const RestoreOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(existing_tables, client.list_tables());
  std::vector<TableSchema> missing_tables;
  for (TableSchema table : manifest.tables) {
    if (options.keeps_expired_rows) {
      table.expiry_column.clear();
    }
    const auto existing = std::ranges::find(existing_tables, table.name, &TableSchema::name);
    if (existing == existing_tables.end()) {
      missing_tables.push_back(std::move(table));
      continue;
    }
    TESSDB_RETURN_IF_ERROR(check_existing_table(*existing, manifest.id, options.is_resuming));
    if (existing->expiry_column != table.expiry_column) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the restore of table '{}' was started {} --keep-expired; resume it likewise, "
          "or drop the table",
          table.name, options.keeps_expired_rows ? "without" : "with");
    }
  }
  for (TableSchema& table : missing_tables) {
    table.restore_id = manifest.id;
    TESSDB_RETURN_IF_ERROR(client.create_table(table));
  }
  return {};
}

// A function, type or view that exists with the same definition stays, so a restore can be resumed.
Status check_existing_objects(const BackupManifest& manifest, const SchemaSnapshot& target) {
  const auto has_table = [](const std::vector<TableSchema>& tables, const std::string& name) {
    return std::ranges::count(tables, name, &TableSchema::name) > 0;
  };
  for (const SqlObject& object : manifest.sql_objects) {
    if (const SqlObject* existing = find_sql_object(target.sql_objects, object.name);
        existing != nullptr && *existing != object && !is_table_object_name(object.name)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} exists with another definition; drop it first", object.name);
    }
  }
  for (const TableSchema& table : manifest.tables) {
    if (find_sql_object(target.sql_objects, get_view_object_name(table.name)) != nullptr &&
        !has_table(target.tables, table.name)) {
      return make_error(ErrorCode::kAlreadyExists, "view '{}' exists; drop it first", table.name);
    }
  }
  for (const TableSchema& table : target.tables) {
    if (find_sql_object(manifest.sql_objects, get_view_object_name(table.name)) != nullptr &&
        !has_table(manifest.tables, table.name)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "table '{}' exists, and the backup has a view of that name; drop it first",
                        table.name);
    }
  }
  return {};
}

// Returns the change after which the restored tables own exactly the objects of the backup.
ChangeSqlObjects list_object_changes(const BackupManifest& manifest, const SchemaSnapshot& target) {
  ChangeSqlObjects change;
  for (const SqlObject& object : manifest.sql_objects) {
    const SqlObject* existing = find_sql_object(target.sql_objects, object.name);
    change.changes.push_back(
        {object.name, existing != nullptr ? existing->definition : "", object.definition});
  }
  for (const TableSchema& table : manifest.tables) {
    for (const auto& [name, definition] : list_named_objects(table.name, target.sql_objects)) {
      if (find_sql_object(manifest.sql_objects, name) == nullptr) {
        change.changes.push_back({name, definition, ""});
      }
    }
  }
  return change;
}

Result<Epoch> make_durable_change(Client& client, ChangeRequest request) {
  std::optional<TransactionResult> result;
  SchemaChanger::submit_change(client, std::move(request),
                               [&](const TransactionResult& reply) { result = reply; });
  while (!result) {
    client.poll(1s);
  }
  TESSDB_RETURN_IF_ERROR(result->get_status());
  TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(client, result->get_epoch()));
  return result->get_epoch();
}

// The tables exist, so no gateway takes their objects for orphaned ones any more.
Status restore_objects(Client& client, const BackupManifest& manifest, std::vector<Epoch>& epochs) {
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(target, client.get_schema());
    TESSDB_RETURN_IF_ERROR(check_existing_objects(manifest, target));
    ChangeSqlObjects change = list_object_changes(manifest, target);
    if (change.changes.empty()) {
      return {};
    }
    if (const Result<Epoch> epoch = make_durable_change(client, {std::move(change)});
        epoch.get_code() != ErrorCode::kConflict) {
      TESSDB_RETURN_IF_ERROR(epoch.get_status());
      epochs.push_back(*epoch);
      return {};
    }
  }
}

// Returns the IDs of the tables of `manifest`, with 0 for those that do not exist.
Result<std::vector<std::uint64_t>> fetch_table_ids(Client& client, const BackupManifest& manifest) {
  TESSDB_ASSIGN_OR_RETURN(schema, client.get_schema());
  std::vector<std::uint64_t> ids;
  for (const TableSchema& table : manifest.tables) {
    const auto existing = std::ranges::find(schema.tables, table.name, &TableSchema::name);
    ids.push_back(
        existing == schema.tables.end() ? 0 : schema.table_ids[existing - schema.tables.begin()]);
  }
  return ids;
}

// A table that is being restored refuses every change but a drop.
Status check_tables_kept(Client& client, const BackupManifest& manifest,
                         const std::vector<std::uint64_t>& expected_ids) {
  TESSDB_ASSIGN_OR_RETURN(ids, fetch_table_ids(client, manifest));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (ids[index] == 0 || ids[index] != expected_ids[index]) {
      return make_error(ErrorCode::kFailedPrecondition, "table '{}' was dropped during the restore",
                        manifest.tables[index].name);
    }
  }
  return {};
}

Status load_rows(Client& client, const std::string& path, const std::vector<TableSchema>& tables,
                 const std::vector<std::optional<std::size_t>>& indexes) {
  std::deque<BulkLoader> loaders;
  for (const TableSchema& table : tables) {
    loaders.emplace_back(client, table);
  }
  ProgressPrinter progress("restoring");
  const auto load_row = [&](std::uint32_t table_index, ByteView row) {
    progress.add_rows(1);
    const std::optional<std::size_t> index = indexes.at(table_index);
    return index ? loaders.at(*index).add_row(row, 0) : Status();
  };
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  TESSDB_RETURN_IF_ERROR(read_backup(file, load_row).get_status());
  // The tables then share one wait for durability.
  for (BulkLoader& loader : loaders) {
    TESSDB_RETURN_IF_ERROR(loader.flush_rows());
  }
  for (BulkLoader& loader : loaders) {
    TESSDB_RETURN_IF_ERROR(loader.finish());
  }
  return {};
}

Status advance_sequences(Client& client, const std::vector<SequenceValue>& sequences,
                         std::vector<Epoch>& required_epochs) {
  std::set<Epoch> epochs;
  for (const SequenceValue& sequence : sequences) {
    const TransactionResult result = client.execute(
        build_sequence_advance(sequence.table, sequence.column), {sequence.last_value});
    TESSDB_RETURN_IF_ERROR(result.get_status());
    epochs.insert(result.get_epoch());
  }
  for (const Epoch epoch : epochs) {
    TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(client, epoch));
    required_epochs.push_back(epoch);
  }
  return {};
}

std::uint64_t count_expired_rows(const ScanPage& page, const TableSchema& table, Timestamp now) {
  const std::size_t index =
      std::ranges::find(table.columns, table.expiry_column, &ColumnSchema::name) -
      table.columns.begin();
  std::uint64_t count = 0;
  visit_rows(page, [&](std::span<const ValueView> row) {
    count += !row[index].is_null() && row[index].get_timestamp() <= now ? 1 : 0;
  });
  return count;
}

// Also lists the tables in which no char value has trailing spaces, and counts the expired rows.
Status compare_with_cluster(Client& client, const std::vector<TableSchema>& tables,
                            const std::vector<TableDigest>& expected_digests,
                            std::vector<std::string>& trimmed_tables,
                            std::vector<std::uint64_t>& expired_counts,
                            std::vector<Epoch>& required_epochs) {
  expired_counts.assign(tables.size(), 0);
  std::vector<bool> has_padding(tables.size());
  std::vector<TableDigest> digests(tables.size());
  ProgressPrinter progress("comparing");
  Buffer encoded_row;
  const auto digest_page = [&](const ScanPage& page) {
    const std::vector<std::size_t> char_columns = list_char_columns(tables[page.query_index]);
    visit_rows(page, [&](std::span<const ValueView> row) {
      for (const std::size_t index : char_columns) {
        if (!row[index].is_null() && row[index].get_string().ends_with(' ')) {
          has_padding[page.query_index] = true;
        }
      }
      encoded_row.clear();
      encode_parameters(encoded_row, row);
      digests[page.query_index].add_row(encoded_row.get_view());
    });
    if (const TableSchema& table = tables[page.query_index]; !table.expiry_column.empty()) {
      expired_counts[page.query_index] +=
          count_expired_rows(page, table, client.get_cluster_time());
    }
    progress.add_rows(page.rows.get_row_count());
    return Status();
  };
  TESSDB_ASSIGN_OR_RETURN(epoch, client.scan(build_table_queries(tables), digest_page));
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (digests[index] != expected_digests[index]) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the {} rows of table '{}' differ from the {} rows of the backup",
                        digests[index].row_count, tables[index].name,
                        expected_digests[index].row_count);
    }
  }
  trimmed_tables.clear();
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (const std::string& name = tables[index].name; !has_padding[index]) {
      trimmed_tables.push_back(name.substr(0, name.size() - kRestoringSuffix.size()));
    }
  }
  TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(client, epoch));
  required_epochs.push_back(epoch);
  return {};
}

// A promotion can discard durable `epochs`, so the cluster checks them when it opens the tables.
Status open_tables(Client& client, FinishRestore change, std::vector<Epoch> epochs) {
  const Status status =
      make_durable_change(client, {std::move(change), {.required_epochs = std::move(epochs)}})
          .get_status();
  return status.get_code() == ErrorCode::kAborted
             ? make_error(ErrorCode::kAborted, "{}; run the command again with --resume",
                          status.get_message())
             : status;
}

// The servers remove the trailing spaces that release 0.1.0 stored in char columns.
Status wait_for_char_migration(Client& client, const std::vector<TableSchema>& tables) {
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(schema, client.get_schema());
    if (std::ranges::none_of(tables, [&](const TableSchema& table) {
          return schema.untrimmed_tables.contains(table.name);
        })) {
      return {};
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

Result<RestoreReport> restore_backup(Client& client, const std::string& path,
                                     const RestoreOptions& options) {
  if (std::error_code error;
      path == kStandardStreamPath || std::filesystem::is_other(path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a stream; expected a file, because it is read twice", path);
  }
  TESSDB_ASSIGN_OR_RETURN(manifest, verify_backup(path));
  TESSDB_ASSIGN_OR_RETURN(target, client.get_schema());
  TESSDB_ASSIGN_OR_RETURN(selection, select_restored_parts(manifest, options.new_names, target));
  TESSDB_RETURN_IF_ERROR(check_existing_objects(manifest, target));
  TESSDB_RETURN_IF_ERROR(create_tables(client, manifest, options));
  std::vector<Epoch> epochs;  // Of the work that the comparison does not confirm, and its own.
  TESSDB_RETURN_IF_ERROR(restore_objects(client, manifest, epochs));
  TESSDB_ASSIGN_OR_RETURN(table_ids, fetch_table_ids(client, manifest));
  TESSDB_RETURN_IF_ERROR(advance_sequences(client, manifest.sequences, epochs));
  std::vector<TableSchema> tables = manifest.tables;
  for (TableSchema& table : tables) {
    table.name += kRestoringSuffix;
  }
  TESSDB_RETURN_IF_ERROR(load_rows(client, path, tables, selection.table_indexes));
  std::vector<std::string> trimmed_tables;
  std::vector<std::uint64_t> expired_counts;
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan([&] {
    return compare_with_cluster(client, tables, manifest.digests, trimmed_tables, expired_counts,
                                epochs);
  }));
  TESSDB_RETURN_IF_ERROR(check_tables_kept(client, manifest, table_ids));
  TESSDB_RETURN_IF_ERROR(open_tables(client, {manifest.id, trimmed_tables}, std::move(epochs)));
  TESSDB_RETURN_IF_ERROR(wait_for_char_migration(client, manifest.tables));
  RestoreReport report{.manifest = std::move(manifest),
                       .omissions = std::move(selection.omissions)};
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (const TableSchema& table = report.manifest.tables[index]; !table.expiry_column.empty()) {
      report.expired_row_counts[table.name] = expired_counts[index];
    }
  }
  return report;
}

}  // namespace tessdb::transfer
