#pragma once

// Errors that compilation, routing and execution share. None of them contains row data.

#include "common/errors.h"
#include "tessdb/limits.h"
#include "tessdb/schema.h"

namespace tessdb {

[[gnu::cold]] inline Status make_limit_error(std::string_view quantity, std::size_t value,
                                             std::size_t limit) {
  return make_error(ErrorCode::kLimitExceeded, "{} is {}; expected at most {}", quantity, value,
                    limit);
}

[[gnu::cold]] inline Status make_total_step_error() {
  return make_error(ErrorCode::kLimitExceeded,
                    "the request takes more than {} evaluation steps in all partitions",
                    kMaxTotalStepCount);
}

[[gnu::cold]] inline Status make_total_row_error() {
  return make_error(ErrorCode::kLimitExceeded,
                    "the request reads or validates more than {} rows in all partitions",
                    kMaxTotalRowCount);
}

[[gnu::cold]] inline Status make_total_size_error() {
  return make_error(ErrorCode::kLimitExceeded, "the results of the participants exceed {} bytes",
                    kMaxResultsSize);
}

inline constexpr std::string_view kUnboundedRequestMessage =
    "the request exceeds the budget of a small request";

[[gnu::cold]] inline Status make_unbounded_request_error() {
  return {ErrorCode::kLimitExceeded, std::string(kUnboundedRequestMessage)};
}

inline constexpr std::string_view kRemoteResultsErrorPrefix = "the results of the other partitions";

[[gnu::cold]] inline Status make_remote_results_error(std::size_t max_size) {
  return make_error(ErrorCode::kLimitExceeded, "{} exceed {} bytes", kRemoteResultsErrorPrefix,
                    max_size);
}

[[gnu::cold]] inline Status make_type_error(std::string_view subject, ValueView value,
                                            ValueType expected_type) {
  return make_error(ErrorCode::kTypeMismatch, "{} has type {}; expected {}", subject,
                    to_string(value.get_type()), to_string(expected_type));
}

[[gnu::cold]] inline Status make_column_type_error(const ColumnSchema& column, ValueView value) {
  return make_type_error(fmt::format("value for column '{}'", column.name), value, column.type);
}

[[gnu::cold]] inline Status add_column_context(const Status& error, const ColumnSchema& column) {
  return make_error(error.get_code(), "column '{}': {}", column.name, error.get_message());
}

[[gnu::cold]] inline Status make_read_set_conflict() {
  return {ErrorCode::kConflict, "a row or prefix that the transaction has read was written since"};
}

[[gnu::cold]] inline Status add_operation_context(const Status& error, std::size_t operation_index,
                                                  std::string_view table_name) {
  if (table_name.empty()) {
    return make_error(error.get_code(), "operation {}: {}", operation_index, error.get_message());
  }
  return make_error(error.get_code(), "operation {} on '{}': {}", operation_index,
                    table_name.substr(0, kMaxNameSize), error.get_message());
}

}  // namespace tessdb
