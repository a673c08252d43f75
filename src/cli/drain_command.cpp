#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "common/errors.h"

namespace tessdb {
namespace {

struct DrainOptions {
  std::string config_path;
  int node_number = 0;
  Duration timeout = 60s;
};

Status drain_node(const DrainOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  const ClusterStatus status = session.fetch_status();
  TESSDB_ASSIGN_OR_RETURN(node, session.parse_node_id("--node", options.node_number, 1));
  TESSDB_ASSIGN_OR_RETURN(node_status, status.get_reply(node));
  TESSDB_RETURN_IF_ERROR(session.run_command(node, DrainCommand{}, options.timeout));
  return session.wait_for_exit(node_status, /*has_announced_exit=*/true, options.timeout);
}

}  // namespace

void add_drain_command(CLI::App& app) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App& command = add_command(app, "drain", "Hand over a node's primaries and stop it",
                                  [options] { return drain_node(*options); });
  add_config_option(command, options->config_path);
  command.add_option("--node", options->node_number, "Node ID")->default_str("")->required();
  add_timeout_option(command, options->timeout);
}

}  // namespace tessdb
