#pragma once

#include "gateway/catalog/sql_table.h"
#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

struct Plan;

// Computes rows from a list of arguments. Subqueries and calls of routines are such functions, in
// expressions and in FROM. Immutable.
struct RowFunction {
  enum class Kind : std::uint8_t {
    kRoutine,  // It has one column.
    kQueries,  // The rows of all `branches`. The arguments are the values of outer queries.
    kValues,   // The arguments are all rows, one after another.
    kUnnest,   // Each argument is an array with the values of one column.
    kSeries,   // generate_series: the arguments are the first and last integer, and the step.
  };

  enum class SetOperation : std::uint8_t { kUnion, kExcept, kIntersect };

  struct Branch {
    std::shared_ptr<const Plan> plan;
    ExpressionList values;  // Convert a row of `plan` to `columns`.
  };

  Kind kind = Kind::kRoutine;
  std::string name;
  std::vector<OutputColumn> columns;
  bool is_volatile = false;  // For kQueries: one of their expressions has an effect.
  RoutinePointer routine{};
  std::vector<Branch> branches{};
  RoutinePointer array_routine{};                     // As in RowTrigger.
  SetOperation set_operation = SetOperation::kUnion;  // Any other has two `branches`.
};

}  // namespace tessdb::gateway
