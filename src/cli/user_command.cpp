#include "cli/user_command.h"

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "client/grant_editor.h"
#include "client/site_addresses.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "gateway/catalog/routine.h"
#include "security/authenticator.h"
#include "security/secret_file.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

struct UserOptions {
  std::string config_path;
  std::string name;
  std::string role;
  std::vector<std::string> privileges;
  std::string object;
  bool reads_password = false;
  bool replaces_user = false;
  bool uses_cluster_key = false;
  bool prints_json = false;
  Duration timeout = 30s;
};

void print_user_warning(const std::string& warning) {
  if (!warning.empty()) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

// The cluster's users, and a connection to the node that changes them.
class UserSession {
 public:
  static Result<UserSession> open(const UserOptions& options) {
    TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
    if (options.uses_cluster_key) {
      TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(config.security));
      setenv("TESSDB_USER", kClusterKeyUser, 1);
      setenv("TESSDB_PASSWORD", key.c_str(), 1);
    }
    TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
    UserSession session(options, std::move(config), std::move(client));
    TESSDB_RETURN_IF_ERROR(
        retry_while_unavailable(options.timeout, [&] { return session.fetch_users(); }));
    return session;
  }

  [[nodiscard]] const UserMap& get_users() const { return users_; }

  [[nodiscard]] Result<User> find_user() const {
    const auto entry = users_.find(options_.name);
    if (entry == users_.end()) {
      return make_error(ErrorCode::kNotFound, "user \"{}\" does not exist", options_.name);
    }
    return entry->second;
  }

  // Removes the user if `user` is absent. `password` is that of a verifier that the change adds.
  Status set_user(const std::optional<User>& user, const std::string& password = "") {
    // The change may take effect although the command fails or is interrupted.
    if (!password.empty() && !options_.reads_password) {
      fmt::print("{}\n", password);
      TESSDB_RETURN_IF_ERROR(flush_standard_output());
    }
    const Result<User> old_user = find_user();
    TESSDB_RETURN_IF_ERROR(
        send_change({0,
                     {options_.name, old_user.is_ok() ? to_string(*old_user) : "",
                      user ? to_string(*user) : ""}},
                    password));
    const std::string path =
        get_credential_path(config_.security, get_password_file(options_.name));
    return !password.empty() && access(path.c_str(), F_OK) == 0
               ? write_secret_file(path, password + "\n")
               : Status();
  }

 private:
  static constexpr Duration kAttemptTimeout = 5s;

  UserSession(const UserOptions& options, ClusterConfig config, std::unique_ptr<AdminClient> client)
      : options_(options), config_(std::move(config)), client_(std::move(client)) {}

  // A leader that does not answer is about to be replaced.
  static Status make_timeout_retryable(const Status& status) {
    return status.get_code() == ErrorCode::kDeadlineExceeded
               ? Status(ErrorCode::kUnavailable, status.get_message())
               : status;
  }

  // Repeats `request` at each new leader until its outcome is known.
  Status send_change(const UserChangeRequest& request, const std::string& password) {
    Duration attempt_timeout = kAttemptTimeout;
    const auto attempt_change = [&] {
      const Result<AdminReply> reply =
          client_->change_user(leader_, request, std::min(options_.timeout, attempt_timeout));
      attempt_timeout = std::min(options_.timeout, 2 * attempt_timeout);  // The disks may be slow.
      if (reply.is_ok()) {
        print_user_warning(reply->text);
      }
      return reply.is_ok() ? reply->status : make_timeout_retryable(reply.get_status());
    };
    Status status = attempt_change();
    if (status.get_code() != ErrorCode::kUnavailable) {
      return status;
    }
    // The change may have replaced this command's own password, on some nodes or on all.
    std::unique_ptr<AdminClient> other_client;
    if (!password.empty()) {
      TESSDB_ASSIGN_OR_RETURN(created, AdminClient::create(config_, options_.name, password));
      other_client = std::move(created);
    }
    status = retry_while_unavailable(options_.timeout, [&] {
      Status result = fetch_users();
      if (result.is_ok()) {
        return attempt_change();
      }
      const bool is_rejected =
          std::ranges::any_of(client_->get_processes(), [&](const ProcessConfig& process) {
            return client_->find_link_failure(process.id) == LinkFailure::kRejected;
          });
      if (!is_rejected || !other_client) {
        return result;
      }
      client_.swap(other_client);
      return Status(ErrorCode::kUnavailable, result.get_message());
    });
    return status.is_ok()
               ? status
               : make_error(status.get_code(), "{}; the change may have taken effect{}",
                            status.get_message(),
                            password.empty() ? "" : ", so keep both the old and the new password");
  }

  // All commands use the leader, which orders concurrent changes.
  Status fetch_users() {
    const ClusterStatus status(client_->get_statuses(1s));
    if (status.list_answers().empty()) {
      return status.get_reply(client_->get_processes().back().id).get_status();
    }
    TESSDB_RETURN_IF_ERROR(status.check_serving());
    leader_ = status.find_view()->leader;
    const Result<UserListReply> reply =
        client_->list_users(leader_, "", std::min(options_.timeout, kAttemptTimeout));
    TESSDB_RETURN_IF_ERROR(reply.is_ok() ? reply->status
                                         : make_timeout_retryable(reply.get_status()));
    TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(reply->directory));
    users_ = directory.get_users();
    return {};
  }

  const UserOptions& options_;
  ClusterConfig config_;
  std::unique_ptr<AdminClient> client_;
  NodeId leader_;
  UserMap users_;
};

