// The members of SqlSession that change the schema.

#include <random>

#include "common/backoff.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/schema_statements.h"
#include "gateway/catalog/table_additions.h"
#include "gateway/executor/schema_change.h"
#include "gateway/routine/object_statements.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

constexpr std::uint32_t kMaxNameRetryMilliseconds = 250;
constexpr std::uint32_t kMaxExclusiveNameAttemptCount = 8;
constexpr Duration kFirstDefinitionRetryDelay = 1ms;
constexpr Duration kMaxDefinitionRetryDelay = 100ms;

bool adds_index_names(const CatalogChange& change) {
  const auto* addition = std::get_if<AddUniqueKey>(&change);
  return addition != nullptr ? !addition->key.is_primary
                             : std::holds_alternative<CreateIndex>(change);
}

// The cluster keeps index names unique only within a table. Returns what undoes `change` if another
// table has got one of its names meanwhile.
std::optional<CatalogChange> find_name_collision(const CatalogChange& change,
                                                 const SchemaCache& schema) {
  const auto* addition = std::get_if<AddUniqueKey>(&change);
  const DropIndex drop = addition != nullptr ? DropIndex{addition->table, addition->key.name}
                                             : DropIndex{std::get<CreateIndex>(change).table,
                                                         std::get<CreateIndex>(change).index.name};
  const auto has_name = [&](const auto& index) {
    return index.is_ready && index.name == drop.name;
  };
  for (const auto& [name, table] : schema.get_tables()) {
    if (name != drop.table && !table->is_staged() &&
        (std::ranges::any_of(table->get_schema().indexes, has_name) ||
         std::ranges::any_of(table->get_schema().unique_keys, has_name))) {
      return drop;
    }
  }
  return schema.is_table_or_key_name(drop.name, drop.table) ? std::optional<CatalogChange>(drop)
                                                            : std::nullopt;
}

std::vector<SqlTablePointer> list_truncated_tables(const ParseNode& node,
                                                   const SchemaCache& schema) {
  std::vector<SqlTablePointer> tables;
  std::set<std::string> names;
  for (const ParseNode& relation : node.get_list("relations")) {
    names.insert(tables.emplace_back(schema.resolve_table(relation))->get_name());
  }
  while (const std::string* child = find_other_child(names, schema)) {
    if (node.get_text("behavior") != "DROP_CASCADE") {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot truncate a table that \"{}\" references", *child)
          .with_hint("Truncate both, or use CASCADE.");
    }
    names.insert(tables.emplace_back(schema.get_tables().at(*child))->get_name());
  }
  return tables;
}

}  // namespace

// Of two concurrent builds, at least the later one sees the other. If both do, both start again.
bool SqlSession::undo_name_collision(const CatalogChange& change) {
  const auto snapshot = task_.wait_for_callback<Result<SchemaSnapshot>>(
      [&](auto callback) { cluster_.client.get_schema_async(std::move(callback)); },
      SessionTask::Interruptible::kNo);
  if (!snapshot.is_ok()) {
    return false;  // The index exists, so the statement must not fail.
  }
  cluster_.schema.update_tables(*snapshot);
  const std::optional<CatalogChange> undo = find_name_collision(change, cluster_.schema);
  return undo && submit_change(*undo, cluster_, task_).is_ok();
}

// Before protocol version 6, DROP TABLE and DROP INDEX leave their triggers and additions in the
// catalog.
bool SqlSession::remove_orphaned_objects(const CatalogChange& change) {
  const auto* creation = std::get_if<CreateTable>(&change);
  if (creation != nullptr ? cluster_.schema.get_tables().contains(creation->schema.name)
                          : !std::holds_alternative<CreateIndex>(change)) {
    return false;
  }
  const ChangeSqlObjects removal = remove_orphaned_table_objects(cluster_.schema);
  if (removal.changes.empty()) {
    return false;
  }
  if (const TransactionResult result =
          submit_change(removal, cluster_, task_, {cluster_.schema.get_version()});
      result.get_code() != ErrorCode::kConflict && result.get_code() != ErrorCode::kSchemaChanged) {
    throw_if_error(result.get_status());
  }
  return true;
}

