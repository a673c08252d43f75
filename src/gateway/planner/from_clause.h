#pragma once

#include "gateway/planner/planning_state.h"

namespace tessdb::gateway {

// Gives the first of `columns`, which belong to `alias`, new names.
template <typename Column>
void rename_columns(const std::vector<std::string>& names, std::string_view alias,
                    std::vector<Column>& columns) {
  if (names.size() > columns.size()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "\"{}\" has {} columns available but {} columns specified", alias,
                   columns.size(), names.size());
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    columns[index].name = names[index];
  }
}

// The sources of one query and its conditions. Errors throw SqlError.
class FromClause {
 public:
  FromClause(PlanningState& state, NameScope& scope, ExpressionTranslator& translator)
      : state_(state), scope_(scope), translator_(translator) {}

  // Gives the table of a RangeVar its entries in the row.
  TableReference open_table(const ParseNode& relation);
  // Makes its columns visible.
  void declare_table(const TableReference& table, const ParseNode& relation);

  // These add sources, and make their columns visible.
  TableReference add_table(const ParseNode& relation);
  void add_items(const std::vector<ParseNode>& items);
  // Returns its columns.
  NamedValues add_query_result(std::size_t query_index, const std::string& alias,
                               std::size_t query_depth = 0);
  // `call` is a SqlFunction::kCall. With `follows_all`, it runs for each row of the earlier
  // sources.
  NamedValues add_call(const ExpressionPointer& call, bool follows_all = false);
  void add_condition(const ParseNode& where_clause);

  // Chooses the order of the sources and their keys, and assigns each condition to a source.
  void plan_joins();
  // Returns the read of the only source if that is a table and the cluster evaluates all of its
  // conditions, and otherwise null. Precondition: plan_joins has run.
  TableOperationBuilder* find_single_read();
  // Returns the tables with one of `aliases`, or all if there is none.
  [[nodiscard]] std::vector<TableReference> list_tables(
      const std::vector<std::string>& aliases) const;
  // Returns true if `keys` include the primary key of the table of `column`.
  [[nodiscard]] bool is_determined_by(const SqlExpression& column,
                                      const ExpressionList& keys) const;
  // Adds the sources to `query`. They fetch the columns that `needed_values` refer to.
  void build_sources(ExpressionList needed_values, Query& query);

 private:
  struct Item {
    [[nodiscard]] bool is_volatile_call() const { return source.is_volatile_lateral_call(); }

    Source source;
    SourceSet bit = 0;
    std::optional<TableOperationBuilder> builder{};
    ExpressionList outer_conjuncts{};  // The ON clause of a left join.
    SourceSet required_sources = 0;    // They must precede it.
    SourceSet earlier_sources = 0;     // In the order from which plan_joins starts.
    ExpressionList conjuncts{};        // Those that are assigned to it.
    bool is_in_select_list = false;
  };

  SourceSet allocate_source();
  // With `is_outer`, it is the right operand of a left join.
  void add_item(const ParseNode& node, bool is_outer = false);
  // view_planner.cpp. Both return the view's columns.
  NamedValues add_view(const std::string& definition, bool may_merge);
  NamedValues merge_view(const ParseNode& select);

  NamedValues add_rows(Source source, const std::vector<OutputColumn>& columns);
  void add_subquery(const ParseNode& node);
  void add_function(const ParseNode& node);
  void add_join(const ParseNode& node);
  ExpressionPointer merge_columns(const std::vector<std::string>& names, std::size_t left_begin,
                                  std::size_t right_begin);
  [[nodiscard]] AccessPath choose_path(const Item& item, SourceSet known_sources) const;
  [[nodiscard]] SourceSet find_call_inputs(const Item& call) const;
  // Moves each source that cannot exclude a row of a volatile call's arguments after that call.
  void postpone_unconnected_sources();
  // `item` is a function that must run only for the rows that the other sources let pass.
  [[nodiscard]] int rank_volatile_call(const Item& item, SourceSet known_sources) const;
  [[nodiscard]] bool waits_for_volatile_call(const Item& item, SourceSet known_sources) const;
  void assign_conjuncts(Item& item, SourceSet known_sources, bool is_last);
  static void add_read_by_key(Item& item);

  PlanningState& state_;
  NameScope& scope_;
  ExpressionTranslator& translator_;
  std::size_t source_count_ = 0;
  std::vector<Item> items_;
  ExpressionList conjuncts_;  // Of WHERE and of inner joins, until they are assigned.
};

}  // namespace tessdb::gateway