Result<std::string> choose_password(const UserOptions& options) {
  std::string password = generate_secret();
  if (options.reads_password) {
    password.clear();
    std::getline(std::cin, password);
    password.erase(password.find_last_not_of('\r') + 1);
  }
  TESSDB_RETURN_IF_ERROR(validate_password(password));
  return password;
}

Status add_user(const UserOptions& options, UserSession& session) {
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(options.role));
  TESSDB_ASSIGN_OR_RETURN(password, choose_password(options));
  if (!options.replaces_user && session.find_user().is_ok()) {
    return make_error(ErrorCode::kAlreadyExists, "user \"{}\" already exists", options.name);
  }
  const Result<User> old_user = session.find_user();
  return session.set_user(
      User{role, {create_scram_verifier(password)}, old_user.is_ok() ? old_user->grants : Grants()},
      password);
}

Status add_password(const UserOptions& options, UserSession& session) {
  TESSDB_ASSIGN_OR_RETURN(user, session.find_user());
  if (user.verifiers.size() >= kMaxPasswordCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "user \"{}\" has {} passwords; run `tessdb user remove-old-password` first",
                      options.name, user.verifiers.size());
  }
  TESSDB_ASSIGN_OR_RETURN(password, choose_password(options));
  const ScramVerifier& old = user.verifiers.front();
  user.verifiers.insert(
      user.verifiers.begin(),
      ScramPassword(password).derive_keys(old.salt, old.iteration_count).verifier);
  return session.set_user(user, password);
}

Status remove_old_password(const UserOptions& /*options*/, UserSession& session) {
  TESSDB_ASSIGN_OR_RETURN(user, session.find_user());
  user.verifiers.resize(1);
  return session.set_user(user);
}

// An absent node may have the user from an addition that failed, so the removal is stored anyway.
Status remove_user(const UserOptions& /*options*/, UserSession& session) {
  Status existence = session.find_user().get_status();
  TESSDB_RETURN_IF_ERROR(session.set_user(std::nullopt));
  return existence;
}

Status set_role(const UserOptions& options, UserSession& session) {
  TESSDB_ASSIGN_OR_RETURN(user, session.find_user());
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(options.role));
  user.role = role;
  return session.set_user(user);
}

bool is_overload_of(const std::string& object_name, const std::string& function) {
  std::string prefix = gateway::get_routine_object_name(function, {});
  prefix.pop_back();  // The argument types precede this parenthesis.
  return object_name.starts_with(prefix);
}

Status check_granted_objects(const UserOptions& options, const Grants& grants) {
  TESSDB_ASSIGN_OR_RETURN(
      client, Client::connect(options.config_path, {.default_timeout = options.timeout}));
  TESSDB_ASSIGN_OR_RETURN(schema, client->get_schema());
  const std::string& name = options.object;
  const bool is_table = std::ranges::count(schema.tables, name, &TableSchema::name) > 0;
  const bool is_function = std::ranges::any_of(schema.sql_objects, [&](const SqlObject& object) {
    return is_overload_of(object.name, name);
  });
  for (const Grant& grant : grants) {
    if (const bool needs_function = grant.privilege == Privilege::kExecute;
        !(needs_function ? is_function : is_table)) {
      return make_error(ErrorCode::kNotFound, "{} {} does not exist",
                        needs_function ? "function" : "table", quote_excerpt(name, 200));
    }
  }
  return {};
}

template <bool kIsRevocation>
Status change_grants(const UserOptions& options, UserSession& session) {
  GrantChange change{options.name, {}, kIsRevocation};
  for (const std::string& name : options.privileges) {
    TESSDB_ASSIGN_OR_RETURN(privilege, parse_privilege(name));
    change.grants.insert({privilege, options.object});
  }
  TESSDB_ASSIGN_OR_RETURN(old_user, session.find_user());
  if (kIsRevocation && change.grants.contains({Privilege::kExecute, options.object})) {
    std::ranges::copy_if(
        old_user.grants, std::inserter(change.grants, change.grants.end()),
        [&](const Grant& grant) { return is_overload_of(grant.object, options.object); });
  }
  TESSDB_ASSIGN_OR_RETURN(user, apply_grant_change(old_user, change));
  // A privilege can outlast its object.
  if (!kIsRevocation || user == old_user) {
    TESSDB_RETURN_IF_ERROR(check_granted_objects(options, change.grants));
  }
  return session.set_user(user);
}

