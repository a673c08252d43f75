#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "security/crypto.h"
#include "security/user_store.h"

namespace tessdb {
namespace {

struct UserOptions {
  std::string config_path;
  std::string name;
  std::string role;
  bool reads_password = false;
  bool replaces_user = false;
  bool prints_json = false;
};

Status run_user_add(const UserOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TESSDB_ASSIGN_OR_RETURN(role, parse_user_role(options.role));
  std::string password;
  if (options.reads_password) {
    std::getline(std::cin, password);
  } else {
    password = generate_secret();
  }
  TESSDB_RETURN_IF_ERROR(
      add_user(config.security, options.name, role, password,
               options.replaces_user ? ExistingUser::kReplace : ExistingUser::kReject));
  if (!options.reads_password) {
    fmt::print("{}\n", password);
  }
  return {};
}

Status run_user_remove(const UserOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  return remove_user(config.security, options.name);
}

Status run_user_list(const UserOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TESSDB_ASSIGN_OR_RETURN(users, read_users(config.security));
  nlohmann::json report = {{"users", nlohmann::json::array()}};
  std::string text;
  for (const auto& [name, user] : users) {
    report["users"].push_back({{"name", name}, {"role", get_role_name(user.role)}});
    text += fmt::format("{:<24} {}\n", name, get_role_name(user.role));
  }
  fmt::print("{}", options.prints_json ? report.dump() + "\n" : text);
  return {};
}

}  // namespace

void add_user_command(CLI::App& app) {
  const auto options = std::make_shared<UserOptions>();
  CLI::App& group = add_command_group(app, "user", "Edit the users file of this host");

  CLI::App& add = add_command(group, "add", "Add a user and print its generated password",
                              [options] { return run_user_add(*options); });
  add.add_option("--role", options->role, "read, write or admin")->required();
  add.add_flag("--password-stdin", options->reads_password,
               "Read the password from standard input instead of generating one");
  add.add_flag("--replace", options->replaces_user,
               "Replace the password and role of an existing user");
  CLI::App& remove = add_command(group, "remove", "Remove a user and close its connections",
                                 [options] { return run_user_remove(*options); });
  CLI::App& list = add_command(group, "list", "List the users and their roles",
                               [options] { return run_user_list(*options); });
  list.add_flag("--json", options->prints_json, "Print one JSON object");

  for (CLI::App* command : {&add, &remove}) {
    command->add_option("name", options->name, "User name")->required();
  }
  for (CLI::App* command : {&add, &remove, &list}) {
    add_config_option(*command, options->config_path);
  }
}

}  // namespace tessdb
