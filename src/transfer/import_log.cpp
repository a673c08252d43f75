#include "transfer/import_log.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <filesystem>
#include <random>

#include "common/errors.h"
#include "engine/program/import_log_table.h"
#include "transfer/durable_wait.h"
#include "transfer/import_keys.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

// The columns of make_import_log_schema.
enum LogColumn : std::uint8_t {
  kRunId,
  kBatchId,
  kTableId,
  kPathHash,
  kFileDigest,
  kHeadLine,
  kRowHashes,
  kLogColumnCount
};

// The record of a continued run whose file digest is the ID of its owner. Batch IDs are not
// negative.
constexpr std::int64_t kOwnerBatchId = -1;
// The record whose path hash and file digest are the two parts of Records::end_epoch.
constexpr std::int64_t kEndBatchId = -2;

// If the hashes of a batch start with this, that of each row is followed by its identity hash.
constexpr std::uint64_t kIdentityHashMarker = 0x7465'7373'6b65'7973;

std::string get_log_column_name(LogColumn index) {
  return make_import_log_schema().columns[index].name;
}

void add_owner_check(Program& program, const Expression& run_id, const Expression& owner_id) {
  program.read(kImportLogTable, {run_id, kOwnerBatchId})
      .abort_unless(!row_exists() || column(get_log_column_name(kFileDigest)) == owner_id);
}

Result<ImportSource> identify_source(const std::string& path) {
  std::error_code error;
  const std::string canonical_path = std::filesystem::canonical(path, error);
  if (path == kStandardStreamPath || !std::filesystem::is_regular_file(path, error)) {
    return ImportSource{};
  }
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  std::uint64_t digest = 0;
  for (Buffer block;; block.clear()) {
    TESSDB_ASSIGN_OR_RETURN(size, file.read(kMiB, block));
    if (size == 0) {
      return ImportSource{
          static_cast<std::int64_t>(XXH3_64bits(canonical_path.data(), canonical_path.size())),
          static_cast<std::int64_t>(digest)};
    }
    digest = XXH3_64bits_withSeed(block.data(), size, digest);
  }
}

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

Buffer encode_row_hashes(const RowList& batch) {
  Buffer hashes;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    encode(hashes, hash_imported_row(batch.get_row(index)));
  }
  return hashes;
}

}  // namespace

std::uint64_t hash_imported_row(ByteView row) { return XXH3_64bits(row.data(), row.size()); }

ImportLog::ImportLog(Client& client, ImportSource source)
    : client_(&client), source_(source), run_id_(generate_run_id()), owner_id_(run_id_) {}

Result<ImportLog> ImportLog::open(Client& client, const TableSchema& table,
                                  const std::vector<std::string>& columns,
                                  const std::string& path) {
  TESSDB_RETURN_IF_ERROR(create_log_table(client));
  TESSDB_ASSIGN_OR_RETURN(source, identify_source(path));
  ImportLog log(client, source);
  if (const std::optional<std::size_t> index = find_generated_key(table, columns)) {
    log.key_column_ = table.columns[*index];
  }
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan([&] { return log.read_records(table.name); }));
  return log;
}

Status ImportLog::assign_keys(const std::string& table, const RowList& rows) {
  constexpr std::size_t kMaxKeyCount = 65536;
  for (std::size_t index = 0; key_column_ && index < rows.size();) {
    TESSDB_ASSIGN_OR_RETURN(keys, generate_keys(*client_, table, *key_column_,
                                                std::min(rows.size() - index, kMaxKeyCount)));
    for (Value& key : keys) {
      key_by_line_[rows.get_number(index++)] = std::move(key);
    }
  }
  return {};
}

Status ImportLog::read_records(const std::string& table) {
  TESSDB_ASSIGN_OR_RETURN(schema, client_->get_schema());
  const auto target = std::ranges::find(schema.tables, table, &TableSchema::name);
  if (target == schema.tables.end()) {
    return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist", table);
  }
  table_id_ = schema.table_ids[target - schema.tables.begin()];
  records_by_run_.clear();
  const auto read_page = [this](const ScanPage& page) {
    visit_rows(page, [this](std::span<const ValueView> record) { add_record(record); });
    return Status();
  };
  TESSDB_RETURN_IF_ERROR(
      client_->scan(build_table_queries({make_import_log_schema()}), read_page).get_status());
  // Only a schema that is later than the snapshot has the tables of all runs.
  TESSDB_ASSIGN_OR_RETURN(later_schema, client_->get_schema());
  for (auto& [run_id, records] : records_by_run_) {
    if (std::ranges::count(later_schema.table_ids, records.table_id) == 0) {
      records.table_id = 0;
    }
    if (records.end_epoch != Epoch{}) {
      TESSDB_ASSIGN_OR_RETURN(status, client_->get_epoch_status(records.end_epoch));
      records.has_ended = status == EpochStatus::kLost || status == EpochStatus::kUnknown;
    }
  }
  return {};
}

