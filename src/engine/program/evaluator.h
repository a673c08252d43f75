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
  [[nodiscard, gnu::always_inline]] ValueView get_column(std::size_t column_index) const {
    if (values != nullptr && (value_columns & get_column_bit(column_index)) != 0) {
      return values[column_index];
    }
    return body != nullptr ? layout->read_column(body, column_index) : ValueView();
  }

  const RowLayout* layout = nullptr;
  const char* body = nullptr;
  const ValueView* values = nullptr;
  ColumnMask value_columns =
      ~ColumnMask{0};  // The valid elements of `values`. `body` has the others.
};

// What later operations can use of an operation's result.
struct ResultValues {
  bool is_set = false;
  std::uint16_t value_count = 0;  // Of each row.
  std::uint32_t row_count = 0;
  // Those of the first row or, if the operation has are_later_rows_used, of all rows in order.
  const ValueView* values = nullptr;
};

// What the leaves of an expression refer to.
struct EvaluationInputs {
  // Sets `row` and `new_row`.
  [[gnu::always_inline]] void set_row(RowImage image) {
    row = {image.layout, image.body, image.values, image.value_columns};
    new_row = {image.layout, image.body, image.values, image.value_columns};
  }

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
  void reset(const ExpressionPool* expressions, std::span<const ValueView> parameters) {
    inputs_.expressions = expressions;
    inputs_.parameters = parameters;
    inputs_.results = {};
    inputs_.set_row({});
    inputs_.row_version = 0;
    arena_.clear();
    step_count_ = 0;
    step_limit_ = kMaxEvaluationStepCount;
    if (has_failed()) [[unlikely]] {
      has_work_limit_error_ = false;
      clear_error();
    }
  }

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
  bool check_conditions(const CompiledOperation& operation) {
    for (const CompiledCondition& condition : operation.conditions) {
      if (!consume_steps(1)) {
        break;
      }
      if (evaluate_as_type(condition.predicate, ValueType::kBool, "condition").get_bits() == 0) {
        fail_condition(operation, &condition - operation.conditions.data());
        return false;
      }
    }
    return !has_failed();
  }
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
  [[gnu::cold]] void fail_results_size();
  // For a row or a result that the execution does not have. A prediction does that routinely.
  void set_missing_input_error() { has_failed_ = true; }
  void clear_error() {
    has_failed_ = has_work_limit_error_;
    if (!has_failed_ && !error_.is_ok()) [[unlikely]] {
      error_ = {};
    }
  }
  [[nodiscard]] bool has_work_limit_error() const { return has_work_limit_error_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  Status get_error() const {
    return has_failed_ && error_.is_ok() ? Status(ErrorCode::kAborted, "missing result") : error_;
  }

 private:
  [[gnu::cold]] void fail_step_limit();
  [[gnu::noinline]] void fail_condition(const CompiledOperation& operation, std::size_t index);
  [[gnu::noinline]] ValueView convert_operand(ValueView value, ValueType type,
                                              std::string_view subject);
  ValueView evaluate_node(const CompiledNode& node);
  const ResultValues& get_result(std::uint32_t operation_index) {
    const ResultValues& result = inputs_.results[operation_index];
    if (!result.is_set) {
      set_missing_input_error();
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
  [[gnu::noinline]] ValueView evaluate_arithmetic(const CompiledNode& node);
  [[gnu::noinline]] ValueView evaluate_operator(const CompiledNode& node);
  ValueView cache_value(const CompiledNode& node, ValueView value) {
    cached_mask_ |= cacheable_mask_ & 1U << node.cache_index;
    cached_values_[node.cache_index] = value;
    return value;
  }
  [[gnu::noinline]] ValueView evaluate_logical(const CompiledNode& node);
  [[gnu::noinline]] ValueView evaluate_range_check(const CompiledNode& node);
  [[gnu::noinline]] ValueView apply_operator(Opcode opcode, ValueView left, ValueView right);

  EvaluationInputs inputs_;
  ScratchArena arena_;
  std::size_t step_count_ = 0;
  std::size_t step_limit_ = kMaxEvaluationStepCount;
  bool has_failed_ = false;
  bool has_work_limit_error_ = false;
  std::uint32_t cacheable_mask_ = 0;  // Both have a bit for each CompiledNode::cache_index.
  std::uint32_t cached_mask_ = 0;
  std::array<ValueView, kCachedValueCount + 1> cached_values_;  // The last one is never read.
  Status error_;                                                // Not set for a missing input.
};

}  // namespace tessdb
