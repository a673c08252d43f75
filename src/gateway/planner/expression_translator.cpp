#include "gateway/planner/expression_translator.h"

#include <charconv>

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

using enum SqlTypeId;

void ExpressionTranslator::set_table(const SqlTable& table, const ParseNode& relation) {
  scope_.table = &table;
  scope_.table_alias =
      relation["alias"] ? relation["alias"].get_text("aliasname") : relation.get_text("relname");
}

TypedExpression ExpressionTranslator::translate_node(const ParseNode& node) {
  using Self = ExpressionTranslator;
  static constexpr std::pair<std::string_view, TypedExpression (Self::*)(const ParseNode&)>
      kTranslators[] = {{"A_Const", &Self::translate_constant},
                        {"ParamRef", &Self::translate_parameter},
                        {"ColumnRef", &Self::translate_column},
                        {"A_Expr", &Self::translate_operator},
                        {"TypeCast", &Self::translate_cast},
                        {"BoolExpr", &Self::translate_boolean_operator},
                        {"NullTest", &Self::translate_null_test},
                        {"BooleanTest", &Self::translate_boolean_test},
                        {"CaseExpr", &Self::translate_case},
                        {"CoalesceExpr", &Self::translate_variadic},
                        {"MinMaxExpr", &Self::translate_variadic},
                        {"FuncCall", &Self::translate_function},
                        {"SQLValueFunction", &Self::translate_keyword_function}};
  if (depth_ >= kMaxExpressionDepth) {
    throw SqlError(sqlstate::kStatementTooComplex, "expression depth exceeds {}",
                   kMaxExpressionDepth);
  }
  for (const auto& [type, translate] : kTranslators) {
    if (type == node.get_type()) {
      ++depth_;
      TypedExpression result = (this->*translate)(node);
      --depth_;
      return result;
    }
  }
  node.reject_node();
}

TypedExpression ExpressionTranslator::translate_predicate(const ParseNode& node,
                                                          std::string_view clause) {
  return convert_type(translate_node(node), kBool, CastContext::kImplicit,
                      fmt::format("argument of {}", clause));
}

TypedExpression ExpressionTranslator::translate_assignment(const ParseNode& node,
                                                           const SqlColumn& column) {
  if (node && node.get_type() != "SetToDefault") {
    return convert_type(translate_node(node), column.type, CastContext::kAssignment,
                        fmt::format("value for column \"{}\"", column.name));
  }
  std::vector<ExpressionNode> nodes = column.default_value.get_nodes();
  for (ExpressionNode& default_node : nodes) {
    if (default_node.opcode == Opcode::kParameter) {
      default_node = call_session_function(SessionFunction::kNow).get_nodes().front();
    }
  }
  return {Expression(std::move(nodes)), column.type};
}

TypedExpression ExpressionTranslator::reference_column(std::uint16_t column_index) const {
  const SqlColumn& source = scope_.table->columns[column_index];
  return {column(source.name), source.type, false, column_index};
}

TypedExpression ExpressionTranslator::translate_constant(const ParseNode& node) {
  if (node["isnull"]) {
    return {std::nullopt, kUnknown};
  }
  const std::string text = node.get_constant_text();
  if (node["sval"]) {
    return {text, kUnknown};
  }
  if (node["boolval"]) {
    return {text == "true", kBool};
  }
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && end == text.data() + text.size()) {
    return {number, std::in_range<std::int32_t>(number) ? kInt4 : kInt8};
  }
  return {parse_text_value(kFloat8, text), kDecimal};
}

TypedExpression ExpressionTranslator::translate_parameter(const ParseNode& node) {
  const std::int64_t number = node.get_integer("number");
  if (slots_ == nullptr || number < 1 || number > UINT16_MAX) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", number);
  }
  std::vector<SqlType>& types = slots_->parameter_types;
  types.resize(std::max<std::size_t>(types.size(), number));
  const std::uint32_t index = number - 1;
  return {.expression = parameter(slots_->add_parameter(index)),
          .type = types[index],
          .parameter_index = index};
}

TypedExpression ExpressionTranslator::translate_column(const ParseNode& node) {
  const std::vector<std::string> names = node.get_names("fields");
  if (names.size() > 2 || names.back().empty()) {
    throw_unsupported(names.size() > 2 ? "a column name with a schema" : "* in an expression");
  }
  const bool is_excluded = names.size() == 2 && scope_.excluded_row && names[0] == "excluded";
  if (names.size() == 2 && !is_excluded && names[0] != scope_.table_alias) {
    throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                   names[0]);
  }
  if (scope_.table == nullptr) {
    throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", names.back());
  }
  const std::uint16_t column_index = scope_.table->resolve_column(names.back());
  if (names.size() == 1 && scope_.excluded_row) {
    throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", names[0]);
  }
  if (is_excluded) {
    // It is not constant, because the slot changes from one inserted row to the next.
    return {parameter(*scope_.excluded_row + column_index),
            scope_.table->columns[column_index].type, false};
  }
  return reference_column(column_index);
}

TypedExpression ExpressionTranslator::translate_cast(const ParseNode& node) {
  const SqlType type = resolve_type(node["typeName"]);
  if (type.length > 0) {
    throw_unsupported("a cast to a type with a length", "Cast to text or varchar.");
  }
  return convert_type(translate_node(node["arg"]), type, CastContext::kExplicit, "CAST");
}

