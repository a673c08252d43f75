#include "gateway/planner/query_effects.h"

#include <algorithm>
#include <array>

#include "gateway/expression/row_function.h"
#include "gateway/routine/routine_reach.h"

namespace tessdb::gateway {
namespace {

// The expressions of a query that have an effect, in the order in which a row passes them.
struct QueryEffects {
  [[nodiscard]] std::array<const ExpressionList*, 3> list_phases() const {
    return {&source_values, &write_values, &output_values};
  }

  ExpressionList source_values;
  ExpressionList write_values;
  ExpressionList output_values;
};

void add_effects(const ExpressionList& values, ExpressionList& effects) {
  std::ranges::copy_if(values, std::back_inserter(effects),
                       [](const ExpressionPointer& value) { return value && value->has_effect; });
}

void add_effects(const RowStages& stages, ExpressionList& effects) {
  for (const RowStage& stage : stages) {
    add_effects(ExpressionList{stage.value}, effects);
  }
}

void add_effects(const AccessPath& access, ExpressionList& effects) {
  for (const KeyColumn& column : access.key_columns) {
    add_effects(column.values, effects);
  }
  add_effects(ExpressionList{access.lower_bound.value, access.upper_bound.value}, effects);
}

void add_effects(const OutputPlan& output, ExpressionList& effects) {
  for (const RowStages* stages :
       {&output.group_stages, &output.window_stages, &output.sort_stages}) {
    add_effects(*stages, effects);
  }
  for (const ExpressionList* values : {&output.values, &output.group_keys, &output.group_filter}) {
    add_effects(*values, effects);
  }
  for (const Aggregate& aggregate : output.aggregates) {
    add_effects(ExpressionList{aggregate.argument}, effects);
  }
  for (const WindowCall& call : output.windows) {
    add_effects(call.list_inputs(), effects);
  }
  add_effects(ExpressionList{output.limit, output.offset}, effects);
}

QueryEffects list_effects(const Query& query) {
  QueryEffects effects;
  add_effects(query.filter, effects.source_values);
  for (const Source& source : query.sources) {
    add_effects(ExpressionList{source.call}, effects.source_values);
    add_effects(source.join_filter, effects.source_values);
    add_effects(source.filter, effects.source_values);
    if (source.read) {
      add_effects(source.read->access, effects.source_values);
    }
  }
  for (const ExpressionList& values : query.inserted_rows) {
    add_effects(values, effects.write_values);
  }
  if (query.write) {
    add_effects(query.write->access, effects.source_values);
    add_effects(query.write->stages, effects.write_values);
    add_effects(query.write->conflict ? query.write->conflict->stages : RowStages(),
                effects.write_values);
  }
  add_effects(query.output, effects.output_values);
  return effects;
}

void collect_volatile_routines(const Query& query, std::set<RoutinePointer>& routines);

void collect_volatile_routines(const ExpressionList& values, std::set<RoutinePointer>& routines) {
  for (const ExpressionPointer& value : values) {
    if (!value->has_effect || !value->has_call) {
      continue;
    }
    collect_volatile_routines(value->operands, routines);
    if (const RowFunction* function = value->row_function.get(); function != nullptr) {
      if (function->routine && function->routine->is_volatile) {
        routines.insert(function->routine);
      }
      for (const RowFunction::Branch& branch : function->branches) {
        for (const Query& query : branch.plan->queries) {
          collect_volatile_routines(query, routines);
        }
      }
    }
  }
}

void collect_volatile_routines(const Query& query, std::set<RoutinePointer>& routines) {
  const QueryEffects effects = list_effects(query);
  for (const ExpressionList* values : effects.list_phases()) {
    collect_volatile_routines(*values, routines);
  }
}

// `producers` can be streamed into `query`.
bool must_write_each_row(const Query& query, std::span<const Query> producers,
                         const SchemaCache& schema) {
  const QueryEffects effects = list_effects(query);
  std::size_t calling_phase_count = 0;
  bool has_side_effect = false;
  for (const ExpressionList* values : effects.list_phases()) {
    std::set<RoutinePointer> routines;
    collect_volatile_routines(*values, routines);
    for (const Query& producer :
         values == &effects.source_values ? producers : producers.first(0)) {
      collect_volatile_routines(producer, routines);
    }
    const RoutineReach reach = find_routine_reach(routines, schema);
    if (reach.table_names.contains(query.write->target.table->get_real_name())) {
      return true;
    }
    calling_phase_count += routines.empty() ? 0 : 1;
    has_side_effect |= reach.has_side_effect;
  }
  return has_side_effect && calling_phase_count > 1;
}

bool has_dependent_output(const Query& query, std::span<const Query> producers,
                          const SchemaCache& schema) {
  const QueryEffects effects = list_effects(query);
  std::set<RoutinePointer> output_routines;
  std::set<RoutinePointer> other_routines;
  collect_volatile_routines(effects.output_values, output_routines);
  collect_volatile_routines(effects.source_values, other_routines);
  collect_volatile_routines(effects.write_values, other_routines);
  for (const Query& producer : producers) {
    collect_volatile_routines(producer, other_routines);
  }
  const RoutineReach output_reach = find_routine_reach(output_routines, schema);
  const RoutineReach other_reach = find_routine_reach(other_routines, schema);
  return std::ranges::any_of(output_reach.table_names, [&](const std::string& name) {
    return name == query.write->target.table->get_real_name() ||
           other_reach.table_names.contains(name);
  });
}

bool reads_only_result(const Query& query, std::size_t query_index) {
  return query.sources.size() == 1 && !query.sources[0].read && !query.sources[0].call &&
         query.sources[0].query_depth == 0 && query.sources[0].query_index == query_index;
}

}  // namespace

void analyze_effects(Plan& plan, const std::vector<std::size_t>& reference_counts,
                     const SchemaCache& schema) {
  // The queries from this one on pass their rows only to the next.
  std::size_t chain_begin = 0;
  for (std::size_t index = 0; index < plan.queries.size(); ++index) {
    Query& query = plan.queries[index];
    const QueryEffects effects = list_effects(query);
    const std::size_t effect_count =
        effects.source_values.size() + effects.write_values.size() + effects.output_values.size();
    query.has_effect = effect_count > 0;
    query.has_several_effects = effect_count > 1;
    const auto first_value = query.output.values.begin();
    query.has_only_column_effects = std::cmp_equal(
        effect_count, std::count_if(first_value, first_value + std::ssize(query.output.columns),
                                    std::mem_fn(&SqlExpression::has_effect)));
    if (index == 0 || plan.queries[index - 1].write || reference_counts[index - 1] != 1 ||
        !reads_only_result(query, index - 1)) {
      chain_begin = index;
    }
    const auto producers = std::span<const Query>(plan.queries).first(index).subspan(chain_begin);
    query.writes_each_row =
        plan.calls_routines && query.write && must_write_each_row(query, producers, schema);
    query.has_dependent_output =
        query.writes_each_row && has_dependent_output(query, producers, schema);
    if (plan.calls_routines && std::ranges::any_of(producers, &Query::has_effect)) {
      plan.queries[index - 1].is_streamed = !query.write || query.writes_each_row;
    }
  }
}

}  // namespace tessdb::gateway
