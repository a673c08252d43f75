// The members of ExpressionTranslator that translate subqueries and the calls of routines.

#include "gateway/catalog/routine.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/row_function.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::size_t kDefaultArgument = SIZE_MAX;

// Returns the index of the argument for each parameter of `routine`, or kDefaultArgument. Returns
// std::nullopt if their numbers or names do not fit.
std::optional<std::vector<std::size_t>> match_arguments(const Routine& routine,
                                                        const NamedValues& arguments) {
  std::vector<std::size_t> indexes;
  std::size_t matched_count = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.is_input && !routine.is_procedure) {
      indexes.push_back(kDefaultArgument);
      continue;
    }
    const auto argument = matched_count < arguments.size() && arguments[matched_count].name.empty()
                              ? arguments.begin() + static_cast<std::ptrdiff_t>(matched_count)
                          : parameter.name.empty()
                              ? arguments.end()
                              : std::ranges::find(arguments, parameter.name, &NamedValue::name);
    if (argument == arguments.end() && !parameter.default_value) {
      return std::nullopt;
    }
    indexes.push_back(argument == arguments.end() ? kDefaultArgument
                                                  : argument - arguments.begin());
    matched_count += argument == arguments.end() ? 0 : 1;
  }
  return matched_count == arguments.size() ? std::optional(indexes) : std::nullopt;
}

ExpressionList list_argument_values(const NamedValues& arguments) {
  ExpressionList values(arguments.size());
  std::ranges::transform(arguments, values.begin(), &NamedValue::value);
  return values;
}

// A function that returns the parts of a JSON value is `unnest` of these scalar functions.
struct JsonSetFunction {
  std::string_view name;
  std::string_view key_function;  // Empty if it has one column.
  std::string_view value_function;
};

constexpr JsonSetFunction kJsonSetFunctions[] = {
    {"jsonb_array_elements", "", "$json_elements"},
    {"jsonb_array_elements_text", "", "$json_element_texts"},
    {"jsonb_each", "$json_keys", "$json_members"},
    {"jsonb_each_text", "$json_keys", "$json_member_texts"}};

bool is_builtin_set_function(std::string_view name) {
  return name == "unnest" || name == "generate_series" ||
         std::ranges::count(kJsonSetFunctions, name, &JsonSetFunction::name) > 0;
}

}  // namespace

SubqueryPlanner& ExpressionTranslator::get_planner(std::string_view construct) const {
  if (planner_ == nullptr) {
    throw_unsupported(fmt::format("{} in a table definition", construct));
  }
  return *planner_;
}

ExpressionPointer ExpressionTranslator::translate_subquery(const ParseNode& node) {
  const std::string_view kind = node.get_text("subLinkType");
  const std::string name = node["operName"] ? node.get_builtin_name("operName") : "=";
  const bool is_membership =
      (kind == "ANY_SUBLINK" && name == "=") || (kind == "ALL_SUBLINK" && name == "<>");
  if (node["testexpr"] && (!is_membership || node["testexpr"].get_type() == "RowExpr")) {
    throw_unsupported(is_membership
                          ? "a row as the operand of IN (SELECT ...)"
                          : fmt::format("{} {} with a subquery", name, kind.substr(0, 3)));
  }
  const ExpressionPointer operand = is_membership ? translate_node(node["testexpr"]) : nullptr;
  const CallMode mode = kind == "EXISTS_SUBLINK" ? CallMode::kExists
                        : kind == "EXPR_SUBLINK" ? CallMode::kValue
                                                 : CallMode::kArray;
  if (default_depth_ > 0) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot use subquery in DEFAULT expression");
  }
  ExpressionPointer call = get_planner("a subquery").plan_subquery(node["subselect"], scope_, mode);
  const std::vector<OutputColumn>& columns = call->row_function->columns;
  if (mode != CallMode::kExists && columns.size() != 1) {
    throw SqlError(sqlstate::kSyntaxError, "subquery must return only one column");
  }
  if (mode == CallMode::kArray && !columns[0].type.is_storable()) {
    throw_unsupported("an array of " + to_string(columns[0].type));
  }
  if (!is_membership) {
    return call->type == kChar ? make_operator(Opcode::kTrimSpaces, kChar, {std::move(call)})
                               : call;
  }
  if (call->type.id == kChar) {
    call = make_function(SqlFunction::kCastArray, call->type, {call});
  }
  ExpressionPointer result = test_membership(operand, std::move(call));
  return name == "=" ? result : make_operator(Opcode::kNot, kBool, {std::move(result)});
}

std::vector<RoutinePointer> ExpressionTranslator::find_routines(const ParseNode& node) const {
  const std::vector<std::string> names = node.get_names("funcname");
  return planner_ == nullptr || (names.size() > 1 && names[0] == "pg_catalog")
             ? std::vector<RoutinePointer>()
             : planner_->get_schema().find_routines(get_unqualified_name(names));
}

