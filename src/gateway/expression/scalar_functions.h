#pragma once

// The built-in functions that the gateway computes from their arguments. Errors throw SqlError.

#include "gateway/expression/expression_evaluator.h"

namespace tessdb::gateway {

struct ScalarCall {
  [[nodiscard]] std::string_view get_text(std::size_t index) const {
    return arguments[index].get_string();
  }
  [[nodiscard]] std::int64_t get_integer(std::size_t index) const {
    return arguments[index].get_int64();
  }
  [[nodiscard]] const SqlType& get_type(std::size_t index) const {
    return node.operands[index]->type;
  }

  const SqlExpression& node;
  std::span<const ValueView> arguments;
  const FormatContext& time;
  SessionContext& session;
};

struct ScalarFunction {
  std::string_view name;  // With a leading $, only the translator calls it.
  SqlType result_type;
  std::vector<SqlType> parameter_types;
  Value (*compute)(const ScalarCall&);
  bool can_fail = true;  // For some arguments that the cluster can store.
  bool accepts_nulls = false;
  bool is_volatile = false;
};

std::span<const ScalarFunction> get_scalar_functions();
inline const ScalarFunction& get_scalar_function(std::uint32_t index) {
  return get_scalar_functions()[index];
}
// These check no types. Precondition: a function has the name.
ExpressionPointer make_scalar_call(const ScalarFunction& function, ExpressionList arguments);
ExpressionPointer make_scalar_call(std::string_view name, ExpressionList arguments);

// The parts of the list, each of which has a file.
std::vector<ScalarFunction> list_array_functions();
std::vector<ScalarFunction> list_json_functions();
std::vector<ScalarFunction> list_number_formats();
std::vector<ScalarFunction> list_regex_functions();
std::vector<ScalarFunction> list_text_functions();
std::vector<ScalarFunction> list_time_functions();

}  // namespace tessdb::gateway