TypedExpression ExpressionTranslator::translate_operator(const ParseNode& node) {
  const std::string_view kind = node.get_text("kind").substr(std::strlen("AEXPR_"));
  const std::string name = node.get_builtin_name("name");
  if (kind == "IN" || kind == "BETWEEN" || kind == "NOT_BETWEEN") {
    return translate_list_operator(node, kind);
  }
  if (kind != "OP" && kind != "NULLIF" && !kind.ends_with("DISTINCT")) {
    throw_unsupported(kind.starts_with("OP_") ? kind.substr(3) : kind);
  }
  if (!node["lexpr"]) {
    return apply_sign(name, translate_node(node["rexpr"]));
  }
  std::vector<TypedExpression> operands = translate_list({node["lexpr"], node["rexpr"]});
  TypedExpression result = apply_binary_operator(
      kind.ends_with("DISTINCT") ? "IS DISTINCT FROM" : name, operands[0], operands[1]);
  if (kind != "NULLIF") {
    return negate_if(kind == "NOT_DISTINCT", std::move(result));
  }
  // Integers of different sizes compare without a conversion, so the result keeps its size.
  const bool keeps_type = operands[0].type.is_integer() && operands[1].type.is_integer();
  const SqlType type = keeps_type ? operands[0].type : unify_types(operands, kind);
  return apply_opcode(Opcode::kIfElse, type,
                      {std::move(result), {std::nullopt, type}, operands[0]});
}

TypedExpression ExpressionTranslator::translate_list_operator(const ParseNode& node,
                                                              std::string_view kind) {
  const std::string name = node.get_builtin_name("name");
  std::vector<TypedExpression> comparisons;
  for (const ParseNode& item : node["rexpr"].get_list("items")) {
    const std::string_view bound = comparisons.empty() ? ">=" : "<=";
    TypedExpression left = translate_node(node["lexpr"]);
    comparisons.push_back(
        apply_binary_operator(kind == "IN" ? name : bound, std::move(left), translate_node(item)));
  }
  return negate_if(kind == "NOT_BETWEEN",
                   reduce_operands(name == "=" ? Opcode::kOr : Opcode::kAnd, kBool, comparisons));
}

TypedExpression ExpressionTranslator::translate_boolean_operator(const ParseNode& node) {
  const std::string_view kind = node.get_text("boolop");
  const std::string_view name = kind.substr(0, kind.find('_'));
  std::vector<TypedExpression> operands;
  for (const ParseNode& argument : node.get_list("args")) {
    operands.push_back(translate_predicate(argument, name));
  }
  return negate_if(name == "NOT",
                   reduce_operands(name == "OR" ? Opcode::kOr : Opcode::kAnd, kBool, operands));
}

TypedExpression ExpressionTranslator::translate_null_test(const ParseNode& node) {
  return negate_if(node.get_text("nulltesttype") == "IS_NOT_NULL",
                   apply_opcode(Opcode::kIsNull, kBool, {translate_node(node["arg"])}));
}

TypedExpression ExpressionTranslator::translate_boolean_test(const ParseNode& node) {
  const std::string_view test = node.get_text("booltesttype");
  const Expression expected =
      test.ends_with("UNKNOWN") ? Expression(std::nullopt) : Expression(test.ends_with("TRUE"));
  return negate_if(!test.starts_with("IS_NOT"),
                   apply_opcode(Opcode::kIsDistinct, kBool,
                                {translate_predicate(node["arg"], "IS"), {expected, kBool}}));
}

TypedExpression ExpressionTranslator::translate_case(const ParseNode& node) {
  std::vector<TypedExpression> conditions;
  std::vector<TypedExpression> results;
  for (const ParseNode& branch : node.get_list("args")) {
    conditions.push_back(
        node["arg"] ? apply_binary_operator("=", resolve_unknown(translate_node(node["arg"])),
                                            translate_node(branch["expr"]))
                    : translate_predicate(branch["expr"], "CASE/WHEN"));
    results.push_back(translate_node(branch["result"]));
  }
  // As in PostgreSQL, ELSE comes first in the choice of the type.
  results.insert(results.begin(), node["defresult"] ? translate_node(node["defresult"])
                                                    : TypedExpression{std::nullopt});
  const SqlType type = unify_types(results, "CASE");
  TypedExpression result = std::move(results.front());
  for (std::size_t index = conditions.size(); index-- > 0;) {
    result = apply_opcode(
        Opcode::kIfElse, type,
        {std::move(conditions[index]), std::move(results[index + 1]), std::move(result)});
  }
  return result;
}

TypedExpression ExpressionTranslator::translate_variadic(const ParseNode& node) {
  const std::string_view name =
      node["op"] ? node.get_text("op").substr(std::strlen("IS_")) : "COALESCE";
  const Opcode extremum = name == "LEAST" ? Opcode::kMinimum : Opcode::kMaximum;
  std::vector<TypedExpression> operands = translate_list(node.get_list("args"));
  const SqlType type = unify_types(operands, name);
  return reduce_operands(node["op"] ? extremum : Opcode::kCoalesce, type, operands);
}

std::vector<TypedExpression> ExpressionTranslator::translate_list(
    const std::vector<ParseNode>& nodes) {
  std::vector<TypedExpression> values;
  values.reserve(nodes.size());
  for (const ParseNode& node : nodes) {
    values.push_back(translate_node(node));
  }
  return values;
}

TypedExpression ExpressionTranslator::negate_if(bool is_negated, TypedExpression predicate) {
  if (is_negated) {
    return apply_opcode(Opcode::kNot, kBool, {std::move(predicate)});
  }
  return predicate;
}

}  // namespace tessdb::gateway
