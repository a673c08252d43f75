#include "gateway/routine/program_builder.h"

#include "engine/program/column_type.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/result_position.h"
#include "gateway/expression/function_expansion.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/stack_space.h"
#include "gateway/types/datetime.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// Each use of a value repeats its expression, so a larger one gets an operation of its own.
constexpr std::size_t kMaxInlineNodeCount = 12;
constexpr std::size_t kMaxLoweredNodeCount = 2048;
constexpr std::size_t kMaxProgramOperationCount = 512;
constexpr std::size_t kMaxInputCount = 1024;
// In nodes. It bounds the time of a compilation to some tens of milliseconds.
constexpr std::size_t kMaxCompilerWork = 200'000;

bool is_leaf(const SqlExpression& value) { return value.kind <= SqlExpression::Kind::kColumn; }

bool is_cluster_value(const SqlExpression& value) { return value.is_pushable(kVariableSource); }

bool can_operator_fail(const SqlExpression& value) {
  using enum Opcode;
  constexpr std::array kSafeOperators = {
      kNot,         kIsNull,   kToText,         kLength,     kEqual,   kNotEqual, kLess,
      kLessOrEqual, kGreater,  kGreaterOrEqual, kIsDistinct, kMinimum, kMaximum,  kAnd,
      kOr,          kCoalesce, kIfElse,         kTrimSpaces, kLeft,    kRight,    kCurrentTime};
  const bool is_widening =
      (value.opcode == kToInt64 && value.operands[0]->type == kBool) ||
      (value.opcode == kCast && value.operands[0]->type.is_integer() &&
       is_literal(value.operands[1], pack_column_type(SqlType(kNumeric).get_column_type())));
  return !is_widening && std::ranges::count(kSafeOperators, value.opcode) == 0;
}

bool has_fallible_root(const SqlExpression& value) {
  using enum SqlFunction;
  constexpr std::array kSafeFunctions = {kFormatText,  kPadSpaces,      kTruncateText, kToLowerCase,
                                         kToUpperCase, kToExactInteger, kShiftLeft,    kShiftRight,
                                         kBitwiseAnd,  kBitwiseOr,      kMakeArray,    kMakeRecord,
                                         kGetElement,  kOutputText};
  if (value.kind == SqlExpression::Kind::kOperator) {
    return can_operator_fail(value);
  }
  return !is_leaf(value) &&
         (value.function == kScalar ? get_scalar_function(value.index).can_fail
                                    : std::ranges::count(kSafeFunctions, value.function) == 0);
}

bool can_fail(const SqlExpression& value) {
  return !value.is_checked &&
         (has_fallible_root(value) ||
          std::ranges::any_of(value.operands,
                              [](const ExpressionPointer& operand) { return can_fail(*operand); }));
}

// Names the first function of a result.
std::string describe_obstacle(const SqlExpression& value) {
  for (const ExpressionPointer& operand : value.operands) {
    if (operand->function_sources != 0) {
      return describe_obstacle(*operand);
    }
  }
  const std::string_view name = value.is_function(SqlFunction::kScalar)
                                    ? get_scalar_function(value.index).name
                                : value.is_function(SqlFunction::kToLowerCase) ? "lower"
                                : value.is_function(SqlFunction::kToUpperCase) ? "upper"
                                                                               : "$";
  return fmt::format("only the gateway computes {} of a stored value",
                     name.starts_with('$')
                         ? "a function or cast with a result of type " + to_string(value.type)
                         : std::string(name));
}

// Unlike the operator, this has no limit that values of rows could exceed.
ExpressionPointer concatenate_in_gateway(const ExpressionList& operands) {
  return choose_value(
      disjoin({test_null(operands[0]), test_null(operands[1])}), make_literal({}, kText),
      make_scalar_call("$join_texts", {make_literal("", kText), operands[0], operands[1]}));
}

std::size_t count_parameters(Program& program) {
  std::size_t count = 0;
  for (Operation& operation : program.operations) {
    rewrite_nodes(operation, [&](const ExpressionNode& node) {
      count =
          node.opcode == Opcode::kParameter ? std::max<std::size_t>(count, node.index + 1) : count;
    });
  }
  return count;
}

void collect_result_indexes(const ExpressionPointer& value, std::set<const SqlExpression*>& visited,
                            std::set<std::uint32_t>& indexes) {
  if (value->sources == 0 || !visited.insert(value.get()).second) {
    return;
  }
  if (value->kind == SqlExpression::Kind::kColumn) {
    indexes.insert(value->index);
  }
  for (const ExpressionPointer& operand : value->operands) {
    collect_result_indexes(operand, visited, indexes);
  }
}

}  // namespace

