// The members of SqlSession that grant and revoke privileges, and write audit records.

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "common/errors.h"
#include "gateway/catalog/routine.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

std::vector<Privilege> translate_privileges(const ParseNode& statement, bool is_function) {
  using enum Privilege;
  const std::vector<Privilege> all =
      is_function ? std::vector{kExecute} : std::vector{kSelect, kInsert, kUpdate, kDelete};
  std::vector<Privilege> privileges;
  for (const ParseNode& item : statement.get_list("privileges")) {
    if (item["cols"]) {
      throw_unsupported("a privilege on columns");
    }
    const Result<Privilege> privilege = parse_privilege(item.get_text("priv_name"));
    if (!privilege.is_ok() || std::ranges::count(all, *privilege) == 0) {
      throw_unsupported(fmt::format("the privilege {} on a {}", item.get_text("priv_name"),
                                    is_function ? "function" : "table"));
    }
    privileges.push_back(*privilege);
  }
  return privileges.empty() ? all : privileges;
}

// Throws unless the table or function exists.
void check_object(const ParseNode& object, const std::string& name, bool is_function,
                  const SchemaCache& schema) {
  if (!is_function) {
    std::ignore = schema.resolve_table(object);
  } else if (list_routine_object_names(name, schema).empty()) {
    throw SqlError(sqlstate::kUndefinedFunction, "function \"{}\" does not exist", name);
  }
}

std::string get_granted_name(const ParseNode& object, bool is_function, const SchemaCache& schema) {
  if (!is_function) {
    return get_relation_name(object);
  }
  std::string name = get_unqualified_name(object.get_names("objname"));
  if (list_routine_object_names(name, schema).size() > 1 && !object["args_unspecified"]) {
    throw_unsupported("a privilege on one of several functions of a name",
                      "Omit the argument types, and it applies to all of them.");
  }
  return name;
}

struct GrantStatement {
  GrantChange change;
  // A privilege can outlast its object, so REVOKE accepts such a name if it has an effect.
  std::map<std::string, SqlError> errors_by_missing_object;
};

GrantStatement translate_grant(const ParseNode& statement, const SchemaCache& schema) {
  const std::string_view type = statement.get_text("objtype");
  const bool is_function =
      type == "OBJECT_FUNCTION" || type == "OBJECT_PROCEDURE" || type == "OBJECT_ROUTINE";
  if (statement.get_text("targtype") != "ACL_TARGET_OBJECT") {
    throw_unsupported("ALL ... IN SCHEMA", "Give the user the role read or write.");
  }
  if (!is_function && type != "OBJECT_TABLE") {
    throw_unsupported("a privilege on another object than a table or a function");
  }
  if (statement["grant_option"] || statement["grantor"]) {
    throw_unsupported(statement["grantor"] ? "GRANTED BY" : "GRANT OPTION");
  }
  GrantStatement grant{{.is_revocation = !statement["is_grant"]}};
  for (const ParseNode& object : statement.get_list("objects")) {
    const std::string name = get_granted_name(object, is_function, schema);
    try {
      check_object(object, name, is_function, schema);
    } catch (const SqlError& error) {
      if (!grant.change.is_revocation) {
        throw;
      }
      grant.errors_by_missing_object.emplace(name, error);
    }
    for (const Privilege privilege : translate_privileges(statement, is_function)) {
      grant.change.grants.insert({privilege, name});
    }
    if (is_function && grant.change.is_revocation) {
      for (const std::string& overload : list_routine_object_names(name, schema)) {
        grant.change.grants.insert({Privilege::kExecute, overload});
      }
    }
  }
  return grant;
}

// The inverse of get_routine_object_name. Returns std::nullopt for another kind of object.
std::optional<std::string> parse_routine_name(std::string_view object_name) {
  constexpr std::string_view kPrefix = "function ";
  if (!object_name.starts_with(kPrefix)) {
    return std::nullopt;
  }
  object_name.remove_prefix(kPrefix.size());
  std::string name(object_name.substr(0, object_name.find('(')));
  if (object_name.starts_with('"')) {
    absl::CUnescape(std::string(object_name.substr(1, object_name.rfind("\"(") - 1)), &name);
  }
  return name;
}

// Returns every privilege that the tables and functions of `schema` can have.
Grants list_possible_grants(const SchemaCache& schema) {
  Grants grants;
  for (const auto& [name, table] : schema.get_tables()) {
    grants.merge(list_table_grants(name));
  }
  for (const auto& [object_name, definition] : schema.get_objects()) {
    if (const std::optional<std::string> name = parse_routine_name(object_name)) {
      grants.insert({{Privilege::kExecute, *name}, {Privilege::kExecute, object_name}});
    }
  }
  return grants;
}

