#include "gateway/expression/expression_translator.h"

#include <charconv>

#include "engine/program/time_zone_marker.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/routine.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/expression/stored_expression.h"
#include "gateway/routine/token_reader.h"
#include "gateway/sql_error.h"
#include "gateway/stack_space.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// A longer IN list becomes an array, whose elements are found by hashing.
constexpr std::size_t kMaxComparedListSize = 16;

ExpressionPointer negate_if(bool is_negated, ExpressionPointer predicate) {
  return is_negated ? make_operator(Opcode::kNot, kBool, {std::move(predicate)}) : predicate;
}

}  // namespace

ExpressionPointer ExpressionTranslator::translate_node(const ParseNode& node) {
  check_stack_space();
  using Self = ExpressionTranslator;
  static constexpr std::pair<std::string_view, ExpressionPointer (Self::*)(const ParseNode&)>
      kTranslators[] = {{"A_Const", &Self::translate_constant},
                        {"ParamRef", &Self::translate_parameter},
                        {"ColumnRef", &Self::translate_column},
                        {"A_Expr", &Self::translate_operator},
                        {"TypeCast", &Self::translate_cast},
                        {"A_ArrayExpr", &Self::translate_array},
                        {"BoolExpr", &Self::translate_boolean_operator},
                        {"NullTest", &Self::translate_null_test},
                        {"BooleanTest", &Self::translate_boolean_test},
                        {"CaseExpr", &Self::translate_case},
                        {"CoalesceExpr", &Self::translate_variadic},
                        {"MinMaxExpr", &Self::translate_variadic},
                        {"SubLink", &Self::translate_subquery},
                        {"RowExpr", &Self::translate_row},
                        {"A_Indirection", &Self::translate_indirection},
                        {"FuncCall", &Self::translate_function},
                        {"SQLValueFunction", &Self::translate_keyword_function}};
  for (const auto& [type, translate] : kTranslators) {
    if (type == node.get_type()) {
      return (this->*translate)(node);
    }
  }
  node.reject_node();
}

ExpressionPointer ExpressionTranslator::translate_predicate(const ParseNode& node,
                                                            std::string_view clause) {
  return convert_type(translate_node(node), kBool, CastContext::kImplicit,
                      fmt::format("argument of {}", clause));
}

ExpressionPointer ExpressionTranslator::convert_for_column(ExpressionPointer value,
                                                           const SqlColumn& column) {
  return convert_type(std::move(value), column.type, CastContext::kAssignment,
                      fmt::format("value for column \"{}\"", column.name));
}

ExpressionPointer ExpressionTranslator::make_default(const SqlTable& table,
                                                     std::uint16_t column_index) {
  const ColumnSchema& column = table.get_schema().columns[column_index];
  const SqlType type = table.columns[column_index].type;
  if (const std::string& text = table.columns[column_index].default_text; !text.empty()) {
    NameScope scope;
    // DROP DEFAULT stores this text, and leaves the default of the column's domain.
    const SqlType declared_type =
        text == "NULL" && planner_ != nullptr
            ? resolve_column_type({table.get_real_name(), column.name}, planner_->get_schema(),
                                  planner_->get_dependencies())
            : type;
    const ParseNode value =
        declared_type.domain ? declared_type.domain->find_default() : ParseNode();
    return convert_for_column(
        value ? translate_stored_node(value, scope) : translate_stored_text(text, scope),
        table.columns[column_index]);
  }
  const Expression computed_default = get_computed_default(column);
  if (computed_default.is_empty()) {
    return make_literal(column.default_value, type);
  }
  const auto import_leaf = [&](const ExpressionNode& node) {
    if (node.opcode == Opcode::kNextValue) {
      return make_function(
          SqlFunction::kNextValue, kInt8,
          {make_literal(table.get_real_name(), kText), make_literal(column.name, kText)});
    }
    if (node.opcode == Opcode::kRandomId) {
      return type == kUuid ? make_scalar_call("gen_random_uuid", {})
                           : make_operator(node.opcode, kBytea, {});
    }
    // A default that was not defined with a conversion gets the one that its column needs.
    const bool is_local =
        (type.id == kTimestamp || type.id == kDate) && !depends_on_time_zone(computed_default);
    return convert_time_zone(make_operator(node.opcode, kTimestampTz, {}),
                             is_local ? kTimestamp : kTimestampTz);
  };
  return make_cast(import_expression(computed_default, import_leaf), type);
}

ExpressionPointer ExpressionTranslator::translate_stored_node(const ParseNode& node,
                                                              NameScope& scope) {
  const VariableNames no_variables;
  TranslationContext context{context_.time, context_.assumes_utc, {}, &no_variables};
  ExpressionPointer value = ExpressionTranslator(context, scope, planner_).translate_node(node);
  context_.has_current_time_literal |= context.has_current_time_literal;
  return value;
}

