#include "gateway/planner/plan.h"

#include "gateway/planner/query_planner.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

void plan_with_queries(const ParseNode& clause, PlanningState& state) {
  clause.allow_fields({"ctes"});
  for (const ParseNode& item : clause.get_list("ctes")) {
    item.allow_fields({"ctename", "ctequery", "ctematerialized"});
    if (item["ctequery"]["withClause"]) {
      throw_unsupported("a nested WITH");
    }
    Query query = QueryPlanner(state, true).plan_query(item["ctequery"]);
    query.name = item.get_text("ctename");
    if (std::ranges::count(state.plan.queries, query.name, &Query::name) > 0) {
      throw SqlError(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                     query.name);
    }
    state.plan.queries.push_back(std::move(query));
  }
}

// The rows of a range write are unknown, so every later access to its table would count as one to
// rows that the statement has written.
bool allows_range_writes(const PlanningState& state) {
  const std::span<const SqlTablePointer> tables = state.plan.tables;
  return !state.range_write_targets.empty() &&
         std::ranges::all_of(state.range_write_targets, [&](std::size_t index) {
           return std::ranges::count(tables.subspan(index), tables[index]) == 1;
         });
}

}  // namespace

bool Plan::has_write() const {
  return std::ranges::any_of(queries, [](const Query& query) { return query.write.has_value(); });
}

bool Plan::locks_rows() const { return std::ranges::any_of(queries, &Query::locks_rows); }

std::vector<const SqlTable*> Plan::list_range_tables() const {
  std::vector<const SqlTable*> range_tables;
  const auto add_table = [&](const std::optional<TableOperation>& operation) {
    if (operation && !operation->access.is_in_one_partition()) {
      range_tables.push_back(operation->target.table.get());
    }
  };
  for (const Query& query : queries) {
    for (const Source& source : query.sources) {
      add_table(source.read);
    }
    add_table(query.write);
  }
  return range_tables;
}

bool is_plannable(const ParseNode& statement) {
  const std::string_view type = statement.get_type();
  return type == "SelectStmt" || type == "InsertStmt" || type == "UpdateStmt" ||
         type == "DeleteStmt";
}

std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           TranslationContext context, AccessPolicy policy) {
  if (statement.get_type() == "CopyStmt") {
    statement.allow_fields({"relation", "query", "attlist", "is_from", "options"});
    if (statement["query"]) {
      return plan_statement(statement["query"], schema, std::move(context), policy);
    }
  }
  auto plan = std::make_shared<Plan>();
  PlanningState state{schema, context, policy, *plan};
  plan_with_queries(statement["withClause"], state);
  Query query = QueryPlanner(state, true).plan_query(statement);
  plan->queries.push_back(std::move(query));
  const std::vector<SqlType>& types = context.parameter_types;
  if (const auto unknown = std::ranges::find(types, SqlType()); unknown != types.end()) {
    throw SqlError(sqlstate::kIndeterminateDatatype,
                   "could not determine data type of parameter ${}", unknown - types.begin() + 1);
  }
  plan->parameter_types = std::move(context.parameter_types);
  plan->assumes_utc = context.assumes_utc;
  plan->has_unknown_padding = std::ranges::any_of(plan->tables, &SqlTable::has_unknown_padding);
  if (allows_range_writes(state)) {
    plan->add_fallback(AccessPolicy::kRangeWrite);
  }
  plan->single_program = build_single_program(*plan);
  return plan;
}

}  // namespace tessdb::gateway
