#pragma once

// Functions, procedures and composite types. The cluster's catalog stores the CREATE statement of
// each, under a name such as "function f(integer, text)" or "type t". Errors throw SqlError.

#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

// Each thread parses a definition at its first use, and cannot serve other sessions meanwhile.
inline constexpr std::size_t kMaxDefinitionSize = 128 << 10;

struct DomainType {
  // Returns the expression of its DEFAULT, which may be absent.
  [[nodiscard]] ParseNode find_default() const;

  std::string name;
  std::shared_ptr<const ParseTree> definition;  // Its CREATE DOMAIN.
};

struct RoutineParameter {
  std::string name;  // Empty if it has none.
  SqlType type;
  bool is_input = true;
  bool is_output = false;  // Also for a column of RETURNS TABLE.
  ParseNode default_value{};
  bool has_column_type = false;  // COLUMN%TYPE. A column of release 0.5.0 does not tell its domain.
};

// A function, a procedure or a DO block, without its parsed body. Immutable.
struct Routine {
  [[nodiscard]] std::vector<SqlType> list_input_types() const;
  [[nodiscard]] std::string get_object_name() const;
  [[nodiscard]] bool has_output_parameters() const;
  // The object name has only base types, so it does not tell whether this holds.
  [[nodiscard]] bool has_same_domains(std::vector<RoutineParameter> others) const;

  std::string name;  // Empty for DO.
  bool is_procedure = false;
  bool is_plpgsql = true;  // Otherwise its language is SQL.
  bool returns_set = false;
  bool is_strict = false;
  // Its parameters are NEW, OLD, TG_OP, TG_NAME, TG_WHEN and TG_TABLE_NAME.
  bool is_trigger = false;
  bool is_volatile = true;
  bool is_security_definer = false;
  bool is_internal = false;  // It enforces a constraint, whatever its caller may access.
  std::vector<RoutineParameter> parameters;
  // The output parameters form a record, unless a function has only one.
  SqlType result_type = SqlTypeId::kVoid;
  std::string source;                     // Of the body, unless it is `standard_body`.
  ParseNode standard_body;                // RETURN, or the list of BEGIN ATOMIC.
  std::shared_ptr<const ParseTree> tree;  // Owns the nodes.
  std::vector<SqlTablePointer> tables;    // On which its types depend.
};

// Throws XX000 unless `definition` is one statement of this type, or of any for an empty one.
std::shared_ptr<const ParseTree> parse_stored_definition(const std::string& definition,
                                                         std::string_view statement_type);
// `tree` has one CREATE FUNCTION or CREATE PROCEDURE.
RoutinePointer translate_routine(std::shared_ptr<const ParseTree> tree, const SchemaCache& schema);
RoutinePointer translate_code_block(const ParseNode& do_statement);
[[noreturn]] void throw_unsupported_notification();
// Throws 0A000 if a new routine calls pg_notify. One that is stored already keeps running.
void reject_notifications(const Routine& routine);
// `statement` is CREATE TYPE ... AS, with fields or ENUM.
SqlType translate_type_definition(const ParseNode& statement, const SchemaCache& schema);
SqlType make_row_type(const SqlTable& table);

// Like resolve_type, but also accepts COLUMN%TYPE, and the name of a table or a defined type.
// Appends what the result depends on to `tables`.
SqlType resolve_declared_type(const ParseNode& type_name, const SchemaCache& schema,
                              std::vector<SqlTablePointer>& tables);
// Like resolve_declared_type, for `names`%TYPE.
SqlType resolve_column_type(std::vector<std::string> names, const SchemaCache& schema,
                            std::vector<SqlTablePointer>& tables);

// Returns the last of `names`. Throws 0A000 for a schema other than public.
std::string get_unqualified_name(const std::vector<std::string>& names);
std::string get_routine_object_name(std::string_view name, const std::vector<SqlType>& input_types);
std::string get_type_object_name(std::string_view name);
// Returns the names in the catalog of the routines with this name.
std::vector<std::string> list_routine_object_names(std::string_view name,
                                                   const SchemaCache& schema);

}  // namespace tessdb::gateway
