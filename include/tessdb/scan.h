#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "tessdb/ids.h"
#include "tessdb/program.h"
#include "tessdb/result_set.h"
#include "tessdb/schema.h"

namespace tessdb {

// One table of a snapshot scan.
struct ScanQuery {
  // Returns the query for all columns of all rows of `table`.
  static ScanQuery for_table(std::string table);

  Program program;  // From Program::scan.
  std::vector<Value> parameters{};
  // The scan fails with kSchemaChanged unless the first columns of the scanned table have these
  // names and types. The table may be replaced while the scan waits to open.
  std::vector<ColumnSchema> expected_columns{};
};

// Rows of one query, in no particular order. A page owns its values.
struct ScanPage {
  std::size_t query_index = 0;
  OperationResult rows;  // May be empty.
  bool is_last = false;  // Of the whole scan.
  std::shared_ptr<const std::string> storage;
};

// An open snapshot scan. Copies refer to the same scan, which ends with its last page, with an
// error, or soon after its last cursor is destroyed.
class ScanCursor {
 public:
  // The snapshot holds exactly the transactions up to this epoch.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }

 private:
  friend class ScanManager;

  std::shared_ptr<const std::uint64_t> scan_id_;
  Epoch epoch_;
};

}  // namespace tessdb
