// The members of SqlSession that add a default or a constraint to a table.

#include <boost/unordered/unordered_flat_set.hpp>
#include <exception>

#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/table_additions.h"
#include "gateway/executor/schema_change.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

// Returns a query of `columns` of the rows in which none is null. They are cast to `types`, if any.
std::string select_keys(const std::string& table, const std::vector<std::string>& columns,
                        const std::vector<SqlType>& types, std::string_view condition = "true") {
  std::vector<std::string> values;
  values.reserve(columns.size());
  for (const std::string& column : columns) {
    values.push_back(
        quote_sql_name(column) +
        (values.size() < types.size()
             ? "::" + quote_sql_name(std::string(types[values.size()].get_info().internal_name))
             : ""));
  }
  return fmt::format("SELECT {0} FROM {1} WHERE ({2}) AND ({0}) IS NOT NULL",
                     fmt::join(values, ", "), quote_sql_name(table), condition);
}

// Returns the type in which each column of `key` is compared with the referenced one.
std::vector<SqlType> list_compared_types(const TableAddition& key, const SchemaCache& schema) {
  const auto get_type = [&](const std::string& table_name, const std::string& column) {
    const auto table = schema.get_tables().find(table_name);
    if (table == schema.get_tables().end()) {
      throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", table_name);
    }
    return table->second->columns[table->second->resolve_column(column)].type.id;
  };
  std::vector<SqlType> types;
  types.reserve(key.columns.size());
  for (const std::string& column : key.columns) {
    types.emplace_back(
        std::max(get_type(key.table, column),
                 get_type(key.foreign_key.parent, key.foreign_key.parent_columns[types.size()])));
  }
  return types;
}

std::string encode_row_key(RowView row) {
  Buffer key;
  for (const ValueView value : row) {
    append_grouping_key(key, value);
  }
  return std::string(key.get_view());
}

}  // namespace

void SqlSession::run_internal_query(const Invocation& invocation, const std::string& sql,
                                    RowSink sink) {
  SqlStatement statement;
  parse_statement(statement, sql);
  const std::vector<Value> parameters;
  get_transaction().begin_statement(false);
  run_with_retries({statement, parameters, true, invocation.channel}, sink, execute_plan);
}

// The addition is in force, so later writes cannot violate it.
void SqlSession::validate_rows(const Invocation& invocation, const TableAddition& addition) {
  if (addition.kind == TableAddition::Kind::kCheck) {
    return run_internal_query(
        invocation,
        fmt::format("SELECT true FROM {} WHERE NOT ({})", quote_sql_name(addition.table),
                    addition.text),
        [&](RowView /*row*/) {
          throw SqlError(sqlstate::kCheckViolation,
                         R"(check constraint "{}" of relation "{}" is violated by some row)",
                         addition.name, addition.table);
        });
  }
  const bool is_unique = addition.kind == TableAddition::Kind::kPartialKey;
  const std::vector<SqlType> types =
      is_unique ? std::vector<SqlType>() : list_compared_types(addition, cluster_.schema);
  boost::unordered_flat_set<std::string> keys;
  run_internal_query(
      invocation,
      select_keys(addition.table, addition.columns, types, is_unique ? addition.text : "true"),
      [&](RowView row) {
        if (!keys.insert(encode_row_key(row)).second && is_unique) {
          throw SqlError(sqlstate::kUniqueViolation, "could not create unique index \"{}\"",
                         addition.name);
        }
        check_free_memory(keys.size() * sizeof(std::string));
      });
  if (is_unique || keys.empty()) {
    return;
  }
  const ForeignKey& key = addition.foreign_key;
  run_internal_query(invocation, select_keys(key.parent, key.parent_columns, types),
                     [&](RowView row) { keys.erase(encode_row_key(row)); });
  if (!keys.empty()) {
    throw SqlError(sqlstate::kForeignKeyViolation,
                   R"(insert or update on table "{}" violates foreign key constraint "{}")",
                   addition.table, addition.name);
  }
}

void SqlSession::apply_addition(const Invocation& invocation, const Definition& definition) {
  const TableAddition& addition = definition.addition.value();
  SqlObjectChange change{get_addition_name(addition), "", encode_addition(addition)};
  if (const auto object = cluster_.schema.get_objects().find(change.name);
      object != cluster_.schema.get_objects().end()) {
    change.expected_definition = object->second;
  }
  write_audit_record(describe_change(ChangeSqlObjects{{change}}));
  std::exception_ptr failure;
  try {
    record_commit(change_schema(ChangeSqlObjects{{change}}, cluster_, task_,
                                settings_.is_enabled(Setting::kWaitForDurability)));
    if (definition.validates_rows) {
      validate_rows(invocation, addition);
    }
    return;
  } catch (const SqlError&) {
    failure = std::current_exception();
  }
  std::swap(change.expected_definition, change.definition);
  std::ignore = submit_change(ChangeSqlObjects{{change}}, cluster_, task_);
  if (addition.kind == TableAddition::Kind::kPartialKey) {
    std::ignore = submit_change(DropIndex{addition.table, addition.name}, cluster_, task_);
  }
  cluster_.schema.mark_outdated();
  std::rethrow_exception(failure);
}

}  // namespace tessdb::gateway