ExpressionPointer assume_infallible(const ExpressionPointer& value) {
  auto copy = std::make_shared<SqlExpression>(*value);
  copy->is_checked = true;
  return copy;
}

ProgramBuilder::ProgramBuilder(std::size_t argument_count, const ProgramCache& cache, bool is_utc,
                               bool inlines_literals)
    : cache_(cache), is_utc_(is_utc), inlines_literals_(inlines_literals) {
  result_.argument_count = argument_count;
}

std::uint32_t ProgramBuilder::get_bound(const void* key) const {
  const auto entry = cache_.bounds.find(key);
  return entry == cache_.bounds.end() ? kInitialRowBound : entry->second;
}

void ProgramBuilder::count_work(std::size_t amount) {
  work_ += amount;
  if (work_ > kMaxCompilerWork || program_.operations.size() > kMaxProgramOperationCount ||
      result_.inputs.size() > kMaxInputCount) {
    throw ProgramTooLarge();
  }
}

ExpressionPointer ProgramBuilder::evaluate_value(const ExpressionPointer& value,
                                                 const ExpressionPointer& guard) {
  count_work(value->node_count);
  ExpressionPointer result = defer_value(value, guard);
  if (can_fail(*result)) {
    add_effect({SingleProgram::Effect::Kind::kCheck, guard, {result}});
    return assume_infallible(result);
  }
  return result;
}

// The result can fail only in a function that the cluster lacks.
ExpressionPointer ProgramBuilder::defer_value(const ExpressionPointer& value,
                                              const ExpressionPointer& guard) {
  check_stack_space();
  if (is_leaf(*value)) {
    return value;
  }
  // The fields of a record stay apart.
  const bool has_fields =
      value->type.id == kRecord &&
      (value->is_function(SqlFunction::kMakeRecord) || value->is_operator(Opcode::kIfElse));
  if (!has_fields && value->sources == 0) {
    return add_input(value, guard);
  }
  const bool is_fallible = can_fail(*value);
  if (!has_fields && is_cluster_value(*value)) {
    return is_fallible || value->node_count > kMaxInlineNodeCount ? store_value(value, guard)
                                                                  : value;
  }
  if (value->is_checked) {
    return value;
  }
  if (const ExpressionPointer expanded =
          is_fallible && !has_fields ? expand_functions(value, is_utc_) : nullptr;
      expanded && is_cluster_value(*expanded)) {
    return store_value(expanded, guard);
  }
  ExpressionList operands;
  for (const ExpressionPointer& operand : value->operands) {
    operands.push_back(defer_value(operand, guard));
  }
  ExpressionPointer node = value->is_operator(Opcode::kConcatenate) && value->type.id == kText
                               ? concatenate_in_gateway(operands)
                               : replace_operands(*value, std::move(operands));
  if (has_fallible_root(*node) && can_fail(*node) && exclude_errors(node, guard)) {
    return assume_infallible(node);
  }
  return node;
}

// Returns true if the program now aborts wherever `call` would fail. Many functions fail only for
// extreme times, or for arguments that an input can try with a sample.
bool ProgramBuilder::exclude_errors(const ExpressionPointer& call, const ExpressionPointer& guard) {
  constexpr std::array<std::string_view, 4> kTimeFunctions = {"extract", "date_trunc", "to_char",
                                                              ""};
  constexpr std::array<std::string_view, 5> kTextFunctions = {"lpad", "rpad", "split_part",
                                                              "substr", "encode"};
  if (call->kind != SqlExpression::Kind::kFunction ||
      std::ranges::any_of(call->operands,
                          [&](const ExpressionPointer& operand) { return can_fail(*operand); })) {
    return false;
  }
  using enum SqlFunction;
  if (call->function == kMultiplyInterval || call->function == kAddIntervals) {
    // Only an interval of a fixed length is known to stay in range.
    const ExpressionPointer microseconds = expand_interval(call, false);
    return microseconds && is_cluster_value(*microseconds) && store_value(microseconds, guard);
  }
  const bool is_conversion = call->function == kToLocalTime || call->function == kFromLocalTime ||
                             call->function == kSubtractTimes || call->function == kToEpochSeconds;
  if (call->function != kScalar && !is_conversion) {
    return false;
  }
  const std::string_view name = is_conversion ? "" : get_scalar_function(call->index).name;
  ExpressionList samples = call->operands;
  ExpressionList has_extreme_time;
  for (ExpressionPointer& operand : samples) {
    const bool is_time = operand->type.id == kTimestamp || operand->type.id == kTimestampTz;
    if (operand->sources == 0 && !is_time) {
      continue;
    }
    if (is_time && std::ranges::count(kTimeFunctions, name) > 0 && is_cluster_value(*operand)) {
      constexpr std::int64_t kThousandYears = 365'000 * kMicrosecondsPerDay;
      has_extreme_time.push_back(compare_symbols(
          Opcode::kLess, operand, make_literal(make_timestamp(-kThousandYears), operand->type)));
      has_extreme_time.push_back(
          compare_symbols(Opcode::kGreater, operand,
                          make_literal(make_timestamp(kThousandYears * 9), operand->type)));
      operand = make_literal(Timestamp(), operand->type);
    } else if (&operand == samples.data() && std::ranges::count(kTextFunctions, name) > 0) {
      operand =
          make_literal(ValueView(operand->type.get_info().value_type, ByteView("")), operand->type);
    } else {
      return false;
    }
  }
  add_input(replace_operands(*call, std::move(samples)), guard);
  add_bailout(conjoin(guard, disjoin(has_extreme_time)), {""});
  return true;
}

