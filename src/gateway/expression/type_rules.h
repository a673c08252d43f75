#pragma once

// PostgreSQL's type rules: conversions, common types and operators. Errors throw SqlError.

#include <set>

#include "gateway/expression/name_scope.h"
#include "gateway/expression/sql_expression.h"
#include "gateway/expression/variable_names.h"
#include "gateway/parser/parse_tree.h"
#include "gateway/routine/definition_record.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

enum class CastContext : std::uint8_t {
  kImplicit,
  kAssignment,
  kVariable,  // Of PL/pgSQL: without an assignment cast, the value is converted through its text.
  kExplicit,
};

// What the translation of one statement depends on and infers.
struct TranslationContext {
  void record_object_use(std::string name) const {
    if (definition != nullptr) {
      definition->used_objects.insert(std::move(name));
    }
  }
  // Within a view, hides the `columns` that `relation` has got since the view was created.
  void hide_later_columns(const std::string& relation, NamedValues& columns) const {
    if (column_counts != nullptr) {
      const std::size_t count = column_counts->try_emplace(relation, columns.size()).first->second;
      for (std::size_t index = count; index < columns.size(); ++index) {
        columns[index].set_hidden(true);
      }
    }
  }

  FormatContext time;  // For literals.
  // The expressions may assume that the time zone is UTC, so the cluster can evaluate more of them.
  bool assumes_utc = true;
  // The types of $1, $2 and so on. Translation infers those that are kUnknown.
  std::vector<SqlType> parameter_types{};
  // For a statement of a routine.
  const VariableNames* variables = nullptr;
  VariableNames::Scope variable_scope = 0;
  std::set<std::uint32_t>* used_parameters = nullptr;  // Receives their indexes.
  bool uses_system_view = false;           // Those have only some of PostgreSQL's columns.
  bool has_current_time_literal = false;   // Such as 'now' or 'today'.
  DefinitionRecord* definition = nullptr;  // Null unless the statement is a stored definition.
  ColumnCounts* column_counts = nullptr;   // Of the innermost view, if there is one.
};

// The members are defined in type_rules.cpp and operator_rules.cpp.
class TypeRules {
 public:
  explicit TypeRules(TranslationContext& context) : context_(context) {}
  virtual ~TypeRules() = default;

  // `subject` names the value in a 42804 error.
  ExpressionPointer convert_type(ExpressionPointer value, SqlType target, CastContext context,
                                 std::string_view subject);
  // Likewise for a variable, a field or a parameter, whose type may be a domain.
  ExpressionPointer convert_to_declared_type(ExpressionPointer value, const SqlType& target,
                                             CastContext context, std::string_view subject);
  // Likewise, but a null that no literal denotes is not checked. It may be that of a missing row,
  // or of a variable of the same domain that has no value yet.
  ExpressionPointer convert_unless_null(ExpressionPointer value, const SqlType& target,
                                        CastContext context, std::string_view subject);
  // Converts `value` to the base type of a CREATE DOMAIN, and checks its constraints.
  virtual ExpressionPointer apply_domain(ExpressionPointer value, const ParseTree& domain);
  // Gives a value of unknown type the type text.
  ExpressionPointer resolve_unknown(const ExpressionPointer& value);
  // Converts the branches of `construct`, such as "COALESCE", to their common type and returns it.
  SqlType unify_types(std::span<ExpressionPointer> values, std::string_view construct);

  // `name` is a symbol such as "+" or "<>", or "IS DISTINCT FROM".
  ExpressionPointer apply_binary_operator(std::string_view name, ExpressionPointer left,
                                          ExpressionPointer right);
  static ExpressionPointer apply_sign(std::string_view name, ExpressionPointer operand);
  // Returns `value = ANY (array)`.
  ExpressionPointer test_membership(ExpressionPointer value, ExpressionPointer array);
  [[nodiscard]] ExpressionPointer reference_parameter(std::uint32_t index) const;

 protected:
  // Returns the index of the list of parameter types that fits `arguments` best, if one does.
  // Throws 42725 if several fit equally.
  static std::optional<std::size_t> choose_overload(
      std::string_view name, std::span<const std::vector<SqlType>> candidates,
      const ExpressionList& arguments);
  // Returns std::nullopt if the categories differ.
  static std::optional<SqlType> find_common_type(SqlType left, SqlType right);
  // Likewise for a list, such as that of IN or COALESCE, whose earlier items have the type
  // `earlier`.
  static std::optional<SqlType> find_list_type(SqlType earlier, SqlType next);
  static SqlType find_common_row_type(const SqlType& left, const SqlType& right);
  ExpressionPointer convert_time_zone(ExpressionPointer value, SqlType target) const;

  TranslationContext& context_;

 private:
  ExpressionPointer assign_type(const ExpressionPointer& value, SqlType target);
  ExpressionPointer convert_to_enum(ExpressionPointer value, const SqlType& target,
                                    CastContext context, std::string_view subject);
  // Returns null if `context` allows no such conversion.
  ExpressionPointer convert_base_type(ExpressionPointer value, SqlType target, CastContext context);
  ExpressionPointer convert_record(const ExpressionPointer& value, const SqlType& target,
                                   CastContext context);
  ExpressionPointer convert_time(ExpressionPointer value, SqlType target) const;
  ExpressionPointer convert_operand(ExpressionPointer value, SqlType type);
  static SqlType choose_operand_type(std::string_view name, SqlType left, SqlType right);
  ExpressionPointer apply_arithmetic(Opcode opcode, std::string_view name, ExpressionPointer left,
                                     ExpressionPointer right);
  ExpressionPointer apply_time_arithmetic(Opcode opcode, std::string_view name,
                                          ExpressionPointer left, ExpressionPointer right);
  ExpressionPointer apply_time_of_day_arithmetic(std::string_view name, ExpressionPointer left,
                                                 ExpressionPointer right);
  ExpressionPointer compare_arrays(std::string_view name, ExpressionPointer left,
                                   ExpressionPointer right);
  ExpressionPointer shift_time(Opcode opcode, ExpressionPointer time, ExpressionPointer interval);
  ExpressionPointer apply_bitwise_operator(SqlFunction function, std::string_view name,
                                           ExpressionPointer left, ExpressionPointer right);
  ExpressionPointer apply_like(std::string_view name, const ExpressionPointer& text,
                               ExpressionPointer pattern);
  ExpressionPointer concatenate_arrays(ExpressionPointer left, ExpressionPointer right);
  ExpressionPointer apply_concatenation(ExpressionPointer left, ExpressionPointer right);
};

// Returns the position of the label for an enum, the length of an interval, and otherwise `value`.
ExpressionPointer get_sort_value(const ExpressionPointer& value);
// Values of type char are computed without trailing spaces. Returns the expression that has those
// which PostgreSQL outputs, if the type of `value` does not tell their number.
ExpressionPointer restore_padding(const ExpressionPointer& value);
// Returns the expression that has them in either case.
ExpressionPointer pad_text(const ExpressionPointer& value);
// Removes them from the elements of an array of char, and returns any other `array` as it is.
ExpressionPointer trim_elements(const ExpressionPointer& array);

}  // namespace tessdb::gateway
