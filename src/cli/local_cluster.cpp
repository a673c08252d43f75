#include "cli/local_cluster.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>

#include "cli/cluster_session.h"
#include "cli/process.h"
#include "common/durable_file.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "security/credentials.h"
#include "server/saved_view.h"

namespace tessdb {
namespace {

namespace fs = std::filesystem;

// Exists from before cluster.toml is written until the cluster is initialized. So an interrupted
// first start can be repeated, while a cluster that has lost its disks is never initialized again.
constexpr std::string_view kInitPendingFile = "init_pending";

std::string get_file_stem(NodeId id) {
  return id == kArbitratorId ? "arbitrator" : fmt::format("node{}", id);
}

// Appends processes from `first_id` on, until `config` has `node_count` data nodes. The ID of a
// process decides its ports.
Status add_processes(ClusterConfig& config, NodeId first_id, int node_count, int base_port) {
  const int ports_per_process = config.defaults.worker_count + 2;
  for (NodeId id = first_id; std::ssize(config.processes) <= node_count; ++id.value) {
    const int port = base_port + id.value * ports_per_process;
    if (port + ports_per_process - 1 > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--base-port is {}; expected the first of {} ports that end at or below {}",
                        base_port, (node_count + 1) * ports_per_process, UINT16_MAX);
    }
    config.processes.push_back(
        {.id = id,
         .host = "127.0.0.1",
         .port = static_cast<std::uint16_t>(port),
         .metrics_port = static_cast<std::uint16_t>(port + ports_per_process - 1),
         .data_directory = get_file_stem(id)});
  }
  return {};
}

Result<ClusterConfig> make_config(const LocalClusterOptions& options) {
  ClusterConfig config;
  ClusterDefaults& defaults = config.defaults;
  defaults.replica_count = options.replica_count.value_or(defaults.replica_count);
  defaults.worker_count = options.worker_count.value_or(defaults.worker_count);
  TESSDB_RETURN_IF_ERROR(add_processes(
      config, kArbitratorId, options.node_count.value_or(LocalClusterOptions::kDefaultNodeCount),
      options.base_port.value_or(LocalClusterOptions::kDefaultBasePort)));
  return config;
}

Status check_options_match(const LocalClusterOptions& options, const ClusterConfig& config) {
  const std::tuple<std::string_view, std::optional<int>, int> comparisons[] = {
      {"--nodes", options.node_count, config.processes.size() - 1},
      {"--replicas", options.replica_count, config.defaults.replica_count},
      {"--workers", options.worker_count, config.defaults.worker_count},
      {"--base-port", options.base_port, config.processes.front().port}};
  for (const auto& [option, given, configured] : comparisons) {
    if (given && *given != configured) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is {}; expected {}, the value of the existing cluster in {}", option,
                        *given, configured, options.directory);
    }
  }
  return {};
}

Status check_whole_groups(int node_count, const ClusterConfig& config) {
  if (node_count % config.defaults.replica_count != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nodes is {}; expected a multiple of replica_count ({})", node_count,
                      config.defaults.replica_count);
  }
  return {};
}

// Creates the configuration file if `is_new`, and otherwise changes its settings.
Status write_config(const LocalClusterOptions& options, bool is_new) {
  const fs::path path = get_local_config_path(options.directory);
  TESSDB_ASSIGN_OR_RETURN(base_config, is_new ? make_config(options) : load_config(path));
  // The text of an existing file keeps its paths relative.
  TESSDB_ASSIGN_OR_RETURN(text, is_new ? format_config(base_config) : read_text_file(path));
  TESSDB_ASSIGN_OR_RETURN(config, parse_config(text, options.settings));
  TESSDB_RETURN_IF_ERROR(check_options_match(options, config));
  if (is_new) {
    TESSDB_RETURN_IF_ERROR(
        check_whole_groups(static_cast<int>(config.processes.size()) - 1, config));
    TESSDB_RETURN_IF_ERROR(create_durable_directory(path.parent_path(), ACCESSPERMS));
    TESSDB_RETURN_IF_ERROR(write_text_file(path.parent_path() / kInitPendingFile, ""));
  } else if (options.settings.empty()) {
    return {};
  }
  return write_text_file(path, format_config(config));
}