ExpressionPointer ExpressionTranslator::translate_stored_text(const std::string& text,
                                                              NameScope& scope) {
  const auto tree = parse_embedded_sql(fmt::format("SELECT ({})", text));
  const std::vector<ParseNode> targets = tree->get_statements()[0].get_list("targetList");
  return translate_stored_node(targets.empty() ? ParseNode() : targets[0]["val"], scope);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
ExpressionPointer ExpressionTranslator::translate_constant(const ParseNode& node) {
  if (node["isnull"]) {
    return make_literal({}, kUnknown);
  }
  const std::string text = node.get_constant_text();
  if (node["sval"]) {
    // See DefinitionRecord::time_literals.
    const std::int64_t offset = context_.definition != nullptr ? node.get_integer("location") : 0;
    return make_node({.index = static_cast<std::uint32_t>(offset), .value = text});
  }
  if (node["boolval"]) {
    return make_literal(text == "true", kBool);
  }
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && end == text.data() + text.size()) {
    return make_literal(number, std::in_range<std::int32_t>(number) ? kInt4 : kInt8);
  }
  return make_literal(parse_text_value(kNumeric, text, {}), kNumeric);
}

ExpressionPointer ExpressionTranslator::translate_parameter(const ParseNode& node) {
  const std::int64_t number = node.get_integer("number");
  if (number < 1 || number > (context_.variables != nullptr
                                  ? static_cast<std::int64_t>(context_.variables->numbered_count)
                                  : UINT16_MAX)) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", number);
  }
  std::vector<SqlType>& types = context_.parameter_types;
  types.resize(std::max<std::size_t>(types.size(), number));
  return reference_parameter(number - 1);
}

ExpressionPointer ExpressionTranslator::translate_cast(const ParseNode& node) {
  // pg_type has the name of a function where PostgreSQL has its OID.
  if (context_.uses_system_view && node["typeName"].get_builtin_name("names") == "regproc" &&
      node["arg"]["sval"]) {
    return make_literal(TokenReader(node["arg"].get_constant_text()).read_qualified_name().back(),
                        kText);
  }
  const SqlType type = planner_ != nullptr
                           ? resolve_declared_type(node["typeName"], planner_->get_schema(),
                                                   planner_->get_dependencies())
                           : resolve_type(node["typeName"]);
  if (type.precision && type.is_array) {
    throw_unsupported("a cast to an array of a type with a length or precision");
  }
  context_.record_object_use(get_type_object_name(node["typeName"].get_names("names").back()));
  if (type.is_array && !type.domain && node["arg"].get_type() == "A_ArrayExpr") {
    return make_array(translate_list(node["arg"].get_list("elements")), type.id);
  }
  return convert_to_declared_type(translate_node(node["arg"]), type, CastContext::kExplicit,
                                  "CAST");
}

ExpressionPointer ExpressionTranslator::apply_domain(ExpressionPointer value,
                                                     const ParseTree& domain) {
  const ParseNode statement = domain.get_statements()[0];
  const std::string name = statement.get_names("domainname").back();
  const SqlType type = resolve_type(statement["typeName"]);
  value = convert_type(std::move(value), type, CastContext::kAssignment, name);
  NameScope scope;
  scope.add_relation("", {{"value", value}});
  ExpressionPointer result = value;
  for (const ParseNode& constraint : statement.get_list("constraints")) {
    const bool is_check = constraint.get_text("contype") == "CONSTR_CHECK";
    if (!is_check && constraint.get_text("contype") != "CONSTR_NOTNULL") {
      continue;
    }
    const ExpressionPointer is_valid =
        is_check ? convert_type(translate_stored_node(constraint["raw_expr"], scope), kBool,
                                CastContext::kImplicit, "argument of CHECK")
                 : negate_if(true, make_operator(Opcode::kIsNull, kBool, {value}));
    const std::string_view code =
        is_check ? sqlstate::kCheckViolation : sqlstate::kNotNullViolation;
    const std::string message = fmt::format("value violates a constraint of domain {}", name);
    result = make_scalar_call("$check_domain", {result, is_valid, make_literal(code, kText),
                                                make_literal(message, kText)});
  }
  return relabel_type(result, value->type);
}

ExpressionPointer ExpressionTranslator::translate_array(const ParseNode& node) {
  ExpressionList elements = translate_list(node.get_list("elements"));
  if (elements.empty()) {
    throw SqlError(sqlstate::kIndeterminateDatatype, "cannot determine type of empty array");
  }
  const SqlType type = unify_types(elements, "ARRAY");
  return make_array(std::move(elements), type.strip_modifier());
}

