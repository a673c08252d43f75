#pragma once

#include <map>

#include "bench/call_window.h"

namespace tessdb::bench {

// Inserts the rows of one table, in transactions that each hold many rows of one partition. Errors
// go to the window. Precondition: the table's first column is its partition key.
class BatchInserter {
 public:
  BatchInserter(TableSchema schema, CallWindow& window);

  // `row` has a value for each column, in schema order.
  void add_row(std::vector<Value> row);
  // Sends the incomplete batches.
  void flush_batches();

 private:
  void send_batch(std::vector<Value>& values);

  TableSchema schema_;
  CallWindow& window_;
  PreparedTransaction full_batch_transaction_;
  std::map<PartitionId, std::vector<Value>> batches_;
};

}  // namespace tessdb::bench