Status list_users(const UserOptions& options, UserSession& session) {
  nlohmann::json report = {{"users", nlohmann::json::array()}};
  std::string text;
  for (const auto& [name, user] : session.get_users()) {
    report["users"].push_back({{"name", name},
                               {"role", get_role_name(user.role)},
                               {"password_count", user.verifiers.size()}});
    for (const Grant& grant : user.grants) {
      report["users"].back()["privileges"].push_back(to_string(grant));
    }
    text += fmt::format("{:<24} {}{}\n", name, to_string(User{user.role, {}, user.grants}),
                        user.verifiers.size() > 1 ? " (has an old password)" : "");
  }
  fmt::print("{}", options.prints_json ? report.dump() + "\n" : text);
  return {};
}

Status export_users(const UserOptions& /*options*/, UserSession& session) {
  fmt::print("{}", format_users(session.get_users()));
  return {};
}

}  // namespace

Status remove_table_grants(const std::string& config_path, const std::string& table,
                           Duration timeout) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
  TESSDB_ASSIGN_OR_RETURN(other_site, parse_site_addresses(config.network.other_site_addresses));
  return retry_while_unavailable(timeout, [&, &admin = *client, &addresses = other_site] {
    const Result<std::string> warning =
        attempt_grant_edit(admin, make_grant_removal(list_table_grants(table)), timeout);
    print_user_warning(warning.is_ok() ? *warning : "");
    // The library, which has dropped the table, also follows a promotion.
    if (warning.get_code() == ErrorCode::kUnavailable && !addresses.empty()) {
      admin.switch_to_serving_site(addresses, 1s);
    }
    return is_transient_edit_error(warning.get_code())
               ? Status(ErrorCode::kUnavailable, warning.get_status().get_message())
               : warning.get_status();
  });
}

void add_user_command(CLI::App& app) {
  const auto options = std::make_shared<UserOptions>();
  CLI::App& group = add_command_group(app, "user", "Manage the users of a running cluster");
  const auto add_action = [&](const char* name, const char* description, auto* action) {
    CLI::App& command = add_command(group, name, description, [options, action] {
      TESSDB_ASSIGN_OR_RETURN(session, UserSession::open(*options));
      return action(*options, session);
    });
    add_config_option(command, options->config_path);
    add_timeout_option(command, options->timeout);
    command.add_flag("--use-cluster-key", options->uses_cluster_key,
                     "Log in with the cluster key, as after the loss of the admin password");
    return &command;
  };

  CLI::App* add = add_action("add", "Add a user and print its generated password", add_user);
  CLI::App* reassign =
      add_action("set-role", "Change a user's role and close its connections", set_role);
  for (CLI::App* command : {add, reassign}) {
    command->add_option("--role", options->role, "restricted, read, write, gateway or admin")
        ->required();
  }
  CLI::App* grant =
      add_action("grant", "Give a user privileges on a table or a function", change_grants<false>);
  CLI::App* revoke = add_action("revoke", "Take such privileges away", change_grants<true>);
  add->add_flag("--replace", options->replaces_user,
                "Replace the passwords and role of an existing user, and close its connections");
  CLI::App* rotate =
      add_action("add-password", "Give a user a second password and print it", add_password);
  CLI::App* retire =
      add_action("remove-old-password", "Remove a user's older password and close its connections",
                 remove_old_password);
  CLI::App* remove = add_action("remove", "Remove a user and close its connections", remove_user);
  add_action("list", "List the users with their roles and privileges", list_users)
      ->add_flag("--json", options->prints_json, "Print one JSON object");
  add_action("export", "Print the users as a users file for a new cluster", export_users);

  for (CLI::App* command : {add, rotate}) {
    command->add_flag("--password-stdin", options->reads_password,
                      "Read the password from standard input instead of generating one");
  }
  for (CLI::App* command : {add, rotate, retire, remove, reassign, grant, revoke}) {
    command->add_option("name", options->name, "User name")->required();
  }
  for (CLI::App* command : {grant, revoke}) {
    command
        ->add_option("--privileges", options->privileges,
                     "Comma-separated: select, insert, update, delete, or execute for a function")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required();
    command->add_option("--on", options->object, "Name of the table or the function")->required();
  }
}

}  // namespace tessdb