void ImportLog::add_record(std::span<const ValueView> record) {
  const std::uint64_t head_line = record[kHeadLine].get_int64();
  Records& records = records_by_run_[record[kRunId].get_int64()];
  records.run.id = record[kRunId].get_int64();
  records.table_id = record[kTableId].get_int64();
  (head_line > 0 ? records.head_batch_ids : records.other_batch_ids)
      .insert(record[kBatchId].get_int64());
  if (record[kBatchId].get_int64() == kEndBatchId) {
    records.end_epoch = {static_cast<std::uint32_t>(record[kPathHash].get_int64()),
                         static_cast<std::uint64_t>(record[kFileDigest].get_int64())};
    return;
  }
  if (records.table_id != table_id_) {
    return;
  }
  ImportRun& run = records.run;
  run.sources.push_back({record[kPathHash].get_int64(), record[kFileDigest].get_int64()});
  Decoder hashes(record[kRowHashes].get_string());
  const bool has_identities =
      Decoder(hashes.get_remainder()).read<std::uint64_t>() == kIdentityHashMarker;
  if (has_identities) {
    std::ignore = hashes.read<std::uint64_t>();
  }
  while (hashes.is_ok() && !hashes.get_remainder().empty()) {
    const auto hash = hashes.read<std::uint64_t>();
    run.row_hashes.push_back(hash);
    run.identity_hashes.push_back(has_identities ? hashes.read<std::uint64_t>() : hash);
    if (head_line > 0) {
      run.head_hashes[head_line].push_back(hash);
    }
  }
}

std::vector<const ImportRun*> ImportLog::list_unfinished_runs() const {
  std::vector<const ImportRun*> runs;
  for (const auto& [run_id, records] : records_by_run_) {
    if (records.table_id == table_id_ && records.can_continue()) {
      runs.push_back(&records.run);
    }
  }
  return runs;
}

Status ImportLog::write_run_record(Program program, std::int64_t batch_id, std::int64_t first_field,
                                   std::int64_t second_field) {
  program.read(kImportLogTable, {run_id_, head_batch_id_}).abort_unless(row_exists());
  OperationBuilder upsert = program.upsert(kImportLogTable);
  for (std::uint32_t index = 0; const ColumnSchema& column : make_import_log_schema().columns) {
    upsert.set(column.name, parameter(index++));
  }
  return client_
      ->execute(program, {run_id_, batch_id, table_id_, first_field, second_field, 0, Bytes{}},
                {.waits_for_durability = true})
      .get_status();
}

Result<const ImportRun*> ImportLog::continue_run(const std::string& table, const ImportRun& run) {
  run_id_ = run.id;
  has_head_ = true;
  head_batch_id_ = *records_by_run_.at(run.id).head_batch_ids.begin();
  Program program;
  program.erase(kImportLogTable, {run_id_, kEndBatchId});
  const Status status = write_run_record(std::move(program), kOwnerBatchId, 0, owner_id_);
  TESSDB_RETURN_IF_ERROR(status.get_code() == ErrorCode::kConditionFailed ? Status() : status);
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan([&] { return read_records(table); }));
  const Records& records = records_by_run_[run_id_];
  if (!status.is_ok() || !records.head_batch_ids.contains(head_batch_id_) ||
      records.table_id != table_id_) {
    return make_error(ErrorCode::kConflict,
                      "another command has just ended the unfinished import into '{}'", table);
  }
  return &records.run;
}

Status ImportLog::delete_run(const ImportRun& run) { return erase_records(run.id, {}); }

Status ImportLog::erase_records(std::int64_t run_id, Epoch end_epoch) {
  constexpr std::size_t kMaxErasedCount = 4096;
  const auto entry = records_by_run_.extract(run_id);
  // Without its head, the rest of a run is never taken for all that it has stored.
  std::vector<std::int64_t> batch_ids(entry.mapped().head_batch_ids.begin(),
                                      entry.mapped().head_batch_ids.end());
  std::ranges::copy(entry.mapped().other_batch_ids, std::back_inserter(batch_ids));
  for (auto batch_id = batch_ids.begin(); batch_id != batch_ids.end();) {
    Program program;
    if (run_id == run_id_) {
      add_owner_check(program, run_id, owner_id_);
    }
    for (; batch_id != batch_ids.end() && program.operations.size() < kMaxErasedCount; ++batch_id) {
      program.erase(kImportLogTable, {run_id, *batch_id});
    }
    const TransactionResult result = client_->execute(program);
    TESSDB_RETURN_IF_ERROR(result.get_status());
    if (result.get_epoch() > end_epoch) {
      TESSDB_RETURN_IF_ERROR(wait_for_durable_epoch(*client_, result.get_epoch()));
    }
  }
  return {};
}

