#pragma once

#include "gateway/catalog/sql_table.h"
#include "gateway/planner/typed_expression.h"

namespace tessdb::gateway {

enum class AggregateKind : std::uint8_t { kCount, kSum, kMin, kMax };

struct Aggregate {
  AggregateKind kind = AggregateKind::kCount;
  Expression argument;  // For the cluster.
  SlotIndex result_slot = 0;
};

// What the names in an expression refer to.
struct NameScope {
  const SqlTable* table = nullptr;
  std::string_view table_alias;
  // In ON CONFLICT DO UPDATE: the first of the slots that hold the row "excluded".
  std::optional<SlotIndex> excluded_row;
  std::vector<Aggregate>* aggregates = nullptr;  // Null where aggregates are not allowed.
};

// Translates the expression nodes of a parse tree. Errors throw SqlError.
class ExpressionTranslator : public ExpressionBuilder {
 public:
  // Without `slots`, now() is parameter(0), and other functions and parameters are rejected.
  explicit ExpressionTranslator(SlotTable* slots) : ExpressionBuilder(slots), slots_(slots) {}

  // Makes the columns of `table` visible under the name or alias of the RangeVar `relation`.
  void set_table(const SqlTable& table, const ParseNode& relation);
  [[nodiscard]] NameScope& get_scope() { return scope_; }

  TypedExpression translate_node(const ParseNode& node);
  // `clause` names the construct that requires a boolean, such as "WHERE".
  TypedExpression translate_predicate(const ParseNode& node, std::string_view clause);
  // Returns the value to store in `column`. An absent `node`, like DEFAULT, is its default.
  TypedExpression translate_assignment(const ParseNode& node, const SqlColumn& column);
  TypedExpression reference_column(std::uint16_t column_index) const;

 private:
  TypedExpression translate_constant(const ParseNode& node);
  TypedExpression translate_parameter(const ParseNode& node);
  TypedExpression translate_column(const ParseNode& node);
  TypedExpression translate_cast(const ParseNode& node);
  TypedExpression translate_operator(const ParseNode& node);
  TypedExpression translate_list_operator(const ParseNode& node, std::string_view kind);
  TypedExpression translate_boolean_operator(const ParseNode& node);
  TypedExpression translate_null_test(const ParseNode& node);
  TypedExpression translate_boolean_test(const ParseNode& node);
  TypedExpression translate_case(const ParseNode& node);
  TypedExpression translate_variadic(const ParseNode& node);
  TypedExpression translate_function(const ParseNode& node);
  TypedExpression translate_keyword_function(const ParseNode& node);
  TypedExpression translate_aggregate(const ParseNode& node, AggregateKind kind,
                                      const std::string& name);
  TypedExpression apply_scalar_function(const std::string& name,
                                        std::vector<TypedExpression> arguments);
  Expression call_session_function(SessionFunction function,
                                   const Expression& argument = std::nullopt);
  std::vector<TypedExpression> translate_list(const std::vector<ParseNode>& nodes);
  TypedExpression negate_if(bool is_negated, TypedExpression predicate);

  SlotTable* slots_;
  NameScope scope_;
  std::size_t depth_ = 0;
};

}  // namespace tessdb::gateway
