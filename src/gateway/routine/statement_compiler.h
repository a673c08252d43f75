#pragma once

#include <absl/cleanup/cleanup.h>

#include "gateway/routine/prepared_query.h"
#include "gateway/routine/program_builder.h"

namespace tessdb::gateway {

struct CompilerEnvironment {
  const SchemaCache& schema;
  RoutineCache& routines;
  FormatContext time;
  absl::FunctionRef<void()> yield;  // Lets other sessions run. `schema` may change meanwhile.
};

// What the statements of one program share while it is compiled.
struct Compilation {
  // Indexes of `writes`.
  struct WriteRange {
    [[nodiscard]] bool contains(std::size_t index) const { return index >= begin && index < end; }

    std::size_t begin = 0;
    std::size_t end = 0;
  };

  struct Write {
    const TableOperation* operation = nullptr;
    ExpressionList key;  // The primary key, or empty.
    ExpressionPointer has_written;
    ExpressionPointer is_undone = make_boolean(false);  // By an error, in a dry run.
  };

  // Returns the condition that one of the writes from `first_index` on has changed a row.
  [[nodiscard]] ExpressionPointer test_writes(std::size_t first_index) const;

  const CompilerEnvironment& environment;
  ProgramBuilder builder;
  std::vector<Write> writes{};
  WriteRange hidden_writes{};  // Of the statement that calls the current non-volatile routine.
  std::size_t call_depth = 0;
  std::size_t handler_count = 0;  // Of the open blocks with handlers, in all calls.
  // The general path may not evaluate the current expression, so it must have no effect.
  bool is_speculative = false;
  // The general path evaluates the current expression for fewer rows or in another order, so it
  // must have no value such as nextval.
  bool is_reordered = false;
  bool has_notice = false;
};

// Adds the operations of one plan. It follows the executor, with expressions in place of values,
// and with a bounded list of rows that may be present. Its members throw NotCompilable.
class StatementCompiler {
 public:
  // A null pointer among `parameters` has an unknown type or value.
  StatementCompiler(Compilation& compilation, const Plan& plan, const ExpressionList& parameters)
      : compilation_(compilation), plan_(plan), parameters_(parameters) {}

  // Returns the rows of the main query.
  SymbolicRows compile_plan(const ExpressionPointer& guard);
  // Substitutes the leaves of `value`, and compiles its calls.
  ExpressionPointer bind_value(const ExpressionPointer& value, const ExpressionList& row,
                               const ExpressionPointer& guard);
  // Makes an INSERT of one row skip a duplicate, and report it in get_duplicate_test.
  void detect_duplicates() { detects_duplicates_ = true; }
  [[nodiscard]] const ExpressionPointer& get_duplicate_test() const { return is_duplicate_; }

 private:
  // An operation whose expressions are lowered.
  struct PendingOperation {
    SymbolicRow input;
    Operation operation;
    TemplatePointer source;
    ExpressionList arguments{};
    std::optional<std::int64_t> row_limit{};
  };

  // statement_compiler.cpp
  SymbolicRows compile_query(const Query& query, const ExpressionPointer& guard);
  SymbolicRows join_source(const Query& query, const Source& source, const SymbolicRow& input);
  void filter_rows(const ExpressionList& predicates, SymbolicRows& rows);
  void compile_stages(const RowStages& stages, SymbolicRow& row);
  ExpressionPointer bind_node(const ExpressionPointer& value, const ExpressionList& row,
                              const ExpressionPointer& guard);
  ExpressionPointer bind_operands(const SqlExpression& node, const ExpressionList& row,
                                  const ExpressionPointer& guard);
  ExpressionPointer bind_advisory_lock(const SqlExpression& call, const ExpressionList& row,
                                       const ExpressionPointer& guard);
  // `guard` is narrower than that of the rest of the expression.
  ExpressionPointer bind_branch(const ExpressionPointer& value, const ExpressionList& row,
                                const ExpressionPointer& guard);
  ExpressionPointer bind_call(const SqlExpression& call, const ExpressionList& row,
                              const ExpressionPointer& guard);
  ExpressionPointer bind_membership(const SqlExpression& test, const ExpressionList& row,
                                    const ExpressionPointer& guard);
  SymbolicRows compile_call(const SqlExpression& call, const ExpressionList& row,
                            const ExpressionPointer& guard);
  SymbolicRows list_series(const SqlExpression& call, const ExpressionList& arguments,
                           const ExpressionPointer& guard);
  // Returns a row for each element of `array`, which is not bound yet.
  SymbolicRows list_array(const ExpressionPointer& array, const ExpressionList& row,
                          const ExpressionPointer& guard);
  SymbolicRows list_bound_array(const ExpressionPointer& array, const void* bound_key,
                                const ExpressionPointer& guard);

