// The members of ExpressionTranslator that translate function calls.

#include <absl/cleanup/cleanup.h>

#include <variant>

#include "gateway/catalog/sequence_mapping.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/expression/sort_keys.h"
#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::string_view kSequenceLimitExceeded = "2200H";

struct FunctionSignature {
  [[nodiscard]] ExpressionPointer make_call(ExpressionList arguments) const {
    return std::holds_alternative<SqlFunction>(function)
               ? make_function(std::get<SqlFunction>(function), result_type, std::move(arguments))
               : make_session_call(std::get<SessionFunction>(function), result_type,
                                   std::move(arguments));
  }

  std::string_view name;
  std::variant<SessionFunction, SqlFunction> function;
  SqlTypeId result_type = kText;
  SqlTypeId argument_type = kUnknown;  // kUnknown if there is no argument.
};

constexpr FunctionSignature kSignatures[] = {
    {"CURRENT_USER", SessionFunction::kCurrentUser},
    {"SESSION_USER", SessionFunction::kCurrentUser},
    {"CURRENT_SCHEMA", SessionFunction::kCurrentSchema},
    {"CURRENT_CATALOG", SessionFunction::kCurrentDatabase},
    {"current_schema", SessionFunction::kCurrentSchema},
    {"current_database", SessionFunction::kCurrentDatabase},
    {"current_setting", SessionFunction::kCurrentSetting, kText, kText},
    {"version", SessionFunction::kVersion},
    {"lower", SqlFunction::kToLowerCase, kText, kText},
    {"upper", SqlFunction::kToUpperCase, kText, kText},
    {"to_timestamp", SqlFunction::kFromEpochSeconds, kTimestampTz, kFloat8},
    {"pg_advisory_unlock_all", SessionFunction::kUnlockAll},
    {"pg_is_in_recovery", SessionFunction::kIsInRecovery, kBool},
    {"pg_backend_pid", SessionFunction::kBackendPid, kInt4},
    {"pg_sleep", SessionFunction::kSleep, kText, kFloat8},
    {"tessdb_transaction_id", SessionFunction::kTransactionId},
    {"tessdb_outcome", SessionFunction::kOutcome, kText, kText},
    {"tessdb_last_commit_epoch", SessionFunction::kLastCommitEpoch},
    {"tessdb_durable_epoch", SessionFunction::kDurableEpoch},
    {"tessdb_protected_epoch", SessionFunction::kProtectedEpoch},
    {"tessdb_wait_until_protected", SessionFunction::kWaitUntilProtected, kText, kText},
    {"tessdb_epoch_status", SessionFunction::kEpochStatus, kText, kText},
};

constexpr std::pair<std::string_view, SqlTypeId> kCurrentTimeFunctions[] = {
    {"now", kTimestampTz},
    {"transaction_timestamp", kTimestampTz},
    {"CURRENT_TIMESTAMP", kTimestampTz},
    {"LOCALTIMESTAMP", kTimestamp},
    {"LOCALTIME", kTimeOfDay},
    {"CURRENT_DATE", kDate}};

constexpr std::pair<std::string_view, AggregateKind> kAggregates[] = {
    {"count", AggregateKind::kCount}, {"sum", AggregateKind::kSum},
    {"min", AggregateKind::kMin},     {"max", AggregateKind::kMax},
    {"avg", AggregateKind::kSum},     {"bool_and", AggregateKind::kMin},
    {"every", AggregateKind::kMin},   {"bool_or", AggregateKind::kMax}};

const std::pair<std::string_view, AggregateKind>* find_aggregate(std::string_view name) {
  const auto* entry =
      std::ranges::find(kAggregates, name, &std::pair<std::string_view, AggregateKind>::first);
  return entry == std::end(kAggregates) ? nullptr : entry;
}

