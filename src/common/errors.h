#pragma once

// Error construction, error propagation and invariant checks.

#include <fmt/core.h>

#include <string_view>
#include <utility>

#include "common/user_text.h"
#include "tessdb/status.h"

namespace tessdb {

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return Status(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Prints the violated invariant to standard error and calls std::abort.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view detail = {});

}  // namespace tessdb

// Checks an invariant in every build type. Optional arguments are a format string and its values.
#define TESSDB_CHECK(condition, ...)                 \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::tessdb::fail_check(__FILE__, __LINE__,    \
                              #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))

#define TESSDB_RETURN_IF_ERROR(expression)                                       \
  do {                                                                           \
    if (::tessdb::Status tessdb_status = (expression); !tessdb_status.is_ok()) { \
      return tessdb_status;                                                      \
    }                                                                            \
  } while (false)

// Declares `variable` as the value of the Result `expression`, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): `variable` is a declarator.
#define TESSDB_ASSIGN_OR_RETURN(variable, expression) \
  auto variable##_or_error = (expression);            \
  if (!variable##_or_error.is_ok()) {                 \
    return variable##_or_error.get_status();          \
  }                                                   \
  auto& variable = *variable##_or_error
// NOLINTEND(bugprone-macro-parentheses)