// Returns true if an unfinished first start has left a running process, or has formed the cluster.
bool continues_first_start(const fs::path& config_path) {
  const Result<ClusterConfig> config = load_config(config_path);
  return config.is_ok() && std::ranges::any_of(config->processes, [](const ProcessConfig& process) {
           return is_data_directory_locked(process.data_directory) ||
                  read_saved_view(process.data_directory).has_value();
         });
}

std::string read_last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

bool is_leaving(const ClusterStatus& status, NodeId node) {
  const View* view = status.find_view();
  return view != nullptr && node.value < view->topology.nodes.size() &&
         view->topology.nodes[node.value].stage != NodeStage::kActive;
}

// Removes the nodes that have left the cluster of `topology` from `config`, whose paths are
// relative, and returns them.
std::vector<ProcessConfig> remove_former_nodes(const Topology& topology, ClusterConfig& config) {
  const auto former = std::stable_partition(
      config.processes.begin(), config.processes.end(), [&](const auto& process) {
        return process.id.value >= topology.nodes.size() ||
               topology.nodes[process.id.value].stage <= NodeStage::kRetiring;
      });
  std::vector<ProcessConfig> processes(former, config.processes.end());
  config.processes.erase(former, config.processes.end());
  return processes;
}

// Deletes the data directory of `node` once the cluster does not have the node and no process
// holds the directory's lock.
Status delete_data_directory(ClusterSession& session, NodeId node, const fs::path& path) {
  const FileDescriptor directory = open_directory(path);
  if (!directory.is_open()) {
    return errno == ENOENT ? Status() : make_system_error("open", path.native());
  }
  TESSDB_RETURN_IF_ERROR(retry_while_unavailable(10s, [&] {
    const ClusterStatus status = session.fetch_status();
    TESSDB_RETURN_IF_ERROR(status.check_serving());
    if (status.find_view()->topology.has_process(node)) {
      return make_error(ErrorCode::kConflict, "another command has added node {}", node);
    }
    return flock(directory.get(), LOCK_EX | LOCK_NB) == 0
               ? Status()
               : make_error(ErrorCode::kUnavailable, "the retired node {} is still running", node);
  }));
  std::error_code error;
  fs::remove_all(path, error);
  // A mount point can only be emptied.
  if (error && !fs::is_empty(path)) {
    return make_error(ErrorCode::kIoError, "cannot delete {}: {}", path.native(), error.message());
  }
  return {};
}

// Fails if another command has changed the file since it had `expected_text`.
Status replace_config(const fs::path& path, const std::string& expected_text,
                      const std::string& new_text) {
  const FileDescriptor directory = open_directory(path.parent_path());
  if (flock(directory.get(), LOCK_EX) != 0) {
    return make_system_error("lock", path.parent_path().native());
  }
  TESSDB_ASSIGN_OR_RETURN(text, read_text_file(path));
  if (text != expected_text && text != new_text) {
    return make_error(ErrorCode::kConflict,
                      "{} has changed during the resize; run the command again", path.native());
  }
  return write_text_file(path, new_text);
}

class Launcher {
 public:
  Launcher(fs::path config_path, ClusterSession& session)
      : config_path_(std::move(config_path)), session_(session) {}

