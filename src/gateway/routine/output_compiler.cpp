// The members of StatementCompiler that compile aggregates, ORDER BY and LIMIT.

#include "gateway/routine/statement_compiler.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// Sorting takes quadratic time.
constexpr std::size_t kMaxSortedRowCount = 16;

// Returns the condition that `left` sorts before `right`.
ExpressionPointer test_order(const std::vector<SortKey>& keys, const SymbolicRow& left,
                             const SymbolicRow& right) {
  ExpressionPointer result = make_boolean(false);
  for (auto key = keys.rbegin(); key != keys.rend(); ++key) {
    const ExpressionPointer& first = left.values[key->value_index];
    const ExpressionPointer& second = right.values[key->value_index];
    const ExpressionPointer is_before =
        fold_operator(Opcode::kCoalesce, kBool,
                      {fold_operator(key->is_descending ? Opcode::kGreater : Opcode::kLess, kBool,
                                     {first, second}),
                       test_null(key->has_nulls_first ? first : second)});
    result =
        choose_value(fold_operator(Opcode::kIsDistinct, kBool, {first, second}), is_before, result);
  }
  return result;
}

}  // namespace

SymbolicRows StatementCompiler::compile_output(const OutputPlan& output, SymbolicRows rows,
                                               std::size_t row_width,
                                               const ExpressionPointer& guard) {
  if (output.is_grouped) {
    rows = {aggregate_rows(output, rows, row_width, guard)};
    filter_rows(output.group_filter, rows);
  }
  if (output.is_distinct && rows.size() > 1) {
    throw NotCompilable{"it removes duplicates"};
  }
  const bool needs_sort = rows.size() > 1 && !output.sort_keys.empty() && !output.is_presorted;
  std::size_t sorted_value_count = output.columns.size();
  for (const SortKey& key : output.sort_keys) {
    sorted_value_count = std::max(sorted_value_count, key.value_index + 1);
  }
  const auto speculation = begin_speculation(compilation_, rows.size() > 1);
  for (SymbolicRow& row : rows) {
    compile_stages(output.sort_stages, row);
    ExpressionList values;
    for (const ExpressionPointer& value :
         std::span(output.values).first(needs_sort ? sorted_value_count : output.columns.size())) {
      const auto reordering = begin_reordering(
          compilation_,
          needs_sort && std::ranges::count(output.postponed_values, values.size()) > 0);
      const ExpressionPointer bound = bind_value(value, row.values, row.presence);
      const bool is_sort_key = needs_sort && std::ranges::count(output.sort_keys, values.size(),
                                                                &SortKey::value_index) > 0;
      values.push_back(is_sort_key ? builder_.evaluate_in_cluster(bound, row.presence)
                                   : builder_.evaluate_value(bound, row.presence));
    }
    row.values = std::move(values);
  }
  const auto bind_count = [&](const ExpressionPointer& count, std::int64_t default_count) {
    const ExpressionPointer value =
        count ? builder_.evaluate_in_cluster(bind_value(count, {}, guard), guard)
              : make_literal({}, kInt8);
    builder_.add_bailout(conjoin(guard, compare_symbols(Opcode::kLess, value, make_integer(0))),
                         {""});
    return fold_operator(Opcode::kCoalesce, kInt8, {value, make_integer(default_count)});
  };
  const ExpressionPointer offset = bind_count(output.offset, 0);
  const ExpressionPointer limit = bind_count(output.limit, INT64_MAX);
  if (rows.size() > 1 && find_integer(offset) == 0 && find_integer(limit) == 1) {
    rows = {needs_sort ? select_least_row(output, rows)
                       : builder_.select_first_row(rows, output.columns, guard)};
  } else {
    rows = needs_sort ? sort_rows(output, rows) : rows;
    limit_rows(offset, limit, guard, rows);
  }
  for (SymbolicRow& row : rows) {
    row.values.resize(output.columns.size());
  }
  return rows;
}

