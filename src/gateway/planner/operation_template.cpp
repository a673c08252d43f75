#include "gateway/planner/operation_template.h"

#include "engine/program/codecs.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/index_key.h"
#include "engine/program/table_constraints.h"
#include "gateway/process_memory.h"
#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using Kind = SqlExpression::Kind;
using Test = OperationTemplate::Branch::Test;

// Returns the test of the first operand on which the evaluation of another one depends.
std::optional<Test> find_branch_test(Opcode opcode, std::size_t operand_index) {
  if (opcode == Opcode::kIfElse) {
    return operand_index == 1 ? Test::kIsTrue : Test::kIsNotTrue;
  }
  if (opcode == Opcode::kAnd || opcode == Opcode::kOr) {
    return opcode == Opcode::kAnd ? Test::kIsNotFalse : Test::kIsNotTrue;
  }
  return opcode == Opcode::kCoalesce ? std::optional(Test::kIsNull) : std::nullopt;
}

// Returns true if PostgreSQL evaluates `value` while it plans. It does not parse times then.
bool is_folded_constant(const SqlExpression& value) {
  return value.is_constant() && !value.has_call && !value.is_operator(Opcode::kCurrentTime) &&
         !value.is_function(SqlFunction::kSessionCall) &&
         (!value.is_function(SqlFunction::kParseText) ||
          value.computed_type.id < SqlTypeId::kDate) &&
         std::ranges::all_of(value.operands, [](const ExpressionPointer& operand) {
           return is_folded_constant(*operand);
         });
}

// Returns true if `error` depends only on the data, and has left no unfinished request.
bool is_deferrable(const SqlError& error) {
  return error.is_data_exception() || error.is_raised || error.code.starts_with("P0") ||
         error.code == sqlstate::kCardinalityViolation;
}

bool has_constant_operand(const SqlExpression& condition) {
  return (condition.is_operator(Opcode::kAnd) || condition.is_operator(Opcode::kOr) ||
          condition.is_operator(Opcode::kNot)) &&
         std::ranges::any_of(condition.operands, [](const ExpressionPointer& operand) {
           return operand->is_constant() || has_constant_operand(*operand);
         });
}

bool passes_test(Test test, ValueView value) {
  switch (test) {
    case Test::kIsTrue:
      return value == ValueView(true);
    case Test::kIsNotTrue:
      return value != ValueView(true);
    case Test::kIsNotFalse:
      return value != ValueView(false);
    case Test::kIsNull:
      break;
  }
  return value.is_null();
}

}  // namespace

void OperationTemplate::append_to_program(Program& program, std::uint32_t first_parameter) const {
  rewrite_nodes(program.operations.emplace_back(operation), [&](ExpressionNode& node) {
    node.index += node.opcode == Opcode::kParameter ? first_parameter : 0;
  });
  add_marker(program.operations.back());
}

void OperationTemplate::add_marker(Operation& copy) const {
  if (needs_marker && copy.kind != OperationKind::kRead) {
    copy.conditions.push_back(make_gateway_marker());
  }
}

std::vector<Value> OperationTemplate::compute_arguments(
    ExpressionEvaluator& evaluator, RowView row, std::shared_ptr<DeferredError>& deferred) const {
  std::vector<Value> values;
  values.reserve(arguments.size());
  std::size_t byte_count = 0;
  for (const Argument& argument : arguments) {
    std::optional<std::uint32_t> branch = argument.branch;
    while (branch &&
           passes_test(branches[*branch].test, values[branches[*branch].argument_index])) {
      branch = branches[*branch].parent;
    }
    try {
      values.push_back(branch ? Value() : evaluator.evaluate_expression(*argument.value, row));
    } catch (const SqlError& error) {
      if (!argument.defers_error || !is_deferrable(error)) {
        throw;
      }
      if (!deferred) {
        deferred = std::make_shared<DeferredError>(DeferredError{error, {}});
      }
      deferred->argument_indexes.push_back(values.size());
      values.emplace_back(0);
    }
    byte_count += values.back().get_view().get_string_size();
    check_transaction_size(1, byte_count);
  }
  return values;
}

TemplatePointer OperationTemplate::make_failing_copy(const DeferredError& deferred) const {
  auto copy = std::make_shared<OperationTemplate>(*this);
  visit_expressions(copy->operation, [&](Expression& expression) {
    std::vector<ExpressionNode> nodes;
    for (const ExpressionNode& node : expression.get_nodes()) {
      nodes.push_back(node);
      if (node.opcode == Opcode::kParameter &&
          std::ranges::binary_search(deferred.argument_indexes, node.index)) {
        nodes.insert(nodes.end(), {node, ExpressionNode{Opcode::kDivide}});
      }
    }
    expression = nodes.empty() ? Expression() : Expression(std::move(nodes));
  });
  copy->encoding = encode_to_string(Program{{copy->operation}}, needs_marker);
  return copy;
}

void OperationTemplate::check_constants(ExpressionEvaluator& evaluator) const {
  for (const Argument& argument : arguments) {
    if (argument.value->is_constant() && !argument.value->has_call && !argument.branch &&
        !argument.defers_error) {
      evaluator.evaluate_expression(*argument.value);
    }
  }
}

