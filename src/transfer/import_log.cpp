#include "transfer/import_log.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <random>

#include "common/errors.h"
#include "engine/program/import_log_table.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

// The columns of make_import_log_schema.
enum LogColumn : std::uint8_t { kRunId, kBatchId, kTableId, kHeadLine, kRowHashes };

std::uint64_t hash_imported_row(ByteView row) { return XXH3_64bits(row.data(), row.size()); }

std::int64_t generate_run_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::int64_t>()(random);
}

// Concurrent imports may create the table at the same time.
Status create_log_table(Client& client) {
  if (Status status = client.describe_table(kImportLogTable).get_status();
      status.get_code() != ErrorCode::kUnknownTable) {
    return status;
  }
  const Status status = client.create_table(make_import_log_schema());
  return status.get_code() == ErrorCode::kAlreadyExists ? Status() : status;
}

}  // namespace

ImportLog::ImportLog(Client& client) : client_(&client), run_id_(generate_run_id()) {}

Result<ImportLog> ImportLog::open(Client& client, const std::string& table) {
  TESSDB_RETURN_IF_ERROR(create_log_table(client));
  ImportLog log(client);
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan([&] { return log.read_runs(table); }));
  return log;
}

Status ImportLog::read_runs(const std::string& table) {
  TESSDB_ASSIGN_OR_RETURN(schema, client_->get_schema());
  const auto target = std::ranges::find(schema.tables, table, &TableSchema::name);
  if (target == schema.tables.end()) {
    return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist", table);
  }
  table_id_ = static_cast<std::int64_t>(schema.table_ids[target - schema.tables.begin()]);
  runs_.clear();
  std::map<std::int64_t, std::uint64_t> table_id_by_run;
  const auto read_record = [&](std::span<const ValueView> record) {
    const std::int64_t run_id = record[kRunId].get_int64();
    const std::uint64_t head_line = record[kHeadLine].get_int64();
    table_id_by_run[run_id] = record[kTableId].get_int64();
    Run& run = runs_[run_id];
    run.batch_ids.insert(record[kBatchId].get_int64());
    run.head_line = std::max(run.head_line, head_line);
    for (Decoder hashes(record[kTableId].get_int64() == table_id_ ? record[kRowHashes].get_string()
                                                                  : ByteView());
         !hashes.get_remainder().empty();) {
      run.row_hashes.push_back(hashes.read<std::uint64_t>());
      if (head_line > 0) {
        run.head_batch_ids.insert(record[kBatchId].get_int64());
        run.head_hashes.insert(run.row_hashes.back());
      }
    }
  };
  const auto read_page = [&](const ScanPage& page) {
    visit_rows(page, read_record);
    return Status();
  };
  TESSDB_RETURN_IF_ERROR(
      client_->scan(build_table_queries({make_import_log_schema()}), read_page).get_status());
  // Only a schema that is later than the snapshot has the tables of all runs.
  TESSDB_ASSIGN_OR_RETURN(later_schema, client_->get_schema());
  for (const auto& [run_id, table_id] : table_id_by_run) {
    if (std::ranges::count(later_schema.table_ids, table_id) == 0) {
      runs_[run_id].head_line = 0;
    }
  }
  return {};
}

void ImportLog::find_unfinished_run(const RowList& rows) {
  // The operator may have corrected or deleted bad lines, or added title lines.
  const auto begins_with_head = [&](const Run& run) {
    std::multiset<std::uint64_t> missing_hashes = run.head_hashes;
    for (std::size_t index = 0; index < rows.size() && (index < run.head_hashes.size() ||
                                                        rows.get_number(index) <= run.head_line);
         ++index) {
      missing_hashes.extract(hash_imported_row(rows.get_row(index)));
    }
    return run.head_line > 0 && !run.head_hashes.empty() && missing_hashes.empty();
  };
  const auto match = std::ranges::find_if(
      runs_, [&](const auto& entry) { return begins_with_head(entry.second); });
  if (match == runs_.end()) {
    return;
  }
  run_id_ = match->first;
  has_head_ = true;
  std::vector<std::uint64_t> hashes = std::move(match->second.row_hashes);
  fmt::print(stderr, "continuing an unfinished import that has stored {} rows\n", hashes.size());
  std::ranges::sort(hashes);
  for (const std::uint64_t hash : hashes) {
    if (stored_counts_.empty() || stored_counts_.back().first != hash) {
      stored_counts_.emplace_back(hash, 0);
    }
    ++stored_counts_.back().second;
  }
}

bool ImportLog::take_stored_row(ByteView row) {
  const std::pair<std::uint64_t, std::uint64_t> one_copy(hash_imported_row(row), 1);
  const auto entry = std::ranges::lower_bound(stored_counts_, one_copy);
  if (entry == stored_counts_.end() || entry->first != one_copy.first) {
    return false;
  }
  --entry->second;
  return true;
}

void ImportLog::add_operation(Program& program, std::uint32_t first_parameter_index) {
  OperationBuilder upsert = program.upsert(kImportLogTable).abort_unless(!row_exists());
  for (const ColumnSchema& column : make_import_log_schema().columns) {
    upsert.set(column.name, parameter(first_parameter_index++));
  }
}

std::vector<Value> ImportLog::make_parameters(const RowList& batch) {
  Buffer hashes;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    encode(hashes, hash_imported_row(batch.get_row(index)));
  }
  const std::uint64_t last_line = batch.get_number(batch.size() - 1);
  // A batch of an interrupted command that commits late gets the same ID as its repetition.
  auto batch_id =
      static_cast<std::int64_t>(XXH3_64bits_withSeed(hashes.data(), hashes.size(), last_line) >> 2);
  while (runs_[run_id_].batch_ids.contains(batch_id)) {
    ++batch_id;
  }
  (has_head_ ? sent_batch_ids_ : runs_[run_id_].head_batch_ids).insert(batch_id);
  return {run_id_, batch_id, table_id_, static_cast<std::int64_t>(has_head_ ? 0 : last_line),
          Bytes{hashes.get_view()}};
}

Status ImportLog::delete_records() {
  constexpr std::size_t kMaxErasedCount = 512;
  Run& own_run = runs_[run_id_];
  own_run.batch_ids.merge(sent_batch_ids_);
  own_run.head_line = 0;
  std::vector<Value> keys;
  // Without its head, the rest of the run is never taken for all that it has stored.
  for (const std::int64_t batch_id : own_run.head_batch_ids) {
    own_run.batch_ids.erase(batch_id);
    keys.insert(keys.end(), {run_id_, batch_id});
  }
  for (const auto& [run_id, run] : runs_) {
    for (const std::int64_t batch_id :
         run.head_line == 0 ? run.batch_ids : std::set<std::int64_t>()) {
      keys.insert(keys.end(), {run_id, batch_id});
    }
  }
  for (auto key = keys.begin(); key != keys.end();) {
    Program program;
    for (; key != keys.end() && program.operations.size() < kMaxErasedCount; key += 2) {
      program.erase(kImportLogTable, {key[0], key[1]});
    }
    TESSDB_RETURN_IF_ERROR(client_->execute(program).get_status());
  }
  return {};
}

}  // namespace tessdb::transfer
