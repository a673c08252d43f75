#include "transfer/restore.h"

#include <deque>
#include <filesystem>

#include "common/errors.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/padded_keys.h"
#include "engine/program/sequences.h"
#include "transfer/backup.h"
#include "transfer/bulk_loader.h"
#include "transfer/durable_wait.h"
#include "transfer/progress.h"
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

Status create_tables(Client& client, const BackupManifest& manifest, bool is_resuming) {
  TESSDB_ASSIGN_OR_RETURN(existing_tables, client.list_tables());
  std::vector<TableSchema> missing_tables;
  for (const TableSchema& table : manifest.tables) {
    const auto existing = std::ranges::find(existing_tables, table.name, &TableSchema::name);
    if (existing == existing_tables.end()) {
      missing_tables.push_back(table);
    } else {
      TESSDB_RETURN_IF_ERROR(check_existing_table(*existing, manifest.id, is_resuming));
    }
  }
  for (TableSchema& table : missing_tables) {
    table.restore_id = manifest.id;
    TESSDB_RETURN_IF_ERROR(client.create_table(table));
  }
  return {};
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

using TableIndexes = std::vector<std::optional<std::size_t>>;

// The commands of 0.3.0 save hidden tables like any other. Their rows refer to the tables of
// another cluster. Returns the remaining index of each table of the file.
TableIndexes remove_hidden_tables(BackupManifest& manifest) {
  TableIndexes indexes;
  for (std::ptrdiff_t index = 0; index < std::ssize(manifest.tables);) {
    if (is_hidden_table(manifest.tables[index].name)) {
      manifest.tables.erase(manifest.tables.begin() + index);
      manifest.digests.erase(manifest.digests.begin() + index);
      indexes.emplace_back();
    } else {
      indexes.emplace_back(index++);
    }
  }
  return indexes;
}

Status load_rows(Client& client, const std::string& path, const std::vector<TableSchema>& tables,
                 const TableIndexes& indexes) {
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
  for (BulkLoader& loader : loaders) {
    TESSDB_RETURN_IF_ERROR(loader.finish());
  }
  return {};
}

// Also lists the tables in which no char value has trailing spaces.
Status compare_with_cluster(Client& client, const std::vector<TableSchema>& tables,
                            const std::vector<TableDigest>& expected_digests,
                            std::vector<std::string>& trimmed_tables) {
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
  return wait_for_durable_epoch(client, epoch);
}

Status open_tables(Client& client, std::uint64_t backup_id,
                   const std::vector<std::string>& trimmed_tables) {
  std::optional<TransactionResult> result;
  client.finish_restore_async(
      backup_id, [&](const TransactionResult& reply) { result = reply; }, trimmed_tables);
  while (!result) {
    client.poll(1s);
  }
  return result->is_ok() ? wait_for_durable_epoch(client, result->get_epoch())
                         : result->get_status();
}

}  // namespace

Result<BackupManifest> restore_backup(Client& client, const std::string& path, bool is_resuming) {
  if (std::error_code error;
      path == kStandardStreamPath || std::filesystem::is_other(path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a stream; expected a file, because it is read twice", path);
  }
  TESSDB_ASSIGN_OR_RETURN(manifest, verify_backup(path));
  const TableIndexes indexes = remove_hidden_tables(manifest);
  TESSDB_RETURN_IF_ERROR(create_tables(client, manifest, is_resuming));
  TESSDB_ASSIGN_OR_RETURN(table_ids, fetch_table_ids(client, manifest));
  for (const SequenceValue& sequence : manifest.sequences) {
    TESSDB_RETURN_IF_ERROR(client
                               .execute(build_sequence_advance(sequence.table, sequence.column),
                                        {sequence.last_value}, {.waits_for_durability = true})
                               .get_status());
  }
  std::vector<TableSchema> tables = manifest.tables;
  for (TableSchema& table : tables) {
    table.name += kRestoringSuffix;
  }
  TESSDB_RETURN_IF_ERROR(load_rows(client, path, tables, indexes));
  std::vector<std::string> trimmed_tables;
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan(
      [&] { return compare_with_cluster(client, tables, manifest.digests, trimmed_tables); }));
  TESSDB_RETURN_IF_ERROR(check_tables_kept(client, manifest, table_ids));
  TESSDB_RETURN_IF_ERROR(open_tables(client, manifest.id, trimmed_tables));
  return std::move(manifest);
}

}  // namespace tessdb::transfer
