#include "cli/cluster_session.h"
#include "cli/cluster_stop.h"
#include "cli/commands.h"
#include "cli/declaration.h"
#include "cli/local_cluster.h"
#include "common/errors.h"
#include "common/group_validation.h"

namespace tessdb {
namespace {

struct ClusterOptions {
  std::string config_path;
  Duration timeout = 5min;
  LocalClusterOptions local;
  ReconfigureOptions reconfigure;
  bool is_forced = false;
  std::vector<int> stopped_nodes;
  bool is_confirmed = false;
  bool ignores_standby = false;
};

Status initialize_cluster(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  const Topology& topology = session.get_config().topology;
  TESSDB_RETURN_IF_ERROR(validate_highest_ids(topology, topology.list_processes().size(),
                                              topology.list_groups().size()));
  return retry_while_unavailable(options.timeout, [&] {
    return session.run_command(kArbitratorId, InitCommand{}, options.timeout);
  });
}

Status stop_cluster(const ClusterOptions& options) {
  const std::string& directory = options.local.directory;
  if (directory.empty() && options.config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--dir or --config is required");
  }
  TESSDB_ASSIGN_OR_RETURN(
      session, ClusterSession::open(directory.empty() ? options.config_path
                                                      : get_local_config_path(directory).string()));
  return stop_all_processes(session, options.is_forced, options.timeout);
}

Status finalize_upgrade(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  return retry_while_unavailable(options.timeout, [&] {
    const ClusterStatus status = session.fetch_status();
    const std::optional<NodeId> node = status.find_serving_node();
    return node ? session.run_command(*node, FinalizeCommand{}, options.timeout)
                : status.check_serving();
  });
}

Status declare_stopped(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  if (!options.ignores_standby && session.fetch_status().has_standby()) {
    return {
        ErrorCode::kFailedPrecondition,
        "the declaration can discard commits that the standby has protected; run `tessdb "
        "standby promote` at the standby, or add --ignore-standby to give them up at both sites"};
  }
  return declare_processes_stopped(session, options.stopped_nodes, options.is_confirmed,
                                   options.timeout);
}

void add_init_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>(ClusterOptions{.timeout = 15s});
  CLI::App& command = add_command(group, "init", "Form a new cluster from empty, running processes",
                                  [options] { return initialize_cluster(*options); });
  add_config_option(command, options->config_path);
  add_timeout_option(command, options->timeout);
}

void add_start_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>();
  LocalClusterOptions& local = options->local;
  CLI::App& command = add_command(
      group, "start", "Create a cluster on this machine, or start its missing processes",
      [options] { return start_local_cluster(options->local, options->timeout); });
  command.add_option("--dir", local.directory, "Directory of the cluster's files")->required();
  const auto add_number = [&](const std::string& name, std::optional<int>& number,
                              int default_value, int maximum, const std::string& description) {
    command.add_option(name, number, description)
        ->check(CLI::Range(1, maximum).description(""))
        ->default_str(std::to_string(default_value));
  };
  add_number("--nodes", local.node_count, LocalClusterOptions::kDefaultNodeCount, 1024,
             "Data nodes");
  add_number("--replicas", local.replica_count, ClusterDefaults().replica_count, UINT16_MAX,
             "Nodes in each group: 2 or 3");
  add_number("--workers", local.worker_count, ClusterDefaults().worker_count, UINT16_MAX,
             "Worker threads of each node");
  add_number("--base-port", local.base_port, LocalClusterOptions::kDefaultBasePort, UINT16_MAX,
             "First of (nodes + 1) * (workers + 2) loopback ports");
  command.add_option("--set", local.settings, "Setting to save in cluster.toml")
      ->type_name("TABLE.KEY=VALUE")
      ->default_str("");
  add_timeout_option(command, options->timeout);
}

void add_stop_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command =
      add_command(group, "stop", "Make every acknowledged commit durable and stop all processes",
                  [options] { return stop_cluster(*options); });
  command.add_option("--dir", options->local.directory, "Directory of a local cluster");
  add_config_option(command, options->config_path)->required(false);
  command.add_flag("--force", options->is_forced,
                   "Stop even if commits after the durable epoch can be lost");
  add_timeout_option(command, options->timeout);
}

void add_reconfigure_options(CLI::App& command, ReconfigureOptions& options) {
  command.add_flag("--dry-run", options.is_dry_run,
                   "Check and print the change, but do not start it");
  add_timeout_option(command, options.timeout);
}

void add_reconfigure_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = add_command(
      group, "reconfigure", "Add and retire nodes until the cluster has those of the file",
      [options]() -> Status {
        TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options->config_path));
        return reconfigure_cluster(session, session.get_config().topology, options->reconfigure);
      });
  add_config_option(command, options->config_path);
  command.add_flag("--no-wait", options->reconfigure.returns_at_start,
                   "Return as soon as the change has started");
  add_reconfigure_options(command, options->reconfigure);
}

void add_resize_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>();
  LocalClusterOptions& local = options->local;
  CLI::App& command =
      add_command(group, "resize", "Start or retire groups of a cluster on this machine",
                  [options] { return resize_local_cluster(options->local, options->reconfigure); });
  command.add_option("--dir", local.directory, "Directory of the cluster's files")->required();
  command.add_option("--nodes", local.node_count, "Data nodes")
      ->check(CLI::Range(1, 1024).description(""))
      ->required();
  add_reconfigure_options(command, options->reconfigure);
}

void add_finalize_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>(ClusterOptions{.timeout = 15s});
  CLI::App& command =
      add_command(group, "finalize", "End a rolling upgrade; no process can be downgraded after it",
                  [options] { return finalize_upgrade(*options); });
  add_config_option(command, options->config_path);
  add_timeout_option(command, options->timeout);
}

void add_declare_stopped_command(CLI::App& group) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command =
      add_command(group, "declare-stopped", "Stop waiting for processes that will never return",
                  [options] { return declare_stopped(*options); });
  add_config_option(command, options->config_path);
  command.add_option("--node", options->stopped_nodes, "Node IDs; 0 is the arbitrator")
      ->delimiter(',')
      ->default_str("")
      ->required();
  command.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
  command.add_flag("--ignore-standby", options->ignores_standby,
                   "Declare although protected commits can be lost");
  add_timeout_option(command, options->timeout);
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& group =
      add_command_group(app, "cluster", "Initialize, start, stop, resize or upgrade a cluster");
  add_init_command(group);
  add_start_command(group);
  add_stop_command(group);
  add_resize_command(group);
  add_reconfigure_command(group);
  add_finalize_command(group);
  add_declare_stopped_command(group);
}

}  // namespace tessdb
