#include <iostream>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "common/errors.h"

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
};

Status initialize_cluster(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  return retry_while_unavailable(options.timeout, [&] {
    return session.run_command(kArbitratorId, InitCommand{}, options.timeout);
  });
}

// Returns when every acknowledged commit is durable and the members have been told to exit.
Status request_clean_stop(ClusterSession& session, Duration timeout) {
  constexpr Duration kServingTimeout = 10s;
  return retry_while_unavailable(std::min(timeout, kServingTimeout), [&] {
    const ClusterStatus status = session.fetch_status();
    if (const std::optional<NodeId> node = status.find_serving_node()) {
      return session.run_command(*node, StopClusterCommand{}, timeout);
    }
    for (const NodeStatus* answer : status.list_answers()) {
      if (answer->process.node != kArbitratorId && answer->state != NodeState::kJoining) {
        return make_error(ErrorCode::kUnavailable,
                          "the cluster does not serve ({}), so a stop can lose commits after the "
                          "durable epoch {}; --force stops it anyway",
                          answer->reason, status.get_durable_epoch());
      }
    }
    return Status();
  });
}

// Stops the processes that ran at the time of `status` and are still running.
Status stop_processes(ClusterSession& session, const ClusterStatus& status, Duration timeout) {
  for (const NodeStatus* answer : status.list_answers()) {
    if (!session.wait_for_exit(*answer, 250ms).is_ok()) {
      // The request fails if the process is already exiting.
      std::ignore =
          session.run_command(answer->process.node, DrainCommand{.is_forced = true}, timeout);
      TESSDB_RETURN_IF_ERROR(session.wait_for_exit(*answer, timeout));
    }
  }
  return {};
}

Status stop_cluster(const ClusterOptions& options) {
  const std::string& directory = options.local.directory;
  if (directory.empty() && options.config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--dir or --config is required");
  }
  TESSDB_ASSIGN_OR_RETURN(
      session, ClusterSession::open(directory.empty() ? options.config_path
                                                      : get_local_config_path(directory).string()));
  const ClusterStatus initial_status = session.fetch_status();
  if (Status status = request_clean_stop(session, options.timeout); !status.is_ok()) {
    if (!options.is_forced) {
      return status;
    }
    fmt::print(stderr, "warning: {}\n", status);
  }
  TESSDB_RETURN_IF_ERROR(stop_processes(session, initial_status, options.timeout));
  const ClusterStatus final_status = session.fetch_status();
  for (const ProcessConfig& process : session.get_processes()) {
    if (final_status.get_reply(process.id).get_code() != ErrorCode::kUnavailable) {
      return make_error(ErrorCode::kFailedPrecondition, "{} may still be running: {}",
                        get_process_name(process.id), final_status.get_reason(process.id));
    }
  }
  fmt::print("stopped {} processes\n", initial_status.list_answers().size());
  return {};
}

Status finalize_upgrade(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  return retry_while_unavailable(options.timeout, [&] {
    const std::optional<NodeId> node = session.fetch_status().find_serving_node();
    return node ? session.run_command(*node, FinalizeCommand{}, options.timeout)
                : Status(ErrorCode::kUnavailable, "no data node serves");
  });
}

Status ask_for_confirmation() {
  std::cout << "A declared process that still runs can cause two serving clusters. Type yes to "
               "confirm that these have stopped permanently: "
            << std::flush;
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "yes" ? Status()
                         : make_error(ErrorCode::kCancelled,
                                      "the answer is \"{}\"; expected yes, or --yes", answer);
}

// Returns a data node outside `stopped_nodes` that has the newest view among those.
Result<NodeId> choose_receiver(const ClusterStatus& status,
                               const std::vector<NodeId>& stopped_nodes) {
  const NodeStatus* receiver = nullptr;
  for (const NodeStatus* answer : status.list_answers()) {
    const NodeId node = answer->process.node;
    if (node != kArbitratorId && answer->view &&
        std::find(stopped_nodes.begin(), stopped_nodes.end(), node) == stopped_nodes.end() &&
        (receiver == nullptr || answer->view->number > receiver->view->number)) {
      receiver = answer;
    }
  }
  if (receiver == nullptr) {
    return make_error(ErrorCode::kUnavailable, "no remaining data node with a view answers");
  }
  return receiver->process.node;
}

Status declare_stopped(const ClusterOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  DeclareStoppedCommand command{.is_dry_run = true};
  for (const int number : options.stopped_nodes) {
    TESSDB_ASSIGN_OR_RETURN(node, session.parse_node_id("--node", number, 0));
    command.nodes.push_back(node);
  }
  TESSDB_ASSIGN_OR_RETURN(receiver, choose_receiver(session.fetch_status(), command.nodes));
  TESSDB_RETURN_IF_ERROR(session.run_command(receiver, command, options.timeout));
  if (!options.is_confirmed) {
    TESSDB_RETURN_IF_ERROR(ask_for_confirmation());
  }
  command.is_dry_run = false;
  return session.run_command(receiver, command, options.timeout);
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
