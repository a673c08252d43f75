#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/types/sql_type.h"
#include "program/compiled_expression.h"

namespace tessdb::gateway {

// Functions whose values come from the session or the cluster.
enum class SessionFunction : std::uint8_t {
  kNow,
  kVersion,
  kCurrentUser,
  kCurrentDatabase,
  kCurrentSchema,
  kCurrentSetting,
  kBackendPid,
  kSleep,
  kUnlockAll,
  kTransactionId,
  kOutcome,
  kLastCommitEpoch,
  kDurableEpoch,
  kEpochStatus,
};

using SlotIndex = std::uint32_t;
using SlotValues = std::vector<Value>;

// The values of a statement that do not depend on a stored row. The gateway computes them before
// each execution; in every Expression of a plan, parameter(i) is slot i. So the gateway knows all
// keys, and statements that differ only in literals send the same program to the cluster.
class SlotTable {
 public:
  using FunctionCaller = absl::FunctionRef<Value(SessionFunction, const Value& argument)>;

  SlotIndex add_parameter(std::uint32_t parameter_index);
  SlotIndex add_function(SessionFunction function, const Expression& argument);
  // `expression` may refer to earlier slots.
  SlotIndex add_expression(const Expression& expression);
  // Adds `count` consecutive slots that the executor sets, and returns the first.
  SlotIndex add_variables(std::size_t count);
  // Compiles an expression of slots for evaluate_expression, without adding a slot.
  ExpressionId compile_expression(const Expression& expression);

  [[nodiscard]] SlotValues compute_values(const std::vector<Value>& parameters,
                                          FunctionCaller call_function) const;
  [[nodiscard]] Value evaluate_expression(ExpressionId root, const SlotValues& values) const;

  // The types of $1, $2 and so on. Translation infers those that are kUnknown.
  std::vector<SqlType> parameter_types;

 private:
  struct Slot {
    std::optional<std::uint32_t> parameter_index;
    std::optional<SessionFunction> function;
    ExpressionId expression = kNoExpression;  // The value, or the argument of `function`.
  };

  SlotIndex add_slot(Slot slot);

  std::vector<Slot> slots_;
  ExpressionPool expressions_;
};

// Evaluates an expression of literals.
Value evaluate_constant(const Expression& expression);

}  // namespace tessdb::gateway
