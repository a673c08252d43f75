// The members of ExpressionTranslator that translate function calls.

#include <variant>

#include "gateway/expression/expression_translator.h"
#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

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
    {"pg_backend_pid", SessionFunction::kBackendPid, kInt4},
    {"pg_sleep", SessionFunction::kSleep, kText, kFloat8},
    {"tessdb_transaction_id", SessionFunction::kTransactionId},
    {"tessdb_outcome", SessionFunction::kOutcome, kText, kText},
    {"tessdb_last_commit_epoch", SessionFunction::kLastCommitEpoch},
    {"tessdb_durable_epoch", SessionFunction::kDurableEpoch},
    {"tessdb_epoch_status", SessionFunction::kEpochStatus, kText, kText},
};

constexpr std::pair<std::string_view, SqlTypeId> kCurrentTimeFunctions[] = {
    {"now", kTimestampTz},
    {"transaction_timestamp", kTimestampTz},
    {"CURRENT_TIMESTAMP", kTimestampTz},
    {"LOCALTIMESTAMP", kTimestamp},
    {"CURRENT_DATE", kDate}};

// In the order of AggregateKind.
constexpr std::array<std::string_view, 4> kAggregateNames = {"count", "sum", "min", "max"};

[[noreturn]] void throw_undefined_function(const std::string& name,
                                           const ExpressionList& arguments) {
  std::vector<std::string> types;
  for (const ExpressionPointer& argument : arguments) {
    types.push_back(to_string(argument->type));
  }
  throw SqlError(sqlstate::kUndefinedFunction, "function {}({}) does not exist", name,
                 fmt::join(types, ", "));
}

// Returns kUnknown if the aggregate does not accept `argument`.
SqlType get_aggregate_type(AggregateKind kind, SqlType argument) {
  if (kind == AggregateKind::kCount) {
    return kInt8;
  }
  if (kind != AggregateKind::kSum) {
    if (argument == kBool || argument == kBytea) {
      return kUnknown;
    }
    return argument.id == kVarchar ? kText : argument;
  }
  if (argument.is_integer()) {
    return argument == kInt8 ? kNumeric : kInt8;
  }
  return argument.get_category() == TypeCategory::kNumber ? argument.id : kUnknown;
}

}  // namespace

ExpressionPointer ExpressionTranslator::translate_function(const ParseNode& node) {
  node.allow_fields({"funcname", "args", "agg_star", "agg_distinct", "funcformat"});
  const std::string name = node.get_builtin_name("funcname");
  if (node["agg_star"] && name != "count") {
    throw_undefined_function(name, {});
  }
  if (const auto* aggregate = std::ranges::find(kAggregateNames, name);
      aggregate != kAggregateNames.end()) {
    return translate_aggregate(
        node, static_cast<AggregateKind>(aggregate - kAggregateNames.begin()), name);
  }
  ExpressionPointer result = apply_function(name, translate_list(node.get_list("args")));
  if (node["agg_distinct"]) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "DISTINCT specified, but {} is not an aggregate function", name);
  }
  return result;
}

ExpressionPointer ExpressionTranslator::translate_keyword_function(const ParseNode& node) {
  return apply_function(std::string(node.get_text("op").substr(std::strlen("SVFOP_"))), {});
}

ExpressionPointer ExpressionTranslator::translate_aggregate(const ParseNode& node,
                                                            AggregateKind kind,
                                                            const std::string& name) {
  std::vector<Aggregate>* aggregates = std::exchange(aggregates_, nullptr);
  if (aggregates == nullptr) {
    throw SqlError(sqlstate::kGroupingError, "the aggregate function {} is not allowed here", name);
  }
  const ExpressionList arguments = node["agg_star"] ? ExpressionList{make_literal(true, kBool)}
                                                    : translate_list(node.get_list("args"));
  aggregates_ = aggregates;
  if (arguments.size() != 1) {
    throw_undefined_function(name, arguments);
  }
  Aggregate aggregate{kind, static_cast<bool>(node["agg_distinct"]), resolve_unknown(arguments[0])};
  if (!aggregate.argument->type.is_storable()) {
    throw_unsupported(fmt::format("{}({})", name, to_string(aggregate.argument->type)));
  }
  const SqlType type = get_aggregate_type(kind, aggregate.argument->type);
  if (type == kUnknown) {
    throw_undefined_function(name, arguments);
  }
  for (const Aggregate& other : *aggregates) {
    if (other.kind == kind && other.is_distinct == aggregate.is_distinct &&
        other.result->type == type && is_same_expression(*other.argument, *aggregate.argument)) {
      return other.result;
    }
  }
  if (aggregates->size() == kMaxReturnedValueCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the query has more than {} aggregates",
                   aggregates->size());
  }
  aggregate.result = make_column(kAggregateSource, scope_.allocate_entries(1), type);
  return aggregates->emplace_back(std::move(aggregate)).result;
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
  } else if (name == "extract" || name == "timezone") {
    result = arguments.size() == 2 ? apply_time_function(name, arguments) : nullptr;
  } else if (clock != std::end(kCurrentTimeFunctions) && arguments.empty()) {
    result = convert_type(make_operator(Opcode::kCurrentTime, kTimestampTz, {}), clock->second,
                          CastContext::kExplicit, name);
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
  if (name == "extract") {
    if (arguments[0]->kind != SqlExpression::Kind::kLiteral ||
        arguments[0]->value.get_view() != ValueView("epoch")) {
      throw_unsupported("EXTRACT of a field other than epoch");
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
