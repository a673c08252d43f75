#pragma once

// The form to which the bodies of both languages are translated. All computation is in SQL
// statements, whose parameters are the variables. The interpreter and the compiler share it.

#include "gateway/catalog/routine.h"
#include "gateway/expression/variable_names.h"

namespace tessdb::gateway {

struct PreparedQuery;
struct ProgramCache;

// The index of a variable.
using Slot = std::uint32_t;
// Identifies a block or a loop. 0 is none.
using Label = std::uint32_t;

struct RoutineVariable {
  std::string name;
  SqlType type;
  bool has_dynamic_type = false;  // Each assignment sets it, as for a `record`.
  bool is_not_null = false;
  bool is_constant = false;
};

struct AssignmentTarget {
  Slot slot = 0;
  std::string field{};  // Empty for the whole variable.
};

// A SQL statement, whose rows are assigned to `targets`.
struct RoutineQuery {
  enum class Kind : std::uint8_t {
    kCommand,     // It must return no rows, unless it is CALL.
    kPerform,     // Its rows are discarded.
    kExpression,  // It has one value, or no row.
    kFirstRow,
    kOnlyRow,  // INTO STRICT.
    kAllRows,
  };

  // Parses `sql` at its first use. Throws SqlError.
  [[nodiscard]] const ParseNode& get_node() const;

  Kind kind = Kind::kCommand;
  std::string sql;
  VariableNames::Scope scope = 0;
  std::vector<AssignmentTarget> targets{};
  bool sets_found = false;  // And the row count.
  bool is_result = false;   // The columns must match the result of the routine.
  mutable std::shared_ptr<const ParseTree> tree{};
  mutable ParseNode node{};
  mutable std::vector<std::shared_ptr<const PreparedQuery>> prepared_queries{};
};

struct RoutineStatement;
using StatementList = std::vector<RoutineStatement>;

struct ExceptionHandler {
  // `code` is a SQLSTATE.
  [[nodiscard]] bool handles_code(std::string_view code) const;

  std::vector<std::string> codes;  // One that ends with 000 is a class, and an empty one OTHERS.
  StatementList body;
};

// The columns of the query of RAISE, and the variables of a handler.
enum ErrorField : std::uint8_t {
  kErrorCode,
  kErrorMessage,
  kErrorDetail,
  kErrorHint,
  kErrorFieldCount
};

struct RoutineStatement {
  enum class Kind : std::uint8_t {
    kQuery,
    kReset,     // Makes `slot` null.
    kIf,        // Runs `body` if `slot` is true.
    kBlock,     // `slot` is the first of the ErrorField variables of its `handlers`.
    kLoop,      // Repeats `head`, and then `body` if `slot` is true.
    kForEach,   // Runs `body` for each row of `query`.
    kExit,      // Leaves the block or loop `label`.
    kContinue,  // Starts the next iteration of the loop `label`.
    kEmit,      // Returns a row with the value of `slot`, and continues.
    kRaise,
  };

  // Returns the first handler for the SQLSTATE `error_code`, or null.
  [[nodiscard]] const ExceptionHandler* find_handler(std::string_view error_code) const;

  Kind kind = Kind::kQuery;
  Slot slot = 0;
  Label label = 0;
  RoutineQuery query{};
  StatementList body{};
  StatementList head{};
  std::vector<ExceptionHandler> handlers{};
  bool sets_found = false;      // Of a loop.
  bool resets_targets = false;  // Of kForEach: without a row, they become null.
  std::string_view severity{};  // Of kRaise, such as "ERROR" or "NOTICE".
  std::string code{};           // Of kRaise, unless only its query tells it.
};

// Only its caches change. It belongs to one thread.
struct RoutineBody {
  RoutinePointer routine;
  std::vector<RoutineVariable> variables;
  VariableNames names;
  std::vector<Slot> input_slots;
  Slot found_slot = 0;
  Slot row_count_slot = 0;
  StatementList statements;
  std::vector<SqlTablePointer> tables;  // On which the types of the variables depend.
  mutable std::vector<std::shared_ptr<ProgramCache>> programs;  // One for each time zone.
};

// Errors throw SqlError. The statements of SQL in the body are not parsed yet.
std::shared_ptr<const RoutineBody> parse_routine_body(RoutinePointer routine,
                                                      const SchemaCache& schema);

}  // namespace tessdb::gateway
