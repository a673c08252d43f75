#pragma once

#include "engine/storage/executor.h"
#include "engine/storage/overlay.h"
#include "engine/storage/result_builder.h"
#include "engine/storage/row_validator.h"
#include "engine/storage/written_key_index.h"

namespace tessdb {

// The primary key of an operation. Its contents are in the arena.
struct EvaluatedKey {
  ByteView encoding;
  std::uint64_t hash = 0;  // As in OperationRoute.
  const ValueView* values = nullptr;
};

// The state that the operations of one execution share.
struct ExecutionState {
  Evaluator evaluator;  // Holds the error and the arena.
  Overlay overlay;
  WrittenKeyIndex written_keys;
  std::span<ResultValues> results;      // Set for the operations whose results are used.
  bool is_dependent = false;            // Rows are opened through `locator`.
  bool predicts_branches = true;        // As in DependentOptions.
  bool writes_reference_table = false;  // A dependent execution has opened such a row for a write.
  RowLocator locator;
  std::size_t examined_row_count = 0;
  std::size_t range_page_count = 0;
  WorkAmount budget = kMaxBudget;
  std::int64_t row_budget = 0;                    // What remains of budget.row_count.
  std::vector<OperationResult> imported_results;  // Scratch space.
  Buffer key;                                     // Scratch space.
  // By CompiledOperation::shared_key_index. The mask has a bit for each valid shared one.
  std::array<EvaluatedKey, kSharedKeyCount + 1> keys;
  std::uint8_t valid_key_mask = 0;
  ResultBuilder result;  // Of the current operation.
  RowValidatorCache validators;
};

// Runs one operation: adds its writes to the overlay, and its read and its result to `output`.
// state.evaluator reports an error. Returns the number of later operations to skip.
std::uint32_t run_operation(const RowStore& store, const BoundProgram& program,
                            std::uint32_t operation_index, ExecutionState& state,
                            ExecutionOutput& output);

// Returns the stored rows of a key or a prefix in `table`, and records the read. Returns
// std::nullopt, with an error in state.evaluator, if a dependent execution lacks them.
[[gnu::always_inline]] inline std::optional<RowSource> open_rows(
    const TableStore& table, const RowRead& read, bool is_write, const RangeAccess* range,
    ExecutionState& state, ExecutionOutput& output, std::uint32_t moved_indexes = 0) {
  // Copying the whole of `read` would wait for the stores that have just built it.
  const auto copy_read = [&](RowRead& copy) {
    copy.table = read.table;
    copy.is_prefix = read.is_prefix;
    copy.reads_version = read.reads_version;
    copy.columns = read.columns;
    copy.key_hash = read.key_hash;
    copy.key = {read.key.data(), read.key.size()};
  };
  if (!state.is_dependent) {
    RowRead& recorded = output.reads.emplace_back();
    copy_read(recorded);
    const RowSource source(table, recorded);
    recorded.version = source.get_version();
    output.read_version = std::max(output.read_version, source.get_version());
    return source;
  }
  RowAccess& access = state.locator.record_access();
  access.partition = state.locator.get_partition(table.get_table(), read.key_hash);
  access.is_exclusive = is_write;
  access.is_reference = table.get_table().schema.is_reference;
  access.reserved_bytes = is_write ? kDefaultReservedBytes : 0;
  access.moved_indexes = moved_indexes;
  copy_read(access.read);
  if (range != nullptr) {
    access.range = *range;
  }
  const std::optional<RowSource> source = state.locator.open_recorded_rows(table, access);
  if (!source) {
    state.evaluator.set_missing_input_error();
  }
  return source;
}

// Sets an error in `evaluator` if `operation` expects another result than `fingerprint`.
inline void check_expected_result(const CompiledOperation& operation, ByteView fingerprint,
                                  Evaluator& evaluator) {
  if (operation.expected_result != kNoExpression &&
      evaluator.evaluate_as_type(operation.expected_result, ValueType::kBytes, "expected result") !=
          ValueView(Bytes{fingerprint})) {
    evaluator.set_error({ErrorCode::kConflict, "the result differs from the expected result"});
  }
}

// Returns false, with an error in state.evaluator, beyond kMaxExaminedRowCount or after any error.
bool count_examined_row(ExecutionState& state);
// Likewise beyond the budget, for a row that a prefix or a range reads from the store.
bool count_stored_row(ExecutionState& state);

// Adds the result of an operation that a return has skipped.
void skip_operation(const CompiledOperation& operation, std::uint32_t operation_index,
                    ExecutionState& state, ExecutionOutput& output);

}  // namespace tessdb
