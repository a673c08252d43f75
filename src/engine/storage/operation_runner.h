#pragma once

#include "engine/storage/executor.h"
#include "engine/storage/overlay.h"
#include "engine/storage/written_key_index.h"

namespace tessdb {

// The state that the operations of one execution share.
struct ExecutionState {
  Evaluator evaluator;  // Holds the error and the arena.
  Overlay overlay;
  WrittenKeyIndex written_keys;
  std::vector<ResultValues> results;  // Set for the operations whose results are used.
  bool is_dependent = false;          // Rows are opened through `locator`.
  RowLocator locator;
  std::size_t examined_row_count = 0;
  std::size_t range_page_count = 0;
  WorkAmount budget = kMaxBudget;
  std::int64_t row_budget = 0;                    // What remains of budget.row_count.
  std::vector<OperationResult> imported_results;  // Scratch space.
  Buffer key;                                     // Scratch space.
  Buffer payload;                                 // Scratch space.
};

// Runs one operation: adds its writes to the overlay, and its read and its result to `output`.
// state.evaluator reports an error. Returns the number of later operations to skip.
std::uint32_t run_operation(const RowStore& store, const BoundProgram& program,
                            std::uint32_t operation_index, ExecutionState& state,
                            ExecutionOutput& output);

// Returns the stored rows of a read or write in `table`, and records the read. Returns
// std::nullopt, with an error in state.evaluator, if a dependent execution lacks them.
std::optional<RowSource> open_rows(const TableStore& table, RowRead read, bool is_write,
                                   const std::optional<RangeAccess>& range, ExecutionState& state,
                                   ExecutionOutput& output, std::uint32_t moved_indexes = 0);

// Returns false, with an error in state.evaluator, beyond kMaxExaminedRowCount or after any error.
bool count_examined_row(ExecutionState& state);
// Likewise beyond the budget, for a row that a prefix or a range reads from the store.
bool count_stored_row(ExecutionState& state);

// Adds the result of an operation that a return has skipped.
void skip_operation(const CompiledOperation& operation, std::uint32_t operation_index,
                    ExecutionState& state, ExecutionOutput& output);

inline void add_read(ExecutionOutput& output, const RowRead& read) {
  output.reads.push_back(read);
  output.read_version = std::max(output.read_version, read.version);
}

}  // namespace tessdb