ExpressionPointer ProgramBuilder::evaluate_in_cluster(const ExpressionPointer& value,
                                                      const ExpressionPointer& guard) {
  count_work(value->node_count);
  const ExpressionPointer expanded = expand_functions(value, is_utc_);
  if (!is_cluster_value(*expanded)) {
    throw NotCompilable{describe_obstacle(*expanded)};
  }
  return evaluate_value(expanded, guard);
}

ExpressionPointer ProgramBuilder::narrow_guard(const ExpressionPointer& guard,
                                               const ExpressionPointer& predicate) {
  if (is_literal(guard, false)) {
    return guard;
  }
  const ExpressionPointer condition = test_truth(evaluate_in_cluster(predicate, guard));
  return is_literal(condition, true) || condition == guard
             ? guard
             : shorten_value(conjoin(guard, condition));
}

ExpressionPointer ProgramBuilder::shorten_value(const ExpressionPointer& value) {
  if (value->node_count <= kMaxInlineNodeCount || can_fail(*value)) {
    return value;
  }
  ExpressionPointer& shortened = shortened_values_[value];
  if (!shortened) {
    shortened = evaluate_value(value, make_boolean(true));
  }
  return shortened;
}

ExpressionPointer ProgramBuilder::store_if_possible(const ExpressionPointer& value) {
  const ExpressionPointer always = make_boolean(true);
  return !is_leaf(*value) && value->sources != 0 && value->type.id != kRecord &&
                 is_cluster_value(*value)
             ? store_value(value, always)
             : evaluate_value(value, always);
}

ExpressionPointer ProgramBuilder::mask_value(const ExpressionPointer& presence,
                                             const ExpressionPointer& value) const {
  if (value->kind == SqlExpression::Kind::kColumn && presence->is_operator(Opcode::kGreater) &&
      presence->operands[0]->kind == SqlExpression::Kind::kColumn) {
    const SingleProgram::ResultLeaf& leaf = result_.results[value->index];
    const SingleProgram::ResultLeaf& count = result_.results[presence->operands[0]->index];
    // The results of a missing row are null.
    if (leaf.value && !count.value && leaf.operation == count.operation &&
        find_integer(presence->operands[1]) == leaf.row) {
      return value;
    }
  }
  return choose_value(presence, value, make_literal({}, value->type));
}

SymbolicRow ProgramBuilder::select_first_row(const SymbolicRows& rows,
                                             const std::vector<OutputColumn>& columns,
                                             const ExpressionPointer& guard) {
  SymbolicRow first{shorten_value(test_any_row(rows))};
  for (const OutputColumn& column : columns) {
    ExpressionPointer value = make_literal({}, column.type);
    for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
      const ExpressionPointer& candidate = row->values[first.values.size()];
      value = row->presence == guard ? candidate
              : row == rows.rbegin() ? mask_value(row->presence, candidate)
                                     : choose_value(row->presence, candidate, value);
    }
    first.values.push_back(std::move(value));
  }
  return first;
}

ExpressionPointer ProgramBuilder::add_input(const ExpressionPointer& value,
                                            const ExpressionPointer& guard) {
  if (value->kind == SqlExpression::Kind::kParameter) {
    return value;
  }
  // A value that is not reached must not fail, or take a value of a sequence.
  const ExpressionPointer input =
      value->is_volatile || can_fail(*value)
          ? choose_value(get_input_condition(guard), value, make_literal({}, value->type))
          : value;
  ExpressionList& inputs = result_.inputs;
  const std::size_t index = std::ranges::find_if(inputs,
                                                 [&](const ExpressionPointer& other) {
                                                   return !input->is_volatile &&
                                                          other->type == input->type &&
                                                          is_same_expression(*other, *input) &&
                                                          (inlines_literals_ || !is_leaf(*input));
                                                 }) -
                            inputs.begin();
  if (index == inputs.size()) {
    inputs.push_back(input);
  }
  return make_parameter(result_.argument_count + 1 + index, value->type);
}