// Returns true for the common functions of PostgreSQL, as opposed to a routine that does not exist.
bool is_postgres_function(std::string_view name) {
  constexpr std::string_view kPrefixes[] = {"array_",  "bit_",   "json",     "make_", "pg_",
                                            "regexp_", "stddev", "string_",  "to_",   "txid_",
                                            "uuid_",   "var_",   "CURRENT_", "LOCAL"};
  constexpr std::string_view kNames =
      " age ascii cbrt chr convert_from convert_to currval date_bin decode exp initcap isfinite "
      "justify_interval lastval ln log overlaps overlay pi quote_ident quote_literal set_config "
      "setval sha256 sqrt statement_timestamp timeofday width_bucket num_nonnulls num_nulls "
      "daterange int4range int8range numrange tsrange tstzrange ";
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); }) ||
         kNames.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

bool has_outer_value(const ExpressionPointer& value) {
  return value->is_function(SqlFunction::kArgument) ||
         std::ranges::any_of(value->operands, has_outer_value);
}

// Returns kUnknown if the aggregate does not accept `argument`.
SqlType get_aggregate_type(AggregateKind kind, SqlType argument) {
  if (kind == AggregateKind::kCount) {
    return kInt8;
  }
  if (kind == AggregateKind::kArray) {
    return {argument.id, true};
  }
  if (kind != AggregateKind::kSum) {
    if (argument == kBool || argument == kBytea || argument.id >= kUuid) {
      return kUnknown;
    }
    return argument.id == kVarchar ? kText : argument;
  }
  if (argument.is_integer()) {
    return argument == kInt8 ? kNumeric : kInt8;
  }
  return argument.get_category() == TypeCategory::kNumber ? argument.id : kUnknown;
}

SequenceMapping resolve_sequence(const ParseNode& node, SubqueryPlanner& planner) {
  const std::string name = read_sequence_name(node);
  std::optional<SequenceMapping> sequence = find_named_sequence(name, planner.get_schema());
  if (!sequence) {
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
  }
  planner.record_sequence_use(planner.get_schema().get_tables().at(sequence->table));
  return *std::move(sequence);
}

}  // namespace

void throw_undefined_function(const std::string& name, const ExpressionList& arguments,
                              std::string_view kind) {
  std::vector<std::string> types;
  for (const ExpressionPointer& argument : arguments) {
    types.push_back(to_string(argument->type));
  }
  SqlError error(sqlstate::kUndefinedFunction, "{} {}({}) does not exist", kind, name,
                 fmt::join(types, ", "));
  error.may_be_unsupported = true;
  throw std::move(error);
}

ExpressionPointer ExpressionTranslator::translate_function(const ParseNode& node) {
  const std::string name = node.get_builtin_name("funcname");
  if (node["over"]) {
    return translate_window_call(node, find_aggregate(name) != nullptr);
  }
  // An aggregate's arguments have no window function.
  const absl::Cleanup restore_windows = [this, windows = windows_] { windows_ = windows; };
  if (find_aggregate(name) != nullptr || name.ends_with("_agg") || node["agg_within_group"]) {
    windows_ = nullptr;
  }
  if (find_aggregate(name) != nullptr) {
    return translate_aggregate(node, name);
  }
  if (name == "percentile_cont" && node["agg_within_group"]) {
    return translate_percentile(node);
  }
  if (name == "array_agg" || name == "string_agg" || name == "json_agg" || name == "jsonb_agg" ||
      name == "json_object_agg" || name == "jsonb_object_agg") {
    return translate_collection(node, name);
  }
  node.allow_fields({"funcname", "args", "agg_star", "agg_distinct", "funcformat"});
  if (name == "nextval" && node.get_list("args").size() == 1) {
    return translate_next_value(node.get_list("args")[0]);
  }
  if (name == "setval" &&
      (node.get_list("args").size() == 2 || node.get_list("args").size() == 3)) {
    return translate_set_value(node.get_list("args"));
  }
  if (node["agg_star"]) {
    throw_undefined_function(name, {});
  }
  if (is_set_function(node)) {
    throw_unsupported(fmt::format("the set-returning function {} within an expression", name));
  }
  const NamedValues arguments = translate_arguments(node);
  ExpressionPointer result = call_routine(node, arguments, false);
  if (result && result->type == kChar) {
    result = make_operator(Opcode::kTrimSpaces, kChar, {result});
  } else if (!result && name == "make_interval") {
    result = make_interval(arguments);
  }
  if (!result) {
    ExpressionList values(arguments.size());
    std::ranges::transform(arguments, values.begin(), &NamedValue::value);
    if (name == "make_interval" || (!arguments.empty() && !arguments.back().name.empty())) {
      throw_undefined_function(name, values);
    }
    result = apply_function(name, std::move(values));
  }
  if (node["agg_distinct"]) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "DISTINCT specified, but {} is not an aggregate function", name);
  }
  return result;
}

