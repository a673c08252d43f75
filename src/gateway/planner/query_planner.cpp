#include "gateway/planner/query_planner.h"

#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

// Returns the name that PostgreSQL gives to an output column without AS, or an empty string.
std::string derive_column_name(const ParseNode& node, bool allows_generic_name = true) {
  const std::string_view type = node.get_type();
  if (type == "ColumnRef" || type == "FuncCall") {
    return node.get_names(type == "ColumnRef" ? "fields" : "funcname").back();
  }
  if (type == "TypeCast" || type == "CaseExpr") {
    std::string name = derive_column_name(node[type == "TypeCast" ? "arg" : "defresult"], false);
    if (name.empty() && allows_generic_name) {
      name = type == "TypeCast" ? node["typeName"].get_names("names").back() : "case";
    }
    return name;
  }
  if (type == "MinMaxExpr" || type == "SQLValueFunction") {
    const std::string_view keyword = node.get_text("op");
    std::string name(keyword.substr(keyword.find('_') + 1));
    std::transform(name.begin(), name.end(), name.begin(), ::tolower);
    return name;
  }
  return type == "CoalesceExpr"                    ? "coalesce"
         : node.get_text("kind") == "AEXPR_NULLIF" ? "nullif"
                                                   : "";
}

bool is_star(const ParseNode& node) {
  return node.get_type() == "ColumnRef" && node.get_list("fields").back().get_type() == "A_Star";
}

}  // namespace

Query QueryPlanner::plan_query(const ParseNode& statement, std::vector<SqlType> expected_types) && {
  expected_types_ = std::move(expected_types);
  const std::string_view type = statement.get_type();
  if (type == "SelectStmt") {
    plan_select(statement);
  } else if (type == "InsertStmt") {
    plan_insert(statement);
  } else if (type == "UpdateStmt" || type == "DeleteStmt") {
    plan_update_or_delete(statement);
  } else if (type == "CopyStmt") {
    statement["is_from"] ? plan_copy_from(statement) : plan_copy_to(statement);
  } else {
    statement.reject_node();
  }
  query_.row_width = scope_.get_row_width();
  return std::move(query_);
}

void QueryPlanner::add_output_column(const std::string& name, ExpressionPointer value) {
  const std::size_t index = output_.columns.size();
  value = value->type == SqlTypeId::kUnknown && index < expected_types_.size()
              ? translator_.convert_type(std::move(value), expected_types_[index].strip_modifier(),
                                         CastContext::kImplicit, name)
              : translator_.resolve_unknown(value);
  if (!value->type.is_storable()) {
    throw_unsupported("a result of type " + to_string(value->type));
  }
  if (index == kMaxReturnedValueCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the result has more than {} columns", index);
  }
  output_.columns.push_back({name.empty() ? "?column?" : name, value->type});
  output_.values.push_back(std::move(value));
}

void QueryPlanner::translate_targets(const std::vector<ParseNode>& targets) {
  for (const ParseNode& target : targets) {
    const ParseNode node = target["val"];
    if (!is_star(node)) {
      ExpressionPointer value = translator_.translate_node(node);
      add_output_column(
          target["name"] ? std::string(target.get_text("name")) : derive_column_name(node),
          std::move(value));
      continue;
    }
    const std::vector<std::string> names = node.get_names("fields");
    if (names.size() > 2) {
      throw_unsupported("a column name with a schema");
    }
    for (const auto& [name, value] : scope_.list_columns(names[0])) {
      add_output_column(name, value);
    }
  }
}

// Sorting still uses the values without padding.
void QueryPlanner::pad_output_values() {
  for (std::size_t index = 0; pads_output_ && index < output_.columns.size(); ++index) {
    ExpressionPointer value = restore_padding(output_.values[index]);
    if (value == output_.values[index]) {
      continue;
    }
    std::swap(value, output_.values[index]);
    for (SortKey& key : output_.sort_keys) {
      if (key.value_index == index) {
        key.value_index = output_.values.size();
        output_.values.push_back(value);
      }
    }
  }
}

void QueryPlanner::push_down_output(OperationDraft& draft) {
  for (ExpressionPointer& value : output_.values) {
    if (value->kind != SqlExpression::Kind::kColumn &&
        value->is_pushable(draft.result.target.source)) {
      const std::size_t row_index = scope_.allocate_entries(1);
      draft.add_result(value, row_index);
      value = make_column(kVariableSource, row_index, value->type);
    }
  }
}

}  // namespace tessdb::gateway
