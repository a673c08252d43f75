#pragma once

// A Program is a transaction: operations that the server executes atomically and in order. It can
// be executed many times with different parameters.
//
//   const Expression imsi = parameter(0), session_id = parameter(1), requested = parameter(2);
//   const Expression grant = minimum(requested, column("balance"));
//   Program reserve;
//   const auto debit = reserve.update("subscriber", {imsi})
//                          .abort_unless(column("balance") > 0)
//                          .set("balance", column("balance") - grant)
//                          .set("reserved", column("reserved") + grant)
//                          .returning({grant});
//   reserve.insert("call_session", {imsi, session_id}).set("granted", debit.get_result(0));

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "tessdb/expression.h"

namespace tessdb {

// The numeric values of these enumerations are part of the wire format: append only.
enum class OperationKind : std::uint8_t { kRead, kInsert, kUpsert, kUpdate, kErase };
enum class KeyKind : std::uint8_t {
  kPrimary,
  kPrefix,
  kUnique,
  kScan,
  // These three belong to reads without a table.
  kValues,      // One row.
  kAssignment,  // One row. Its value is the key's only value if the guard is not true.
  kList,        // The key's values are a list and the number of values in each of its rows.
  // An index or the primary key, in any number of partitions.
  kRange,
};
enum class ConditionAction : std::uint8_t {
  kAbort,
  kSkip,
  kConflict,
  kExceedLimit,
  // The predicate is ignored. The caller, such as the SQL gateway, evaluates the checks that
  // convert between local and absolute times in its own time zone, so the cluster does not do it in
  // UTC.
  kSkipTimeZoneChecks,
  // An optimistic transaction adds these two to its buffered writes. Only a dry run accepts them,
  // and it ignores their predicates.
  kDeferUniqueChecks,  // The operation may leave a duplicate value of a unique key.
  kOmitReads,  // The read set lacks the operation's rows, unless it fails or its result is used.
  // For the build of a unique key, whose ID is the predicate: an update without assignments writes
  // no entry of another unfinished key.
  kBackfillOneKey,
};

// Selects the rows of an operation. A braced list is a whole primary key. Key values may use
// literals, parameters and the results of earlier operations. A key with a null value selects no
// row.
struct KeySelector {
  KeySelector() = default;
  KeySelector(std::initializer_list<Expression> primary_key) : values(primary_key) {}
  KeySelector(std::vector<Expression> primary_key) : values(std::move(primary_key)) {}

  KeyKind kind = KeyKind::kPrimary;
  std::string unique_key;  // For kRange, the name of the index, if any.
  std::vector<Expression> values;
};

// The rows whose primary key starts with `prefix`, in key order. It covers the partition key.
KeySelector by_prefix(std::vector<Expression> prefix);
// The rows whose values in the index `name` start with `prefix`, in the order of the index. It
// involves all partitions, unless the index and `prefix` begin with the partition key.
KeySelector by_index(std::string name, std::vector<Expression> prefix = {});
// The rows of all partitions in primary key order. Without an index on exactly the primary key, it
// may examine every row, and conflicts with every write to the table.
KeySelector by_key_range(std::vector<Expression> prefix = {});
// The row with these values in the unique key `name`.
KeySelector by_unique_key(std::string name, std::vector<Expression> values);

struct Condition {
  Expression predicate;
  ConditionAction action = ConditionAction::kAbort;  // Taken if `predicate` is false or null.
};

struct Assignment {
  std::string column;
  Expression value;
};

// OperationBuilder documents the fields.
struct Operation {
  OperationKind kind = OperationKind::kRead;
  std::string table;
  KeySelector key;
  std::vector<Condition> conditions{};
  std::vector<Assignment> assignments{};
  std::vector<Assignment> conflict_assignments{};
  std::vector<Expression> returned_values{};
  bool returns_all_columns = false;
  bool returns_version = false;
  Expression expected_version{};
  Expression expected_result{};
  Expression row_limit{};
  std::vector<Expression> start_key{};
  bool is_start_exclusive = false;
  bool is_descending = false;
  Expression guard{};
  // Makes the operation a return: if it has a row, this many of the next operations are skipped.
  std::optional<std::uint32_t> skipped_operation_count{};
  std::vector<Expression> end_key{};
  bool is_end_exclusive = false;
};

struct Program;

// Refers to one operation. The modifying methods require that its Program has not moved.
class OperationBuilder {
 public:
  OperationBuilder(Program& program, std::uint32_t index) : program_(&program), index_(index) {}

  // Skips the operation, without touching a row, unless `predicate` is true. `predicate` may use
  // parameters and earlier results.
  OperationBuilder only_if(Expression predicate);

  // Conditions are evaluated in the order of these calls: for each row of a prefix, and otherwise
  // once, even if the row is absent. If `predicate` is false or null,
  OperationBuilder abort_unless(Expression predicate);     // aborts with kConditionFailed;
  OperationBuilder skip_unless(Expression predicate);      // skips the row, like a filter;
  OperationBuilder conflict_unless(Expression predicate);  // aborts with kConflict.

  // Assigns a column outside the primary key. All values are computed from the row as it was before
  // the operation. An insert or upsert without a key assigns its primary key columns in this way.
  OperationBuilder set(std::string column_name, Expression value);
  // If an upsert has such assignments and finds a row, it applies them instead of those of `set`.
  OperationBuilder set_on_conflict(std::string column_name, Expression value);