  Status initialize_cluster(Duration timeout) {
    Status status = retry_while_unavailable(timeout, [&] {
      TESSDB_RETURN_IF_ERROR(start_missing_processes(session_.fetch_status(), /*is_new=*/true));
      return session_.run_command(kArbitratorId, InitCommand{}, timeout);
    });
    if (status.is_ok() || status.get_code() == ErrorCode::kAlreadyExists) {
      return {};
    }
    for (const auto& [id, pid] : child_pids_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
    return status;
  }

  Status start_processes() {
    return start_missing_processes(session_.fetch_status(), /*is_new=*/false);
  }

  Status wait_until_live(Duration timeout) {
    return retry_while_unavailable(timeout, [&] {
      const ClusterStatus status = session_.fetch_status();
      TESSDB_RETURN_IF_ERROR(start_missing_processes(status, /*is_new=*/false));
      return check_all_live(status);
    });
  }

 private:
  [[nodiscard]] std::string get_log_path(NodeId id) const {
    return config_path_.parent_path() / (get_file_stem(id) + ".log");
  }

  // Starts each process at most once, and fails if a process that it started has exited.
  Status start_missing_processes(const ClusterStatus& status, bool is_new) {
    for (const ProcessConfig& process : session_.get_processes()) {
      const Result<NodeStatus>& reply = status.get_reply(process.id);
      if (is_leaving(status, process.id) && reply.get_code() == ErrorCode::kUnavailable &&
          child_pids_.contains(process.id)) {
        continue;
      }
      if (child_pids_.contains(process.id)) {
        TESSDB_RETURN_IF_ERROR(check_child_running(process.id));
      } else if (is_new ? !reply.is_ok() : reply.get_code() == ErrorCode::kUnavailable) {
        // In a new cluster, a listener that does not answer is foreign; the child reports the port.
        TESSDB_RETURN_IF_ERROR(start_process(process.id));
      } else if (reply.get_code() == ErrorCode::kUnauthenticated) {
        return reply.get_status();
      }
    }
    return {};
  }

  Status start_process(NodeId id) {
    std::vector<std::string> arguments = {"arbitrator"};
    if (id != kArbitratorId) {
      arguments = {"node", "--node", std::to_string(id.value)};
    }
    arguments.insert(arguments.begin() + 1, {"--config", config_path_.string()});
    TESSDB_ASSIGN_OR_RETURN(pid, spawn_daemon(std::move(arguments), get_log_path(id)));
    child_pids_[id] = pid;
    return {};
  }

  Status check_child_running(NodeId id) const {
    if (is_child_running(child_pids_.at(id))) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition, "{} exited; {} ends with: {}",
                      get_process_name(id), get_log_path(id), read_last_line(get_log_path(id)));
  }

  Status check_all_live(const ClusterStatus& status) const {
    const View* view = status.find_view();
    for (const ProcessConfig& process : session_.get_processes()) {
      // An interrupted resize can leave nodes in the file that the cluster has not added.
      if (is_leaving(status, process.id) ||
          (view != nullptr && !view->topology.has_process(process.id))) {
        continue;
      }
      const NodeState state = status.get_state(process.id);
      const bool must_serve =
          status.get_role() != SiteRole::kStandby && status.get_role() != SiteRole::kFenced;
      if (state != NodeState::kLive || (must_serve && !status.get_reply(process.id)->is_serving)) {
        return make_error(ErrorCode::kUnavailable, "{} is {}: {}", get_process_name(process.id),
                          to_string(state), status.get_reason(process.id));
      }
    }
    return {};
  }

  const fs::path config_path_;
  ClusterSession& session_;
  std::map<NodeId, pid_t> child_pids_;
};

}  // namespace

fs::path get_local_config_path(const fs::path& directory) {
  return normalize_path(directory / "cluster.toml");
}

