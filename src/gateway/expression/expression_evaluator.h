#pragma once

#include <absl/functional/function_ref.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "engine/program/scratch_arena.h"
#include "gateway/expression/sql_expression.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

// The columns of all tables of a query, and its variables. Entries that are not used are null.
using RowView = std::span<const ValueView>;
using RowSink = absl::FunctionRef<void(RowView)>;

class RowFunctionRunner {
 public:
  virtual ~RowFunctionRunner() = default;

  virtual void run_function(const RowFunction& function, RowView arguments, RowSink sink) = 0;
};

// What expressions need from their session. The defaults suit a table definition.
class SessionContext {
 public:
  virtual ~SessionContext() = default;

  virtual FormatContext get_format_context() { return {}; }
  virtual Timestamp read_cluster_clock() { return {}; }
  // `argument` is null only if the function has none.
  virtual Value call_session_function(SessionFunction function, ValueView argument);
  // Lets other sessions run, and throws if the statement is cancelled.
  virtual void yield_periodically() {}
  // Likewise after work that may have taken long.
  virtual void yield_if_due() {}
  virtual void take_advisory_lock(std::uint64_t /*key*/) {}
  // Returns the first of `count` consecutive values.
  virtual std::int64_t allocate_sequence_values(const std::string& table, const std::string& column,
                                                std::size_t count);

  // Counts the changes of the result of get_format_context within statements.
  [[nodiscard]] std::uint32_t get_format_version() const { return format_version_; }

 protected:
  void increment_format_version() { ++format_version_; }

 private:
  std::uint32_t format_version_ = 0;
};

// Evaluates the expressions of one execution of a statement. Errors throw SqlError.
class ExpressionEvaluator {
 public:
  ExpressionEvaluator(SessionContext& session, std::span<const Value> parameters)
      : session_(session),
        time_(session.get_format_context()),
        format_version_(session.get_format_version()),
        parameters_(parameters) {}

  // Returns an evaluator with the same parameters, for a subquery with these `arguments`.
  [[nodiscard]] ExpressionEvaluator make_nested(RowView arguments) const;
  [[nodiscard]] SessionContext& get_session() const { return session_; }
  [[nodiscard]] RowView get_arguments() const { return arguments_; }
  const FormatContext& get_format_context();
  void set_function_runner(RowFunctionRunner* runner) { function_runner_ = runner; }

  Value evaluate_expression(const SqlExpression& expression, RowView row = {});
  // For expressions that may be parts of one, such as the operands of a call: a volatile call that
  // several of them contain runs once.
  std::vector<Value> evaluate_expressions(const ExpressionList& expressions, RowView row);
  // Likewise, one at a time. The result is valid until the next call.
  ValueView evaluate_part(const SqlExpression& expression, RowView row, bool is_first);
  // Likewise. Returns true if no predicate is false or null.
  bool check_predicates(const ExpressionList& predicates, RowView row);
  [[nodiscard]] std::span<const Value> get_parameters() const { return parameters_; }
  void set_parameters(std::span<const Value> parameters) { parameters_ = parameters; }
  // Sequence values are then allocated `row_count` at a time.
  void expect_rows(std::size_t row_count) {
    expected_row_count_ = std::clamp<std::size_t>(row_count, 1, kMaxReservedRowCount);
  }

 private:
  static constexpr std::size_t kMaxReservedRowCount = 16'384;

  struct ElementSet {
    boost::unordered_flat_set<std::string> keys;
    bool has_null = false;
  };

  struct SequenceRange {
    std::int64_t next = 0;
    std::size_t count = 0;
  };

  ValueView evaluate_node(const SqlExpression& node);
  ValueView evaluate_operator(const SqlExpression& node);
  ValueView evaluate_logical(const SqlExpression& node);
  ValueView evaluate_function(const SqlExpression& node);
  ValueView apply_function(const SqlExpression& node);
  ValueView evaluate_call(const SqlExpression& node, RowView arguments);
  ValueView find_element(const SqlExpression& node);
  std::int64_t take_sequence_value(const SqlExpression& node);
  ValueView keep_value(ValueView value);
  void consume_steps(std::size_t byte_count);

  SessionContext& session_;
  FormatContext time_;
  std::uint32_t format_version_;  // Of `time_`.
  std::span<const Value> parameters_;
  RowView arguments_;
  RowFunctionRunner* function_runner_ = nullptr;
  RowView row_;
  ScratchArena arena_;
  std::size_t step_count_ = 0;
  std::size_t unyielded_step_count_ = 0;  // Of all expressions.
  std::size_t expected_row_count_ = 1;
  std::map<const SqlExpression*, ElementSet> element_sets_;
  std::map<std::uint64_t, SequenceRange> sequence_ranges_;  // By SqlExpression::call_id.
  std::map<const RowFunction*, Value> constant_calls_;
  // IN, CASE and others repeat an operand, which one expression must still evaluate only once.
  std::map<std::uint64_t, ValueView> volatile_values_;
};

// Both apply an operator of the cluster. Errors throw SqlError.
Value compute_operator(Opcode opcode, ValueView left, ValueView right);
Value compute_cast(ValueView value, SqlType type);
// Equal values, and nulls, have equal encodings.
void append_grouping_key(Buffer& key, ValueView value);

}  // namespace tessdb::gateway
