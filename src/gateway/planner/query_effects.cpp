#include "gateway/planner/query_effects.h"

#include <algorithm>
#include <array>

#include "gateway/expression/row_function.h"
#include "gateway/routine/routine_reach.h"

namespace tessdb::gateway {
namespace {

// The expressions of a query that have an effect or a call, in the order in which a row passes
// them.
struct QueryEffects {
  [[nodiscard]] std::array<const ExpressionList*, 3> list_phases() const {
    return {&source_values, &write_values, &output_values};
  }

  ExpressionList source_values;
  ExpressionList write_values;
  ExpressionList output_values;
};

void add_effects(const ExpressionList& values, ExpressionList& effects) {
  std::ranges::copy_if(values, std::back_inserter(effects), [](const ExpressionPointer& value) {
    return value && (value->has_effect || value->has_call);
  });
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

QueryEffects list_effects_and_calls(const Query& query) {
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

QueryEffects list_effects(const Query& query) {
  QueryEffects effects = list_effects_and_calls(query);
  for (ExpressionList* values :
       {&effects.source_values, &effects.write_values, &effects.output_values}) {
    std::erase_if(*values, [](const ExpressionPointer& value) { return !value->has_effect; });
  }
  return effects;
}

// Finds the tables that a part of a statement must read as of the statement's start: all but those
// that only volatile routines access.
class SnapshotReadFinder {
 public:
  void add_query(const Query& query) {
    for (const Source& source : query.sources) {
      if (source.read) {
        table_names_.insert(source.read->target.table->get_real_name());
      }
    }
    const QueryEffects calls = list_effects_and_calls(query);
    for (const ExpressionList* values : calls.list_phases()) {
      add_values(*values);
    }
  }

  void add_values(const ExpressionList& values) {
    for (const ExpressionPointer& value : values) {
      if (value->has_call) {
        add_values(value->operands);
      }
      if (value->row_function && seen_functions_.insert(value->row_function.get()).second) {
        add_function(*value->row_function);
      }
    }
  }

  std::set<std::string> list_tables(const SchemaCache& schema) && {
    table_names_.merge(find_routine_reach(routines_, schema).table_names);
    return std::move(table_names_);
  }

 private:
  void add_function(const RowFunction& function) {
    if (function.routine && !function.routine->is_volatile) {
      routines_.insert(function.routine);
    }
    for (const RowFunction::Branch& branch : function.branches) {
      for (const Query& query : branch.plan->queries) {
        add_query(query);
      }
    }
  }

  std::set<std::string> table_names_;
  std::set<RoutinePointer> routines_;
  std::set<const RowFunction*> seen_functions_;
};

bool has_snapshot_read(const ExpressionList& values, const SchemaCache& schema) {
  SnapshotReadFinder finder;
  finder.add_values(values);
  return !std::move(finder).list_tables(schema).empty();
}

using EffectVisitor = absl::FunctionRef<void(const SqlExpression&)>;

void visit_effects(const Query& query, EffectVisitor visit);

// Visits each part of `values` that has an effect, also within subqueries.
void visit_effects(const ExpressionList& values, EffectVisitor visit) {
  for (const ExpressionPointer& value : values) {
    if (!value->has_effect) {
      continue;
    }
    visit(*value);
    visit_effects(value->operands, visit);
    if (const RowFunction* function = value->row_function.get(); function != nullptr) {
      for (const RowFunction::Branch& branch : function->branches) {
        for (const Query& query : branch.plan->queries) {
          visit_effects(query, visit);
        }
      }
    }
  }
}

void visit_effects(const Query& query, EffectVisitor visit) {
  const QueryEffects effects = list_effects(query);
  for (const ExpressionList* values : effects.list_phases()) {
    visit_effects(*values, visit);
  }
}

// `part` is a Query or an ExpressionList.
void collect_volatile_routines(const auto& part, std::set<RoutinePointer>& routines) {
  visit_effects(part, [&](const SqlExpression& value) {
    const RowFunction* function = value.row_function.get();
    if (function != nullptr && function->routine && function->routine->is_volatile) {
      routines.insert(function->routine);
    }
  });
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

bool reads_result(const Source& source, std::size_t query_index) {
  return !source.read && !source.call && source.query_depth == 0 &&
         source.query_index == query_index;
}

bool reads_only_result(const Query& query, std::size_t query_index) {
  return query.sources.size() == 1 && reads_result(query.sources[0], query_index);
}

// Returns true if the WITH query `query_index`, or one that is streamed into it, reads a table that
// another query may write. That read must precede the write.
bool reads_written_table(std::span<const Query> queries, std::size_t query_index,
                         const SchemaCache& schema) {
  std::size_t chain_begin = query_index;
  while (chain_begin > 0 && queries[chain_begin - 1].is_streamed) {
    --chain_begin;
  }
  SnapshotReadFinder finder;
  std::set<RoutinePointer> other_routines;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    if (index >= chain_begin && index <= query_index) {
      finder.add_query(queries[index]);
    } else {
      collect_volatile_routines(queries[index], other_routines);
    }
  }
  const RoutineReach reach = find_routine_reach(other_routines, schema);
  const auto& write = queries.back().write;
  return std::ranges::any_of(std::move(finder).list_tables(schema), [&](const std::string& name) {
    return (reach.has_side_effect && reach.table_names.contains(name)) ||
           (write && (name == write->target.table->get_real_name() ||
                      std::ranges::count(write->target.table->child_tables, name) > 0));
  });
}

// A WITH query that writes runs before the main query, so the queries before it cannot wait.
void mark_deferred_queries(std::span<Query> queries, const SchemaCache& schema) {
  const auto first_effect = std::ranges::find_if(queries, &Query::has_effect) - queries.begin();
  for (auto index = std::ssize(queries) - 2; index >= first_effect && !queries[index].write;
       --index) {
    queries[index].is_deferred =
        std::none_of(queries.begin() + index + 1, queries.end(),
                     [&](const Query& reader) {
                       return !reader.is_deferred &&
                              std::ranges::any_of(reader.sources, [&](const Source& source) {
                                return reads_result(source, index);
                              });
                     }) &&
        !reads_written_table(queries, index, schema);
  }
}

}  // namespace

bool depends_on_volatile_routine(const Plan& plan, std::size_t query_index) {
  std::set<RoutinePointer> routines;
  for (std::size_t index = query_index + 1; index-- > 0 && !plan.queries[index].write;) {
    collect_volatile_routines(plan.queries[index], routines);
  }
  return !routines.empty();
}

bool can_change_setting(const Plan& plan, const SchemaCache& schema) {
  bool calls_set_config = false;
  std::set<RoutinePointer> routines;
  for (const Query& query : plan.queries) {
    if (query.has_effect) {
      visit_effects(query, [&](const SqlExpression& value) {
        calls_set_config |= value.is_function(SqlFunction::kSessionCall) &&
                            SessionFunction(value.index) == SessionFunction::kSetSetting;
      });
      collect_volatile_routines(query, routines);
    }
  }
  return calls_set_config || find_routine_reach(routines, schema).changes_setting;
}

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
    query.has_read_in_output_effect =
        plan.calls_routines && has_snapshot_read(effects.output_values, schema);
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
  if (plan.calls_routines) {
    mark_deferred_queries(plan.queries, schema);
  }
}

}  // namespace tessdb::gateway