ExpressionPointer ExpressionTranslator::translate_keyword_function(const ParseNode& node) {
  return apply_function(std::string(node.get_text("op").substr(std::strlen("SVFOP_"))), {});
}

ExpressionPointer ExpressionTranslator::translate_aggregate(
    const ParseNode& node, const std::string& name, std::vector<Aggregate>* nested_aggregates) {
  node.allow_fields(
      {"funcname", "args", "agg_star", "agg_distinct", "agg_filter", "over", "funcformat"});
  if (node["agg_star"] && name != "count") {
    throw_undefined_function(name, {});
  }
  std::vector<Aggregate>* aggregates = std::exchange(aggregates_, nested_aggregates);
  if (aggregates == nullptr) {
    throw SqlError(sqlstate::kGroupingError, "the aggregate function {} is not allowed here", name);
  }
  const ExpressionList arguments = node["agg_star"] ? ExpressionList{make_literal(true, kBool)}
                                                    : translate_list(node.get_list("args"));
  const ExpressionPointer filter =
      node["agg_filter"] ? translate_predicate(node["agg_filter"], "FILTER") : nullptr;
  aggregates_ = aggregates;
  if (arguments.size() != 1) {
    throw_undefined_function(name, arguments);
  }
  ExpressionPointer value = resolve_unknown(arguments[0]);
  if (filter) {
    value =
        make_operator(Opcode::kIfElse, value->type, {filter, value, make_literal({}, value->type)});
  }
  if (value->sources == 0 && has_outer_value(value) && !node["over"]) {
    throw_unsupported("an aggregate of the columns of an outer query");
  }
  const AggregateKind kind = find_aggregate(name)->second;
  if (value->type.enum_type && kind != AggregateKind::kCount) {
    throw_unsupported(name + " of an enum");
  }
  const bool is_distinct = static_cast<bool>(node["agg_distinct"]);
  if (value->type == kInterval && kind == AggregateKind::kSum && !is_distinct) {
    ExpressionList sums;
    for (const int part_index : {0, 1, 2}) {
      const ExpressionPointer part =
          make_scalar_call("$interval_part", {value, make_literal(part_index, kInt4)});
      sums.push_back(make_cast(add_aggregate(kind, false, part, name), kInt8));
    }
    const ExpressionPointer sum = make_scalar_call("$join_interval", std::move(sums));
    const ExpressionPointer length = make_scalar_call("$interval_length", {value});
    return name == "sum" ? sum
                         : apply_binary_operator(
                               "/", sum, add_aggregate(AggregateKind::kCount, false, length, name));
  }
  if (name == "avg") {
    const SqlType type = value->type.is_float() ? kFloat8 : kNumeric;
    const ExpressionPointer sum = add_aggregate(
        kind, is_distinct, value->type == kFloat4 ? relabel_type(value, kFloat8) : value, name);
    return apply_binary_operator("/", convert_type(sum, type, CastContext::kImplicit, name),
                                 add_aggregate(AggregateKind::kCount, is_distinct, value, name));
  }
  return add_aggregate(kind, is_distinct, value, name);
}