ExpressionPointer ExpressionTranslator::make_array(ExpressionList elements, SqlType element_type) {
  if (!element_type.is_storable()) {
    throw_unsupported("an array of arrays or intervals");
  }
  for (ExpressionPointer& element : elements) {
    element = convert_type(std::move(element), element_type, CastContext::kExplicit, "ARRAY");
  }
  return make_function(SqlFunction::kMakeArray, element_type.get_array_type(), std::move(elements));
}

ExpressionPointer ExpressionTranslator::translate_operator(const ParseNode& node) {
  const std::string_view kind = node.get_text("kind").substr(std::strlen("AEXPR_"));
  const std::string name = node.get_builtin_name("name");
  if (kind == "IN" || kind == "BETWEEN" || kind == "NOT_BETWEEN") {
    return translate_list_operator(node, kind);
  }
  const bool is_membership =
      (kind == "OP_ANY" && name == "=") || (kind == "OP_ALL" && name == "<>");
  if (kind == "OP" && node["lexpr"].get_type() == "RowExpr" &&
      node["rexpr"].get_type() == "RowExpr") {
    return compare_rows(name, node["lexpr"], node["rexpr"]);
  }
  if (kind.ends_with("LIKE") && node["rexpr"].get_builtin_name("funcname") == "like_escape") {
    throw_unsupported("LIKE with ESCAPE");
  }
  if (kind != "OP" && !kind.ends_with("LIKE") && kind != "NULLIF" && !kind.ends_with("DISTINCT") &&
      !is_membership) {
    throw_unsupported(kind.starts_with("OP_")
                          ? fmt::format("{} {}", name == "~~" ? "LIKE" : name, kind.substr(3))
                      : kind == "SIMILAR" ? "SIMILAR TO"
                                          : "BETWEEN SYMMETRIC");
  }
  if (!node["lexpr"]) {
    return apply_sign(name, translate_node(node["rexpr"]));
  }
  ExpressionList operands = translate_list({node["lexpr"], node["rexpr"]});
  // The comparison has only the lengths of intervals as its operands.
  if (kind == "NULLIF" && operands[0]->type == kUnknown && operands[1]->type == kInterval) {
    operands[0] = convert_type(operands[0], kInterval, CastContext::kImplicit, kind);
  }
  if (is_membership) {
    return negate_if(name == "<>", test_membership(operands[0], operands[1]));
  }
  if (kind == "OP" && name == "^") {
    return apply_function("power", operands);
  }
  const bool has_json_operand = operands[0]->type == kJsonb || operands[1]->type == kJsonb;
  if (ExpressionPointer result =
          kind == "OP" && has_json_operand ? apply_scalar_function(name, operands) : nullptr) {
    return result;
  }
  ExpressionPointer result = apply_binary_operator(
      kind.ends_with("DISTINCT") ? "IS DISTINCT FROM" : name, operands[0], operands[1]);
  if (kind != "NULLIF") {
    return negate_if(kind == "NOT_DISTINCT", std::move(result));
  }
  // The result has the type of the operator's first operand. Some pairs need no conversion.
  const SqlType first = operands[0]->type;
  const SqlType second = operands[1]->type;
  const bool keeps_type = (first.is_integer() && second.is_integer()) || first.is_float() ||
                          first.get_category() == TypeCategory::kTime || first == kInterval;
  ExpressionPointer value = keeps_type ? operands[0] : result->operands[0];
  const SqlType type = value->type.id == kVarchar ? kText : value->type;
  return make_operator(Opcode::kIfElse, type,
                       {std::move(result), make_literal({}, type), std::move(value)});
}

ExpressionPointer ExpressionTranslator::translate_list_operator(const ParseNode& node,
                                                                std::string_view kind) {
  const std::string name = node.get_builtin_name("name");
  if (const std::vector<ParseNode> rows = node["rexpr"].get_list("items");
      kind == "IN" && node["lexpr"].get_type() == "RowExpr" &&
      std::ranges::count(rows, "RowExpr", &ParseNode::get_type) == std::ssize(rows)) {
    ExpressionList matches;
    for (const ParseNode& row : rows) {
      matches.push_back(compare_rows("=", node["lexpr"], row));
    }
    return negate_if(name != "=", reduce_operands(Opcode::kOr, kBool, matches));
  }
  const ExpressionPointer left = translate_node(node["lexpr"]);
  ExpressionList items = translate_list(node["rexpr"].get_list("items"));
  // As in PostgreSQL, several constant items get a common type, and the others are compared singly.
  std::optional<SqlType> type = left->type;
  std::size_t constant_count = 0;
  for (const ExpressionPointer& item : items) {
    if (type && item->is_constant() && !item->has_call) {
      type = find_list_type(*type, item->type);
      ++constant_count;
    }
  }
  if (type && constant_count == items.size() && items.size() > kMaxComparedListSize) {
    ExpressionPointer array =
        make_array(std::move(items), *type == kUnknown ? kText : type->strip_modifier());
    return negate_if(name != "=", test_membership(left, std::move(array)));
  }
  for (ExpressionPointer& item : items) {
    const std::string_view bound = &item == items.data() ? ">=" : "<=";
    if (type && *type != kUnknown && kind == "IN" && constant_count > 1 && item->is_constant() &&
        !item->has_call) {
      item = convert_type(std::move(item), type->strip_modifier(), CastContext::kImplicit, "IN");
    }
    // As in PostgreSQL, each comparison of BETWEEN has its own volatile calls.
    const bool repeats_calls = kind != "IN" && &item != items.data() && left->is_volatile;
    const ExpressionPointer operand = repeats_calls ? translate_node(node["lexpr"])
                                      : left->kind == SqlExpression::Kind::kParameter
                                          ? reference_parameter(left->index)
                                          : left;
    item = apply_binary_operator(kind == "IN" ? name : bound, operand, item);
  }
  return negate_if(kind == "NOT_BETWEEN",
                   reduce_operands(name == "=" ? Opcode::kOr : Opcode::kAnd, kBool, items));
}