// Below protocol version 6, the cluster ignores the object changes of DROP ... CASCADE.
void SqlSession::remove_remaining_dependents(const Definition& definition) {
  const CatalogChange& change = definition.change.value();
  const auto* drop = std::get_if<DropTable>(&change);
  const auto* drops = std::get_if<ReplaceTables>(&change);
  if (definition.options.object_changes.empty() ||
      (drop == nullptr && (drops == nullptr || drops->replacements.empty()))) {
    return;
  }
  cluster_.refresh_schema(task_);
  // If the table exists again, the objects may be new ones.
  if (cluster_.schema.get_tables().contains(drop != nullptr ? drop->table
                                                            : drops->replacements[0].table)) {
    return;
  }
  ChangeSqlObjects removal{definition.options.object_changes};
  std::erase_if(removal.changes, [&](const SqlObjectChange& object) {
    const auto stored = cluster_.schema.get_objects().find(object.name);
    return stored == cluster_.schema.get_objects().end() ||
           stored->second != object.expected_definition;
  });
  if (!removal.changes.empty()) {
    record_commit(
        change_schema(removal, cluster_, task_, settings_.is_enabled(Setting::kWaitForDurability)));
  }
}

std::string SqlSession::execute_definition(const Invocation& invocation) {
  for (std::uint32_t attempt = 0;; ++attempt) {
    try {
      if (std::optional<std::string> command_tag = try_definition(invocation, attempt)) {
        return *std::move(command_tag);
      }
    } catch (const StaleDefinitionError&) {
      cluster_.schema.mark_outdated();
    }
    task_.sleep_for(compute_backoff(attempt, kFirstDefinitionRetryDelay, kMaxDefinitionRetryDelay,
                                    std::random_device()()));
  }
}

std::optional<std::string> SqlSession::try_definition(const Invocation& invocation,
                                                      std::uint32_t attempt) {
  require_write_access(Role::kAdmin);
  cluster_.refresh_schema(task_);
  const SchemaVersion checked_version = cluster_.schema.get_version();
  const SqlStatement& statement = invocation.statement;
  Definition definition =
      is_object_definition(statement.node)
          ? translate_object_definition(
                statement.tree, statement.node, cluster_.schema, get_format_context(),
                [this] { task_.yield_if_due(); },
                settings_.is_enabled(Setting::kCheckFunctionBodies))
          : translate_definition(statement.node, cluster_.schema, get_format_context(),
                                 statement.tree->get_sql(),
                                 statement.tree->get_statement_sql(statement.node));
  definition.options.checked_version = checked_version;
  const bool is_alone =
      invocation.ends_transaction && get_transaction().is_empty() &&
      (!is_object_definition(statement.node) || statement.tree->get_statements().size() == 1);
  if (get_transaction().has_id() || staged_tables_ || !savepoints_.empty() ||
      (!is_alone && !settings_.is_enabled(Setting::kAutocommitDdl))) {
    throw_unsupported(definition.command_tag + " in a transaction of several statements",
                      "Run it alone in autocommit mode, or set tessdb.autocommit_ddl.");
  }
  if (const std::optional<Epoch> epoch = get_transaction().commit_and_restart()) {
    record_commit(*epoch);
  }
  if (definition.change && remove_orphaned_objects(*definition.change)) {
    return std::nullopt;
  }
  if (!definition.change && definition.addition) {
    apply_addition(invocation, definition);
    return definition.command_tag;
  }
  if (!definition.change) {
    return skip_definition(invocation, definition.command_tag);
  }
  // The cluster knows only the stored names, so it can reject one that SQL permits, such as the
  // primary key's name of a table without one.
  if (auto* creation = std::get_if<CreateTable>(&*definition.change);
      creation != nullptr && attempt >= kMaxExclusiveNameAttemptCount) {
    creation->exclusive_names.clear();
  }
  exclude_new_overloads_from_grants(invocation, *definition.change);
  write_audit_record(describe_change(*definition.change));
  std::optional<SqlError> failure;
  try {
    record_commit(change_schema(*definition.change, cluster_, task_,
                                settings_.is_enabled(Setting::kWaitForDurability),
                                definition.options));
  } catch (const SqlError& error) {
    // Another table has got one of its names, or an object has changed, since the gateway checked.
    if (error.code == sqlstate::kSerializationFailure &&
        (std::holds_alternative<CreateTable>(*definition.change) ||
         std::holds_alternative<ChangeSqlObjects>(*definition.change))) {
      return std::nullopt;
    }
    // The errors about the existence of an object are in class 42.
    if (!definition.is_optional || !error.code.starts_with("42")) {
      throw;
    }
    failure = error;
  }
  if (!failure) {
    if (!adds_index_names(*definition.change) || !undo_name_collision(*definition.change)) {
      if (definition.addition) {
        apply_addition(invocation, definition);
      }
      remove_remaining_dependents(definition);
      if (!definition.warning.empty()) {
        send_notice(invocation, true, SqlError("01000", "{}", definition.warning));
      }
      return definition.command_tag;
    }
    task_.sleep_for(std::random_device()() % kMaxNameRetryMilliseconds * 1ms);
    return std::nullopt;
  }
  cluster_.refresh_schema(task_);
  if (!is_change_redundant(*definition.change, *failure, cluster_.schema)) {
    if (failure->code != sqlstate::kUndefinedObject) {
      throw SqlError(*failure);
    }
    // Another session has dropped the unfinished index, usually because it shared the failed build.
    return execute_definition(invocation);
  }
  send_notice(invocation, false, SqlError(sqlstate::kSuccess, "{}, skipping", failure->what()));
  return skip_definition(invocation, definition.command_tag);
}

