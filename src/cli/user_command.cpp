#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "security/authenticator.h"
#include "security/secret_file.h"

namespace tessdb {
namespace {

struct UserOptions {
  std::string config_path;
  std::string name;
  std::string role;
  bool reads_password = false;
  bool replaces_user = false;
  bool uses_cluster_key = false;
  bool prints_json = false;
  Duration timeout = 30s;
};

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
    UserSession session(options, config.security, std::move(client));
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

  // Removes the user if `user` is absent.
  Status set_user(const std::optional<User>& user) {
    const Result<User> old_user = find_user();
    const UserChangeRequest request{0, options_.name, old_user.is_ok() ? to_string(*old_user) : "",
                                    user ? to_string(*user) : ""};
    TESSDB_ASSIGN_OR_RETURN(reply, client_->change_user(leader_, request, options_.timeout));
    return reply.status;
  }

  // Sets `user`, whose newest verifier is that of `password`, and hands the password over.
  Status set_user(const User& user, const std::string& password) {
    TESSDB_RETURN_IF_ERROR(set_user(user));
    if (!options_.reads_password) {
      fmt::print("{}\n", password);
    }
    const std::string path = get_credential_path(settings_, get_password_file(options_.name));
    return access(path.c_str(), F_OK) == 0 ? write_secret_file(path, password + "\n") : Status();
  }

 private:
  UserSession(const UserOptions& options, SecuritySettings settings,
              std::unique_ptr<AdminClient> client)
      : options_(options), settings_(std::move(settings)), client_(std::move(client)) {}

  // All commands use the leader, which orders concurrent changes.
  Status fetch_users() {
    const ClusterStatus status(client_->get_statuses(1s));
    if (status.list_answers().empty()) {
      return status.get_reply(client_->get_processes().back().id).get_status();
    }
    if (!status.find_serving_node()) {
      return {ErrorCode::kUnavailable, "no data node serves"};
    }
    leader_ = status.find_view()->leader;
    TESSDB_ASSIGN_OR_RETURN(reply, client_->list_users(leader_, "", options_.timeout));
    TESSDB_RETURN_IF_ERROR(reply.status);
    TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(reply.directory));
    users_ = directory.get_users();
    return {};
  }

  const UserOptions& options_;
  SecuritySettings settings_;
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
  return session.set_user({role, {create_scram_verifier(password)}}, password);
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

Status remove_user(const UserOptions& /*options*/, UserSession& session) {
  TESSDB_RETURN_IF_ERROR(session.find_user().get_status());
  return session.set_user(std::nullopt);
}

Status list_users(const UserOptions& options, UserSession& session) {
  nlohmann::json report = {{"users", nlohmann::json::array()}};
  std::string text;
  for (const auto& [name, user] : session.get_users()) {
    report["users"].push_back({{"name", name},
                               {"role", get_role_name(user.role)},
                               {"password_count", user.verifiers.size()}});
    text += fmt::format("{:<24} {}{}\n", name, get_role_name(user.role),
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
  add->add_option("--role", options->role, "read, write, gateway or admin")->required();
  add->add_flag("--replace", options->replaces_user,
                "Replace the passwords and role of an existing user, and close its connections");
  CLI::App* rotate =
      add_action("add-password", "Give a user a second password and print it", add_password);
  CLI::App* retire =
      add_action("remove-old-password", "Remove a user's older password and close its connections",
                 remove_old_password);
  CLI::App* remove = add_action("remove", "Remove a user and close its connections", remove_user);
  add_action("list", "List the users and their roles", list_users)
      ->add_flag("--json", options->prints_json, "Print one JSON object");
  add_action("export", "Print the users as a users file for a new cluster", export_users);

  for (CLI::App* command : {add, rotate}) {
    command->add_flag("--password-stdin", options->reads_password,
                      "Read the password from standard input instead of generating one");
  }
  for (CLI::App* command : {add, rotate, retire, remove}) {
    command->add_option("name", options->name, "User name")->required();
  }
}

}  // namespace tessdb
