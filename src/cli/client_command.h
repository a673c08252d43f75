#pragma once

// Building blocks of the subcommands that work on tables and rows.

#include <nlohmann/json_fwd.hpp>

#include "cli/command.h"
#include "tessdb/client.h"

namespace tessdb {

// Adds a subcommand, with --config and --timeout, that calls `action` with a client.
CLI::App& add_client_command(CLI::App& parent, const std::string& name,
                             const std::string& description, std::function<Status(Client&)> action,
                             Threading threading = Threading::kCallerDriven);

template <typename Options>
CLI::App& add_client_command(CLI::App& parent, const std::string& name,
                             const std::string& description,
                             const std::shared_ptr<Options>& options,
                             Status (*action)(Client&, const Options&),
                             Threading threading = Threading::kCallerDriven) {
  return add_client_command(
      parent, name, description,
      [options, action](Client& client) { return action(client, *options); }, threading);
}

// Adds a repeatable option whose value is a comma-separated list.
CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& values, const std::string& description);

void add_json_flag(CLI::App& command, bool& prints_json);
void print_json(const nlohmann::ordered_json& json);

}  // namespace tessdb
