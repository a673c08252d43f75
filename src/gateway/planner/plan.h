#pragma once

#include "gateway/expression/expression_translator.h"
#include "gateway/expression/sort_keys.h"
#include "gateway/planner/table_operation.h"
#include "protocol/access.h"

namespace tessdb::gateway {

struct ProgramCache;

// What the gateway does with the rows of a query.
struct OutputPlan {
  // Returns true if an output row can depend on several input rows.
  [[nodiscard]] bool combines_rows() const { return is_grouped || !windows.empty(); }

  std::vector<OutputColumn> columns;
  ExpressionList values;  // Those of `columns`, and then other sort keys and locked keys.
  bool is_grouped = false;
  // These compute each volatile key once: before grouping, before the windows and before `values`.
  RowStages group_stages;
  RowStages window_stages;
  RowStages sort_stages;
  ExpressionList group_keys;
  std::vector<Aggregate> aggregates;
  ExpressionList group_filter;  // HAVING.
  std::vector<WindowCall> windows;
  // Conditions of an outer query, which tests them again. They keep `values` from having effects
  // for rows that it discards.
  ExpressionList outer_filter;
  bool is_distinct = false;
  std::vector<std::size_t> distinct_keys;  // The indexes of the values of DISTINCT ON.
  std::vector<SortKey> sort_keys;
  // The indexes of the values that are computed after the sort, for the rows that are needed.
  std::vector<std::size_t> postponed_values;
  bool postpones_last_source = false;  // Likewise for a set-returning function of the select list.
  bool is_presorted = false;           // The only source has the order of `sort_keys`.
  ExpressionPointer limit;             // Null if absent, like `offset`.
  ExpressionPointer offset;
};

// What FOR UPDATE does with a row that another session has locked. The strongest one is the last.
enum class LockWait : std::uint8_t { kBlock, kSkip, kFail };

// An item of a FROM clause. It is joined to each row of the earlier ones.
struct Source {
  [[nodiscard]] bool is_volatile_lateral_call() const { return is_lateral && call->has_effect; }

  std::string alias;
  std::optional<TableOperation> read;
  ExpressionPointer call{};  // A SqlFunction::kCall, in place of `read`.
  bool is_lateral = false;   // `call` runs for each input row instead of once.
  // Without both, the source is the result of an earlier query, of the plan that is this many
  // subqueries further out.
  std::size_t query_depth = 0;
  std::size_t query_index = 0;
  std::size_t offset = 0;      // Of the first column, unless the source is a table.
  bool is_outer = false;       // A row without a match is kept.
  ExpressionList join_filter;  // Decides what matches.
  ExpressionList filter;       // Applies to the joined rows.
  // The table has no key for the join, so `read` runs once. Its rows are found by their values of
  // `hash_keys`, which must equal those of `probe_keys` for the input row.
  bool is_hashed = false;
  ExpressionList hash_keys{};
  ExpressionList probe_keys{};
  // For LockWait::kSkip: reads a row of `read` again, and all conditions that it must satisfy.
  std::optional<TableOperation> read_by_key{};
  ExpressionList conjuncts{};
};

// A table of FOR UPDATE. OutputPlan::values has its primary key from `value_index` on.
struct LockedTable {
  SqlTablePointer table;
  std::size_t value_index = 0;
};

struct TriggerCall {
  ExpressionPointer call;
  // Null for a foreign key, which needs only one call for equal arguments.
  ExpressionPointer condition{};
};

// A SELECT, INSERT, UPDATE or DELETE. Starting from one empty row, it joins `sources`, runs `write`
// for each row, and passes the rows to `output`.
struct Query {
  StatementKind kind = StatementKind::kSelect;
  std::string name;  // Of a WITH query.
  std::size_t row_width = 0;
  ExpressionList filter;  // Of a query without sources.
  std::vector<Source> sources;
  bool locks_rows = false;  // FOR UPDATE.
  LockWait lock_wait = LockWait::kBlock;
  std::vector<LockedTable> locked_tables;
  // For LockWait::kSkip or a volatile LIMIT or OFFSET: the entry of the row that limits the rows of
  // each key of the source.
  std::optional<std::size_t> row_limit_index;
  std::optional<TableOperation> write;
  std::vector<ExpressionList> inserted_rows;  // All columns of each row.
  std::size_t copied_offset = 0;              // For COPY FROM: the entry of the first field.
  bool has_effect = false;                    // One of its expressions has.
  bool has_several_effects = false;
  // A volatile function could tell the difference if several rows were computed before their
  // writes.
  bool writes_each_row = false;
  // With `writes_each_row`: a subquery reads the written table, and must not see the rows.
  bool hides_written_rows = false;
  // Likewise: RETURNING has a call that can access a table of the write or of its other calls.
  bool has_dependent_output = false;
  bool has_only_column_effects = false;  // They are all in OutputPlan::columns.
  // An output value with an effect also reads a table as of the start of the statement.
  bool has_read_in_output_effect = false;
  // It runs as the only source of the next query, which decides how many of its rows are computed.
  bool is_streamed = false;
  // Only subqueries and other such queries read its result, so it runs when the first one does.
  bool is_deferred = false;
  // Calls of routines for each written row, which run at the end of the statement.
  std::vector<TriggerCall> triggers;
  bool returns_rows = false;
  OutputPlan output;
};

// A serial column whose values COPY FROM supplies.
struct CopiedSequence {
  std::string column;
  std::size_t field_index = 0;
};

// A translated statement. Only its cached program changes.
struct Plan {
  [[nodiscard]] const Query& get_main_query() const { return queries.back(); }
  [[nodiscard]] bool has_write() const;
  [[nodiscard]] bool may_write() const { return calls_routines || has_write(); }
  [[nodiscard]] bool locks_rows() const;
  void add_fallback(AccessPolicy policy) { fallback = std::min(fallback.value_or(policy), policy); }

  std::vector<Query> queries;  // They run in this order.
  std::vector<SqlTablePointer>
      tables;  // With those of subqueries, but not those that routines access.
  std::vector<SqlTablePointer> sequences;  // Those of `tables` that only provide values.
  Grants required_grants;                  // On tables; likewise.
  bool has_subqueries = false;
  bool has_locking_subquery = false;
  bool calls_routines = false;
  bool reads_outer_calls = false;  // It reads an outer WITH query that calls a volatile routine.
  // It only calls one routine and passes its rows on, so nothing can fail after that call.
  bool is_sole_call = false;
  // For CALL in a routine: the variable that receives each column.
  std::vector<std::uint32_t> output_slots;
  std::vector<SqlType> parameter_types;
  std::vector<CopiedSequence> copied_sequences;
  std::optional<AccessPolicy> fallback;  // The first policy that yields another plan.
  bool assumes_utc = true;               // As in TranslationContext.
  bool has_current_time_literal = false;
  mutable std::shared_ptr<ProgramCache> program;  // Null until it runs as a whole transaction.
  // The memory of the plan and of its program, as their users have measured it.
  mutable std::size_t byte_count = 0;
  mutable std::size_t program_bytes = 0;
};

// Returns true for the statements that plan_statement accepts.
bool is_plannable(const ParseNode& statement);

// Errors throw SqlError. For COPY FROM, the plan is an INSERT whose parameter types are those of
// the fields; for COPY TO, it is a SELECT. A `row_limit` other than 0 is the LIMIT of a SELECT that
// has none.
std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           TranslationContext context,
                                           AccessPolicy policy = AccessPolicy::kAny,
                                           std::uint32_t row_limit = 0);

}  // namespace tessdb::gateway
