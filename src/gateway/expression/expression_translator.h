#pragma once

#include "gateway/catalog/routine.h"
#include "gateway/expression/name_scope.h"
#include "gateway/expression/type_rules.h"
#include "gateway/expression/window_call.h"

namespace tessdb::gateway {

// What subqueries and calls of routines need from the planner of their statement.
class SubqueryPlanner {
 public:
  virtual ~SubqueryPlanner() = default;

  [[nodiscard]] virtual const SchemaCache& get_schema() const = 0;
  // The statement must be planned again if one of these tables changes.
  virtual std::vector<SqlTablePointer>& get_dependencies() = 0;
  virtual void record_routine_call() = 0;
  virtual void record_sequence_use(const SqlTablePointer& /*sequence*/) {}
  // Returns a SqlFunction::kCall of `select`, which may refer to the names of `outer`.
  virtual ExpressionPointer plan_subquery(const ParseNode& select, const NameScope& outer,
                                          CallMode mode) = 0;
};

// Translates the expression nodes of one query. Errors throw SqlError.
class ExpressionTranslator : public TypeRules {
 public:
  ExpressionTranslator(TranslationContext& context, NameScope& scope,
                       SubqueryPlanner* planner = nullptr)
      : TypeRules(context), scope_(scope), planner_(planner) {}

  // Aggregate calls are appended to `aggregates`, and are an error while it is null.
  void collect_aggregates(std::vector<Aggregate>* aggregates) { aggregates_ = aggregates; }
  // While this is set, an aggregate with a volatile argument is the same as an earlier equal one.
  void set_shares_volatile_aggregates(bool is_enabled) { shares_volatile_aggregates_ = is_enabled; }
  // Likewise for window functions. `definitions` are those of the WINDOW clause.
  void collect_windows(std::vector<WindowCall>* windows, std::vector<ParseNode> definitions = {}) {
    windows_ = windows;
    named_windows_ = std::move(definitions);
  }

  ExpressionPointer translate_node(const ParseNode& node);
  // `clause` names the construct that requires a boolean, such as "WHERE".
  ExpressionPointer translate_predicate(const ParseNode& node, std::string_view clause);
  ExpressionPointer convert_for_column(ExpressionPointer value, const SqlColumn& column);
  ExpressionPointer make_default(const SqlTable& table, std::uint16_t column_index);
  ExpressionPointer apply_domain(ExpressionPointer value, const ParseTree& domain) override;
  // Translates an expression of the catalog, which sees no name but those of `scope`.
  ExpressionPointer translate_stored_node(const ParseNode& node, NameScope& scope);
  ExpressionPointer translate_stored_text(const std::string& text, NameScope& scope);
  // Returns the values that `*`, `ALIAS.*`, `RECORD.*` or `(RECORD).*` stands for, or std::nullopt
  // for any other node.
  std::optional<NamedValues> expand_star(const ParseNode& node);
  // Like list_fields, but within a view it hides those that a table has got later.
  [[nodiscard]] NamedValues list_named_fields(const ExpressionPointer& record) const;
  // `node` is a FuncCall. Returns a SqlFunction::kCall for a routine or a built-in function that
  // returns a set, and otherwise null.
  ExpressionPointer translate_row_function(const ParseNode& node);
  // Also returns the argument of each output parameter.
  ExpressionPointer translate_procedure_call(const ParseNode& node,
                                             std::vector<ParseNode>& outputs);
  ExpressionPointer translate_default_value(const RoutineParameter& parameter,
                                            DefinitionRecord* record = nullptr);
  // Returns true if `node` is the FuncCall of a function that returns a set.
  [[nodiscard]] bool is_set_function(const ParseNode& node) const;

 private:
  ExpressionPointer translate_constant(const ParseNode& node);
  ExpressionPointer translate_parameter(const ParseNode& node);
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

  // record_translator.cpp
  ExpressionPointer translate_column(const ParseNode& node);
  ExpressionPointer resolve_name(const std::vector<std::string>& names);
  [[nodiscard]] ExpressionPointer find_variable(const std::vector<std::string>& names) const;
  ExpressionPointer translate_indirection(const ParseNode& node);
  ExpressionPointer apply_indirections(const ParseNode& base,
                                       std::span<const ParseNode> indirections);
  ExpressionPointer translate_row(const ParseNode& node);
  ExpressionPointer compare_rows(const std::string& name, const ParseNode& left,
                                 const ParseNode& right);