ExpressionPointer ExpressionTranslator::translate_boolean_operator(const ParseNode& node) {
  const std::string_view kind = node.get_text("boolop");
  const std::string_view name = kind.substr(0, kind.find('_'));
  ExpressionList operands;
  for (const ParseNode& argument : node.get_list("args")) {
    operands.push_back(translate_predicate(argument, name));
  }
  return negate_if(name == "NOT",
                   reduce_operands(name == "OR" ? Opcode::kOr : Opcode::kAnd, kBool, operands));
}

ExpressionPointer ExpressionTranslator::translate_null_test(const ParseNode& node) {
  const bool is_negated = node.get_text("nulltesttype") == "IS_NOT_NULL";
  const ExpressionPointer value = translate_node(node["arg"]);
  // A record passes either test only if all of its fields do.
  ExpressionList tests;
  for (const NamedValue& field : value->type.row_type && !value->type.row_type->fields.empty()
                                     ? list_fields(value)
                                     : NamedValues{{"", value}}) {
    tests.push_back(negate_if(is_negated, make_operator(Opcode::kIsNull, kBool, {field.value})));
  }
  return reduce_operands(Opcode::kAnd, kBool, tests);
}

ExpressionPointer ExpressionTranslator::translate_boolean_test(const ParseNode& node) {
  const std::string_view test = node.get_text("booltesttype");
  const Value expected = test.ends_with("UNKNOWN") ? Value() : Value(test.ends_with("TRUE"));
  return negate_if(
      !test.starts_with("IS_NOT"),
      make_operator(Opcode::kIsDistinct, kBool,
                    {translate_predicate(node["arg"], "IS"), make_literal(expected, kBool)}));
}

ExpressionPointer ExpressionTranslator::translate_case(const ParseNode& node) {
  const ExpressionPointer subject =
      node["arg"] ? resolve_unknown(translate_node(node["arg"])) : nullptr;
  ExpressionList conditions;
  ExpressionList results;
  for (const ParseNode& branch : node.get_list("args")) {
    conditions.push_back(subject
                             ? apply_binary_operator("=", subject, translate_node(branch["expr"]))
                             : translate_predicate(branch["expr"], "CASE/WHEN"));
    results.push_back(translate_node(branch["result"]));
  }
  // As in PostgreSQL, ELSE comes first in the choice of the type.
  results.insert(results.begin(), node["defresult"] ? translate_node(node["defresult"])
                                                    : make_literal({}, kUnknown));
  const SqlType type = unify_types(results, "CASE");
  ExpressionPointer result = results.front();
  for (std::size_t index = conditions.size(); index-- > 0;) {
    result = make_operator(Opcode::kIfElse, type, {conditions[index], results[index + 1], result});
  }
  return result;
}

ExpressionPointer ExpressionTranslator::translate_variadic(const ParseNode& node) {
  const std::string_view name =
      node["op"] ? node.get_text("op").substr(std::strlen("IS_")) : "COALESCE";
  const Opcode extremum = name == "LEAST" ? Opcode::kMinimum : Opcode::kMaximum;
  ExpressionList operands = translate_list(node.get_list("args"));
  const SqlType type = unify_types(operands, name);
  if (node["op"] && (!type.is_comparable() || type.enum_type)) {
    throw_unsupported(fmt::format("{} of type {}", name, to_string(type)));
  }
  return reduce_operands(node["op"] ? extremum : Opcode::kCoalesce, type, operands);
}

ExpressionList ExpressionTranslator::translate_list(const std::vector<ParseNode>& nodes) {
  ExpressionList values;
  values.reserve(nodes.size());
  for (const ParseNode& node : nodes) {
    values.push_back(translate_node(node));
  }
  return values;
}

}  // namespace tessdb::gateway
