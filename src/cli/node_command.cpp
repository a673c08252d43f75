#include "cli/commands.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "gateway/catalog/sql_row_validator.h"
#include "server/server.h"

namespace tessdb {
namespace {

struct NodeOptions {
  std::string config_path;
  std::uint16_t node = 0;
};

Status run_data_node(const NodeOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  const std::uint32_t node_count = config.topology.get_node_count();
  if (!config.topology.is_member(NodeId{options.node})) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--node is {}; expected 1 to {}, and a node of the file", options.node,
                      node_count);
  }
  set_row_validator_factory(gateway::make_sql_row_validator);
  return run_server(config, NodeId{options.node});
}

Status run_arbitrator(const std::string& config_path) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  return run_server(config, kArbitratorId);
}

}  // namespace

void add_node_commands(CLI::App& app) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& node = add_command(app, "node", "Run one data node in the foreground",
                               [options] { return run_data_node(*options); });
  add_config_option(node, options->config_path);
  node.add_option("--node", options->node, "ID of the node in the configuration file")
      ->default_str("")
      ->required();

  CLI::App& arbitrator = add_command(app, "arbitrator", "Run the arbitrator in the foreground",
                                     [options] { return run_arbitrator(options->config_path); });
  add_config_option(arbitrator, options->config_path);
}

}  // namespace tessdb
