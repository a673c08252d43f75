#pragma once

#include "gateway/catalog/sql_table.h"
#include "gateway/expression/name_scope.h"
#include "gateway/expression/type_rules.h"

namespace tessdb::gateway {

enum class AggregateKind : std::uint8_t { kCount, kSum, kMin, kMax };

struct Aggregate {
  AggregateKind kind = AggregateKind::kCount;
  bool is_distinct = false;
  ExpressionPointer argument;
  ExpressionPointer result;  // A column of kAggregateSource.
};

// Translates the expression nodes of one query. Errors throw SqlError.
class ExpressionTranslator : public TypeRules {
 public:
  ExpressionTranslator(TranslationContext& context, NameScope& scope)
      : TypeRules(context), scope_(scope) {}

  // Aggregate calls are appended to `aggregates`, and are an error while it is null.
  void collect_aggregates(std::vector<Aggregate>* aggregates) { aggregates_ = aggregates; }

  ExpressionPointer translate_node(const ParseNode& node);
  // `clause` names the construct that requires a boolean, such as "WHERE".
  ExpressionPointer translate_predicate(const ParseNode& node, std::string_view clause);
  ExpressionPointer convert_for_column(ExpressionPointer value, const SqlColumn& column);
  ExpressionPointer make_default(const SqlTable& table, std::uint16_t column_index);

 private:
  ExpressionPointer translate_constant(const ParseNode& node);
  ExpressionPointer translate_parameter(const ParseNode& node);
  ExpressionPointer translate_column(const ParseNode& node);
  ExpressionPointer translate_cast(const ParseNode& node);
  ExpressionPointer translate_array(const ParseNode& node);
  ExpressionPointer translate_operator(const ParseNode& node);
  ExpressionPointer translate_list_operator(const ParseNode& node, std::string_view kind);
  ExpressionPointer translate_boolean_operator(const ParseNode& node);
  ExpressionPointer translate_null_test(const ParseNode& node);
  ExpressionPointer translate_boolean_test(const ParseNode& node);
  ExpressionPointer translate_case(const ParseNode& node);
  ExpressionPointer translate_variadic(const ParseNode& node);
  ExpressionList translate_list(const std::vector<ParseNode>& nodes);
  ExpressionPointer make_array(ExpressionList elements, SqlType element_type);

  // function_translator.cpp
  ExpressionPointer translate_function(const ParseNode& node);
  ExpressionPointer translate_keyword_function(const ParseNode& node);
  ExpressionPointer translate_aggregate(const ParseNode& node, AggregateKind kind,
                                        const std::string& name);
  ExpressionPointer apply_function(const std::string& name, ExpressionList arguments);
  // These return null if the function does not exist for the arguments.
  ExpressionPointer apply_unary_function(const std::string& name, const ExpressionPointer& value);
  ExpressionPointer apply_time_function(const std::string& name, const ExpressionList& arguments);

  NameScope& scope_;
  std::vector<Aggregate>* aggregates_ = nullptr;
};

}  // namespace tessdb::gateway