ExpressionPointer ExpressionTranslator::translate_collection(const ParseNode& node,
                                                             const std::string& name) {
  node.allow_fields({"funcname", "args", "agg_distinct", "agg_filter", "agg_order", "funcformat"});
  std::vector<Aggregate>* aggregates = std::exchange(aggregates_, nullptr);
  if (aggregates == nullptr) {
    throw SqlError(sqlstate::kGroupingError, "the aggregate function {} is not allowed here", name);
  }
  const ExpressionList arguments = translate_list(node.get_list("args"));
  const ExpressionPointer filter = node["agg_filter"]
                                       ? translate_predicate(node["agg_filter"], "FILTER")
                                       : make_literal(true, kBool);
  const bool is_object = name.ends_with("_object_agg");
  const std::vector<SqlType> text_types = {kText, kText};
  if (name == "string_agg" ? !choose_overload(name, {&text_types, 1}, arguments)
                           : arguments.size() != (is_object ? 2 : 1)) {
    throw_undefined_function(name, arguments);
  }
  if (name == "array_agg") {
    const ExpressionPointer value = resolve_unknown(arguments[0]);
    return collect_values(node, value, value, {value}, filter, *aggregates);
  }
  const auto make_text = [](std::string_view text) { return make_literal(text, kText); };
  if (name == "string_agg") {
    const ExpressionPointer text = convert_type(arguments[0], kText, CastContext::kImplicit, name);
    const ExpressionPointer separator =
        convert_type(arguments[1], kText, CastContext::kImplicit, name);
    if (!separator->is_constant()) {
      throw_unsupported("string_agg with a separator that depends on the row");
    }
    const ExpressionPointer has_text =
        make_operator(Opcode::kNot, kBool, {make_operator(Opcode::kIsNull, kBool, {text})});
    return make_scalar_call(
        "$join_array",
        {collect_values(node, text, text, {text},
                        make_operator(Opcode::kAnd, kBool, {filter, has_text}), *aggregates),
         make_operator(Opcode::kCoalesce, kText, {separator, make_text("")})});
  }
  const ExpressionPointer json = apply_function(name.starts_with("jsonb") ? "to_jsonb" : "to_json",
                                                {resolve_unknown(arguments.back())});
  ExpressionPointer element = make_operator(Opcode::kCoalesce, kText, {json, make_text("null")});
  if (is_object) {
    const ExpressionPointer key =
        arguments[0]->type.get_category() == TypeCategory::kTime
            ? apply_scalar_function(
                  "btrim",
                  {relabel_type(apply_function("to_json", {arguments[0]}), kText), make_text("\"")})
            : convert_type(pad_text(arguments[0]), kText, CastContext::kExplicit, name);
    const ExpressionPointer has_key =
        make_operator(Opcode::kNot, kBool, {make_operator(Opcode::kIsNull, kBool, {key})});
    const ExpressionPointer checked_key =
        relabel_type(make_scalar_call("$check_domain",
                                      {key, has_key, make_text(sqlstate::kInvalidParameterValue),
                                       make_text("field name must not be null")}),
                     kText);
    element = make_scalar_call(
        "$join_texts", {make_text(" : "), apply_function("to_json", {checked_key}), element});
  }
  const ExpressionPointer argument = resolve_unknown(arguments[0]);
  const bool is_ordered = !is_object && get_sort_value(argument)->type.is_comparable();
  const ExpressionPointer elements = collect_values(node, element, is_ordered ? argument : element,
                                                    arguments, filter, *aggregates);
  ExpressionPointer text =
      make_scalar_call("$join_texts", {make_text(""), make_text(is_object ? "{ " : "["),
                                       make_scalar_call("$join_array", {elements, make_text(", ")}),
                                       make_text(is_object ? " }" : "]")});
  if (name == "jsonb_object_agg") {
    text = make_function(SqlFunction::kParseText, kJsonb, {text});
  }
  return make_operator(
      Opcode::kIfElse, json->type,
      {make_operator(Opcode::kIsNull, kBool, {elements}), make_literal({}, json->type), text});
}

