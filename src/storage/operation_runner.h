#pragma once

#include "storage/executor.h"
#include "storage/overlay.h"

namespace tessdb {

// The state that the operations of one execution share.
struct ExecutionState {
  Evaluator evaluator;  // Holds the error and the arena.
  Overlay overlay;
  std::vector<OperationResult> results;  // Of the operations whose results are used.
  std::size_t examined_row_count = 0;
  Buffer key;      // Scratch space.
  Buffer payload;  // Scratch space.
};

// Runs one operation: adds its writes to the overlay, and its read and its result to `output`.
// state.evaluator reports an error.
void run_operation(const RowStore& store, const BoundProgram& program,
                   std::uint32_t operation_index, ExecutionState& state, ExecutionOutput& output);

// Replaces `key` with the entry of `row` in `unique_key`. Returns false if the row has none.
bool encode_index_key(const UniqueKey& unique_key, const RowImage& row, Buffer& key);

inline void add_read(ExecutionOutput& output, const RowRead& read) {
  output.reads.push_back(read);
  output.read_version = std::max(output.read_version, read.version);
}

}  // namespace tessdb
