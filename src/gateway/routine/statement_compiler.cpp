// The members of StatementCompiler that compile joins, expressions and calls.

#include "gateway/routine/statement_compiler.h"

#include "engine/program/staged_table_name.h"
#include "gateway/expression/row_function.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/routine/routine_compiler.h"
#include "gateway/stack_space.h"
#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::size_t kMaxSymbolicRowCount = 128;

bool is_scalar_call(const SqlExpression& value, std::string_view name) {
  return value.is_function(SqlFunction::kScalar) && get_scalar_function(value.index).name == name;
}

// They have an effect, or depend on the state of the general path.
bool needs_general_path(const SqlExpression& value) {
  return value.is_function(SqlFunction::kSessionCall) &&
         (value.has_volatile_root() ||
          static_cast<SessionFunction>(value.index) >= SessionFunction::kSleep);
}

void check_row_count(std::size_t row_count) {
  if (row_count > kMaxSymbolicRowCount) {
    throw ProgramTooLarge();
  }
}

}  // namespace

ExpressionPointer Compilation::test_writes(std::size_t first_index) const {
  ExpressionList conditions;
  for (const Write& write : std::span(writes).subspan(first_index)) {
    conditions.push_back(write.has_written);
  }
  return disjoin(conditions);
}

SymbolicRows StatementCompiler::compile_plan(const ExpressionPointer& guard) {
  for (const Query& query : plan_.queries) {
    // A later LIMIT may need none of its rows.
    const bool is_limited =
        query.is_streamed &&
        std::any_of(&query + 1, &plan_.get_main_query() + 1,
                    [](const Query& reader) { return reader.output.limit != nullptr; });
    const auto speculation = begin_speculation(compilation_, is_limited || query.is_deferred);
    results_.push_back(compile_query(query, guard));
  }
  for (const auto& [query, row] : std::exchange(written_rows_, {})) {
    for (const auto& [call, condition] : query->triggers) {
      compile_call(*call, row.values,
                   condition ? builder_.narrow_guard(
                                   row.presence, bind_value(condition, row.values, row.presence))
                             : row.presence);
    }
  }
  return results_.back();
}

SymbolicRows StatementCompiler::compile_query(const Query& query, const ExpressionPointer& guard) {
  check_stack_space();
  const OutputPlan& output = query.output;
  if (!output.distinct_keys.empty()) {
    throw NotCompilable{"it has DISTINCT ON"};
  }
  if (query.row_limit_index && query.lock_wait == LockWait::kBlock) {
    throw NotCompilable{"it has a volatile LIMIT or OFFSET"};
  }
  if (!output.windows.empty()) {
    throw NotCompilable{"it has a window function"};
  }
  if (std::ranges::any_of(query.sources, &Source::is_hashed)) {
    throw NotCompilable{"it has a join without a key"};
  }
  const auto speculation = begin_speculation(
      compilation_, output.offset || (output.limit && find_integer(output.limit) <= 0));
  SymbolicRows rows = {{guard, ExpressionList(query.row_width, make_literal({}, kUnknown))}};
  filter_rows(query.filter, rows);
  for (const Source& source : query.sources) {
    // The executor would run the function once, and for all rows.
    const auto repetition = begin_speculation(compilation_, rows.size() > 1);
    const auto reordering = begin_reordering(
        compilation_, rows.size() > 1 && source.call &&
                          (!source.is_lateral ||
                           (output.postpones_last_source && &source == &query.sources.back())));
    SymbolicRows joined_rows;
    for (const SymbolicRow& input : rows) {
      std::ranges::move(join_source(query, source, input), std::back_inserter(joined_rows));
      check_row_count(joined_rows.size());
    }
    rows = std::move(joined_rows);
    filter_rows(source.filter, rows);
  }
  if (query.write) {
    rows = write_table(query, rows);
    for (const SymbolicRow& row : rows) {
      written_rows_.emplace_back(&query, row);
    }
    finished_writes_.end = compilation_.writes.size();
  }
  return query.returns_rows ? compile_output(output, std::move(rows), query.row_width, guard)
                            : rows;
}

