#pragma once

#include <span>

#include "engine/program/compiled_program.h"
#include "engine/program/scratch_arena.h"
#include "tessdb/limits.h"
#include "tessdb/result_set.h"

namespace tessdb {

// A stored row, a row that the transaction has written, or no row.
struct RowImage {
  [[nodiscard]] bool is_present() const { return body != nullptr || values != nullptr; }
  [[nodiscard]] ValueView get_column(std::size_t column_index) const {
    if (values != nullptr) {
      return values[column_index];
    }
    return body != nullptr ? layout->read_column(body, column_index) : ValueView();
  }

  const RowLayout* layout = nullptr;
  const char* body = nullptr;
  const ValueView* values = nullptr;
};

// What later operations can use of an operation's result.
struct ResultValues {
  bool is_set = false;
  std::uint32_t row_count = 0;
  std::uint32_t value_count = 0;  // Of each row.
  // Those of the first row or, if the operation has are_later_rows_used, of all rows in order.
  const ValueView* values = nullptr;
};

// What the leaves of an expression refer to.
struct EvaluationInputs {
  const ExpressionPool* expressions = nullptr;
  std::span<const ValueView> parameters;
  std::span<const ResultValues> results;  // Indexed by operation.
  RowImage row;
  RowImage new_row;
  std::uint64_t row_version = 0;
};

// Evaluates the expressions of operations. The first error is kept until `reset`, and later results
// are meaningless but safe, so a caller checks has_failed once, before it acts on them.
class Evaluator {
 public:
  // Clears the error, the step count and limit, the arena and the inputs.
  void reset(const ExpressionPool* expressions, std::span<const ValueView> parameters);

  [[nodiscard]] EvaluationInputs& get_inputs() { return inputs_; }
  [[nodiscard]] ScratchArena& get_arena() { return arena_; }

  // Calls `process`, which evaluates each common subexpression only once. Of the inputs, it may
  // change only new_row.
  template <typename Function>
  void cache_values_during(Function&& process) {
    cacheable_mask_ = (1U << kCachedValueCount) - 1;
    process();
    cacheable_mask_ = cached_mask_ = 0;
  }

  ValueView evaluate_expression(ExpressionId root) {
    const CompiledNode& node = inputs_.expressions->get_nodes()[root];
    if (node.opcode == Opcode::kColumn) {
      return inputs_.row.get_column(node.operands[0]);
    }
    if (node.opcode == Opcode::kResult) {
      return evaluate_result(node);
    }
    return node.opcode == Opcode::kParameter ? inputs_.parameters[node.operands[0]]
                                             : evaluate_node(node);
  }
  // Returns null, or a value of `type`. `subject` names the expression in a type error.
  ValueView evaluate_as_type(ExpressionId root, ValueType type, std::string_view subject) {
    const ValueView value = evaluate_expression(root);
    return value.get_type() == type ? value : convert_operand(value, type, subject);
  }
  // Returns what `column` stores for `value`.
  ValueView assign_to_column(ValueView value, const ColumnSchema& column);

  // Appends the encoding of `values`, which have the first of `types`, to `key`, and stores them in
  // `decoded` unless that is null. Returns false if it stops at a null value or an error.
  bool evaluate_key(std::span<const ExpressionId> values, std::span<const ValueType> types,
                    Buffer& key, ValueView* decoded = nullptr);
  // Returns false if a condition skips the row or fails.
  bool check_conditions(const CompiledOperation& operation);
  // Appends the operation's returned values to `output`, whose size must stay within `size_limit`.
  void append_returned_values(const CompiledOperation& operation, Buffer& output,
                              std::size_t size_limit);

  void lower_step_limit(std::size_t step_limit) { step_limit_ = std::min(step_limit_, step_limit); }
  // Fails once the total exceeds the step limit. Returns false after any error.
  bool consume_steps(std::size_t step_count) {
    step_count_ += step_count;
    if (step_count_ > step_limit_) [[unlikely]] {
      fail_step_limit();
    }
    return !has_failed();
  }
  [[nodiscard]] std::size_t get_step_count() const { return step_count_; }

  [[gnu::cold]] void set_error(Status error);
  // For a limit on the work of the whole execution. Only `reset` clears such an error.
  [[gnu::cold]] void set_work_limit_error(Status error);
  void clear_error() {
    if (!has_work_limit_error_) {
      error_ = {};
    }
  }
  [[nodiscard]] bool has_work_limit_error() const { return has_work_limit_error_; }
  [[nodiscard]] bool has_failed() const { return !error_.is_ok(); }
  [[nodiscard]] const Status& get_error() const { return error_; }

 private:
  [[gnu::cold]] void fail_step_limit();
  ValueView convert_operand(ValueView value, ValueType type, std::string_view subject);
  ValueView evaluate_node(const CompiledNode& node);
  void fail_missing_result();
  const ResultValues& get_result(std::uint32_t operation_index) {
    const ResultValues& result = inputs_.results[operation_index];
    if (!result.is_set) {
      fail_missing_result();
    }
    return result;
  }
  ValueView evaluate_result(const CompiledNode& node) {
    const auto [operation_index, value_index, row_index] = node.operands;
    const ResultValues& result = get_result(operation_index);
    return row_index < result.row_count
               ? result.values[std::size_t{row_index} * result.value_count + value_index]
               : ValueView();
  }
  ValueView evaluate_operator(const CompiledNode& node);
  ValueView evaluate_logical(const CompiledNode& node);
  ValueView evaluate_range_check(const CompiledNode& node);
  ValueView apply_operator(Opcode opcode, ValueView left, ValueView right);

  EvaluationInputs inputs_;
  ScratchArena arena_;
  std::size_t step_count_ = 0;
  std::size_t step_limit_ = kMaxEvaluationStepCount;
  Status error_;
  bool has_work_limit_error_ = false;
  std::uint32_t cacheable_mask_ = 0;  // Both have a bit for each CompiledNode::cache_index.
  std::uint32_t cached_mask_ = 0;
  std::array<ValueView, kCachedValueCount> cached_values_;
};

}  // namespace tessdb
