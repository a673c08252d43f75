#include "cli/local_cluster.h"

#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>

#include "cli/cluster_session.h"
#include "cli/process.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "security/credentials.h"

namespace tessdb {
namespace {

namespace fs = std::filesystem;

// Exists from before cluster.toml is written until the cluster is initialized. So an interrupted
// first start can be repeated, while a cluster that has lost its disks is never initialized again.
constexpr std::string_view kInitPendingFile = "init_pending";

std::string get_file_stem(NodeId id) {
  return id == kArbitratorId ? "arbitrator" : fmt::format("node{}", id);
}

Result<ClusterConfig> make_config(const LocalClusterOptions& options) {
  ClusterConfig config;
  Topology& topology = config.topology;
  topology.replica_count = options.replica_count.value_or(topology.replica_count);
  topology.worker_count = options.worker_count.value_or(topology.worker_count);
  const int node_count = options.node_count.value_or(LocalClusterOptions::kDefaultNodeCount);
  const int ports_per_process = topology.worker_count + 2;
  const int port_count = (node_count + 1) * ports_per_process;
  int port = options.base_port.value_or(LocalClusterOptions::kDefaultBasePort);
  if (port + port_count - 1 > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--base-port is {}; expected the first of {} ports that end at or below {}",
                      port, port_count, UINT16_MAX);
  }
  for (NodeId id; id.value <= node_count; ++id.value, port += ports_per_process) {
    config.processes.push_back(
        {.id = id,
         .host = "127.0.0.1",
         .port = static_cast<std::uint16_t>(port),
         .metrics_port = static_cast<std::uint16_t>(port + ports_per_process - 1),
         .data_directory = get_file_stem(id)});
  }
  return config;
}

Status check_options_match(const LocalClusterOptions& options, const ClusterConfig& config) {
  const std::tuple<std::string_view, std::optional<int>, int> comparisons[] = {
      {"--nodes", options.node_count, config.topology.get_node_count()},
      {"--replicas", options.replica_count, config.topology.replica_count},
      {"--workers", options.worker_count, config.topology.worker_count},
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

// Creates the configuration file if `is_new`, and otherwise changes its settings.
Status write_config(const LocalClusterOptions& options, bool is_new) {
  const fs::path path = get_local_config_path(options.directory);
  TESSDB_ASSIGN_OR_RETURN(base_config, is_new ? make_config(options) : load_config(path));
  // The text of an existing file keeps its paths relative.
  TESSDB_ASSIGN_OR_RETURN(text, is_new ? format_config(base_config) : read_text_file(path));
  TESSDB_ASSIGN_OR_RETURN(config, parse_config(text, options.settings));
  TESSDB_RETURN_IF_ERROR(check_options_match(options, config));
  if (is_new) {
    std::error_code error;  // The next write reports the failure.
    fs::create_directories(path.parent_path(), error);
    TESSDB_RETURN_IF_ERROR(write_text_file(path.parent_path() / kInitPendingFile, ""));
  } else if (options.settings.empty()) {
    return {};
  }
  return write_text_file(path, format_config(config));
}

std::string read_last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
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
    for (const ProcessConfig& process : session_.get_config().processes) {
      const Result<NodeStatus>& reply = status.get_reply(process.id);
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
    if (is_process_running(child_pids_.at(id))) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition, "{} exited; {} ends with: {}",
                      get_process_name(id), get_log_path(id), read_last_line(get_log_path(id)));
  }

  Status check_all_live(const ClusterStatus& status) const {
    for (const ProcessConfig& process : session_.get_config().processes) {
      const NodeState state = status.get_state(process.id);
      if (state != NodeState::kLive || !status.get_reply(process.id)->is_serving) {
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
  return fs::absolute(directory / "cluster.toml").lexically_normal();
}

Status start_local_cluster(const LocalClusterOptions& options, Duration timeout) {
  const fs::path config_path = get_local_config_path(options.directory);
  const fs::path marker_path = config_path.parent_path() / kInitPendingFile;
  std::error_code error;
  const bool is_new = !fs::exists(config_path, error) || fs::exists(marker_path, error);
  TESSDB_RETURN_IF_ERROR(write_config(options, is_new));
  TESSDB_ASSIGN_OR_RETURN(config, load_config(config_path));
  TESSDB_RETURN_IF_ERROR(generate_credentials(config).get_status());

  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(config_path));
  Launcher launcher(config_path, session);
  if (is_new) {
    TESSDB_RETURN_IF_ERROR(launcher.initialize_cluster(timeout));
    fs::remove(marker_path);
  }
  TESSDB_RETURN_IF_ERROR(launcher.wait_until_live(timeout));
  fmt::print("{} data nodes are live, in groups of {}; use --config {}\n",
             config.topology.get_node_count(), config.topology.replica_count, config_path.string());
  return {};
}

}  // namespace tessdb