SymbolicRows StatementCompiler::join_source(const Query& query, const Source& source,
                                            const SymbolicRow& input) {
  SymbolicRows matches;
  if (source.read) {
    matches = read_table(query, *source.read, input);
  } else {
    const StatementCompiler* owner = this;
    for (std::size_t depth = 0; depth < source.query_depth; ++depth) {
      owner = owner->parent_;
    }
    call_values_.clear();
    for (const SymbolicRow& row : source.call
                                      ? compile_call(*source.call, input.values, input.presence)
                                      : owner->results_[source.query_index]) {
      SymbolicRow& match = matches.emplace_back(SymbolicRow{
          source.call ? row.presence : builder_.narrow_guard(input.presence, row.presence),
          input.values});
      std::ranges::copy(row.values,
                        match.values.begin() + static_cast<std::ptrdiff_t>(source.offset));
    }
  }
  filter_rows(source.join_filter, matches);
  if (!source.is_outer) {
    return matches;
  }
  if (matches.size() != 1) {
    matches.push_back(
        {builder_.narrow_guard(input.presence, negate(test_any_row(matches))), input.values});
    return matches;
  }
  for (std::size_t index = 0; index < input.values.size(); ++index) {
    if (ExpressionPointer& value = matches[0].values[index]; value != input.values[index]) {
      value = builder_.mask_value(matches[0].presence, value);
    }
  }
  matches[0].presence = input.presence;
  return matches;
}

void StatementCompiler::filter_rows(const ExpressionList& predicates, SymbolicRows& rows) {
  const auto speculation = begin_speculation(compilation_, rows.size() > 1);
  for (SymbolicRow& row : rows) {
    for (const ExpressionPointer& predicate : predicates) {
      row.presence =
          builder_.narrow_guard(row.presence, bind_value(predicate, row.values, row.presence));
    }
  }
  std::erase_if(rows, [](const SymbolicRow& row) { return is_literal(row.presence, false); });
}

void StatementCompiler::compile_stages(const RowStages& stages, SymbolicRow& row) {
  for (auto stage = stages.begin(); stage != stages.end() && !is_literal(row.presence, false);
       ++stage) {
    const ExpressionPointer value = bind_value(stage->value, row.values, row.presence);
    if (stage->kind == RowStage::Kind::kAssign) {
      row.values[stage->row_index] = builder_.evaluate_value(value, row.presence);
    } else if (stage->kind == RowStage::Kind::kFilter) {
      row.presence = builder_.narrow_guard(row.presence, value);
    } else {
      builder_.add_bailout(builder_.narrow_guard(row.presence, negate(test_truth(value))), {""});
    }
  }
}

ExpressionPointer StatementCompiler::bind_value(const ExpressionPointer& value,
                                                const ExpressionList& row,
                                                const ExpressionPointer& guard) {
  call_values_.clear();
  builder_.count_work(value->node_count);
  return bind_node(value, row, guard);
}

ExpressionPointer StatementCompiler::bind_node(const ExpressionPointer& value,
                                               const ExpressionList& row,
                                               const ExpressionPointer& guard) {
  check_stack_space();
  using Kind = SqlExpression::Kind;
  if (value->kind == Kind::kLiteral) {
    return value;
  }
  if (value->kind == Kind::kParameter || value->kind == Kind::kColumn ||
      value->is_function(SqlFunction::kArgument)) {
    const ExpressionPointer& bound = (value->kind == Kind::kParameter ? parameters_
                                      : value->kind == Kind::kColumn  ? row
                                                                      : arguments_)[value->index];
    if (!bound) {
      throw NotCompilable{
          "it uses SQLERRM of a constraint, or a record whose fields depend on a branch"};
    }
    // Only the fields of a record that are used need an operation.
    return relabel_type(bound->type.id == kRecord ? bound : builder_.shorten_value(bound),
                        value->type);
  }
  if (needs_general_path(*value)) {
    throw NotCompilable{"it calls a function of the session"};
  }
  if (value->is_function(SqlFunction::kIsElement)) {
    return bind_membership(*value, row, guard);
  }
  if (is_scalar_call(*value, "pg_advisory_xact_lock")) {
    return bind_advisory_lock(*value, row, guard);
  }
  if (!value->has_volatile_root() && !value->row_function) {
    return bind_operands(*value, row, guard);
  }
  if (compilation_.is_reordered && !value->row_function) {
    throw NotCompilable{"a volatile value depends on the order or the number of rows"};
  }
  // All uses of the call have one value.
  if (const auto known = call_values_.find(value->call_id); known != call_values_.end()) {
    if (known->second) {
      return relabel_type(known->second, value->type);
    }
    if (value->has_effect) {
      throw NotCompilable{"several branches of an expression use one volatile call"};
    }
  }
  const ExpressionPointer result =
      value->row_function ? bind_call(*value, row, guard)
                          : builder_.evaluate_value(bind_operands(*value, row, guard), guard);
  return call_values_[value->call_id] = relabel_type(result, value->type);
}

