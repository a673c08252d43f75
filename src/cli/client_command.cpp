#include "cli/client_command.h"

#include <nlohmann/json.hpp>

#include "common/errors.h"

namespace tessdb {

CLI::App& add_client_command(CLI::App& parent, const std::string& name,
                             const std::string& description, std::function<Status(Client&)> action,
                             Threading threading) {
  struct Connection {
    std::string config_path;
    ClientOptions options{.default_timeout = 60s};
  };
  const auto connection = std::make_shared<Connection>();
  connection->options.threading = threading;
  CLI::App& command =
      add_command(parent, name, description, [connection, action = std::move(action)] {
        TESSDB_ASSIGN_OR_RETURN(client,
                                Client::connect(connection->config_path, connection->options));
        return action(*client);
      });
  add_config_option(command, connection->config_path);
  add_timeout_option(command, connection->options.default_timeout);
  return command;
}

CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& values, const std::string& description) {
  return command.add_option(name, values, description)->delimiter(',')->allow_extra_args(false);
}

void add_json_flag(CLI::App& command, bool& prints_json) {
  command.add_flag("--json", prints_json, "Print the result as one JSON object");
}

void print_json(const nlohmann::ordered_json& json) {
  fmt::print("{}\n", json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace tessdb
