// The members of SqlSession that grant and revoke privileges, and write audit records.

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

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

// The grants of a dropped object remain, so REVOKE accepts any name.
std::string translate_object(const ParseNode& object, bool is_function, bool must_exist,
                             const SchemaCache& schema) {
  if (!is_function) {
    return must_exist ? schema.resolve_table(object)->get_name()
                      : std::string(object.get_text("relname"));
  }
  std::string name = get_unqualified_name(object.get_names("objname"));
  const std::size_t count = list_routine_object_names(name, schema).size();
  if (must_exist && count == 0) {
    throw SqlError(sqlstate::kUndefinedFunction, "function \"{}\" does not exist", name);
  }
  if (count > 1 && !object["args_unspecified"]) {
    throw_unsupported("a privilege on one of several functions of a name",
                      "Omit the argument types, and it applies to all of them.");
  }
  return name;
}

GrantChange translate_grant(const ParseNode& statement, const SchemaCache& schema) {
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
  GrantChange change{.is_revocation = !statement["is_grant"]};
  for (const ParseNode& object : statement.get_list("objects")) {
    const std::string name = translate_object(object, is_function, !change.is_revocation, schema);
    for (const Privilege privilege : translate_privileges(statement, is_function)) {
      change.grants.insert({privilege, name});
    }
  }
  return change;
}

// Returns the result of `work`, which blocks another thread.
Status run_on_thread(SessionTask& task, std::function<Status()> work) {
  std::packaged_task<Status()> packaged_work(std::move(work));
  std::future<Status> result = packaged_work.get_future();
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
  GrantChange change = translate_grant(statement, cluster_.schema);
  const std::vector<ParseNode> grantees = statement.get_list("grantees");
  if (!std::ranges::all_of(grantees,
                           [](const ParseNode& grantee) { return !!grantee["rolename"]; })) {
    throw_unsupported("a privilege of PUBLIC or CURRENT_USER", "Name the users.");
  }
  for (const ParseNode& grantee : grantees) {
    change.user = grantee.get_text("rolename");
    write_audit_record(to_string(change));
    const Status status = run_on_thread(task_, [&] { return cluster_.change_grants(change); });
    if (status.get_code() == ErrorCode::kNotFound) {
      throw SqlError(sqlstate::kUndefinedObject, "{}", status.get_message());
    }
    if (status.get_code() == ErrorCode::kFailedPrecondition) {
      throw SqlError("0LP01", "{}", status.get_message());
    }
    throw_if_failed(status, std::nullopt);
  }
  return command_tag;
}

}  // namespace tessdb::gateway