ExpressionPointer ProgramBuilder::get_input_condition(const ExpressionPointer& guard) {
  check_stack_space();
  if (const auto known = input_conditions_.find(guard); known != input_conditions_.end()) {
    return known->second;
  }
  const ExpressionPointer always = make_boolean(true);
  ExpressionPointer condition = always;
  if (guard->sources == 0) {
    condition = guard;
  } else if (guard->is_operator(Opcode::kAnd) || guard->is_operator(Opcode::kOr)) {
    const ExpressionList parts = {get_input_condition(guard->operands[0]),
                                  get_input_condition(guard->operands[1])};
    condition = guard->opcode == Opcode::kAnd ? conjoin(parts[0], parts[1]) : disjoin(parts);
  } else if (guard->is_operator(Opcode::kCoalesce) && is_literal(guard->operands[1], false)) {
    condition = get_input_condition(guard->operands[0]);
  } else if (guard->kind == SqlExpression::Kind::kColumn && stored_values_.contains(guard->index) &&
             !can_fail(*stored_values_.at(guard->index))) {
    condition = get_input_condition(stored_values_.at(guard->index));
  } else if (guard->is_operator(Opcode::kGreater) &&
             guard->operands[0]->kind == SqlExpression::Kind::kColumn &&
             !result_.results[guard->operands[0]->index].value &&
             find_integer(guard->operands[1]) >= 0) {
    condition = get_input_condition(guards_[result_.results[guard->operands[0]->index].operation]);
  }
  return input_conditions_[guard] = is_leaf(*condition) ? condition : add_input(condition, always);
}

// Values that do not depend on each other share an operation.
ExpressionPointer ProgramBuilder::store_value(const ExpressionPointer& value,
                                              const ExpressionPointer& guard) {
  Expression lowered = lower_value(value, guard);
  std::uint32_t index = program_.operations.size() - 1;
  const bool joins_last =
      !program_.operations.empty() && program_.operations.back().key.kind == KeyKind::kValues &&
      !program_.operations.back().returned_values.empty() &&
      (guards_.back() == guard || (is_literal(guards_.back(), true) && is_literal(guard, true))) &&
      std::ranges::none_of(lowered.get_nodes(), [&](const ExpressionNode& node) {
        return node.opcode == Opcode::kResult && node.index == index;
      });
  if (!joins_last) {
    Operation operation;
    operation.key.kind = KeyKind::kValues;
    index = add_operation(std::move(operation), guard);
  }
  std::vector<Expression>& values = program_.operations[index].returned_values;
  values.push_back(std::move(lowered));
  ExpressionPointer leaf = reference_result({index, 0, values.size() - 1}, value->type);
  stored_values_[leaf->index] = value;
  return leaf;
}

Expression ProgramBuilder::lower_value(const ExpressionPointer& value,
                                       const ExpressionPointer& guard) {
  count_work(value->node_count);
  const ExpressionPointer expanded = expand_functions(value, is_utc_);
  if (!is_cluster_value(*expanded) || expanded->node_count > kMaxLoweredNodeCount) {
    throw NotCompilable{expanded->function_sources != 0 ? describe_obstacle(*expanded)
                                                        : "an expression is too large"};
  }
  std::vector<ExpressionNode> nodes;
  append_nodes(expanded, guard, nodes);
  return Expression(std::move(nodes));
}