ExpressionPointer ExpressionTranslator::translate_percentile(const ParseNode& node) {
  node.allow_fields({"funcname", "args", "agg_order", "agg_within_group", "funcformat"});
  std::vector<Aggregate>* aggregates = std::exchange(aggregates_, nullptr);
  if (aggregates == nullptr) {
    throw SqlError(sqlstate::kGroupingError, "percentile_cont is not allowed here");
  }
  ExpressionList arguments = translate_list(node.get_list("args"));
  for (const ParseNode& item : node.get_list("agg_order")) {
    arguments.push_back(translate_node(item["node"]));
  }
  const std::vector<SqlType> types = {kFloat8, kFloat8};
  if (!choose_overload("percentile_cont", {&types, 1}, arguments)) {
    throw_unsupported("percentile_cont other than one fraction of numbers");
  }
  for (ExpressionPointer& argument : arguments) {
    argument = convert_type(argument, kFloat8, CastContext::kImplicit, "percentile_cont");
  }
  return make_scalar_call("$percentile", {collect_values(node, arguments[1], arguments[1], {},
                                                         make_literal(true, kBool), *aggregates),
                                          arguments[0]});
}

ExpressionPointer ExpressionTranslator::collect_values(
    const ParseNode& node, const ExpressionPointer& value, const ExpressionPointer& argument,
    ExpressionList inputs, const ExpressionPointer& filter, std::vector<Aggregate>& aggregates) {
  if (!value->type.is_storable()) {
    throw_unsupported("an array of " + to_string(value->type));
  }
  ExpressionList fields = {pad_text(value)};
  std::vector<SortKey> keys;
  for (const ParseNode& item : node.get_list("agg_order")) {
    keys.push_back(translate_sort_key(item, fields.size()));
    // As in PostgreSQL, a key that equals the argument or an earlier key has its value.
    const ExpressionPointer key = resolve_unknown(translate_node(item["node"]));
    const auto equal_input = std::ranges::find_if(
        inputs, [&](const ExpressionPointer& input) { return is_same_expression(*input, *key); });
    fields.push_back(get_sort_value(equal_input != inputs.end()
                                        ? relabel_type(*equal_input, key->type)
                                        : inputs.emplace_back(key)));
    if (!fields.back()->type.is_comparable()) {
      throw_unsupported("ORDER BY with a value of type " + to_string(fields.back()->type));
    }
  }
  const bool is_distinct = static_cast<bool>(node["agg_distinct"]);
  if (is_distinct) {
    keys.push_back({fields.size()});
    fields.push_back(get_sort_value(argument));
  }
  const ExpressionPointer record =
      make_operator(Opcode::kIfElse, kBytea,
                    {filter, make_function(SqlFunction::kMakeRecord, kRecord, std::move(fields)),
                     make_literal({}, kBytea)});
  if (record->sources == 0 && has_outer_value(record)) {
    throw_unsupported("an aggregate of the columns of an outer query");
  }
  aggregates_ = &aggregates;
  return relabel_type(
      make_scalar_call(
          "$sort_records",
          {add_aggregate(AggregateKind::kArray, is_distinct, record, "array_agg"),
           make_literal(Bytes{encode_to_string(keys)}, kBytea), make_literal(is_distinct, kBool)}),
      value->type.get_array_type());
}

ExpressionPointer ExpressionTranslator::translate_set_value(const std::vector<ParseNode>& nodes) {
  const SequenceMapping sequence = resolve_sequence(nodes[0], get_planner("setval"));
  const ExpressionPointer value =
      convert_type(translate_node(nodes[1]), kInt8, CastContext::kImplicit, "setval");
  const ExpressionPointer is_used =
      nodes.size() == 3 ? translate_predicate(nodes[2], "setval") : make_literal(true, kBool);
  const ExpressionPointer number =
      make_scalar_call("$sequence_counter",
                       {make_literal(Bytes{encode_to_string(sequence)}, kBytea), value, is_used});
  return make_session_call(SessionFunction::kAdvanceSequence, kInt8,
                           {make_function(SqlFunction::kMakeRecord, kRecord,
                                          {make_literal(sequence.table, kText),
                                           make_literal(sequence.column, kText), number, value})});
}