Status resize_local_cluster(const LocalClusterOptions& options,
                            const ReconfigureOptions& reconfigure) {
  const fs::path path = get_local_config_path(options.directory);
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(path));
  TESSDB_ASSIGN_OR_RETURN(text, read_text_file(path));
  TESSDB_ASSIGN_OR_RETURN(config, parse_config(text));
  const int node_count = options.node_count.value_or(0);
  TESSDB_RETURN_IF_ERROR(check_whole_groups(node_count, config));
  const ClusterStatus status = session.fetch_status();
  const Status serving = status.check_serving();
  if (serving.get_code() == ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kUnavailable, "no data node serves; run `tessdb cluster start`");
  }
  TESSDB_RETURN_IF_ERROR(serving);
  const Topology& current = status.find_view()->topology;
  const std::vector<ProcessConfig> former_nodes = remove_former_nodes(current, config);
  const auto last_id =
      std::max<std::size_t>(current.get_node_count(), config.processes.back().id.value);
  TESSDB_RETURN_IF_ERROR(add_processes(config, {static_cast<std::uint16_t>(last_id + 1)},
                                       node_count, config.processes.front().port));
  const auto first_retired = config.processes.begin() + node_count + 1;
  std::vector<ProcessConfig> retired_nodes(first_retired, config.processes.end());
  // A failed resize can leave nodes that the cluster has not added, and so will not tell to exit.
  const auto is_unknown = [&](const ProcessConfig& node) { return !current.has_process(node.id); };
  config.processes.erase(std::remove_if(first_retired, config.processes.end(), is_unknown),
                         config.processes.end());
  // A retiring node stays in the file until it has exited, so that it can be started again.
  const std::string transition_text = format_config(config);
  config.processes.resize(node_count + 1);
  const std::string final_text = format_config(config);
  TESSDB_ASSIGN_OR_RETURN(desired, parse_config(final_text));
  Status result = reconfigure_cluster(
      session, desired.topology,
      {.is_dry_run = true, .is_silent = !reconfigure.is_dry_run, .timeout = reconfigure.timeout});
  if (!result.is_ok() || reconfigure.is_dry_run) {
    return result;
  }

  for (const ProcessConfig& node : retired_nodes) {
    if (const Result<NodeStatus>& reply = status.get_reply(node.id);
        is_unknown(node) && reply.is_ok()) {
      TESSDB_RETURN_IF_ERROR(session.stop_process(*reply, reconfigure.timeout));
    }
  }
  TESSDB_RETURN_IF_ERROR(replace_config(path, text, transition_text));
  TESSDB_ASSIGN_OR_RETURN(transition, ClusterSession::open(path));
  TESSDB_RETURN_IF_ERROR(Launcher(path, transition).start_processes());
  TESSDB_RETURN_IF_ERROR(reconfigure_cluster(transition, desired.topology, reconfigure));
  retired_nodes.insert(retired_nodes.end(), former_nodes.begin(), former_nodes.end());
  for (const ProcessConfig& node : retired_nodes) {
    TESSDB_RETURN_IF_ERROR(
        delete_data_directory(transition, node.id, path.parent_path() / node.data_directory));
    if (const Result<NodeStatus>& reply = status.get_reply(node.id); reply.is_ok()) {
      TESSDB_RETURN_IF_ERROR(session.wait_for_exit(*reply, /*has_announced_exit=*/true, 10s));
    }
  }
  return replace_config(path, transition_text, final_text);
}

Status start_local_cluster(const LocalClusterOptions& options, Duration timeout) {
  const fs::path config_path = get_local_config_path(options.directory);
  const fs::path marker_path = config_path.parent_path() / kInitPendingFile;
  std::error_code error;
  const bool is_new = !fs::exists(config_path, error) || fs::exists(marker_path, error);
  TESSDB_RETURN_IF_ERROR(write_config(options, is_new && !continues_first_start(config_path)));
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  TESSDB_RETURN_IF_ERROR(generate_credentials(config).get_status());

  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(config_path));
  Launcher launcher(config_path, session);
  if (is_new) {
    TESSDB_RETURN_IF_ERROR(launcher.initialize_cluster(timeout));
    fs::remove(marker_path);
    TESSDB_RETURN_IF_ERROR(sync_parent_directory(marker_path));
  }
  TESSDB_RETURN_IF_ERROR(launcher.wait_until_live(timeout));
  const ClusterStatus status = session.fetch_status();
  const auto live_count = std::ranges::count_if(session.get_processes(), [&](const auto& process) {
    return process.id != kArbitratorId && status.get_state(process.id) == NodeState::kLive;
  });
  fmt::print("{} data nodes are live, in groups of {}; use --config {}\n", live_count,
             config.defaults.replica_count, config_path.string());
  if (status.get_role() != SiteRole::kPrimary) {
    fmt::print("the cluster serves no requests, because its role is {}\n",
               to_string(status.get_role()));
  }
  return {};
}

}  // namespace tessdb