  // Appends values to return for each row that the operation reads or writes.
  OperationBuilder returning(std::vector<Expression> values);
  // Appends columns: after an insert, upsert or update, and before an erase.
  OperationBuilder returning_columns(const std::vector<std::string>& column_names);
  // Likewise for all columns in schema order, ahead of any other returned value.
  OperationBuilder returning_all_columns();
  // Sets OperationResult::get_version: that of the row, of its absence, or of the prefix,
  // at the start of the transaction.
  OperationBuilder returning_version();

  // Optimistic validation. Aborts with kConflict unless the operation has the get_version(), or the
  // get_fingerprint(), of an earlier OperationResult.
  OperationBuilder expect_version(Expression version);
  OperationBuilder expect_result(Expression fingerprint);

  // The next six are for by_prefix, by_index and by_key_range.
  // The limit counts rows that pass the conditions; null means no limit.
  OperationBuilder limit_rows(Expression row_limit);
  OperationBuilder order_descending();
  // `key_values` continue the prefix. Rows before the start or after the end, in the operation's
  // order, are not examined. With a bound, a row whose next index column is null is not either.
  OperationBuilder start_at(std::vector<Expression> key_values);
  OperationBuilder start_after(std::vector<Expression> key_values);
  OperationBuilder end_at(std::vector<Expression> key_values);
  OperationBuilder end_before(std::vector<Expression> key_values);

  // Makes this operation's partition coordinate the transaction, instead of that of the first
  // write whose key uses a result, or else of the first write. Choose the most contended row: the
  // home's rows are never locked across the network.
  OperationBuilder set_as_home();

  // Expressions for later operations, in any partition.
  // The returned value at `value_index` of the first row; null if there is no row.
  [[nodiscard]] Expression get_result(std::uint32_t value_index) const;
  // Likewise for a column, which it adds to the operation's returning_columns if necessary.
  [[nodiscard]] Expression get_column(const std::string& column_name) const;
  // The number of rows that the operation read or wrote.
  [[nodiscard]] Expression get_row_count() const;

  // Returns the index of the operation in its program and in the ResultSet.
  [[nodiscard]] std::uint32_t get_index() const { return index_; }

 private:
  friend class LoopRow;

  [[nodiscard]] Operation& get_operation() const;
  [[nodiscard]] Expression get_row_result(std::uint32_t row_index, std::uint32_t value_index) const;
  [[nodiscard]] Expression get_row_column(std::uint32_t row_index,
                                          const std::string& column_name) const;

  Program* program_;
  std::uint32_t index_;
};

// The row of one iteration of Program::for_each_row. The methods are those of OperationBuilder.
class LoopRow {
 public:
  LoopRow(OperationBuilder source, std::uint32_t row_index)
      : source_(source), row_index_(row_index) {}

  [[nodiscard]] Expression get_result(std::uint32_t value_index) const {
    return source_.get_row_result(row_index_, value_index);
  }
  [[nodiscard]] Expression get_column(const std::string& column_name) const {
    return source_.get_row_column(row_index_, column_name);
  }
  [[nodiscard]] std::uint32_t get_row_index() const { return row_index_; }

 private:
  OperationBuilder source_;
  std::uint32_t row_index_;
};

// Returns a parameter value for Program::read_list: the values of all rows, row after row.
Value encode_list(const std::vector<Value>& values);

struct Program {
  // A read returns only what `returning` and its variants request.
  // read, update and erase do nothing if no row matches; see abort_unless(row_exists()).
  OperationBuilder read(std::string table, KeySelector key);
  OperationBuilder update(std::string table, KeySelector key);
  OperationBuilder erase(std::string table, KeySelector key);
  // Aborts with kDuplicateKey if the row exists. Columns that are not set get their defaults.
  OperationBuilder insert(std::string table, KeySelector primary_key = {});
  // Inserts the row, or updates it if it exists.
  OperationBuilder upsert(std::string table, KeySelector primary_key = {});
  // The only operation of a snapshot scan's program. It accepts conditions and returned values.
  // "TABLE.UNIQUE_KEY" scans the entries of a unique key, whose only column is "primary_key".
  OperationBuilder scan(std::string table);

  // The remaining methods touch no row. Their expressions may use parameters and earlier results.

  // Computes one row of `values`, for later operations and for the application.
  OperationBuilder evaluate(std::vector<Expression> values);
  // Has the rows of `list`, a value of encode_list, each with `values_per_row` values.
  OperationBuilder read_list(Expression list, std::uint32_t values_per_row = 1);
  // Makes `variable` stand for `value` in later operations. Inside `when` or for_each_row, it keeps
  // its previous value if the body is skipped.
  void assign(Expression& variable, Expression value);

  // Applies only_if(predicate) to each operation that `add_operations` adds.
  void when(Expression predicate, const std::function<void()>& add_operations);
  // Repeats the operations that `add_operations` adds for each row of `source`. It calls
  // `add_operations` `max_row_count` times. More rows abort the transaction with kLimitExceeded.
  void for_each_row(const OperationBuilder& source, std::uint32_t max_row_count,
                    const std::function<void(const LoopRow&)>& add_operations);

  // Skips all later operations and commits the earlier writes. `values` are those of
  // TransactionResult::get_returned_value.
  OperationBuilder return_values(std::vector<Expression> values = {});
  OperationBuilder return_if(Expression predicate, std::vector<Expression> values = {});

  std::vector<Operation> operations;
  std::optional<std::uint32_t> home_operation;
};

}  // namespace tessdb