ExpressionPointer ExpressionTranslator::translate_next_value(const ParseNode& argument) {
  const auto [table, column, options] = resolve_sequence(argument, get_planner("nextval"));
  const ExpressionPointer number = make_function(
      SqlFunction::kNextValue, kInt8, {make_literal(table, kText), make_literal(column, kText)});
  const ExpressionPointer step_count =
      make_operator(Opcode::kSubtract, kInt8, {number, make_literal(1, kInt8)});
  ExpressionPointer value =
      make_operator(Opcode::kAdd, kInt8,
                    {make_operator(Opcode::kMultiply, kInt8,
                                   {step_count, make_literal(options.increment, kInt8)}),
                     make_literal(options.start, kInt8)});
  if (options.maximum == INT64_MAX) {
    return value;
  }
  const ExpressionPointer is_in_range =
      make_operator(Opcode::kLessOrEqual, kBool, {value, make_literal(options.maximum, kInt8)});
  const std::string message = fmt::format("nextval: reached maximum value of sequence \"{}\" ({})",
                                          read_sequence_name(argument), options.maximum);
  return relabel_type(
      make_scalar_call("$check_domain",
                       {value, is_in_range, make_literal(kSequenceLimitExceeded, kText),
                        make_literal(message, kText)}),
      kInt8);
}

ExpressionPointer ExpressionTranslator::add_aggregate(AggregateKind kind, bool is_distinct,
                                                      const ExpressionPointer& argument,
                                                      const std::string& name) {
  Aggregate aggregate{kind, is_distinct, argument};
  if (!aggregate.argument->type.is_storable() || (is_distinct && !argument->type.is_comparable())) {
    throw_unsupported(fmt::format("{}({})", name, to_string(aggregate.argument->type)));
  }
  const bool is_boolean = name.starts_with("bool_") || name == "every";
  const SqlType type = !is_boolean               ? get_aggregate_type(kind, argument->type)
                       : argument->type == kBool ? kBool
                                                 : kUnknown;
  if (type == kUnknown) {
    throw_undefined_function(name, {argument});
  }
  for (const Aggregate& other : *aggregates_) {
    if (other.kind == kind && other.is_distinct == aggregate.is_distinct &&
        other.result->type == type && (shares_volatile_aggregates_ || !argument->is_volatile) &&
        is_same_expression(*other.argument, *aggregate.argument)) {
      return other.result;
    }
  }
  if (aggregates_->size() == kMaxReturnedValueCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the query has more than {} aggregates",
                   aggregates_->size());
  }
  aggregate.result = make_column(kAggregateSource, scope_.allocate_entries(1), type);
  return aggregates_->emplace_back(std::move(aggregate)).result;
}