// Returns the result of `work`, which blocks another thread.
Result<std::string> run_on_thread(SessionTask& task, std::function<Result<std::string>()> work) {
  std::packaged_task<Result<std::string>()> packaged_work(std::move(work));
  std::future<Result<std::string>> result = packaged_work.get_future();
  const std::jthread thread([&] {
    packaged_work();
    task.wake_from_any_thread();
  });
  while (result.wait_for(0s) != std::future_status::ready) {
    task.wait_for_wake();
  }
  return result.get();
}

}  // namespace

void SqlSession::write_audit_record(std::string_view action) const {
  spdlog::info("audit: {} requested by user \"{}\" from {}", action, identity_.user,
               identity_.host);
}

std::string SqlSession::execute_grant(const Invocation& invocation) {
  require_write_access(Role::kAdmin);
  const ParseNode& statement = invocation.statement.node;
  std::string command_tag = statement["is_grant"] ? "GRANT" : "REVOKE";
  if (!invocation.ends_transaction || !get_transaction().is_empty()) {
    throw_unsupported(command_tag + " in a transaction of several statements",
                      "Run it alone in autocommit mode.");
  }
  cluster_.refresh_schema(task_);
  GrantStatement grant = translate_grant(statement, cluster_.schema);
  GrantEdit edit;
  for (const ParseNode& grantee : statement.get_list("grantees")) {
    if (!grantee["rolename"]) {
      throw_unsupported("a privilege of PUBLIC or CURRENT_USER", "Name the users.");
    }
    edit.users.emplace_back(grantee.get_text("rolename"));
  }
  for (const std::string& user : edit.users) {
    write_audit_record(
        to_string(GrantChange{user, grant.change.grants, grant.change.is_revocation}));
  }
  edit.edit_user = [&](const std::string& name, const User& user) -> Result<User> {
    for (const auto& [object, error] : grant.errors_by_missing_object) {
      if (std::ranges::count(user.grants, object, &Grant::object) == 0) {
        return Status(ErrorCode::kUnknownTable, object);
      }
    }
    return apply_grant_change(user, {name, grant.change.grants, grant.change.is_revocation});
  };
  // The leader waits for earlier commits too, but cannot tell that a recovery has lost this one.
  if (!grant.change.is_revocation && last_commit_epoch_ &&
      std::exchange(epoch_before_grant_, *last_commit_epoch_) != *last_commit_epoch_) {
    cluster_.wait_until_durable(task_, *last_commit_epoch_);
  }
  const Status status = apply_grant_edit(invocation, edit);
  switch (status.get_code()) {
    case ErrorCode::kUnknownTable:
      throw SqlError(grant.errors_by_missing_object.at(status.get_message()));
    case ErrorCode::kNotFound:
      throw SqlError(sqlstate::kUndefinedObject, "{}", status.get_message());
    case ErrorCode::kFailedPrecondition:
      throw SqlError("0LP01", "{}", status.get_message());
    default:
      throw_if_failed(status, std::nullopt);
  }
  return command_tag;
}

Status SqlSession::apply_grant_edit(const Invocation& invocation, const GrantEdit& edit) {
  TESSDB_ASSIGN_OR_RETURN(warning,
                          run_on_thread(task_, [&] { return cluster_.change_grants(edit); }));
  if (!warning.empty()) {
    send_notice(invocation, true, SqlError("01000", "{}", warning));
  }
  return {};
}

void SqlSession::exclude_new_overloads_from_grants(const Invocation& invocation,
                                                   const CatalogChange& change) {
  const auto* object_changes = std::get_if<ChangeSqlObjects>(&change);
  if (object_changes == nullptr) {
    return;
  }
  for (const SqlObjectChange& object : object_changes->changes) {
    const std::optional<std::string> name = parse_routine_name(object.name);
    if (!name || !object.expected_definition.empty()) {
      continue;
    }
    const std::vector<std::string> overloads = list_routine_object_names(*name, cluster_.schema);
    const auto limit_grant = [&](const std::string& /*user_name*/, User user) {
      if (user.grants.erase({Privilege::kExecute, *name}) > 0) {
        for (const std::string& overload : overloads) {
          user.grants.insert({Privilege::kExecute, overload});
        }
      }
      return user;
    };
    if (!overloads.empty()) {
      throw_if_failed(apply_grant_edit(invocation, {{}, limit_grant}), std::nullopt);
    }
  }
}

std::string SqlSession::execute_drop(const Invocation& invocation) {
  require_write_access(Role::kAdmin);
  cluster_.refresh_schema(task_);
  Grants ended_grants = list_possible_grants(cluster_.schema);
  std::string command_tag = execute_definition(invocation);
  cluster_.refresh_schema(task_);
  for (const Grant& grant : list_possible_grants(cluster_.schema)) {
    ended_grants.erase(grant);
  }
  if (const Status status =
          ended_grants.empty()
              ? Status()
              : apply_grant_edit(invocation, make_grant_removal(std::move(ended_grants)));
      !status.is_ok()) {
    send_notice(invocation, true,
                SqlError("01000", "privileges on the dropped objects may remain; revoke them: {}",
                         status.get_message()));
  }
  return command_tag;
}

}  // namespace tessdb::gateway