ExpressionPointer StatementCompiler::bind_operands(const SqlExpression& node,
                                                   const ExpressionList& row,
                                                   const ExpressionPointer& guard) {
  const bool is_lazy = node.is_operator(Opcode::kIfElse) || node.is_operator(Opcode::kAnd) ||
                       node.is_operator(Opcode::kOr) || node.is_operator(Opcode::kCoalesce);
  ExpressionList operands;
  for (const ExpressionPointer& operand : node.operands) {
    ExpressionPointer operand_guard = guard;
    // A call runs only if the first operand selects it.
    if (is_lazy && !operands.empty() && operand->has_call) {
      const ExpressionPointer first = operands[0] = builder_.evaluate_value(operands[0], guard);
      operand_guard = builder_.narrow_guard(
          guard, node.opcode == Opcode::kCoalesce ? test_null(first)
                 : node.opcode == Opcode::kAnd    ? negate(test_truth(negate(first)))
                 : node.opcode == Opcode::kIfElse && operands.size() == 1
                     ? first
                     : negate(test_truth(first)));
    }
    operands.push_back(is_literal(operand_guard, false) ? make_literal({}, operand->type)
                       : operand_guard == guard         ? bind_node(operand, row, guard)
                                                        : bind_branch(operand, row, operand_guard));
  }
  const ExpressionPointer result = fold_node(node, std::move(operands));
  return node.is_function(SqlFunction::kGetElement) && result->type.id != kRecord &&
                 node.operands[0]->type.id == kRecord && node.operands[0]->operands.empty()
             ? builder_.shorten_value(result)
             : result;
}

// A transaction of one request that finds the lock free has taken and released it at its commit.
ExpressionPointer StatementCompiler::bind_advisory_lock(const SqlExpression& call,
                                                        const ExpressionList& row,
                                                        const ExpressionPointer& guard) {
  ExpressionList arguments;
  for (const ExpressionPointer& operand : call.operands) {
    arguments.push_back(builder_.evaluate_value(bind_node(operand, row, guard), guard));
    if (arguments.back()->sources != 0) {
      throw NotCompilable{"the key of an advisory lock depends on a row"};
    }
  }
  const ExpressionPointer shard = make_scalar_call("$advisory_shard", arguments);
  const std::uint32_t operation_index = builder_.add_operation(
      {.table = kStagingLeaseTable,
       .key = {builder_.lower_value(shard, guard),
               builder_.lower_value(make_scalar_call("$advisory_name", arguments), guard)}},
      guard);
  builder_.add_bailout(builder_.test_row(operation_index), {""});
  return choose_value(test_null(shard), make_literal({}, call.type), make_literal("", call.type));
}

// A call within the branch has a value only under `guard`.
ExpressionPointer StatementCompiler::bind_branch(const ExpressionPointer& value,
                                                 const ExpressionList& row,
                                                 const ExpressionPointer& guard) {
  std::map<std::uint64_t, ExpressionPointer> outer_values = call_values_;
  builder_.count_work(outer_values.size());
  ExpressionPointer result = bind_node(value, row, guard);
  for (const auto& [call_id, call_value] : call_values_) {
    outer_values.try_emplace(call_id);
  }
  call_values_ = std::move(outer_values);
  return result;
}