std::string SqlSession::skip_definition(const Invocation& invocation,
                                        const std::string& command_tag) {
  if (settings_.is_enabled(Setting::kWaitForDurability)) {
    const Epoch epoch = cluster_.confirm_schema(task_);
    if (epoch == Epoch()) {
      return execute_definition(invocation);
    }
    cluster_.wait_until_durable(task_, epoch);
  }
  return command_tag;
}

std::string SqlSession::execute_truncate(const Invocation& invocation) {
  require_write_access(Role::kAdmin);
  settings_.begin_query();
  const ParseNode& node = invocation.statement.node;
  std::vector<SqlTablePointer> tables;
  while (true) {
    cluster_.refresh_schema(task_);
    const ChangeOptions options{cluster_.schema.get_version()};
    tables = list_truncated_tables(node, cluster_.schema);
    for (const SqlTablePointer& table : tables) {
      write_audit_record(describe_change(TruncateTable{table->get_name()}));
    }
    if (tables.size() > 1 || !invocation.ends_transaction || !get_transaction().is_empty() ||
        get_transaction().has_id()) {
      break;
    }
    try {
      record_commit(change_schema(
          TruncateTable{tables[0]->get_name(), static_cast<bool>(node["restart_seqs"])}, cluster_,
          task_, settings_.is_enabled(Setting::kWaitForDurability), options));
      return "TRUNCATE TABLE";
    } catch (const StaleDefinitionError&) {
      continue;
    }
  }
  if (node["restart_seqs"]) {
    throw_unsupported(
        "RESTART IDENTITY for several tables or in a transaction of several statements");
  }
  StagedTables& staged_tables = begin_staging(invocation, "TRUNCATE");
  for (const SqlTablePointer& table : tables) {
    staged_tables.stage_table(*table, false);
  }
  return "TRUNCATE TABLE";
}

StagedTables& SqlSession::begin_staging(const Invocation& invocation, std::string_view subject) {
  SqlTransaction& transaction = get_transaction();
  if (!savepoints_.empty() || transaction.has_id() ||
      (!staged_tables_ && !transaction.is_empty())) {
    throw_unsupported(
        fmt::format("{} after a savepoint, tessdb_transaction_id() or access to a table", subject),
        "Make it the first statement of its transaction.");
  }
  if (!staged_tables_) {
    // A statement that is a whole transaction takes effect before the client has any answer.
    staged_tables_.emplace(cluster_, task_, !invocation.ends_transaction);
  }
  staged_tables_->commit_batch(transaction);
  return *staged_tables_;
}

}  // namespace tessdb::gateway