ExpressionPointer ExpressionTranslator::apply_function(const std::string& name,
                                                       ExpressionList arguments) {
  ExpressionPointer result;
  const auto* clock = std::ranges::find(kCurrentTimeFunctions, name,
                                        &std::pair<std::string_view, SqlTypeId>::first);
  const auto* signature = std::ranges::find(kSignatures, name, &FunctionSignature::name);
  if (name == "abs" && arguments.size() == 1 && arguments[0]->type == kUnknown) {
    arguments[0] = convert_type(arguments[0], kFloat8, CastContext::kImplicit, name);
  }
  if (name == "abs" || name == "length" || name == "char_length") {
    result =
        arguments.size() == 1 ? apply_unary_function(name, resolve_unknown(arguments[0])) : nullptr;
  } else if (name == "extract" || name == "date_part" || name == "timezone") {
    result = arguments.size() == 2 ? apply_time_function(name, arguments) : nullptr;
  } else if (name == "set_config" && arguments.size() == 3) {
    for (ExpressionPointer& argument : arguments) {
      argument = convert_type(argument, &argument == &arguments.back() ? kBool : kText,
                              CastContext::kImplicit, name);
    }
    result = make_session_call(SessionFunction::kSetSetting, kText,
                               {make_function(SqlFunction::kMakeRecord, kRecord, arguments)});
  } else if (clock != std::end(kCurrentTimeFunctions) && arguments.empty()) {
    result = convert_type(make_operator(Opcode::kCurrentTime, kTimestampTz, {}), clock->second,
                          CastContext::kExplicit, name);
  } else if (name == "to_timestamp" && arguments.size() == 2) {
    result = apply_scalar_function(name, arguments);
  } else if (signature == std::end(kSignatures) && (result = apply_builtin(name, arguments))) {
    return result;
  } else if (signature == std::end(kSignatures) && !is_postgres_function(name)) {
    throw_undefined_function(name, arguments);
  } else if (signature == std::end(kSignatures) ||
             arguments.size() != (signature->argument_type == kUnknown ? 0 : 1)) {
    throw_unsupported(fmt::format("the function {} with {} arguments", name, arguments.size()));
  } else if (arguments.empty()) {
    result = signature->make_call({});
  } else if (find_common_type(arguments[0]->type, signature->argument_type)) {
    result = signature->make_call(
        {convert_type(arguments[0], signature->argument_type, CastContext::kImplicit, name)});
  }
  if (!result) {
    throw_undefined_function(name, arguments);
  }
  return result;
}

ExpressionPointer ExpressionTranslator::apply_unary_function(const std::string& name,
                                                             const ExpressionPointer& value) {
  const SqlType type = value->type.strip_modifier();
  if (name == "abs" && type.get_category() == TypeCategory::kNumber) {
    // Adding 0 turns a negative zero into a positive one.
    return apply_binary_operator(
        "+", make_operator(Opcode::kMaximum, type, {value, apply_sign("-", value)}),
        make_literal("0", kUnknown));
  }
  if (name != "abs" && (type.get_category() == TypeCategory::kString || type == kBytea)) {
    return make_operator(Opcode::kLength, kInt4, {value});
  }
  return nullptr;
}

// The arguments are a field or a time zone, and a time.
ExpressionPointer ExpressionTranslator::apply_time_function(const std::string& name,
                                                            const ExpressionList& arguments) {
  const ExpressionPointer& time = arguments[1];
  if (name == "date_part") {
    const ExpressionPointer field = apply_time_function("extract", arguments);
    return field ? convert_type(field, kFloat8, CastContext::kImplicit, name) : nullptr;
  }
  if (name == "extract") {
    if (arguments[0]->kind != SqlExpression::Kind::kLiteral ||
        arguments[0]->value.get_view() != ValueView("epoch")) {
      return apply_scalar_function(
          name, {arguments[0], time->type == kDate ? make_cast(time, kTimestamp) : time});
    }
    if (time->type == kTimeOfDay) {
      return apply_time_function(
          name, {arguments[0], convert_type(time, kInterval, CastContext::kImplicit, name)});
    }
    return time->type.get_category() == TypeCategory::kTime || time->type == kInterval
               ? make_function(SqlFunction::kToEpochSeconds, kNumeric, {time})
               : nullptr;
  }
  const ExpressionPointer zone =
      convert_type(arguments[0], kText, CastContext::kImplicit, "time zone");
  if (time->type.strip_modifier() == kTimestamp) {
    return make_function(SqlFunction::kFromLocalTime, kTimestampTz, {time, zone});
  }
  return make_function(SqlFunction::kToLocalTime, kTimestamp,
                       {convert_type(time, kTimestampTz, CastContext::kImplicit, name), zone});
}

}  // namespace tessdb::gateway
