#include "tessdb/status.h"

#include <fmt/core.h>

#include <array>

namespace tessdb {

std::string_view to_string(ErrorCode code) {
  static constexpr std::array kNames = {"ok",
                                        "invalid_argument",
                                        "unknown_table",
                                        "unknown_column",
                                        "type_mismatch",
                                        "limit_exceeded",
                                        "not_found",
                                        "already_exists",
                                        "failed_precondition",
                                        "unauthenticated",
                                        "permission_denied",
                                        "condition_failed",
                                        "duplicate_key",
                                        "null_violation",
                                        "check_violation",
                                        "overflow",
                                        "division_by_zero",
                                        "out_of_memory",
                                        "conflict",
                                        "aborted",
                                        "schema_changed",
                                        "overloaded",
                                        "unavailable",
                                        "deadline_exceeded",
                                        "outcome_unknown",
                                        "expired",
                                        "results_discarded",
                                        "corruption",
                                        "io_error",
                                        "cancelled"};
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown_error";
}

std::string to_string(const Status& status) {
  return status.is_ok() ? "ok"
                        : fmt::format("{}: {}", to_string(status.get_code()), status.get_message());
}

}  // namespace tessdb