NamedValues ExpressionTranslator::translate_arguments(const ParseNode& node,
                                                      bool is_procedure_call) {
  NamedValues arguments;
  for (const ParseNode& item : node.get_list("args")) {
    const std::string name(item.get_type() == "NamedArgExpr" ? item.get_text("name") : "");
    if (name.empty() ? !arguments.empty() && !arguments.back().name.empty()
                     : std::ranges::count(arguments, name, &NamedValue::name) > 0) {
      throw SqlError(sqlstate::kSyntaxError, "an argument after a named one must have a new name");
    }
    ExpressionPointer value = translate_node(name.empty() ? item : item["arg"]);
    // JDBC passes a parameter of type void for each result. Only a procedure has an argument for
    // it.
    if (value->kind != SqlExpression::Kind::kParameter || value->type != kVoid) {
      arguments.push_back({name, std::move(value)});
    } else if (is_procedure_call) {
      arguments.push_back({name, make_literal({}, kUnknown)});
    }
  }
  return arguments;
}

ExpressionPointer ExpressionTranslator::call_routine(const ParseNode& node,
                                                     const NamedValues& arguments,
                                                     bool is_procedure_call,
                                                     std::vector<std::size_t>* output_indexes) {
  std::vector<std::pair<RoutinePointer, std::vector<std::size_t>>> matches;
  std::vector<std::vector<SqlType>> argument_types;
  const std::vector<RoutinePointer> candidates = find_routines(node);
  for (const RoutinePointer& routine : candidates) {
    if (routine->is_trigger && (arguments.empty() || candidates.size() == 1)) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "trigger functions can only be called as triggers");
    }
    // The parameters of a trigger function are not those of its signature.
    if (const auto indexes =
            routine->is_trigger ? std::nullopt : match_arguments(*routine, arguments)) {
      matches.emplace_back(routine, *indexes);
      std::vector<SqlType>& types = argument_types.emplace_back(arguments.size());
      for (std::size_t index = 0; index < indexes->size(); ++index) {
        if ((*indexes)[index] != kDefaultArgument) {
          types[(*indexes)[index]] = routine->parameters[index].type.strip_modifier();
        }
      }
    }
  }
  if (matches.empty()) {
    return nullptr;
  }
  // As in PostgreSQL, the built-in functions compete, and hide a routine with the same types.
  if (node.get_names("funcname").size() == 1 &&
      (arguments.empty() || arguments.back().name.empty())) {
    for (std::vector<SqlType>& types : list_builtin_signatures(candidates[0]->name)) {
      const auto hidden = std::ranges::find(argument_types, types);
      if (hidden != argument_types.end()) {
        matches[hidden - argument_types.begin()].first = nullptr;
      } else {
        matches.emplace_back();
        argument_types.push_back(std::move(types));
      }
    }
  }
  const std::optional<std::size_t> best =
      choose_overload(candidates[0]->name, argument_types, list_argument_values(arguments));
  if (!best || !matches[*best].first) {
    return nullptr;
  }
  const auto& [routine, indexes] = matches[*best];
  if (routine->is_procedure != is_procedure_call) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is {}a procedure", routine->name,
                   is_procedure_call ? "not " : "");
  }
  ExpressionList values;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    const RoutineParameter& parameter = routine->parameters[index];
    if (parameter.is_output && output_indexes != nullptr) {
      output_indexes->push_back(indexes[index]);
    }
    if (indexes[index] != kDefaultArgument) {
      values.push_back(convert_type(arguments[indexes[index]].value,
                                    parameter.type.strip_modifier(), CastContext::kImplicit,
                                    parameter.name));
    } else if (parameter.is_input) {
      values.push_back(translate_default_value(parameter));
    } else {
      continue;
    }
    if (parameter.type.domain && parameter.is_input) {
      values.back() = apply_domain(values.back(), *parameter.type.domain->definition);
    }
    parameter.is_input ? void(values.back() = restore_padding(values.back())) : values.pop_back();
  }
  std::ranges::copy(routine->tables, std::back_inserter(planner_->get_dependencies()));
  planner_->record_routine_call();
  if (context_.definition != nullptr) {
    context_.record_object_use(routine->get_object_name());
  }
  const RowFunction function{RowFunction::Kind::kRoutine,
                             routine->name,
                             {{routine->name, routine->result_type}},
                             routine->is_volatile,
                             routine};
  return make_call(std::make_shared<const RowFunction>(function), CallMode::kValue,
                   std::move(values));
}

