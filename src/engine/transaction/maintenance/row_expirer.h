#pragma once

#include <map>

#include "engine/storage/row_cursors.h"
#include "engine/transaction/coordinator/coordinator.h"

namespace tessdb {

// Deletes a primary's expired rows with ordinary low-priority transactions, one at a time, so that
// locks and unique keys are respected. Each deletion checks the expiry column again.
class RowExpirer {
 public:
  RowExpirer(PrimaryPartition& primary, Coordinator& coordinator);

  // Examines a bounded number of rows if a step is due. Returns the time of the next call.
  TimePoint poll();

 private:
  // `parameters_` has the time and `row_count` keys, of which the last starts at `last_key_offset`.
  void erase_rows(const Table& table, std::size_t row_count, std::size_t last_key_offset);
  ByteView get_program(const Table& table, std::size_t row_count);

  PrimaryPartition& primary_;
  Coordinator& coordinator_;
  ExpiryCursor cursor_;
  WriteIdentity identity_;  // Of the last transaction.
  TimePoint next_step_time_;
  Buffer parameters_;
  // Encoded programs by table and row count, for `schema_version_`. Reusing a few programs avoids a
  // compilation for each step, and keeps those of the clients in the registry.
  std::map<std::pair<TableId, std::size_t>, std::string> programs_;
  SchemaVersion schema_version_;
};

}  // namespace tessdb