ExpressionPointer StatementCompiler::bind_call(const SqlExpression& call, const ExpressionList& row,
                                               const ExpressionPointer& guard) {
  const auto mode = static_cast<CallMode>(call.index);
  if (mode == CallMode::kArray) {
    throw NotCompilable{"it makes an array of a subquery"};
  }
  const SymbolicRows rows = compile_call(call, row, guard);
  if (mode == CallMode::kExists) {
    return builder_.shorten_value(test_any_row(rows));
  }
  if (call.row_function->routine && rows.size() == 1) {
    return rows[0].values[0];
  }
  if (rows.size() > 1) {
    builder_.add_bailout(compare_symbols(Opcode::kGreater, count_rows(rows), make_integer(1)),
                         {""});
  }
  return builder_.select_first_row(rows, call.row_function->columns, guard).values[0];
}

ExpressionPointer StatementCompiler::bind_membership(const SqlExpression& test,
                                                     const ExpressionList& row,
                                                     const ExpressionPointer& guard) {
  const ExpressionPointer value =
      builder_.evaluate_value(bind_node(test.operands[0], row, guard), guard);
  ExpressionPointer result = make_boolean(false);
  SymbolicRows elements;
  if (test.operands[1]->has_call) {
    elements = list_array(test.operands[1], row, guard);
  } else {
    const ExpressionPointer array = bind_node(test.operands[1], row, guard);
    if (value->sources == 0 && array->sources == 0) {
      return replace_operands(test, {value, array});
    }
    elements = list_bound_array(array, &test, guard);
    result = choose_value(test_null(array), make_literal({}, kBool), result);
  }
  ExpressionList matches = {result};
  for (const SymbolicRow& element : elements) {
    matches.push_back(fold_operator(
        Opcode::kAnd, kBool,
        {element.presence, fold_operator(Opcode::kEqual, kBool, {value, element.values[0]})}));
  }
  return reduce_operands(Opcode::kOr, kBool, matches);
}

SymbolicRows StatementCompiler::compile_call(const SqlExpression& call, const ExpressionList& row,
                                             const ExpressionPointer& guard) {
  using Kind = RowFunction::Kind;
  const RowFunction& function = *call.row_function;
  if (function.set_operation != RowFunction::SetOperation::kUnion) {
    throw NotCompilable{"it has EXCEPT or INTERSECT"};
  }
  if (function.kind == Kind::kUnnest) {
    if (call.operands.size() > 1) {
      throw NotCompilable{"it uses unnest with several arrays"};
    }
    return list_array(call.operands[0], row, guard);
  }
  ExpressionList arguments;
  for (const ExpressionPointer& operand : call.operands) {
    arguments.push_back(builder_.evaluate_value(bind_node(operand, row, guard), guard));
  }
  if (function.kind == Kind::kRoutine) {
    Compilation::WriteRange& hidden = compilation_.hidden_writes;
    const absl::Cleanup restore_hidden = [&hidden, previous = hidden] { hidden = previous; };
    if (function.is_volatile || hidden.begin == hidden.end) {
      hidden = function.is_volatile ? Compilation::WriteRange() : finished_writes_;
    }
    SymbolicRows rows = compile_routine_call(compilation_, function.routine, arguments, guard);
    finished_writes_.end = compilation_.writes.size();
    return rows;
  }
  if (function.kind == Kind::kSeries) {
    return list_series(call, arguments, guard);
  }
  SymbolicRows rows;
  for (auto first = arguments.begin(); function.kind == Kind::kValues && first != arguments.end();
       first += std::ssize(function.columns)) {
    rows.push_back({guard, {first, first + std::ssize(function.columns)}});
  }
  // The executor evaluates a subquery only if it needs its value.
  const auto speculation = begin_speculation(compilation_, true);
  // It does so once, unless the subquery refers to the row.
  const auto reordering =
      begin_reordering(compilation_, function.is_volatile && call.sources == 0 &&
                                         !compiled_call_ids_.insert(call.call_id).second);
  for (const RowFunction::Branch& branch : function.branches) {
    StatementCompiler nested(compilation_, *branch.plan, parameters_);
    nested.parent_ = this;
    nested.arguments_ = arguments;
    nested.finished_writes_ = finished_writes_;
    for (const SymbolicRow& branch_row : nested.compile_plan(guard)) {
      SymbolicRow& converted = rows.emplace_back(SymbolicRow{branch_row.presence});
      for (const ExpressionPointer& value : branch.values) {
        converted.values.push_back(builder_.evaluate_value(
            nested.bind_value(value, branch_row.values, branch_row.presence), branch_row.presence));
      }
    }
  }
  check_row_count(rows.size());
  return rows;
}

