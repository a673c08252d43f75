#include "gateway/planner/query_planner.h"

#include "gateway/expression/row_function.h"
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
  if (type == "A_Indirection") {
    const std::string field = node.get_names("indirection").back();
    return field.empty() ? derive_column_name(node["arg"], allows_generic_name) : field;
  }
  if (type == "SubLink" && node.get_text("subLinkType") == "EXPR_SUBLINK") {
    const std::vector<ParseNode> targets = node["subselect"].get_list("targetList");
    return targets.empty()      ? ""
           : targets[0]["name"] ? std::string(targets[0].get_text("name"))
                                : derive_column_name(targets[0]["val"]);
  }
  if (type == "RowExpr" || type == "A_ArrayExpr" || (type == "SubLink" && !node["testexpr"])) {
    return type == "RowExpr"                                  ? "row"
           : node.get_text("subLinkType") == "EXISTS_SUBLINK" ? "exists"
                                                              : "array";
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
  } else if (type == "CallStmt" || type == "DoStmt") {
    plan_call(statement);
  } else if (type == "ReturnStmt") {
    add_output_column("", translator_.translate_node(statement["returnval"]));
    finish_select();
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
  if (index == kMaxReturnedValueCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the result has more than {} columns", index);
  }
  output_.columns.push_back({name.empty() ? "?column?" : name, value->type});
  output_.values.push_back(std::move(value));
}

void QueryPlanner::translate_targets(const std::vector<ParseNode>& targets) {
  for (const ParseNode& target : targets) {
    const ParseNode node = target["val"];
    if (const std::optional<NamedValues> columns = translator_.expand_star(node)) {
      for (const auto& [name, value] : *columns) {
        add_output_column(name, value);
      }
      continue;
    }
    ExpressionPointer value =
        query_.kind == StatementKind::kSelect && translator_.is_set_function(node)
            ? translate_set_function(node)
            : translator_.translate_node(node);
    add_output_column(
        target["name"] ? std::string(target.get_text("name")) : derive_column_name(node),
        std::move(value));
  }
}

// The function becomes the last source.
ExpressionPointer QueryPlanner::translate_set_function(const ParseNode& node) {
  const ExpressionPointer call = translator_.translate_row_function(node);
  if (std::exchange(has_set_function_, true) || call->row_function->columns.size() > 1) {
    throw_unsupported("more than one set in the select list");
  }
  ExpressionPointer value = from_.add_call(call, true)[0].value;
  set_source_ = value->sources == 1 ? 0 : value->sources;  // The first source follows no other.
  return value;
}

// CALL returns the output parameters of its procedure.
void QueryPlanner::plan_call(const ParseNode& statement) {
  std::vector<ParseNode> output_arguments;
  ExpressionPointer call;
  if (statement.get_type() == "DoStmt") {
    const RowFunction function{RowFunction::Kind::kRoutine,
                               "DO",
                               {{"", SqlTypeId::kVoid}},
                               true,
                               translate_code_block(statement)};
    call = make_call(std::make_shared<const RowFunction>(function), CallMode::kValue, {});
    state_.record_routine_call();
    state_.get_dependencies().push_back(state_.schema.get_object_table());
  } else {
    call = translator_.translate_procedure_call(statement["funccall"], output_arguments);
  }
  const ExpressionPointer result = from_.add_call(call)[0].value;
  for (const auto& [name, value] : output_arguments.empty() ? NamedValues() : list_fields(result)) {
    add_output_column(name, value);
  }
  for (std::size_t index = 0;
       state_.context.variables != nullptr && index < output_arguments.size(); ++index) {
    ExpressionPointer variable =
        output_arguments[index] ? translator_.translate_node(output_arguments[index]) : result;
    variable = variable->is_operator(Opcode::kTrimSpaces) ? variable->operands[0] : variable;
    if (variable->kind != SqlExpression::Kind::kParameter) {
      throw SqlError(sqlstate::kSyntaxError,
                     "the argument for the output parameter \"{}\" is not a variable",
                     output_.columns[index].name);
    }
    state_.plan.output_slots.push_back(variable->index);
  }
  finish_select();
  query_.returns_rows = !output_arguments.empty();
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

void QueryPlanner::push_down_output(TableOperationBuilder& builder) {
  for (ExpressionPointer& value : output_.values) {
    if (value->kind != SqlExpression::Kind::kColumn && !value->has_call &&
        (value->sources & kVariableSource) == 0 && value->type.is_storable() &&
        !(value->kind == SqlExpression::Kind::kLiteral && value->value.is_null()) &&
        value->is_pushable(builder.result.target.source)) {
      const std::size_t row_index = scope_.allocate_entries(1);
      builder.add_result(value, row_index);
      value = make_column(kVariableSource, row_index, value->type);
    }
  }
}

}  // namespace tessdb::gateway
