#include "engine/program/program_check.h"

#include "engine/program/conversion.h"
#include "engine/program/opcode_table.h"
#include "engine/program/operators.h"
#include "engine/program/program_errors.h"

namespace tessdb {
namespace {

ValueView make_sample(ValueType type) {
  if (type == ValueType::kNull) {
    return {};
  }
  return is_string_type(type)
             ? ValueView(type, type == ValueType::kInet ? "1.1.1.1" : "1")
             : ValueView(type, type == ValueType::kDouble ? ValueView(1.0).get_bits() : 1);
}

// Infers types by applying the real operators to one sample value of each type, so the typing rules
// exist only once. Null stands for a type that depends on the parameters.
class TypeChecker {
 public:
  explicit TypeChecker(const CompiledProgram& program) : expressions_(program.expressions) {}

  Status check_operation(const CompiledOperation& operation) {
    table_ = operation.table;
    const Table& keyed = operation.unique_key != nullptr ? *operation.unique_key->index : *table_;
    if (operation.has_table()) {
      const std::span<const ValueType> types =
          operation.index != nullptr ? operation.index->types : keyed.key_types;
      check_key_types(operation.key, types);
      check_key_types(operation.start_key, types.subspan(operation.key.size()));
      check_key_types(operation.end_key, types.subspan(operation.key.size()));
    }
    if (operation.key_kind == KeyKind::kList) {
      check_type(operation.key.front(), ValueType::kBytes, "list");
    }
    check_type(operation.guard, ValueType::kBool, "only_if condition");
    check_type(operation.row_limit, ValueType::kInt64, "row limit");
    for (const CompiledCondition& condition : operation.conditions) {
      check_type(condition.predicate, ValueType::kBool, "condition");
    }
    check_assignments(operation.assignments);
    check_assignments(operation.conflict_assignments);
    if (operation.kind == OperationKind::kInsert) {
      check_required_columns(operation);
    }
    std::vector<ValueView> values(operation.value_count);
    std::ranges::transform(operation.returned_values, values.begin(),
                           [this](ExpressionId root) { return infer_sample(root); });
    if (operation.key_kind == KeyKind::kAssignment) {
      values.front() = merge_samples(values.front(), infer_sample(operation.key.front()));
    }
    results_.push_back(std::move(values));
    return error_;
  }

 private:
  static ValueView merge_samples(ValueView first, ValueView second) {
    return first.get_type() == second.get_type() ? make_sample(first.get_type()) : ValueView();
  }

  void report_error(Status error) {
    if (error_.is_ok()) {
      error_ = std::move(error);
    }
  }

  void check_type(ExpressionId root, ValueType type, std::string_view subject) {
    const ValueView sample = root == kNoExpression ? ValueView() : infer_sample(root);
    if (!sample.is_null() && !is_assignable(sample.get_type(), type)) {
      report_error(make_type_error(subject, sample, type));
    }
  }

  void check_key_types(std::span<const ExpressionId> values, std::span<const ValueType> types) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      check_type(values[index], types[index], "key value");
    }
  }

  void check_assignments(const std::vector<CompiledAssignment>& assignments) {
    for (const auto& [column_index, root] : assignments) {
      const ColumnSchema& column = table_->schema.columns[column_index];
      check_type(root, column.type, fmt::format("value for column '{}'", column.name));
    }
  }

  void check_required_columns(const CompiledOperation& operation) {
    for (std::size_t index = 0; index < table_->schema.columns.size(); ++index) {
      const ColumnSchema& column = table_->schema.columns[index];
      if (!column.is_nullable && column.default_value.is_null() &&
          column.computed_default.is_empty() &&
          std::ranges::count(table_->key_columns, index) == 0 &&
          std::ranges::count(operation.assignments, index, &CompiledAssignment::column_index) ==
              0) {
        report_error(
            make_error(ErrorCode::kNullViolation, "column '{}' cannot be null", column.name));
      }
    }
  }

  ValueView infer_sample(ExpressionId root) {
    const CompiledNode& node = expressions_.get_nodes()[root];
    const auto& operands = node.operands;
    switch (node.opcode) {
      case Opcode::kLiteral:
        return expressions_.get_literal(operands[0]);
      case Opcode::kColumn:
      case Opcode::kNewColumn:
        return make_sample(table_->layout.get_type(operands[0]));
      case Opcode::kRowExists:
        return true;
      case Opcode::kRowVersion:
      case Opcode::kResultRowCount:
        return 1;
      case Opcode::kResult:
        return results_[operands[0]][operands[1]];
      case Opcode::kAnd:
      case Opcode::kOr:
        check_type(operands[0], ValueType::kBool, "operand of && or ||");
        check_type(operands[1], ValueType::kBool, "operand of && or ||");
        return true;
      case Opcode::kIfElse:
        check_type(operands[0], ValueType::kBool, "if_else condition");
        return merge_samples(infer_sample(operands[1]), infer_sample(operands[2]));
      case Opcode::kCoalesce:
        return merge_samples(infer_sample(operands[0]), infer_sample(operands[1]));
      case Opcode::kCheckRange:
        return infer_sample(operands[0]);
      default:
        return get_operand_count(node.opcode) == 0 ? ValueView() : infer_operator_sample(node);
    }
  }

  ValueView infer_operator_sample(const CompiledNode& node) {
    const ValueView left = infer_sample(node.operands[0]);
    const ValueView right =
        get_operand_count(node.opcode) == 1 ? ValueView() : infer_sample(node.operands[1]);
    Status error;
    const ValueView result = apply_operator(node.opcode, left, right, arena_, error);
    // Whether text converts to another type depends on its contents.
    const bool parses_text = left.get_type() == ValueType::kText &&
                             (node.opcode == Opcode::kCast || node.opcode == Opcode::kAssign);
    if (error.get_code() == ErrorCode::kTypeMismatch && !parses_text) {
      report_error(std::move(error));
    }
    return make_sample(result.get_type());
  }

  const ExpressionPool& expressions_;
  const Table* table_ = nullptr;
  std::vector<std::vector<ValueView>> results_;
  ScratchArena arena_;
  Status error_;
};

}  // namespace

Status check_program(const CompiledProgram& program) {
  if (program.is_scan) {
    return {ErrorCode::kInvalidArgument, "a scan cannot be executed as a transaction"};
  }
  TypeChecker checker(program);
  for (std::size_t index = 0; index < program.operations.size(); ++index) {
    const CompiledOperation& operation = program.operations[index];
    if (const Status status = checker.check_operation(operation); !status.is_ok()) {
      return add_operation_context(status, index, operation.table->schema.name);
    }
  }
  return {};
}

}  // namespace tessdb
