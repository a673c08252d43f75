#pragma once

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Builds one Plan. select_planner.cpp and write_planner.cpp define the members for their
// statements.
class Planner {
 public:
  Planner(const SchemaCache& schema, Plan& plan)
      : schema_(schema), plan_(plan), translator_(&plan.slots) {}

  void plan_select(const ParseNode& statement);
  void plan_insert(const ParseNode& statement);
  void plan_update(const ParseNode& statement);
  void plan_delete(const ParseNode& statement);
  void plan_copy_to(const ParseNode& statement);
  void plan_copy_from(const ParseNode& statement);

 private:
  // planner.cpp
  void open_table(const ParseNode& relation, StatementKind kind, OperationKind operation_kind);
  [[nodiscard]] const Table& get_definition() const { return *plan_.table->definition; }
  // Adds the output columns and returns their values.
  std::vector<TypedExpression> translate_targets(const std::vector<ParseNode>& targets);
  void add_returned_values(std::vector<TypedExpression> values);
  void plan_row_selection(const ParseNode& where_clause);
  void choose_key();
  [[nodiscard]] const ColumnConstraint* find_constraint(std::uint16_t column_index,
                                                        ColumnConstraint::Kind kind) const;
  [[nodiscard]] std::vector<ColumnConstraint> match_key_prefix(
      const std::vector<std::uint16_t>& columns) const;
  [[nodiscard]] KeySelector select_primary_key() const;
  [[nodiscard]] KeySelector select_unique_key(std::size_t unique_key_index) const;
  void add_finder(std::size_t unique_key_index);
  void finish_operation();

  // select_planner.cpp
  void plan_sort_keys(const std::vector<ParseNode>& sort_clause,
                      std::vector<TypedExpression>& values);
  [[nodiscard]] std::optional<std::size_t> find_output_column(const ParseNode& node) const;
  std::optional<SlotIndex> translate_row_count(const ParseNode& node, std::string_view clause);
  void plan_computed_row(const std::vector<TypedExpression>& values);
  void push_down_order(const std::vector<TypedExpression>& values);

  // write_planner.cpp
  void add_inserted_row(const std::vector<std::uint16_t>& columns,
                        const std::vector<Expression>& values);
  void plan_inserted_values(const ParseNode& statement);
  void plan_insertion(const ParseNode& statement);
  void plan_conflict_targets(const ParseNode& clause);
  void plan_conflict_operation(const ParseNode& clause);
  std::vector<Assignment> translate_assignments(const std::vector<ParseNode>& targets);
  void plan_returning(const ParseNode& statement);
  void finish_keyed_write(const ParseNode& statement);

  const SchemaCache& schema_;
  Plan& plan_;
  ExpressionTranslator translator_;
  Operation operation_;
  std::vector<ColumnConstraint> constraints_;  // Of the WHERE clause.
  std::map<std::uint16_t, SlotIndex> default_slots_;
};

}  // namespace tessdb::gateway
