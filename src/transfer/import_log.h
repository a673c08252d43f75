#pragma once

#include <map>
#include <set>

#include "tessdb/client.h"
#include "transfer/row_list.h"

namespace tessdb::transfer {

// Makes an import repeatable although its rows get generated keys. The transaction of each batch
// also records the hashes of its rows, and a successful import deletes these records.
//
// The first stored rows of a run are its head, which is durable before any other row is sent. An
// import whose input begins with the head of an unfinished run continues that run, and omits as
// many copies of each row as the run has stored. Not thread-safe.
class ImportLog {
 public:
  // Reads the unfinished runs of `table`. `client` must outlive the result.
  static Result<ImportLog> open(Client& client, const std::string& table);

  [[nodiscard]] bool has_head() const { return has_head_; }
  // Continues an unfinished run if `rows`, which are numbered by line, begin with its head.
  void find_unfinished_run(const RowList& rows);
  void end_head() { has_head_ = true; }
  // Returns true, once for each stored copy, if the continued run has stored `row`.
  bool take_stored_row(ByteView row);

  // Adds the operation that records a batch. It fails with kConditionFailed if a concurrent import
  // has recorded the same one. make_parameters returns its parameters.
  static void add_operation(Program& program, std::uint32_t first_parameter_index);
  std::vector<Value> make_parameters(const RowList& batch);

  // Deletes the records of this run, and those that no import can continue.
  Status delete_records();

 private:
  struct Run {
    std::set<std::int64_t> batch_ids;
    std::set<std::int64_t> head_batch_ids;
    std::vector<std::uint64_t> row_hashes;
    std::multiset<std::uint64_t> head_hashes;
    std::uint64_t head_line = 0;  // The last line of the head; 0 if it or its table is gone.
  };

  explicit ImportLog(Client& client);

  Status read_runs(const std::string& table);

  Client* client_;
  std::int64_t table_id_ = 0;
  std::int64_t run_id_;
  bool has_head_ = false;
  std::map<std::int64_t, Run> runs_;  // As of the start of this import.
  std::set<std::int64_t> sent_batch_ids_;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> stored_counts_;  // Sorted by row hash.
};

}  // namespace tessdb::transfer