SymbolicRow StatementCompiler::aggregate_rows(const OutputPlan& output, const SymbolicRows& rows,
                                              std::size_t row_width,
                                              const ExpressionPointer& guard) {
  if (!output.group_keys.empty()) {
    throw NotCompilable{"it has GROUP BY"};
  }
  const auto speculation = begin_speculation(compilation_, true);
  SymbolicRow result{guard, ExpressionList(row_width, make_literal({}, kUnknown))};
  for (const Aggregate& aggregate : output.aggregates) {
    const SqlType& type = aggregate.result->type;
    if (aggregate.kind == AggregateKind::kArray) {
      throw NotCompilable{"it has an aggregate that collects its values"};
    }
    if (aggregate.is_distinct || (aggregate.kind == AggregateKind::kSum && type.is_float())) {
      throw NotCompilable{"it has an aggregate with DISTINCT, or a sum of floating-point numbers"};
    }
    SymbolicRows counted_rows;
    ExpressionList values = {
        make_literal(aggregate.kind == AggregateKind::kSum ? Value(0) : Value(),
                     aggregate.kind == AggregateKind::kSum ? kInt8 : type)};
    // Of equal values, such as 1.0 and 1.00, the last is the extremum.
    for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
      const ExpressionPointer value = builder_.mask_value(
          row->presence,
          builder_.evaluate_in_cluster(bind_value(aggregate.argument, row->values, row->presence),
                                       row->presence));
      counted_rows.push_back({negate(test_null(value))});
      values.push_back(
          aggregate.kind == AggregateKind::kSum
              ? fold_operator(Opcode::kCoalesce, type, {make_cast(value, type), values[0]})
              : value);
    }
    const ExpressionPointer value =
        aggregate.kind == AggregateKind::kCount ? count_rows(counted_rows)
        : aggregate.kind == AggregateKind::kSum
            ? builder_.mask_value(test_any_row(counted_rows),
                                  make_cast(reduce_operands(Opcode::kAdd, type, values), type))
            : reduce_operands(
                  aggregate.kind == AggregateKind::kMin ? Opcode::kMinimum : Opcode::kMaximum, type,
                  values);
    result.values[aggregate.result->index] = builder_.evaluate_value(value, guard);
  }
  return result;
}

// Of equal rows, it keeps the first.
SymbolicRow StatementCompiler::select_least_row(const OutputPlan& output,
                                                const SymbolicRows& rows) {
  SymbolicRow least = rows[0];
  for (const SymbolicRow& row : std::span(rows).subspan(1)) {
    const ExpressionPointer is_less = test_truth(builder_.evaluate_value(
        disjoin({negate(least.presence), test_order(output.sort_keys, row, least)}), row.presence));
    const ExpressionPointer replaces = conjoin(row.presence, is_less);
    least.presence = builder_.store_if_possible(disjoin({least.presence, row.presence}));
    for (std::size_t index = 0; index < row.values.size(); ++index) {
      least.values[index] = builder_.store_if_possible(
          choose_value(replaces, row.values[index], least.values[index]));
    }
  }
  return least;
}

// Each row gets its position by a comparison with every other one.
SymbolicRows StatementCompiler::sort_rows(const OutputPlan& output, const SymbolicRows& rows) {
  if (rows.size() > kMaxSortedRowCount) {
    throw ProgramTooLarge();
  }
  ExpressionList positions;
  for (const SymbolicRow& row : rows) {
    SymbolicRows predecessors;
    for (const SymbolicRow& other : rows) {
      if (&other != &row) {
        predecessors.push_back({conjoin(
            other.presence, &other < &row ? negate(test_order(output.sort_keys, row, other))
                                          : test_order(output.sort_keys, other, row))});
      }
    }
    positions.push_back(
        builder_.store_if_possible(builder_.mask_value(row.presence, count_rows(predecessors))));
  }
  const ExpressionPointer row_count = builder_.store_if_possible(count_rows(rows));
  SymbolicRows sorted_rows;
  for (std::int64_t position = 0; position < std::ssize(rows); ++position) {
    SymbolicRow& sorted = sorted_rows.emplace_back(
        SymbolicRow{compare_symbols(Opcode::kGreater, row_count, make_integer(position))});
    for (std::size_t column = 0; column < output.columns.size(); ++column) {
      ExpressionPointer value = rows[0].values[column];
      for (std::size_t index = 1; index < rows.size(); ++index) {
        value = choose_value(
            fold_operator(Opcode::kEqual, kBool, {positions[index], make_integer(position)}),
            rows[index].values[column], value);
      }
      builder_.count_work(value->node_count);
      sorted.values.push_back(std::move(value));
    }
  }
  return sorted_rows;
}

void StatementCompiler::limit_rows(const ExpressionPointer& offset, const ExpressionPointer& limit,
                                   const ExpressionPointer& guard, SymbolicRows& rows) {
  if (find_integer(offset) == 0 && find_integer(limit) >= std::ssize(rows)) {
    return;
  }
  for (std::size_t index = rows.size(); index-- > 0;) {
    const ExpressionPointer position = builder_.evaluate_value(
        fold_operator(
            Opcode::kSubtract, kInt8,
            {count_rows({rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(index)}),
             offset}),
        guard);
    rows[index].presence = builder_.narrow_guard(
        rows[index].presence,
        conjoin(compare_symbols(Opcode::kGreaterOrEqual, position, make_integer(0)),
                compare_symbols(Opcode::kLess, position, limit)));
  }
}

}  // namespace tessdb::gateway
