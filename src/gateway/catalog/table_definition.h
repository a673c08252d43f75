#pragma once

// Translates the parts of a table. Errors throw SqlError. `time` applies to literals.

#include <absl/functional/function_ref.h>

#include "engine/program/catalog_change.h"
#include "gateway/catalog/sql_table.h"
#include "gateway/expression/sql_expression.h"
#include "gateway/routine/definition_record.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

// The annotation of a unique key tells whether a constraint or CREATE UNIQUE INDEX has defined it.
inline constexpr const char* kConstraintAnnotation = "constraint";
inline constexpr const char* kIndexAnnotation = "index";

// Returns PostgreSQL's name TABLE_COLUMNS_SUFFIX, shortened to an identifier, with the first number
// for which it is not taken.
std::string generate_object_name(std::string_view table, const std::vector<std::string>& columns,
                                 std::string_view suffix,
                                 absl::FunctionRef<bool(const std::string&)> is_taken);

// `statement` is a CreateStmt. Generated names differ from those of the indexes in `schema`.
// `sql` is the text of its ParseTree, for the defaults and checks that only the gateway computes.
TableSchema translate_table(const ParseNode& statement, const FormatContext& time,
                            const SchemaCache& schema = {}, std::string_view sql = {});
// `options` are those of CREATE SEQUENCE.
TableSchema translate_sequence(const std::string& name, const std::vector<ParseNode>& options);
// These three throw if the CHECK, the DEFAULT or the CREATE DOMAIN is invalid.
std::vector<std::string> list_checked_columns(const ParseNode& condition, const SqlTable& table,
                                              const SchemaCache& schema, const FormatContext& time);
void check_default(const ParseNode& value, const SqlColumn& column, const SchemaCache& schema,
                   const FormatContext& time);
void check_domain(const std::shared_ptr<const ParseTree>& tree, const SchemaCache& schema,
                  const FormatContext& time, DefinitionRecord& record);

struct ResolvedExpression {
  std::string text;  // It has the same meaning in every session.
  DefinitionRecord record;
};

// `text` is a condition or a value of `type`, which may name the columns of `table`. With a
// `value_column`, it names only that one, as VALUE.
ResolvedExpression resolve_stored_expression(const std::string& text, const SqlType& type,
                                             const SqlTable* table, const SchemaCache& schema,
                                             const FormatContext& time,
                                             std::string_view value_column = {});
// Returns the condition for a row whose entries are the columns of `table`.
ExpressionPointer translate_stored_check(const StoredCheck& check, const SqlTable& table,
                                         const SchemaCache& schema);
AddColumn translate_added_column(const ParseNode& definition, std::string table,
                                 const FormatContext& time);
// Translates a CHECK or the predicate of an index.
Expression translate_condition(const ParseNode& node, const SqlTable& table,
                               const FormatContext& time, std::string_view clause,
                               const SchemaCache& schema = {});

}  // namespace tessdb::gateway