  // call_translator.cpp
  [[nodiscard]] SubqueryPlanner& get_planner(std::string_view construct) const;
  ExpressionPointer translate_subquery(const ParseNode& node);
  [[nodiscard]] std::vector<RoutinePointer> find_routines(const ParseNode& node) const;
  // `node` is the FuncCall. Returns null if no routine accepts `arguments`, or if a built-in
  // function fits them at least as well.
  ExpressionPointer call_routine(const ParseNode& node, const NamedValues& arguments,
                                 bool is_procedure_call,
                                 std::vector<std::size_t>* output_indexes = nullptr);
  NamedValues translate_arguments(const ParseNode& node, bool is_procedure_call = false);
  ExpressionPointer call_set_function(const std::string& name, ExpressionList arguments);

  // builtin_translator.cpp. These return null if no such function accepts the arguments.
  ExpressionPointer apply_builtin(const std::string& name, const ExpressionList& arguments);
  ExpressionPointer apply_scalar_function(const std::string& name, ExpressionList arguments);
  ExpressionPointer apply_substring(const ExpressionList& arguments);
  ExpressionPointer apply_text_operator(const std::string& name, const ExpressionList& arguments);
  ExpressionPointer apply_formatting(const std::string& name, ExpressionList arguments);
  ExpressionPointer apply_array_function(const std::string& name, const ExpressionList& arguments);
  ExpressionPointer make_interval(const NamedValues& arguments);

  // window_translator.cpp
  WindowCall translate_window(ParseNode window);
  void translate_window_arguments(const ParseNode& node, WindowCall& call);
  ExpressionPointer translate_window_call(const ParseNode& node, bool is_aggregate);

  // json_functions.cpp. Likewise.
  ExpressionPointer apply_json_function(const std::string& name, const ExpressionList& arguments);

  // function_translator.cpp
  ExpressionPointer translate_function(const ParseNode& node);
  ExpressionPointer translate_keyword_function(const ParseNode& node);
  // The arguments of a window's aggregate can have other ones, which go to `nested_aggregates`.
  ExpressionPointer translate_aggregate(const ParseNode& node, const std::string& name,
                                        std::vector<Aggregate>* nested_aggregates = nullptr);
  // For array_agg, string_agg, json_agg and jsonb_agg.
  ExpressionPointer translate_collection(const ParseNode& node, const std::string& name);
  ExpressionPointer translate_percentile(const ParseNode& node);
  // Returns the array of `value` for the rows with `filter`, in the order that `node` requests.
  // DISTINCT compares `argument`, from which `value` is computed.
  ExpressionPointer collect_values(const ParseNode& node, const ExpressionPointer& value,
                                   const ExpressionPointer& argument, ExpressionList inputs,
                                   const ExpressionPointer& filter,
                                   std::vector<Aggregate>& aggregates);
  ExpressionPointer translate_next_value(const ParseNode& argument);
  ExpressionPointer translate_set_value(const std::vector<ParseNode>& nodes);
  ExpressionPointer add_aggregate(AggregateKind kind, bool is_distinct,
                                  const ExpressionPointer& argument, const std::string& name);
  ExpressionPointer apply_function(const std::string& name, ExpressionList arguments);
  // These return null if the function does not exist for the arguments.
  ExpressionPointer apply_unary_function(const std::string& name, const ExpressionPointer& value);
  ExpressionPointer apply_time_function(const std::string& name, const ExpressionList& arguments);

  NameScope& scope_;
  SubqueryPlanner* planner_;  // Null in a table definition.
  std::vector<Aggregate>* aggregates_ = nullptr;
  bool shares_volatile_aggregates_ = false;
  std::vector<WindowCall>* windows_ = nullptr;
  std::vector<ParseNode> named_windows_;
  int default_depth_ = 0;  // Of the default values of parameters, which may call routines.
};

// Returns a record of `fields`.
ExpressionPointer make_record(const NamedValues& fields);
// Precondition: `record` has a RowType.
NamedValues list_fields(const ExpressionPointer& record);
// Returns the parameter types of each built-in function `name` that is not polymorphic.
std::vector<std::vector<SqlType>> list_builtin_signatures(std::string_view name);
// Throws 42883. `kind` is "function" or "procedure".
[[noreturn]] void throw_undefined_function(const std::string& name, const ExpressionList& arguments,
                                           std::string_view kind = "function");

}  // namespace tessdb::gateway
