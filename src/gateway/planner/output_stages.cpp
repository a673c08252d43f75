#include "gateway/planner/output_stages.h"

#include <algorithm>

#include "gateway/expression/row_function.h"
#include "gateway/expression/type_rules.h"

namespace tessdb::gateway {
namespace {

using ExpressionReferences = std::vector<ExpressionPointer*>;

// A value of type char keeps its trailing spaces.
ExpressionPointer store_key(const ExpressionPointer& key, NameScope& scope, RowStages& stages) {
  const ExpressionPointer padded = restore_padding(key);
  const ExpressionPointer entry = store_in_row(padded, scope, stages);
  return padded == key ? entry : make_operator(Opcode::kTrimSpaces, key->type, {entry});
}

ExpressionPointer replace_key(const ExpressionPointer& value, const SqlExpression& key,
                              const ExpressionPointer& replacement) {
  if (!value->is_volatile) {
    return value;
  }
  if (is_same_expression(*value, key)) {
    return relabel_type(replacement, value->type);
  }
  ExpressionList operands;
  for (const ExpressionPointer& operand : value->operands) {
    operands.push_back(replace_key(operand, key, replacement));
  }
  return operands == value->operands ? value : replace_operands(*value, std::move(operands));
}

// As in PostgreSQL, an expression that equals a key has the value of that key.
void store_keys(const ExpressionReferences& keys, const ExpressionReferences& uses,
                NameScope& scope, RowStages& stages) {
  for (ExpressionPointer* reference : keys) {
    if (const ExpressionPointer key = *reference; key->is_volatile) {
      const ExpressionPointer entry = store_key(key, scope, stages);
      for (ExpressionPointer* other : keys) {
        *other = is_same_expression(**other, *key) ? entry : *other;
      }
      for (ExpressionPointer* use : uses) {
        *use = replace_key(*use, *key, entry);
      }
    }
  }
}

void add_references(ExpressionList& values, ExpressionReferences& references) {
  for (ExpressionPointer& value : values) {
    references.push_back(&value);
  }
}

// Like PostgreSQL's planner, it does not look into subqueries.
bool has_volatile_function(const SqlExpression& value) {
  const bool is_subquery = value.row_function && !value.row_function->routine;
  return value.is_volatile &&
         ((value.has_volatile_root() && !is_subquery) ||
          std::ranges::any_of(value.operands, [](const ExpressionPointer& operand) {
            return has_volatile_function(*operand);
          }));
}

std::vector<std::size_t> list_key_indexes(const OutputPlan& output) {
  std::vector<std::size_t> indexes = output.distinct_keys;
  std::ranges::transform(output.sort_keys, std::back_inserter(indexes), &SortKey::value_index);
  return indexes;
}

// An enum, an interval or a char value is sorted by another value than the one that is returned.
void store_sort_keys(OutputPlan& output, NameScope& scope) {
  for (const std::size_t key_index : list_key_indexes(output)) {
    ExpressionPointer& key = output.values[key_index];
    for (std::size_t index = 0; key->is_volatile && index < output.columns.size(); ++index) {
      ExpressionPointer& value = output.values[index];
      if (index == key_index ? restore_padding(value) != value
                             : key_index >= output.columns.size() &&
                                   is_same_expression(*key, *get_sort_value(value))) {
        value = store_key(value, scope, output.sort_stages);
        key = get_sort_value(value);
      }
    }
  }
}

}  // namespace

void store_volatile_keys(OutputPlan& output, NameScope& scope) {
  ExpressionReferences group_keys;
  ExpressionReferences window_keys;
  ExpressionReferences uses;
  add_references(output.group_keys, group_keys);
  add_references(output.values, uses);
  for (WindowCall& call : output.windows) {
    add_references(call.keys, window_keys);
    add_references(call.arguments, uses);
    for (Aggregate& aggregate : call.aggregates) {
      uses.push_back(&aggregate.argument);
    }
  }
  ExpressionReferences group_uses = uses;
  std::ranges::copy(window_keys, std::back_inserter(group_uses));
  add_references(output.group_filter, group_uses);
  for (Aggregate& aggregate : output.aggregates) {
    group_uses.push_back(&aggregate.argument);
  }
  store_keys(group_keys, group_uses, scope, output.group_stages);
  store_keys(window_keys, uses, scope, output.window_stages);
  store_sort_keys(output, scope);
}

void postpone_output_values(OutputPlan& output, SourceSet set_source) {
  if (output.sort_keys.empty() || output.is_distinct) {
    return;
  }
  const std::vector<std::size_t> key_indexes = list_key_indexes(output);
  output.postpones_last_source = set_source != 0 && output.sort_stages.empty() &&
                                 std::ranges::none_of(key_indexes, [&](std::size_t index) {
                                   return (output.values[index]->sources & set_source) != 0;
                                 });
  for (std::size_t index = 0; index < output.columns.size(); ++index) {
    const SqlExpression& value = *output.values[index];
    if (std::ranges::count(key_indexes, index) == 0 &&
        (has_volatile_function(value) || (value.has_call && output.limit) ||
         output.postpones_last_source)) {
      output.postponed_values.push_back(index);
    }
  }
}

}  // namespace tessdb::gateway
