#include "cli/command.h"

#include <fmt/core.h>

#include <charconv>
#include <cstdlib>

#include "common/file_descriptor.h"
#include "server/logging.h"

namespace tessdb {
namespace {

Status run_action(const std::function<Status()>& action) {
  try {
    TESSDB_RETURN_IF_ERROR(action());
  } catch (const std::system_error& error) {  // Of std::filesystem and fmt::print.
    return {ErrorCode::kIoError, error.what()};
  }
  return flush_standard_output();
}

// Removes leading zeros. Returns an error message, or an empty text.
std::string normalize_decimal_integer(std::string& text) {
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  if (const std::from_chars_result result = std::from_chars(text.data(), end, value);
      result.ec != std::errc() || result.ptr != end) {
    return fmt::format("the value is \"{}\"; expected a decimal integer from 0 to {}", text,
                       UINT64_MAX);
  }
  text = std::to_string(value);
  return "";
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Status()> action) {
  return *parent.add_subcommand(name, description)->callback([action = std::move(action)] {
    if (const Status status = run_action(action); !status.is_ok()) {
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

void require_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (const std::string type = option->get_type_name();
        type.starts_with("INT") || type.starts_with("UINT")) {
      option->transform(CLI::Validator(normalize_decimal_integer, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    require_decimal_integers(*subcommand);
  }
}

Status flush_standard_output() {
  return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
             ? Status()
             : make_system_error("write", "standard output");
}

}  // namespace tessdb