ExpressionPointer ExpressionTranslator::translate_default_value(const RoutineParameter& parameter,
                                                                DefinitionRecord* record) {
  constexpr int kMaxDefaultDepth = 2;
  if (default_depth_ == kMaxDefaultDepth) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "default values of parameters are nested more than {} deep", kMaxDefaultDepth);
  }
  const VariableNames no_variables;
  TranslationContext context{context_.time, context_.assumes_utc, {}, &no_variables};
  context.definition = record;
  NameScope scope;
  ExpressionTranslator translator(context, scope, planner_);
  translator.default_depth_ = default_depth_ + 1;
  ExpressionPointer value = translator.translate_node(parameter.default_value);
  value = translator.convert_type(std::move(value), parameter.type, CastContext::kAssignment,
                                  "argument of DEFAULT");
  context_.has_current_time_literal |= context.has_current_time_literal;
  return value;
}

ExpressionPointer ExpressionTranslator::call_set_function(const std::string& name,
                                                          ExpressionList arguments) {
  RowFunction function{RowFunction::Kind::kUnnest, name};
  if (const auto* json = std::ranges::find(kJsonSetFunctions, name, &JsonSetFunction::name);
      json != std::end(kJsonSetFunctions)) {
    if (arguments.size() != 1) {
      throw_undefined_function(name, arguments);
    }
    const ExpressionPointer source =
        convert_type(std::exchange(arguments, {})[0], kJsonb, CastContext::kImplicit, name);
    for (const auto& [column, scalar_name] :
         {std::pair("key", json->key_function), std::pair("value", json->value_function)}) {
      if (!scalar_name.empty()) {
        arguments.push_back(make_scalar_call(scalar_name, {source}));
        function.columns.push_back({column, arguments.back()->type.id});
      }
    }
  } else if (name == "generate_series" && arguments.size() == 3 &&
             (arguments[0]->type.get_category() == TypeCategory::kTime ||
              arguments[1]->type.get_category() == TypeCategory::kTime)) {
    const SqlType type = unify_types(std::span(arguments).first(2), name).id == kTimestamp
                             ? kTimestamp
                             : kTimestampTz;
    for (ExpressionPointer& argument : arguments) {
      argument = convert_type(argument, &argument == &arguments.back() ? kInterval : type,
                              CastContext::kImplicit, name);
    }
    arguments = {relabel_type(make_scalar_call("$list_times", arguments), {type.id, true})};
    function.columns.push_back({name, type});
  } else if (name == "unnest") {
    for (ExpressionPointer& array : arguments) {
      if (!array->type.is_array) {
        throw_undefined_function(name, arguments);
      }
      array = restore_padding(array);
      function.columns.push_back({name, array->type.get_element_type()});
    }
  } else if (arguments.size() == 2 || arguments.size() == 3) {
    function.kind = RowFunction::Kind::kSeries;
    arguments.resize(3, make_literal(1, kInt4));
    const SqlType type = unify_types(arguments, name);
    if (!type.is_integer()) {
      throw_unsupported("generate_series of type " + to_string(type));
    }
    function.columns.push_back({name, type});
  }
  if (function.columns.empty()) {
    throw_undefined_function(name, arguments);
  }
  return make_call(std::make_shared<const RowFunction>(std::move(function)), CallMode::kValue,
                   std::move(arguments));
}

ExpressionPointer ExpressionTranslator::translate_row_function(const ParseNode& node) {
  const std::string name = node.get_builtin_name("funcname");
  if (find_routines(node).empty() && !is_builtin_set_function(name)) {
    return nullptr;
  }
  node.allow_fields({"funcname", "args", "funcformat"});
  const NamedValues arguments = translate_arguments(node);
  if (ExpressionPointer call = call_routine(node, arguments, false)) {
    return call;
  }
  if (is_builtin_set_function(name)) {
    return call_set_function(name, list_argument_values(arguments));
  }
  if (list_builtin_signatures(name).empty()) {
    throw_undefined_function(name, list_argument_values(arguments));
  }
  return nullptr;
}

ExpressionPointer ExpressionTranslator::translate_procedure_call(const ParseNode& node,
                                                                 std::vector<ParseNode>& outputs) {
  node.allow_fields({"funcname", "args", "funcformat"});
  const NamedValues arguments = translate_arguments(node, true);
  std::vector<std::size_t> output_indexes;
  ExpressionPointer call = call_routine(node, arguments, true, &output_indexes);
  if (!call) {
    throw_undefined_function(node.get_builtin_name("funcname"), list_argument_values(arguments),
                             "procedure");
  }
  for (const std::size_t index : output_indexes) {
    const ParseNode item = index == kDefaultArgument ? ParseNode() : node.get_list("args")[index];
    outputs.push_back(item.get_type() == "NamedArgExpr" ? item["arg"] : item);
  }
  return call;
}

bool ExpressionTranslator::is_set_function(const ParseNode& node) const {
  return node.get_type() == "FuncCall" &&
         (is_builtin_set_function(node.get_builtin_name("funcname")) ||
          std::ranges::any_of(find_routines(node), &Routine::returns_set));
}

}  // namespace tessdb::gateway
