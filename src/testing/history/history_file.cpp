#include "testing/history/history_file.h"

#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/errors.h"

namespace tessdb::history {

NLOHMANN_JSON_SERIALIZE_ENUM(OperationKind, {{OperationKind::kTransaction, "transaction"},
                                             {OperationKind::kSnapshot, "snapshot"},
                                             {OperationKind::kOutcomeQuery, "outcome_query"},
                                             {OperationKind::kEpochQuery, "epoch_query"},
                                             {OperationKind::kSchemaChange, "schema_change"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Completion, {{Completion::kInvalid, "invalid"},
                                          {Completion::kUnknown, "unknown"},
                                          {Completion::kSucceeded, "succeeded"},
                                          {Completion::kRejected, "rejected"},
                                          {Completion::kFailed, "failed"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Answer, {{Answer::kNone, "none"},
                                      {Answer::kCommitted, "committed"},
                                      {Answer::kAborted, "aborted"},
                                      {Answer::kExpired, "expired"},
                                      {Answer::kDurable, "durable"},
                                      {Answer::kPending, "pending"},
                                      {Answer::kLost, "lost"},
                                      {Answer::kUnknown, "unknown"}})

namespace {

using Json = nlohmann::ordered_json;

template <typename T>
Json format_value(const T& value) {
  if constexpr (std::is_same_v<T, Epoch> || std::is_same_v<T, TransactionId>) {
    return to_string(value);
  } else if constexpr (std::is_same_v<T, Read>) {
    return {value.key, kFieldNames[value.field], value.minimum, value.maximum};
  } else if constexpr (std::is_same_v<T, Write>) {
    return {value.key, kFieldNames[value.field], value.value};
  } else {
    return value;
  }
}

template <typename T>
Json format_value(const std::vector<T>& elements) {
  Json json = Json::array();
  for (const T& element : elements) {
    json.push_back(format_value(element));
  }
  return json;
}

template <typename T>
T get_value_or_throw(const Result<T>& result) {
  if (!result.is_ok()) {
    throw std::invalid_argument(result.get_status().get_message());
  }
  return *result;
}

Field parse_field(const std::string& name) {
  const auto* position = std::find(kFieldNames.begin(), kFieldNames.end(), name);
  if (position == kFieldNames.end()) {
    throw std::invalid_argument("unknown field " + name);
  }
  return static_cast<Field>(position - kFieldNames.begin());
}

template <typename T>
void parse_value(const Json& json, T& value) {
  if constexpr (std::is_same_v<T, Epoch>) {
    value = get_value_or_throw(parse_epoch(json.get<std::string>()));
  } else if constexpr (std::is_same_v<T, TransactionId>) {
    value = get_value_or_throw(parse_transaction_id(json.get<std::string>()));
  } else if constexpr (std::is_same_v<T, Read>) {
    value = {json.at(0), parse_field(json.at(1)), json.at(2), json.at(3)};
  } else if constexpr (std::is_same_v<T, Write>) {
    value = {json.at(0), parse_field(json.at(1)), json.at(2)};
  } else {
    json.get_to(value);
  }
}

template <typename T>
void parse_value(const Json& json, std::vector<T>& elements) {
  for (const Json& element : json) {
    parse_value(element, elements.emplace_back());
  }
}

template <typename Visitor>
void visit_members(Visitor visit) {
  visit("id", &Operation::id);
  visit("kind", &Operation::kind);
  visit("name", &Operation::name);
  visit("start_time", &Operation::start_time);
  visit("end_time", &Operation::end_time);
  visit("completion", &Operation::completion);
  visit("error", &Operation::error);
  visit("reads", &Operation::reads);
  visit("writes", &Operation::writes);
  visit("absent_alias", &Operation::absent_alias);
  visit("duplicate_alias", &Operation::duplicate_alias);
  visit("transaction_id", &Operation::transaction_id);
  visit("epoch", &Operation::epoch);
  visit("is_durable", &Operation::is_durable);
  visit("target", &Operation::target);
  visit("answer", &Operation::answer);
  visit("result_epoch", &Operation::result_epoch);
  visit("result_reads", &Operation::result_reads);
}

// The parser reads an oversized integer as a double, whose conversion to an integer is undefined.
bool reject_floating_point(int /*depth*/, Json::parse_event_t /*event*/, const Json& value) {
  if (value.is_number_float()) {
    throw std::invalid_argument("a number is " + value.dump() + "; expected a 64-bit integer");
  }
  return true;
}

Operation parse_operation(const std::string& line) {
  const Json json = Json::parse(line, reject_floating_point);
  Operation operation{.id = json.at("id")};
  visit_members([&](const char* name, auto member) {
    if (const auto value = json.find(name); value != json.end()) {
      parse_value(*value, operation.*member);
    }
  });
  return operation;
}

}  // namespace

std::string to_string(const Operation& operation) {
  const Operation defaults;
  Json json = {{"id", operation.id}};
  visit_members([&](const char* name, auto member) {
    if (operation.*member != defaults.*member) {
      json[name] = format_value(operation.*member);
    }
  });
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<std::vector<Operation>> read_operations(std::istream& input) {
  std::map<OperationId, Operation> operation_by_id;
  std::string line;
  for (std::size_t line_number = 1; std::getline(input, line) && !input.eof(); ++line_number) {
    try {
      Operation operation = parse_operation(line);
      const OperationId id = operation.id;
      operation_by_id[id] = std::move(operation);
    } catch (const std::exception& error) {
      return make_error(ErrorCode::kCorruption, "line {}: {}", line_number, error.what());
    }
  }
  std::vector<Operation> operations;
  operations.reserve(operation_by_id.size());
  for (auto& [id, operation] : operation_by_id) {
    operations.push_back(std::move(operation));
  }
  return operations;
}

}  // namespace tessdb::history