void ImportLog::add_operation(Program& program, std::uint32_t first_parameter_index) const {
  for (std::uint32_t index = 0; key_column_ && index < program.operations.size(); ++index) {
    OperationBuilder(program, index)
        .set(key_column_->name, parameter(first_parameter_index + kLogColumnCount + 2 + index));
  }
  // The import that finishes a run deletes the batch IDs that would stop a stalled command.
  program
      .read(kImportLogTable, {parameter(first_parameter_index + kRunId),
                              parameter(first_parameter_index + kLogColumnCount)})
      .abort_unless(row_exists() || parameter(first_parameter_index + kLogColumnCount) == 0);
  add_owner_check(program, parameter(first_parameter_index + kRunId),
                  parameter(first_parameter_index + kLogColumnCount + 1));
  OperationBuilder upsert = program.upsert(kImportLogTable).abort_unless(!row_exists());
  for (const ColumnSchema& column : make_import_log_schema().columns) {
    upsert.set(column.name, parameter(first_parameter_index++));
  }
}

std::int64_t ImportLog::compute_batch_id(ByteView hashes, std::uint64_t last_line) {
  auto batch_id =
      static_cast<std::int64_t>(XXH3_64bits_withSeed(hashes.data(), hashes.size(), last_line) >> 2);
  const Records& earlier = records_by_run_[run_id_];
  while (earlier.head_batch_ids.contains(batch_id) || earlier.other_batch_ids.contains(batch_id)) {
    ++batch_id;
  }
  return batch_id;
}

void ImportLog::confirm_batch(const RowList& batch) {
  for (std::size_t index = 0; index < batch.size(); ++index) {
    key_by_line_.erase(batch.get_number(index));
  }
  if (head_batch_id_ == 0) {
    head_batch_id_ =
        compute_batch_id(encode_row_hashes(batch).get_view(), batch.get_number(batch.size() - 1));
  }
}

std::vector<Value> ImportLog::make_parameters(const RowList& batch) {
  Buffer hashes = encode_row_hashes(batch);
  const std::uint64_t last_line = batch.get_number(batch.size() - 1);
  const std::int64_t batch_id = compute_batch_id(hashes.get_view(), last_line);
  (has_head_ ? sent_records_.other_batch_ids : sent_records_.head_batch_ids).insert(batch_id);
  std::vector<Value> keys;
  if (key_column_) {
    hashes.clear();
    encode(hashes, kIdentityHashMarker);
    Buffer row;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      row.clear();
      row.append(batch.get_row(index));
      encode(row, keys.emplace_back(key_by_line_.at(batch.get_number(index))));
      encode(hashes, hash_imported_row(batch.get_row(index)), hash_imported_row(row.get_view()));
    }
  }
  std::vector<Value> parameters{run_id_,
                                batch_id,
                                table_id_,
                                source_.path_hash,
                                source_.file_digest,
                                has_head_ ? 0 : last_line,
                                Bytes{hashes.get_view()},
                                head_batch_id_,
                                owner_id_};
  std::ranges::move(keys, std::back_inserter(parameters));
  return parameters;
}

Status ImportLog::delete_records() {
  for (auto entry = records_by_run_.begin(); entry != records_by_run_.end();) {
    if (const auto& [run_id, records] = *entry++;
        run_id != run_id_ && (records.table_id == 0 || !records.can_continue())) {
      TESSDB_RETURN_IF_ERROR(delete_run(records.run));
    }
  }
  Records& own = records_by_run_[run_id_];
  own.run.id = run_id_;
  own.head_batch_ids.merge(sent_records_.head_batch_ids);
  own.other_batch_ids.merge(sent_records_.other_batch_ids);
  if (head_batch_id_ == 0) {
    return delete_run(own.run);
  }
  // While this record remains and its epoch is not lost, the deletion cannot have committed.
  constexpr std::uint64_t kEndEpochCount = 16;
  TESSDB_ASSIGN_OR_RETURN(end_epoch, client_->get_durable_epoch());
  end_epoch.number += kEndEpochCount;
  Program program;
  add_owner_check(program, run_id_, owner_id_);
  TESSDB_RETURN_IF_ERROR(write_run_record(std::move(program), kEndBatchId, end_epoch.generation,
                                          static_cast<std::int64_t>(end_epoch.number)));
  own.other_batch_ids.insert(kEndBatchId);
  return erase_records(run_id_, end_epoch);
}

}  // namespace tessdb::transfer