TemplatePointer OperationTemplate::make_covering_read() const {
  Operation read = operation;
  read.kind = OperationKind::kRead;
  read.conditions = {};
  read.assignments = read.conflict_assignments = {};
  read.returned_values = {};
  read.row_limit = {};
  if (read.key.unique_key == kUnorderedIndexName) {
    read.key = by_key_range();
  }
  read.returns_all_columns = true;
  return replace_operation(std::move(read));
}

TemplatePointer OperationTemplate::replace_operation(Operation replacement) const {
  std::size_t argument_count = 0;
  rewrite_nodes(replacement, [&](const ExpressionNode& node) {
    if (node.opcode == Opcode::kParameter) {
      argument_count = std::max<std::size_t>(argument_count, node.index + 1);
    }
  });
  auto copy = std::make_shared<OperationTemplate>(*this);
  copy->arguments.resize(argument_count);
  copy->operation = std::move(replacement);
  copy->encoding = encode_to_string(Program{{copy->operation}}, needs_marker);
  return copy;
}

TemplatePointer OperationTemplate::insert_returned_values(const std::vector<Expression>& values,
                                                          std::size_t trailing_count) const {
  auto copy = std::make_shared<OperationTemplate>(*this);
  std::vector<Expression>& returned = copy->operation.returned_values;
  returned.insert(returned.end() - static_cast<std::ptrdiff_t>(trailing_count), values.begin(),
                  values.end());
  copy->encoding = encode_to_string(Program{{copy->operation}}, needs_marker);
  return copy;
}

void check_transaction_size(std::size_t operation_count, std::size_t byte_count) {
  if (operation_count > kMaxOperationCount || byte_count > kMaxTransactionBytes) {
    throw_if_error({ErrorCode::kLimitExceeded,
                    fmt::format("the transaction exceeds {} rows or keys, or {} bytes",
                                kMaxOperationCount, kMaxTransactionBytes)});
  }
  // A step, and its copies in the program and the request.
  constexpr std::size_t kBytesPerOperation = 2 * kKiB;
  constexpr std::size_t kValueCopyCount = 3;
  check_free_memory(operation_count * kBytesPerOperation + byte_count * kValueCopyCount);
}

TemplateBuilder::TemplateBuilder(SourceSet source, OperationKind kind, const std::string& table)
    : source_(source) {
  result_.operation.kind = kind;
  result_.operation.table = table;
}

Expression TemplateBuilder::add_argument(const ExpressionPointer& value) {
  return parameter(find_argument(value, std::nullopt));
}

Expression TemplateBuilder::lower_expression(const ExpressionPointer& value, Opcode column_opcode) {
  if (!value->is_pushable(source_)) {
    return add_argument(value);
  }
  std::vector<ExpressionNode> nodes;
  append_nodes(value, column_opcode, std::nullopt, nodes);
  return Expression(std::move(nodes));
}

TemplatePointer TemplateBuilder::build_template() const {
  auto result = std::make_shared<OperationTemplate>(result_);
  result->encoding = encode_to_string(Program{{result->operation}}, result->needs_marker);
  return result;
}

std::uint32_t TemplateBuilder::find_argument(const ExpressionPointer& value,
                                             std::optional<std::uint32_t> branch) {
  const std::uint32_t index = result_.arguments.size();
  if (value->kind == Kind::kParameter || value->kind == Kind::kColumn) {
    const auto [entry, is_new] = leaf_arguments_.try_emplace({value->kind, value->index}, index);
    if (!is_new) {
      return entry->second;
    }
    branch.reset();
  }
  const bool defers_error = deferral_ == Deferral::kAll ||
                            (deferral_ == Deferral::kRowValues && !is_folded_constant(*value));
  result_.arguments.push_back({value, branch, defers_error});
  return index;
}

void TemplateBuilder::append_nodes(const ExpressionPointer& value, Opcode column_opcode,
                                   std::optional<std::uint32_t> branch,
                                   std::vector<ExpressionNode>& nodes) {
  if (value->kind == Kind::kColumn && value->sources == source_) {
    return nodes.push_back({column_opcode, 0, value->value});
  }
  if (value->sources == 0 || value->kind != Kind::kOperator) {
    const std::uint32_t index = find_argument(value, branch);
    // A subquery or a function fails only if a row needs its value.
    result_.arguments[index].defers_error |= value->has_call;
    return nodes.push_back({Opcode::kParameter, index});
  }
  const ExpressionList& operands = value->operands;
  append_nodes(operands[0], column_opcode, branch, nodes);
  const bool is_first_an_argument = nodes.back().opcode == Opcode::kParameter;
  const std::uint32_t first_argument = nodes.back().index;
  for (std::size_t index = 1; index < operands.size(); ++index) {
    const std::optional<Test> test = find_branch_test(value->opcode, index);
    if (value->opcode == Opcode::kCast) {
      nodes.push_back({Opcode::kLiteral, 0, operands[index]->value});
    } else if (test && is_first_an_argument) {
      result_.branches.push_back({branch, first_argument, *test});
      append_nodes(operands[index], column_opcode, result_.branches.size() - 1, nodes);
    } else {
      const Deferral outer_deferral = deferral_;
      if (test) {
        deferral_ = std::max(
            deferral_, has_constant_operand(*operands[0]) ? Deferral::kAll : Deferral::kRowValues);
      }
      append_nodes(operands[index], column_opcode, branch, nodes);
      deferral_ = outer_deferral;
    }
  }
  nodes.push_back({value->opcode});
}

}  // namespace tessdb::gateway
