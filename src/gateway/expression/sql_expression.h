#pragma once

// Typed expression trees. The gateway can evaluate all of them; the cluster can evaluate operators,
// but no functions.

#include <memory>
#include <span>
#include <vector>

#include "gateway/types/sql_type.h"
#include "tessdb/expression.h"

namespace tessdb::gateway {

// Functions whose values only the session knows.
enum class SessionFunction : std::uint8_t {
  kVersion,
  kCurrentUser,
  kCurrentDatabase,
  kCurrentSchema,
  kCurrentSetting,
  kBackendPid,
  kIsInRecovery,
  kSleep,
  kSetSetting,       // Its argument is a record of those of set_config.
  kAdvanceSequence,  // Likewise of a table, its column, the last used number and the result.
  kUnlockAll,
  kTransactionId,
  kOutcome,
  kLastCommitEpoch,
  kDurableEpoch,
  kProtectedEpoch,
  kWaitUntilProtected,
  kEpochStatus,
};

// Unless noted, a null argument yields null.
enum class SqlFunction : std::uint8_t {
  kSessionCall,  // The index of the node is a SessionFunction.
  // These depend on their arguments and on the time zone.
  kFormatText,
  kParseText,
  kPadSpaces,
  kTruncateText,  // To the number of characters in the second argument.
  kToLowerCase,
  kToUpperCase,
  kRealToNumeric,
  kToExactInteger,  // Null if no int64 equals the argument.
  kShiftLeft,
  kShiftRight,
  kBitwiseAnd,
  kBitwiseOr,
  kToLocalTime,    // The optional second argument names the time zone.
  kFromLocalTime,  // Likewise.
  kAddInterval,
  kMultiplyInterval,
  kSubtractTimes,
  kToEpochSeconds,
  kFromEpochSeconds,
  kMakeArray,  // Accepts nulls.
  kCastArray,
  kMakeRecord,  // Accepts nulls.
  kGetElement,  // Of an array or a record, by a position from 1. Null if there is none.
  kOutputText,  // Unlike a cast to text, it is what a client would receive.
  kAddIntervals,
  kScalar,        // The index of the node is that of a ScalarFunction.
  kListIntegers,  // From the first argument to the second. Throws 54000 if they are many.
  // These need the state of the evaluator.
  kIsElement,  // `value = ANY (array)`.
  kNextValue,  // The arguments name a table and its column.
  kArgument,   // In a subquery, a value of an outer query: the operand of its kCall at this index.
  kCall,       // Of the node's RowFunction. Its index is a CallMode. Accepts nulls.
};

// What a SqlFunction::kCall makes of its rows.
enum class CallMode : std::uint8_t {
  kValue,  // The first column of the only row, or null.
  kExists,
  kArray,  // The first column of all rows.
};

struct RowFunction;

// A bit for each table of a query, and for the values that its execution computes.
using SourceSet = std::uint64_t;
inline constexpr SourceSet kVariableSource = SourceSet{1} << 63;
inline constexpr SourceSet kAggregateSource = SourceSet{1} << 62;
inline constexpr std::size_t kMaxSourceCount = 62;

struct SqlExpression;
using ExpressionPointer = std::shared_ptr<const SqlExpression>;
using ExpressionList = std::vector<ExpressionPointer>;

// Immutable, so trees share their subtrees.
struct SqlExpression {
  enum class Kind : std::uint8_t { kLiteral, kParameter, kColumn, kOperator, kFunction };

  [[nodiscard]] bool is_operator(Opcode expected) const {
    return kind == Kind::kOperator && opcode == expected;
  }
  [[nodiscard]] bool is_function(SqlFunction expected) const {
    return kind == Kind::kFunction && function == expected;
  }
  // Returns true if it has the same value throughout one execution of its statement.
  [[nodiscard]] bool is_constant() const { return sources == 0 && !is_volatile; }
  // Returns true if the node itself is volatile, whatever its operands are.
  [[nodiscard]] bool has_volatile_root() const;
  // Returns true if the cluster can evaluate it for the rows of `source`.
  [[nodiscard]] bool is_pushable(SourceSet source) const;

  Kind kind = Kind::kLiteral;
  SqlType type;
  Opcode opcode = Opcode::kLiteral;
  SqlFunction function = SqlFunction::kSessionCall;
  SqlType computed_type;    // The type that a function computes in. relabel_type keeps it.
  std::uint32_t index = 0;  // Of a parameter, or of a column in the row of the query.
  Value value;              // A literal, or the name of a column.
  ExpressionList operands;
  std::shared_ptr<const RowFunction> row_function{};
  // Not 0 for a SqlFunction::kCall or a volatile root. All uses of one call have the same ID.
  std::uint64_t call_id = 0;

  SourceSet sources = 0;           // Of its columns.
  SourceSet function_sources = 0;  // Of the columns in arguments of functions.
  bool is_volatile = false;        // Each evaluation has an effect or a new value.
  bool has_call = false;           // It contains a SqlFunction::kCall.
  // It is volatile, or has a subquery that is evaluated once and contains a volatile value. So it
  // must not be evaluated before it is reached.
  bool has_effect = false;
  // A compiled program has excluded its errors, wherever it uses this node. It says nothing about
  // an equal expression, which may have another guard.
  bool is_checked = false;
  std::uint32_t node_count = 1;  // A shared subtree counts once for each use.
  std::uint32_t depth = 1;
};

// These check no types. They throw 54001 if the tree becomes too large.
ExpressionPointer make_literal(Value value, SqlType type);
ExpressionPointer make_parameter(std::uint32_t index, SqlType type);
ExpressionPointer make_column(SourceSet source, std::size_t row_index, SqlType type,
                              std::string_view name = {});
ExpressionPointer make_operator(Opcode opcode, SqlType type, ExpressionList operands);
ExpressionPointer make_function(SqlFunction function, SqlType type, ExpressionList operands);
ExpressionPointer make_session_call(SessionFunction function, SqlType type,
                                    ExpressionList operands);
// `node` has no derived fields yet, such as `sources`.
ExpressionPointer make_node(SqlExpression node);
ExpressionPointer make_call(std::shared_ptr<const RowFunction> function, CallMode mode,
                            ExpressionList arguments);
// Returns a copy of `node` with other operands.
ExpressionPointer replace_operands(const SqlExpression& node, ExpressionList operands);
// `index` counts from 0. Precondition: `record` has a RowType.
ExpressionPointer make_field(const ExpressionPointer& record, std::size_t index);
// The cluster's conversion, which checks the range and applies the modifier of `type`.
ExpressionPointer make_cast(ExpressionPointer value, SqlType type);
// For two types with the same representation.
ExpressionPointer relabel_type(const ExpressionPointer& value, SqlType type);
// Combines `operands` with an associative operator, as a balanced tree.
ExpressionPointer reduce_operands(Opcode opcode, SqlType type,
                                  std::span<const ExpressionPointer> operands);

// Appends the operands of nested applications of `opcode`, or else `expression` itself.
void flatten_operator(Opcode opcode, const ExpressionPointer& expression, ExpressionList& operands);
// Appends the column nodes, with duplicates.
void collect_columns(const ExpressionPointer& expression, ExpressionList& columns);
bool has_subquery(const ExpressionPointer& value);
// Compares the structure, and only those types on which the value of a function depends.
bool is_same_expression(const SqlExpression& left, const SqlExpression& right);

}  // namespace tessdb::gateway
