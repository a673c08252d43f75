#pragma once

#include "gateway/planner/from_clause.h"
#include "gateway/planner/trigger_planner.h"

namespace tessdb::gateway {

// Builds one Query. Errors throw SqlError.
class QueryPlanner {
 public:
  // With `pads_output`, values of type char get the trailing spaces that a client would see.
  // `row_limit` is as for plan_statement.
  explicit QueryPlanner(PlanningState& state, bool pads_output = false, std::uint32_t row_limit = 0)
      : state_(state), pads_output_(pads_output), row_limit_(row_limit) {}

  // Output columns of unknown type get `expected_types`.
  Query plan_query(const ParseNode& statement, std::vector<SqlType> expected_types = {}) &&;

 private:
  // query_planner.cpp
  void add_output_column(const std::string& name, ExpressionPointer value);
  void translate_targets(const std::vector<ParseNode>& targets);
  ExpressionPointer translate_set_function(const ParseNode& node);
  void plan_call(const ParseNode& statement);
  void pad_output_values();
  // Lets the cluster compute the output values that it can, so that a transaction depends on those
  // and not on the columns in them.
  void push_down_output(TableOperationBuilder& builder);

  // select_planner.cpp
  void plan_select(const ParseNode& statement);
  void add_locked_tables(const std::vector<ParseNode>& relations);
  void select_all_rows(const ParseNode& statement);
  ExpressionPointer translate_values(const std::vector<ParseNode>& rows);
  void plan_copy_to(const ParseNode& statement);
  ExpressionPointer translate_sort_expression(const ParseNode& node);
  std::size_t translate_sort_value(const ParseNode& node, std::string_view clause);
  void translate_sort_keys(const ParseNode& statement);
  void translate_group_keys(const std::vector<ParseNode>& items);
  [[nodiscard]] ExpressionPointer find_output_value(const ParseNode& node) const;
  void check_grouping(const ExpressionPointer& value) const;
  ExpressionPointer translate_row_count(const ParseNode& node, std::string_view clause);
  // Returns true, and sets the direction of `access`, if it can yield the order of the output.
  bool match_order(const TableReference& table, AccessPath& access) const;
  // Replaces the read of a whole table by one of an index that has that order, if there is one.
  void choose_ordering_index(TableOperation& read);
  void push_down_order(TableOperationBuilder& builder);
  void finish_select();

  // write_planner.cpp
  void plan_insert(const ParseNode& statement);
  void plan_copy_from(const ParseNode& statement);
  void plan_update_or_delete(const ParseNode& statement);
  TableOperationBuilder start_insertion(const ParseNode& relation);
  void translate_inserted_rows(const ParseNode& statement, const SqlTable& table);
  void add_inserted_row(const SqlTable& table, const std::vector<std::uint16_t>& columns,
                        const ExpressionList& values);
  ExpressionPointer translate_default(const SqlTable& table, std::uint16_t column_index);
  void add_insertion_stages(TableOperationBuilder& builder);
  void translate_conflict_clause(const ParseNode& clause, TableOperationBuilder& builder);
  // Returns the assignments after the triggers, with those of generated columns.
  std::vector<ColumnAssignment> translate_assignments(const std::vector<ParseNode>& targets,
                                                      TableOperationBuilder& builder,
                                                      RowStages& stages);
  void assign_targets(const std::vector<ParseNode>& targets, const SqlTable& table,
                      ExpressionList& row);
  void check_expiry_assignment(const SqlTable& table, std::uint16_t column_index) const;
  void translate_returning(const ParseNode& statement);
  void check_generated_column(const SqlTable& table, std::uint16_t column_index) const;
  ExpressionPointer translate_generated_value(const SqlTable& table, std::uint16_t column_index,
                                              const ExpressionList& row);
  // Returns the generated columns whose values can differ between `rows`.
  std::vector<ColumnAssignment> list_generated_changes(const SqlTable& table,
                                                       const TriggerPlanner::Rows& rows);
  void add_foreign_key_triggers(TableOperationBuilder& builder);
  void add_gateway_checks(TableOperationBuilder& builder);
  void finish_write(TableOperationBuilder builder);

  PlanningState& state_;
  bool pads_output_;
  std::uint32_t row_limit_;
  bool overrides_identity_ = false;
  bool has_set_function_ = false;  // In the select list.
  SourceSet set_source_ = 0;       // As for postpone_output_values.
  std::vector<SqlType> expected_types_;
  NameScope scope_{state_.outer_scope};
  ExpressionTranslator translator_{state_.context, scope_, &state_};
  FromClause from_{state_, scope_, translator_};
  TriggerPlanner triggers_{state_, scope_};
  Query query_;
  OutputPlan& output_ = query_.output;
  ExpressionList defaults_;  // Of the columns of an INSERT; null until one is needed.
};

}  // namespace tessdb::gateway
