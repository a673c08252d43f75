#include "cli/command.h"

#include <fmt/core.h>

#include <cstdlib>

#include "server/logging.h"

namespace tessdb {

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Status()> action) {
  return *parent.add_subcommand(name, description)->callback([action = std::move(action)] {
    if (const Status status = action(); !status.is_ok()) {
      std::fflush(stdout);
      wait_until_logged();  // The error must be the last line of a server's log.
      fmt::print(stderr, "error: {}\n", to_string(status));
      throw CLI::RuntimeError(1);
    }
  });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

CLI::Option* add_config_option(CLI::App& command, std::string& config_path) {
  // Option::envname would let an unused command that shares `config_path` overwrite the argument.
  const char* default_path = std::getenv("TESSDB_CONFIG");
  config_path = default_path == nullptr ? "" : default_path;
  return command
      .add_option("--config", config_path, "Cluster configuration file; default $TESSDB_CONFIG")
      ->type_name("FILE")
      ->required(config_path.empty());
}

void add_timeout_option(CLI::App& command, Duration& timeout) {
  const auto set_timeout = [&timeout](int seconds) { timeout = seconds * 1s; };
  command.add_option_function<int>("--timeout", set_timeout, "Timeout in seconds")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->default_str(std::to_string(timeout / 1s));
}

}  // namespace tessdb