  // operation_compiler.cpp
  SymbolicRows read_table(const Query& query, const TableOperation& read, const SymbolicRow& input);
  SymbolicRows write_table(const Query& query, const SymbolicRows& inputs);
  SymbolicRows list_keys(const TableOperation& plan, const SymbolicRow& input);
  SymbolicRows list_key_values(const KeyColumn& column, const SymbolicRow& input);
  SymbolicRow bind_inserted_row(const TableOperation& write, const ExpressionList& values,
                                SymbolicRow input);
  SymbolicRows insert_unless_conflicting(const Query& query, const SymbolicRow& input);
  void check_proposed_row(const TableOperation& write, const ExpressionList& row,
                          const ExpressionPointer& guard);
  PendingOperation bind_template(const TemplatePointer& source, SymbolicRow input);
  SymbolicRows add_table_operation(const Query& query, const TableOperation& plan,
                                   PendingOperation pending);
  void exclude_written_rows(const TableOperation& plan, const ExpressionList& key,
                            const ExpressionPointer& guard);

  // output_compiler.cpp
  SymbolicRows compile_output(const OutputPlan& output, SymbolicRows rows, std::size_t row_width,
                              const ExpressionPointer& guard);
  SymbolicRow aggregate_rows(const OutputPlan& output, const SymbolicRows& rows,
                             std::size_t row_width, const ExpressionPointer& guard);
  SymbolicRow select_least_row(const OutputPlan& output, const SymbolicRows& rows);
  SymbolicRows sort_rows(const OutputPlan& output, const SymbolicRows& rows);
  void limit_rows(const ExpressionPointer& offset, const ExpressionPointer& limit,
                  const ExpressionPointer& guard, SymbolicRows& rows);

  Compilation& compilation_;
  ProgramBuilder& builder_ = compilation_.builder;
  const Plan& plan_;
  const ExpressionList& parameters_;
  // These two are set for a subquery.
  StatementCompiler* parent_ = nullptr;
  ExpressionList arguments_;
  std::vector<SymbolicRows> results_;  // Of the queries.
  // Those of the statement, but not of the current query.
  Compilation::WriteRange finished_writes_{compilation_.writes.size(), compilation_.writes.size()};
  // The calls of the current expression, by SqlExpression::call_id. The value is null after the end
  // of the branch in which the call was compiled.
  std::map<std::uint64_t, ExpressionPointer> call_values_;
  std::set<std::uint64_t> compiled_call_ids_;  // Of the calls that run once for the statement.
  std::vector<std::pair<const Query*, SymbolicRow>> written_rows_;
  bool detects_duplicates_ = false;
  ExpressionPointer is_duplicate_ = make_boolean(false);
};

// Marks what is compiled during its life as speculative, if `is_speculative`.
[[nodiscard]] inline auto begin_speculation(Compilation& compilation, bool is_speculative) {
  const bool previous =
      std::exchange(compilation.is_speculative, compilation.is_speculative || is_speculative);
  return absl::Cleanup([&compilation, previous] { compilation.is_speculative = previous; });
}

// Likewise for Compilation::is_reordered.
[[nodiscard]] inline auto begin_reordering(Compilation& compilation, bool is_reordered) {
  const bool previous =
      std::exchange(compilation.is_reordered, compilation.is_reordered || is_reordered);
  return absl::Cleanup([&compilation, previous] { compilation.is_reordered = previous; });
}

}  // namespace tessdb::gateway
