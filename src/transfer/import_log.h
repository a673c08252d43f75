#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "tessdb/client.h"
#include "transfer/row_list.h"

namespace tessdb::transfer {

// Both fields are 0 for a stream.
struct ImportSource {
  std::int64_t path_hash = 0;
  std::int64_t file_digest = 0;
};

// An import that has failed or is still running.
struct ImportRun {
  std::int64_t id = 0;
  std::vector<ImportSource> sources;  // Of each batch.
  std::vector<std::uint64_t> row_hashes;
  // For each of those, the hash of the row followed by its generated key, if that was recorded, and
  // otherwise the same hash.
  std::vector<std::uint64_t> identity_hashes;
  std::map<std::uint64_t, std::vector<std::uint64_t>> head_hashes;  // By each batch's last line.
};

std::uint64_t hash_imported_row(ByteView row);

// Records what an import has stored with generated keys. The transaction of each batch also stores
// the hashes of its rows, and a successful import deletes these records. The first stored rows of a
// run are its head, which is durable before any other row is sent. Not thread-safe.
class ImportLog {
 public:
  // Reads the records, and starts a run that imports the file `path` into `columns` of `table`.
  // `client` must outlive the result.
  static Result<ImportLog> open(Client& client, const TableSchema& table,
                                const std::vector<std::string>& columns, const std::string& path);

  // Returns the column whose values this object generates, or null.
  [[nodiscard]] const ColumnSchema* get_key_column() const {
    return key_column_ ? &*key_column_ : nullptr;
  }
  // Must be called for all `rows` before they are part of a batch.
  Status assign_keys(const std::string& table, const RowList& rows);

  [[nodiscard]] const ImportSource& get_source() const { return source_; }
  // Reads the records again. Precondition: no batch has been recorded.
  Status read_records(const std::string& table);
  // Returns the other runs into the table, as last read.
  [[nodiscard]] std::vector<const ImportRun*> list_unfinished_runs() const;
  // Makes this import the owner of `run`, so that only its batches can be added, and reads the
  // records again. All runs become invalid; returns the current state of `run`.
  Result<const ImportRun*> continue_run(const std::string& table, const ImportRun& run);
  // Deletes the records of `run`, which becomes invalid.
  Status delete_run(const ImportRun& run);

  [[nodiscard]] bool has_head() const { return has_head_; }
  void end_head() { has_head_ = true; }

  // Adds the operations that record a batch. They fail with kConditionFailed if a concurrent import
  // has continued or deleted the run. make_parameters returns their parameters. The inserts of
  // `program`, one for each row, get their keys from those.
  void add_operation(Program& program, std::uint32_t first_parameter_index) const;
  std::vector<Value> make_parameters(const RowList& batch);
  // Must be called when the transaction of `batch` has committed.
  void confirm_batch(const RowList& batch);

  // Deletes the records of this run, and those that no import can continue. A repetition adds the
  // rows again from that commit on, so the caller exits at once, and this does its waiting first.
  Status delete_records();

 private:
  struct Records {
    ImportRun run;
    std::uint64_t table_id = 0;  // 0 if the table is gone.
    std::set<std::int64_t> head_batch_ids;
    std::set<std::int64_t> other_batch_ids;
    // If not empty, the run was about to delete its records, in an epoch up to this one.
    Epoch end_epoch;
    bool has_ended = false;  // A cluster recovery may have discarded that deletion.

    [[nodiscard]] bool can_continue() const { return !head_batch_ids.empty() && !has_ended; }
  };

  ImportLog(Client& client, ImportSource source);

  void add_record(std::span<const ValueView> record);
  // Fails with kConditionFailed unless the run has `head_batch_id_`.
  Status write_run_record(Program program, std::int64_t batch_id, std::int64_t first_field,
                          std::int64_t second_field);
  // Waits for the durability of any deletion after `end_epoch`.
  Status erase_records(std::int64_t run_id, Epoch end_epoch);
  std::int64_t compute_batch_id(ByteView hashes, std::uint64_t last_line);

  Client* client_;
  ImportSource source_;
  std::uint64_t table_id_ = 0;
  std::int64_t run_id_;
  std::int64_t owner_id_;  // Identifies this import in a run that it continues.
  bool has_head_ = false;
  std::int64_t head_batch_id_ = 0;  // Of a committed batch of the head; 0 before the first.
  std::map<std::int64_t, Records> records_by_run_;
  Records sent_records_;
  std::optional<ColumnSchema> key_column_;
  std::unordered_map<std::uint64_t, Value> key_by_line_;  // Of the rows that are not stored yet.
};

}  // namespace tessdb::transfer
