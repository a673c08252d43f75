#pragma once

#include <map>

#include "gateway/expression/expression_evaluator.h"
#include "gateway/sql_error.h"
#include "tessdb/program.h"

namespace tessdb::gateway {

// An operation for the cluster, and the expressions with which the gateway computes its parameters.
// Literals are parameters too, so statements that differ only in them send the same program.
struct OperationTemplate {
  // A branch of CASE, COALESCE, AND or OR whose condition is an argument. If the branch is not
  // taken, its arguments are not evaluated, because they may fail.
  struct Branch {
    enum class Test : std::uint8_t { kIsTrue, kIsNotTrue, kIsNotFalse, kIsNull };

    std::optional<std::uint32_t> parent;
    std::uint32_t argument_index = 0;
    Test test = Test::kIsTrue;
  };

  struct Argument {
    ExpressionPointer value;
    std::optional<std::uint32_t> branch;
    bool defers_error = false;  // Only the cluster can tell whether it is used.
  };

  struct DeferredError {
    SqlError error;  // Of the first argument.
    std::vector<std::uint32_t> argument_indexes;
  };

  // Appends the operation to `program`, with its parameters from `first_parameter` on.
  void append_to_program(Program& program, std::uint32_t first_parameter) const;
  // Tells the nodes that the gateway checks the constraints for `copy` of the operation.
  void add_marker(Operation& copy) const;
  // If it sets `deferred`, the values are those for make_failing_copy.
  std::vector<Value> compute_arguments(ExpressionEvaluator& evaluator, RowView row,
                                       std::shared_ptr<DeferredError>& deferred) const;
  // Returns a copy that fails with kDivisionByZero if the cluster uses an argument of `deferred`.
  [[nodiscard]] std::shared_ptr<const OperationTemplate> make_failing_copy(
      const DeferredError& deferred) const;
  // As in PostgreSQL, an invalid constant is an error even if no row is selected.
  void check_constants(ExpressionEvaluator& evaluator) const;
  // Returns a read of all columns of all rows that the key covers. It takes the key's arguments.
  [[nodiscard]] std::shared_ptr<const OperationTemplate> make_covering_read() const;
  // Returns a copy for a step whose values are known. It takes those up to the last one that
  // `replacement` uses.
  [[nodiscard]] std::shared_ptr<const OperationTemplate> replace_operation(
      Operation replacement) const;
  // Returns a copy that also returns `values`, before its last `trailing_count` returned values.
  [[nodiscard]] std::shared_ptr<const OperationTemplate> insert_returned_values(
      const std::vector<Expression>& values, std::size_t trailing_count) const;

  Operation operation;
  std::vector<Argument> arguments;
  std::vector<Branch> branches;
  std::string encoding;
  bool needs_marker = false;  // It writes a table whose constraints the nodes would check again.
};

using TemplatePointer = std::shared_ptr<const OperationTemplate>;

// The most bytes of arguments of a transaction.
inline constexpr std::size_t kMaxTransactionBytes = 16 * kMiB;

// Throws 54000 if these counts exceed the limits of a transaction.
void check_transaction_size(std::size_t operation_count, std::size_t byte_count);

class TemplateBuilder {
 public:
  // The operation's row is that of `source`.
  TemplateBuilder(SourceSet source, OperationKind kind, const std::string& table);

  [[nodiscard]] Operation& get_operation() { return result_.operation; }
  void require_marker() { result_.needs_marker = true; }
  // The gateway evaluates all of `value`.
  Expression add_argument(const ExpressionPointer& value);
  // The cluster evaluates `value` if it can, and reads the columns with `column_opcode`.
  Expression lower_expression(const ExpressionPointer& value,
                              Opcode column_opcode = Opcode::kColumn);
  // Call it before lowering expressions that the cluster evaluates only for some rows.
  void defer_errors() { deferral_ = Deferral::kRowValues; }
  [[nodiscard]] TemplatePointer build_template() const;

 private:
  // The arguments whose errors are deferred. PostgreSQL evaluates the constants of a branch in
  // advance, unless a constant part of its condition excludes it.
  enum class Deferral : std::uint8_t { kNone, kRowValues, kAll };

  std::uint32_t find_argument(const ExpressionPointer& value, std::optional<std::uint32_t> branch);
  void append_nodes(const ExpressionPointer& value, Opcode column_opcode,
                    std::optional<std::uint32_t> branch, std::vector<ExpressionNode>& nodes);

  SourceSet source_;
  Deferral deferral_ = Deferral::kNone;
  OperationTemplate result_;
  std::map<std::pair<SqlExpression::Kind, std::uint32_t>, std::uint32_t> leaf_arguments_;
};

}  // namespace tessdb::gateway
