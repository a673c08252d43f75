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
    std::string value = quote_sql_name(column);
    if (values.size() < types.size()) {
      const SqlType& type = types[values.size()];
      value += "::" + quote_sql_name(std::string(type.get_info().internal_name));
      value += type == SqlTypeId::kChar ? "::text" : "";  // That removes the padding.
    }
    values.push_back(std::move(value));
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
    const SqlTypeId parent_type =
        get_type(key.foreign_key.parent, key.foreign_key.parent_columns[types.size()]);
    types.emplace_back(choose_string_type(parent_type)
                           .value_or(std::max(get_type(key.table, column), parent_type)));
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

bool is_addition_stored(const SqlObjectChange& change, const SchemaCache& schema) {
  const auto object = schema.get_objects().find(change.name);
  return object != schema.get_objects().end() && object->second == change.definition;
}

// Returns the version at which a partial key has its index. Another session may have dropped it.
std::optional<SchemaVersion> recheck_index(const TableAddition& addition,
                                           const SchemaCache& schema) {
  if (addition.kind != TableAddition::Kind::kPartialKey) {
    return std::nullopt;
  }
  if (const auto table = schema.get_tables().find(addition.table);
      table == schema.get_tables().end() || !table->second->has_ready_index(addition.name)) {
    throw StaleDefinitionError();
  }
  return schema.get_version();
}

// `start` is the result of list_addition_changes for a constraint.
std::vector<SqlObjectChange> end_validation(const std::vector<SqlObjectChange>& start,
                                            bool keeps_constraint) {
  const SqlObjectChange& constraint = start.at(0);
  const SqlObjectChange& validation = start.at(1);
  return {{constraint.name, constraint.definition, keeps_constraint ? constraint.definition : ""},
          {validation.name, validation.definition, ""}};
}

// After a conflict or a recovery, the statement's next attempt finds out what is left to do.
Epoch commit_objects(const std::vector<SqlObjectChange>& changes, const ChangeOptions& options,
                     ClusterContext& cluster, SessionTask& task, bool waits_for_durability) {
  try {
    return change_schema(ChangeSqlObjects{changes}, cluster, task, waits_for_durability, options);
  } catch (const SqlError& error) {
    if (error.code != sqlstate::kSerializationFailure) {
      throw;
    }
    throw StaleDefinitionError();
  }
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
  const std::vector<SqlObjectChange>& changes = definition.options.object_changes;
  const bool waits_for_durability = settings_.is_enabled(Setting::kWaitForDurability);
  const std::optional<TransactionId> previous_commit = task_.get_unreported_commit();
  write_audit_record(describe_change(ChangeSqlObjects{changes}));
  std::exception_ptr failure;
  try {
    std::optional<SchemaVersion> checked_version = definition.options.checked_version;
    if (definition.change) {
      cluster_.refresh_schema(task_);
      checked_version = recheck_index(addition, cluster_.schema);
    }
    // Before protocol version 6, the objects do not commit together with the change.
    if (!definition.change || !is_addition_stored(changes[0], cluster_.schema)) {
      record_commit(commit_objects(
          changes,
          {.checked_version = checked_version, .check_change = definition.options.check_change},
          cluster_, task_, waits_for_durability && !definition.validates_rows));
    }
    if (!definition.validates_rows) {
      return;
    }
    task_.set_unreported_commit(previous_commit);
    // A recovery could undo a write that has removed a violating row.
    const Epoch generation_end = make_generation_end(last_commit_epoch_.value());
    validate_rows(invocation, addition);
    std::ignore = get_transaction().commit_and_restart();
    record_commit(commit_objects(end_validation(changes, true),
                                 {.required_epochs = {generation_end}}, cluster_, task_,
                                 waits_for_durability));
    return;
  } catch (const StaleDefinitionError&) {
    throw;
  } catch (const SqlError&) {
    if (!definition.validates_rows) {
      throw;
    }
    failure = std::current_exception();
  }
  // Both fail unless this validation has started, and no session has finished it.
  if (addition.kind == TableAddition::Kind::kPartialKey) {
    std::ignore = submit_change(DropIndex{addition.table, addition.name}, cluster_, task_,
                                {.object_changes = end_validation(changes, false)});
  } else {
    std::ignore = submit_change(ChangeSqlObjects{end_validation(changes, false)}, cluster_, task_);
  }
  cluster_.schema.mark_outdated();
  std::rethrow_exception(failure);
}

}  // namespace tessdb::gateway
