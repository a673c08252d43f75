// The members of FromClause that add views.

#include <absl/cleanup/cleanup.h>

#include "gateway/planner/from_clause.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxViewDepth = 8;

// Returns true if the tables and conditions of a view can become those of the query that uses it.
bool is_mergeable(const ParseNode& select, const Plan& plan) {
  const Query& query = plan.get_main_query();
  const OutputPlan& output = query.output;
  return plan.queries.size() == 1 && select["fromClause"] && !select["distinctClause"] &&
         !select["lockingClause"] && !output.is_distinct && !output.is_grouped &&
         output.windows.empty() && output.sort_keys.empty() && !output.limit && !output.offset &&
         std::ranges::none_of(output.values, &SqlExpression::is_volatile);
}

}  // namespace

NamedValues FromClause::merge_view(const ParseNode& select) {
  add_items(select.get_list("fromClause"));
  add_condition(select["whereClause"]);
  NamedValues columns;
  for (const ParseNode& target : select.get_list("targetList")) {
    if (std::optional<NamedValues> fields = translator_.expand_star(target["val"])) {
      std::ranges::move(*fields, std::back_inserter(columns));
    } else {
      columns.push_back(
          {"", translator_.resolve_unknown(translator_.translate_node(target["val"]))});
    }
  }
  return columns;
}

NamedValues FromClause::add_view(const std::string& definition, bool may_merge) {
  if (state_.view_depth == kMaxViewDepth) {
    throw SqlError(sqlstate::kStatementTooComplex, "views are nested more than {} deep",
                   kMaxViewDepth);
  }
  const auto tree = parse_stored_definition(definition, "ViewStmt");
  const ParseNode view = tree->get_statements()[0];
  const ParseNode select = view["query"];
  state_.get_dependencies().push_back(state_.schema.get_object_table());
  // The view sees no name of the statement or of its routine.
  NameScope hidden_names;
  scope_.swap_names(hidden_names);
  ++state_.view_depth;
  ColumnCounts column_counts = read_column_counts(definition);
  TranslationContext& context = state_.context;
  const absl::Cleanup restore_names = [&, variables = std::exchange(context.variables, nullptr),
                                       record = std::exchange(context.definition, nullptr),
                                       counts =
                                           std::exchange(context.column_counts, &column_counts)] {
    context.variables = variables;
    context.definition = record;
    context.column_counts = counts;
    --state_.view_depth;
    scope_.swap_names(hidden_names);
  };
  const std::shared_ptr<const Plan> plan = state_.get_view_plan(definition, select);
  const bool has_set_function = std::ranges::any_of(
      select.get_list("targetList"),
      [&](const ParseNode& target) { return translator_.is_set_function(target["val"]); });
  NamedValues columns = may_merge && !has_set_function && is_mergeable(select, *plan)
                            ? merge_view(select)
                            : add_call(state_.get_view_call(definition, select, scope_));
  for (std::size_t index = 0; index < columns.size(); ++index) {
    columns[index].name = plan->get_main_query().output.columns.at(index).name;
  }
  rename_columns(view.get_names("aliases"), get_relation_name(view["view"]), columns);
  return columns;
}

}  // namespace tessdb::gateway
