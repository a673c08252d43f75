#pragma once

#include <map>
#include <set>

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
  std::map<std::uint64_t, std::vector<std::uint64_t>> head_hashes;  // By each batch's last line.
};

std::uint64_t hash_imported_row(ByteView row);

// Records what an import has stored with generated keys. The transaction of each batch also stores
// the hashes of its rows, and a successful import deletes these records. The first stored rows of a
// run are its head, which is durable before any other row is sent. Not thread-safe.
class ImportLog {
 public:
  // Reads the records, and starts a run that imports the file `path` into `table`. `client` must
  // outlive the result.
  static Result<ImportLog> open(Client& client, const std::string& table, const std::string& path);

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
  // has continued or deleted the run. make_parameters returns their parameters.
  static void add_operation(Program& program, std::uint32_t first_parameter_index);
  std::vector<Value> make_parameters(const RowList& batch);
  // Must be called when the transaction of `batch` has committed.
  void confirm_batch(const RowList& batch);

  // Deletes the records of this run, and those that no import can continue.
  Status delete_records();

 private:
  struct Records {
    ImportRun run;
    std::uint64_t table_id = 0;  // 0 if the table is gone.
    std::set<std::int64_t> head_batch_ids;
    std::set<std::int64_t> other_batch_ids;
  };

  ImportLog(Client& client, ImportSource source);

  void add_record(std::span<const ValueView> record);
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
};

}  // namespace tessdb::transfer
