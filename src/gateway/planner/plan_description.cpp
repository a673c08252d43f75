#include "gateway/planner/plan_description.h"

#include <fmt/format.h>

namespace tessdb::gateway {
namespace {

// In the order of StatementKind.
constexpr std::array kVerbs = {"Read", "Insert into", "Update", "Delete from"};

std::string describe_key(const TableOperation& operation) {
  const AccessPath& access = operation.access;
  const TableSchema& schema = operation.target.table->get_schema();
  switch (access.kind) {
    case KeyKind::kPrimary:
      return "primary key";
    case KeyKind::kPrefix:
      return "primary key prefix";
    case KeyKind::kUnique:
      return "unique key " + schema.unique_keys[access.unique_key_index].name;
    case KeyKind::kRange:
      return "index " + schema.indexes[access.index_number].name;
    case KeyKind::kScan:
    case KeyKind::kValues:
    case KeyKind::kAssignment:
    case KeyKind::kList:
      break;
  }
  return "scan";
}

std::string describe_operation(const TableOperation& operation) {
  const SqlTable& table = *operation.target.table;
  std::string text =
      fmt::format("{} {}", kVerbs[static_cast<std::size_t>(operation.kind)], table.get_name());
  if (operation.kind == StatementKind::kInsert) {
    return text + (operation.conflict ? ", with ON CONFLICT" : "");
  }
  const AccessPath& access = operation.access;
  std::vector<std::string> conditions;
  for (const KeyColumn& column : access.key_columns) {
    conditions.push_back(
        (column.values[0]->is_function(SqlFunction::kListIntegers) ? "each value of " : "") +
        table.columns[column.column_index].name);
  }
  if (access.lower_bound.value || access.upper_bound.value) {
    conditions.push_back("range of " + table.columns[access.ordered_columns[0]].name);
  }
  text += " by " + describe_key(operation);
  text += conditions.empty() ? "" : fmt::format(" ({})", fmt::join(conditions, ", "));
  const Operation& request = operation.operation->operation;
  text += request.is_descending ? ", descending" : "";
  text += request.conditions.empty() ? "" : ", with a filter";
  return text + (request.row_limit.is_empty() ? "" : ", up to the limit");
}

std::vector<std::string> describe_query(const Query& query, const Plan& plan) {
  std::vector<std::string> lines;
  const auto add_line_if = [&](bool is_present, std::string_view line) {
    if (is_present) {
      lines.emplace_back(line);
    }
  };
  for (const Source& source : query.sources) {
    const std::string& name =
        source.query_depth > 0 ? source.alias : plan.queries[source.query_index].name;
    lines.push_back((source.is_outer ? "Left join: "
                     : lines.empty() ? ""
                                     : "Join: ") +
                    (source.read   ? describe_operation(*source.read)
                     : source.call ? "Read the rows of " + source.alias
                                   : "Read the result of " + (name.empty() ? "SELECT" : name)));
    add_line_if(source.is_hashed, "Match the rows in the gateway");
    add_line_if(!source.join_filter.empty() || !source.filter.empty(), "Filter in the gateway");
  }
  if (query.write) {
    lines.push_back(describe_operation(*query.write) +
                    (query.writes_each_row ? ", one row at a time" : ""));
  }
  const auto is_foreign_key = [](const TriggerCall& trigger) { return !trigger.condition; };
  add_line_if(std::ranges::any_of(query.triggers, is_foreign_key), "Enforce foreign keys");
  add_line_if(!std::ranges::all_of(query.triggers, is_foreign_key), "Run triggers");
  add_line_if(lines.empty(), "Compute one row");
  add_line_if(query.output.is_grouped, "Group in the gateway");
  add_line_if(!query.output.windows.empty(), "Compute window functions in the gateway");
  add_line_if(query.output.is_distinct, "Remove duplicates in the gateway");
  add_line_if(!query.output.sort_keys.empty(), "Sort in the gateway");
  return lines;
}

}  // namespace

std::vector<std::string> describe_plan(const Plan& plan) {
  std::vector<std::string> lines;
  for (const Query& query : plan.queries) {
    const bool is_main = &query == &plan.get_main_query();
    if (!is_main) {
      lines.push_back(query.name.empty() ? "SELECT" : "WITH " + query.name);
    }
    for (const std::string& line : describe_query(query, plan)) {
      lines.push_back((is_main ? "" : "  ") + line);
    }
  }
  return lines;
}

}  // namespace tessdb::gateway
