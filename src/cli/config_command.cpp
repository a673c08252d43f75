#include "cli/commands.h"
#include "common/errors.h"
#include "config/config_file.h"

namespace tessdb {
namespace {

Status print_config(const std::string& config_path) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  fmt::print("{}", format_config(config));
  return {};
}

}  // namespace

void add_config_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::string>();
  CLI::App& command =
      add_command(app, "config", "Validate a configuration file and print it with all defaults",
                  [config_path] { return print_config(*config_path); });
  add_config_option(command, *config_path);
}

}  // namespace tessdb
