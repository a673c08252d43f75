// The members of ExpressionTranslator that translate function calls.

#include "gateway/planner/expression_translator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

struct SessionFunctionInfo {
  std::string_view name;
  SessionFunction function;
  SqlTypeId result_type = kText;
  SqlTypeId argument_type = kUnknown;  // kUnknown if there is no argument.
};

constexpr SessionFunctionInfo kSessionFunctions[] = {
    {"now", SessionFunction::kNow, kTimestampTz},
    {"transaction_timestamp", SessionFunction::kNow, kTimestampTz},
    {"CURRENT_TIMESTAMP", SessionFunction::kNow, kTimestampTz},
    {"LOCALTIMESTAMP", SessionFunction::kNow, kTimestamp},
    {"CURRENT_USER", SessionFunction::kCurrentUser},
    {"SESSION_USER", SessionFunction::kCurrentUser},
    {"CURRENT_SCHEMA", SessionFunction::kCurrentSchema},
    {"CURRENT_CATALOG", SessionFunction::kCurrentDatabase},
    {"current_schema", SessionFunction::kCurrentSchema},
    {"current_database", SessionFunction::kCurrentDatabase},
    {"current_setting", SessionFunction::kCurrentSetting, kText, kText},
    {"version", SessionFunction::kVersion},
    {"pg_backend_pid", SessionFunction::kBackendPid, kInt4},
    {"pg_advisory_unlock_all", SessionFunction::kUnlockAll},
    {"pg_sleep", SessionFunction::kSleep, kText, kFloat8},
    {"tessdb_transaction_id", SessionFunction::kTransactionId},
    {"tessdb_outcome", SessionFunction::kOutcome, kText, kText},
    {"tessdb_last_commit_epoch", SessionFunction::kLastCommitEpoch},
    {"tessdb_durable_epoch", SessionFunction::kDurableEpoch},
    {"tessdb_epoch_status", SessionFunction::kEpochStatus, kText, kText},
};

constexpr std::array<std::string_view, 4> kAggregateNames = {"count", "sum", "min", "max"};

[[noreturn]] void throw_undefined_function(const std::string& name,
                                           const std::vector<TypedExpression>& arguments) {
  std::vector<std::string> types(arguments.size());
  std::transform(arguments.begin(), arguments.end(), types.begin(),
                 [](const TypedExpression& argument) { return to_string(argument.type); });
  throw SqlError(sqlstate::kUndefinedFunction, "function {}({}) does not exist", name,
                 fmt::join(types, ", "));
}

// Returns kUnknown if the aggregate does not accept `argument`.
SqlType get_aggregate_type(AggregateKind kind, SqlType argument) {
  if (kind == AggregateKind::kCount) {
    return kInt8;
  }
  if (kind != AggregateKind::kSum) {
    return argument == kBool || argument == kBytea ? kUnknown : argument;
  }
  if (argument.is_integer()) {
    return argument.id < kInt8 ? kInt8 : kNumeric;
  }
  return argument == kFloat8 ? kFloat8 : kUnknown;
}

}  // namespace

TypedExpression ExpressionTranslator::translate_function(const ParseNode& node) {
  node.allow_fields({"funcname", "args", "agg_star", "funcformat"});
  const std::string name = node.get_builtin_name("funcname");
  if (node["agg_star"] && name != "count") {
    throw_undefined_function(name, {});
  }
  const auto* aggregate = std::find(kAggregateNames.begin(), kAggregateNames.end(), name);
  if (aggregate != kAggregateNames.end()) {
    return translate_aggregate(
        node, static_cast<AggregateKind>(aggregate - kAggregateNames.begin()), name);
  }
  return apply_scalar_function(name, translate_list(node.get_list("args")));
}

TypedExpression ExpressionTranslator::translate_keyword_function(const ParseNode& node) {
  return apply_scalar_function(std::string(node.get_text("op").substr(std::strlen("SVFOP_"))), {});
}

TypedExpression ExpressionTranslator::translate_aggregate(const ParseNode& node, AggregateKind kind,
                                                          const std::string& name) {
  std::vector<Aggregate>* aggregates = std::exchange(scope_.aggregates, nullptr);
  if (aggregates == nullptr) {
    throw SqlError(sqlstate::kGroupingError, "the aggregate function {} is not allowed here", name);
  }
  const auto arguments = node["agg_star"] ? std::vector<TypedExpression>{{true, kBool}}
                                          : translate_list(node.get_list("args"));
  scope_.aggregates = aggregates;
  if (arguments.size() != 1) {
    throw_undefined_function(name, arguments);
  }
  TypedExpression argument = resolve_unknown(arguments[0]);
  const SqlType type = get_aggregate_type(kind, argument.type);
  if (type == kUnknown) {
    throw_undefined_function(name, arguments);
  }
  aggregates->push_back(
      {kind, get_server_expression(std::move(argument)), slots_->add_variables(1)});
  return {parameter(aggregates->back().result_slot), type, false};
}

TypedExpression ExpressionTranslator::apply_scalar_function(
    const std::string& name, std::vector<TypedExpression> arguments) {
  if (name == "abs" || name == "length" || name == "char_length") {
    const TypedExpression value =
        arguments.size() == 1 ? resolve_unknown(arguments[0]) : TypedExpression{false, kBool};
    if (name == "abs" && value.type.get_category() == TypeCategory::kNumber) {
      // Adding 0 turns a negative zero into a positive one.
      return apply_binary_operator(
          "+", apply_opcode(Opcode::kMaximum, value.type, {value, apply_sign("-", value)}),
          {0, kInt2});
    }
    if (name != "abs" && is_string_type(value.type.get_info().value_type)) {
      return apply_opcode(Opcode::kLength, kInt4, {value});
    }
    throw_undefined_function(name, arguments);
  }
  const auto* info = std::find_if(std::begin(kSessionFunctions), std::end(kSessionFunctions),
                                  [&](const auto& candidate) { return candidate.name == name; });
  if (info == std::end(kSessionFunctions)) {
    throw_unsupported("the function " + name);
  }
  if (arguments.size() != (info->argument_type == kUnknown ? 0 : 1)) {
    throw_undefined_function(name, arguments);
  }
  if (arguments.empty()) {
    return {call_session_function(info->function), info->result_type};
  }
  if (!arguments[0].is_constant) {
    throw_unsupported("a column or aggregate in the argument of " + name);
  }
  const TypedExpression argument = convert_type(arguments[0], info->argument_type,
                                                CastContext::kImplicit, "argument of " + name);
  return {call_session_function(info->function, argument.expression), info->result_type};
}

Expression ExpressionTranslator::call_session_function(SessionFunction function,
                                                       const Expression& argument) {
  if (slots_ == nullptr && function != SessionFunction::kNow) {
    throw_unsupported("a session function other than now() in a table definition");
  }
  return parameter(slots_ == nullptr ? 0 : slots_->add_function(function, argument));
}

}  // namespace tessdb::gateway
