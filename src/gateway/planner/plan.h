#pragma once

#include "gateway/expression/expression_translator.h"
#include "gateway/planner/single_program.h"

namespace tessdb::gateway {

struct OutputColumn {
  friend bool operator==(const OutputColumn&, const OutputColumn&) = default;

  std::string name;
  SqlType type = SqlTypeId::kText;
};

struct SortKey {
  std::size_t value_index = 0;
  bool is_descending = false;
  bool has_nulls_first = false;
};

// What the gateway does with the rows of a query.
struct OutputPlan {
  std::vector<OutputColumn> columns;
  ExpressionList values;  // Those of `columns`, and then other sort keys.
  bool is_grouped = false;
  ExpressionList group_keys;
  std::vector<Aggregate> aggregates;
  ExpressionList group_filter;  // HAVING.
  bool is_distinct = false;
  std::vector<SortKey> sort_keys;
  ExpressionPointer limit;  // Null if absent, like `offset`.
  ExpressionPointer offset;
};

// An item of a FROM clause. It is joined to each row of the earlier ones.
struct Source {
  std::string alias;
  std::optional<TableOperation> read;
  std::size_t query_index = 0;  // Without `read`, the source is the result of this earlier query,
  std::size_t offset = 0;       // whose columns start here.
  bool is_outer = false;        // A row without a match is kept.
  ExpressionList join_filter;   // Decides what matches.
  ExpressionList filter;        // Applies to the joined rows.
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
  std::optional<TableOperation> write;
  std::vector<ExpressionList> inserted_rows;  // All columns of each row.
  bool returns_rows = false;
  OutputPlan output;
};

// A serial column whose values COPY FROM supplies.
struct CopiedSequence {
  std::string column;
  std::size_t parameter_index = 0;
};

// A translated statement. Immutable.
struct Plan {
  [[nodiscard]] const Query& get_main_query() const { return queries.back(); }
  [[nodiscard]] bool has_write() const;
  [[nodiscard]] bool locks_rows() const;
  // Returns the tables of which it reads or writes a range of an index, or all rows.
  [[nodiscard]] std::vector<const SqlTable*> list_range_tables() const;
  void add_fallback(AccessPolicy policy) { fallback = std::min(fallback.value_or(policy), policy); }

  std::vector<Query> queries;  // They run in this order.
  std::vector<SqlTablePointer> tables;
  std::vector<SqlType> parameter_types;
  std::vector<CopiedSequence> copied_sequences;
  std::optional<SingleProgram> single_program;  // For a statement that is a whole transaction.
  std::optional<AccessPolicy> fallback;         // The first policy that yields another plan.
  bool assumes_utc = true;                      // As in TranslationContext.
  bool has_unknown_padding = false;             // Of one of `tables`, when it was planned.
};

// Returns true for the statements that plan_statement accepts.
bool is_plannable(const ParseNode& statement);

// Errors throw SqlError. For COPY FROM, the plan is an INSERT of one row whose parameters are the
// fields; for COPY TO, it is a SELECT.
std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           TranslationContext context,
                                           AccessPolicy policy = AccessPolicy::kAny);

}  // namespace tessdb::gateway