SymbolicRows StatementCompiler::list_series(const SqlExpression& call,
                                            const ExpressionList& arguments,
                                            const ExpressionPointer& guard) {
  const std::int64_t step = find_integer(arguments[2]).value_or(0);
  if (step == 0 || std::abs(step) > INT32_MAX) {
    throw NotCompilable{"the step of generate_series is not a literal"};
  }
  SymbolicRows rows;
  for (std::int64_t number = 0;; ++number) {
    const ExpressionPointer value =
        builder_.evaluate_value(fold_operator(Opcode::kAdd, arguments[0]->type,
                                              {arguments[0], make_integer(number * step)}),
                                guard);
    const ExpressionPointer presence = builder_.narrow_guard(
        guard, compare_symbols(step > 0 ? Opcode::kLessOrEqual : Opcode::kGreaterOrEqual, value,
                               arguments[1]));
    if (is_literal(presence, false) || (presence != guard && number >= builder_.get_bound(&call))) {
      builder_.add_bailout(
          presence, {fmt::format("generate_series has more than {} rows", kMaxRowBound), &call});
      return rows;
    }
    rows.push_back({presence, {value}});
    check_row_count(rows.size());
  }
}

SymbolicRows StatementCompiler::list_array(const ExpressionPointer& array,
                                           const ExpressionList& row,
                                           const ExpressionPointer& guard) {
  if (array->is_function(SqlFunction::kCastArray) && array->has_call) {
    SymbolicRows elements = list_array(array->operands[0], row, guard);
    for (SymbolicRow& element : elements) {
      element.values[0] = builder_.evaluate_value(
          make_cast(element.values[0], array->computed_type.id), element.presence);
    }
    return elements;
  }
  if (array->row_function && static_cast<CallMode>(array->index) == CallMode::kArray) {
    return compile_call(*array, row, guard);
  }
  return list_bound_array(bind_node(array, row, guard), array.get(), guard);
}

SymbolicRows StatementCompiler::list_bound_array(const ExpressionPointer& array,
                                                 const void* bound_key,
                                                 const ExpressionPointer& guard) {
  const SqlType type = array->type.id;
  SymbolicRows elements;
  if (array->is_function(SqlFunction::kMakeArray) || array->kind == SqlExpression::Kind::kLiteral) {
    for (const ExpressionPointer& operand : array->operands) {
      elements.push_back({guard, {builder_.evaluate_value(operand, guard)}});
    }
    for (const Value& value :
         array->operands.empty() && !array->is_function(SqlFunction::kMakeArray)
             ? list_elements(array->value)
             : std::vector<Value>()) {
      elements.push_back({guard, {make_literal(value, type)}});
      check_row_count(elements.size());
    }
    check_row_count(elements.size());
    return elements;
  }
  const bool has_prefixes = array->sources != 0 && is_scalar_call(*array, "$list_prefixes");
  if (array->sources != 0 && !has_prefixes) {
    throw NotCompilable{"an array depends on stored values"};
  }
  const ExpressionPointer source =
      builder_.evaluate_value(has_prefixes ? array->operands[0] : array, guard);
  const ExpressionPointer last_index = builder_.evaluate_value(
      has_prefixes
          ? make_operator(Opcode::kLength, kInt4, {source})
          : make_operator(Opcode::kSubtract, kInt8,
                          {make_scalar_call("$count_elements", {source}), make_integer(1)}),
      guard);
  for (std::uint32_t index = 0;; ++index) {
    const ExpressionPointer exists =
        compare_symbols(Opcode::kGreaterOrEqual, last_index, make_integer(index));
    if (index == builder_.get_bound(bound_key)) {
      builder_.add_bailout(
          has_prefixes ? conjoin(guard, exists) : exists,
          {fmt::format("a list has more than {} values", kMaxRowBound), bound_key});
      return elements;
    }
    const ExpressionPointer element =
        has_prefixes
            ? make_operator(Opcode::kLeft, type, {source, make_integer(index)})
            : make_function(SqlFunction::kGetElement, type, {source, make_integer(index + 1)});
    elements.push_back(
        {builder_.narrow_guard(guard, exists), {builder_.evaluate_value(element, guard)}});
  }
}

}  // namespace tessdb::gateway