void ProgramBuilder::append_nodes(const ExpressionPointer& value, const ExpressionPointer& guard,
                                  std::vector<ExpressionNode>& nodes) {
  check_stack_space();
  // The type of a cast is a literal without a type.
  if (value->kind == SqlExpression::Kind::kLiteral &&
      (inlines_literals_ || value->value.is_null() || value->type == kBool ||
       value->type == kUnknown)) {
    return nodes.push_back({Opcode::kLiteral, 0, value->value});
  }
  if (value->sources == 0) {
    std::vector<std::uint32_t>& sent = result_.sent_parameters;
    const std::uint32_t index = add_input(value, guard)->index;
    const std::uint32_t position = std::ranges::find(sent, index) - sent.begin();
    if (position == sent.size()) {
      sent.push_back(index);
    }
    return nodes.push_back({Opcode::kParameter, position});
  }
  if (value->kind == SqlExpression::Kind::kColumn) {
    const SingleProgram::ResultLeaf& leaf = result_.results[value->index];
    return nodes.push_back(leaf.value
                               ? ExpressionNode{Opcode::kResult, leaf.operation,
                                                ResultPosition{leaf.row, *leaf.value}.encode()}
                               : ExpressionNode{Opcode::kResultRowCount, leaf.operation});
  }
  const bool tests_row = value->operands[0]->value.get_view() == ValueView(kRowCountName);
  for (const ExpressionPointer& operand : value->operands) {
    tests_row&& find_integer(operand) ? nodes.push_back({Opcode::kLiteral, 0, operand->value})
                                      : append_nodes(operand, guard, nodes);
  }
  nodes.push_back({value->opcode});
}

std::uint32_t ProgramBuilder::add_operation(Operation operation, const ExpressionPointer& guard) {
  if (!is_literal(guard, true)) {
    operation.guard = lower_value(guard, make_boolean(true));
  }
  table_operation_count_ += operation.table.empty() ? 0 : 1;
  result_.has_write |= operation.kind != OperationKind::kRead;
  program_.operations.push_back(std::move(operation));
  guards_.push_back(guard);
  count_work(1);
  return program_.operations.size() - 1;
}

ExpressionPointer ProgramBuilder::reference_result(const SingleProgram::ResultLeaf& leaf,
                                                   const SqlType& type) {
  count_work(1);
  result_.results.push_back(leaf);
  return make_column(kVariableSource, result_.results.size() - 1, type,
                     leaf.value ? "" : kRowCountName);
}

ExpressionPointer ProgramBuilder::test_row(std::uint32_t operation, std::uint32_t row_index) {
  return make_operator(Opcode::kGreater, kBool,
                       {reference_result({operation}), make_integer(row_index)});
}

void ProgramBuilder::add_bailout(const ExpressionPointer& condition, Bailout bailout) {
  if (is_literal(condition, false)) {
    return;
  }
  if (condition->sources == 0 && !bailout.needs_dry_run) {
    result_.input_bailouts.emplace_back(condition, std::move(bailout));
    return;
  }
  const ExpressionPointer always = make_boolean(true);
  Operation check{.conditions = {{lower_value(negate(condition), always)}}};
  check.key.kind = KeyKind::kValues;
  result_.operation_bailouts.emplace(add_operation(std::move(check), always), std::move(bailout));
}

void ProgramBuilder::add_return(const ExpressionPointer& guard) {
  Operation operation{.skipped_operation_count = kMaxOperationCount};
  operation.key.kind = KeyKind::kValues;
  add_operation(std::move(operation), guard);
  result_.step_sources.push_back({SingleProgram::StepSource::Kind::kReturn, guard});
}

ExpressionPointer ProgramBuilder::test_dry_run() const {
  return make_parameter(result_.argument_count, kBool);
}

SingleProgram ProgramBuilder::finish_program(const ExpressionPointer& has_written) && {
  std::set<const SqlExpression*> visited;
  std::set<std::uint32_t> used_results;
  ExpressionList expressions = {result_.row_count, result_.has_lasting_write};
  for (const SingleProgram::Effect& effect : result_.effects) {
    if (effect.kind == SingleProgram::Effect::Kind::kCheck) {
      add_bailout(conjoin(effect.guard, has_written),
                  {describe_obstacle(*effect.values[0]) + ", which could fail after the commit"});
    }
    expressions.push_back(effect.guard);
    std::ranges::copy(effect.values, std::back_inserter(expressions));
  }
  for (const ExpressionPointer& expression : expressions) {
    collect_result_indexes(expression, visited, used_results);
  }
  result_.used_results.assign(used_results.begin(), used_results.end());
  for (const SingleProgram::StepSource& source : result_.step_sources) {
    collect_result_indexes(source.guard, visited, used_results);
    for (const ExpressionPointer& argument : source.arguments) {
      collect_result_indexes(argument, visited, used_results);
    }
  }
  result_.block_results.assign(used_results.begin(), used_results.end());
  // A final return has nothing to skip, and would keep a single read from its fastest path.
  while (!program_.operations.empty() && program_.operations.back().skipped_operation_count) {
    program_.operations.pop_back();
  }
  // A request must have no parameter beyond the last one that its program uses.
  result_.sent_parameters.resize(count_parameters(program_));
  result_.operation_count = program_.operations.size();
  result_.transaction = program_;
  return std::move(result_);
}

}  // namespace tessdb::gateway
