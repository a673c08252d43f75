#include "cli/reconfigure.h"

#include <fmt/format.h>

#include "cli/placement_report.h"
#include "cluster/membership/diagnostics.h"
#include "cluster/placement/reconfiguration.h"
#include "common/errors.h"

namespace tessdb {
namespace {

constexpr Duration kStartTimeout = 15s;

template <typename Predicate>
std::vector<NodeId> select_processes(const Topology& topology, Predicate&& predicate) {
  std::vector<NodeId> nodes = topology.list_processes();
  std::erase_if(nodes, std::not_fn(predicate));
  return nodes;
}

std::vector<NodeId> list_leaving_nodes(const Topology& topology) {
  return select_processes(topology, [&](NodeId node) {
    return topology.nodes[node.value].stage != NodeStage::kActive;
  });
}

// Partitions move only out of a complete group, so a retiring group needs its nodes until then.
bool must_be_live(const Topology& topology, NodeId node) {
  const auto is_active = [&](NodeId member) {
    return topology.nodes[member.value].stage == NodeStage::kActive;
  };
  const GroupId group = topology.get_group(node);
  return is_active(node) || (std::ranges::none_of(topology.list_members(group), is_active) &&
                             !topology.list_partitions(group).empty());
}

Status make_missing_load_error(const View* view) {
  if (view != nullptr) {
    if (const std::vector<GroupId> groups = list_offline_groups(*view); !groups.empty()) {
      return make_error(ErrorCode::kUnavailable, "group {} is offline; start one of {}",
                        groups.front(),
                        describe_processes(view->topology.list_members(groups.front())));
    }
  }
  return {ErrorCode::kUnavailable, "a primary has not reported the size of its partition"};
}

Status check_addresses(const Topology& current, const Topology& desired) {
  for (const NodeId node : desired.list_processes()) {
    if (!current.has_process(node)) {
      continue;
    }
    const NodeDescription& expected = current.get_description(node);
    if (const NodeDescription& actual = desired.get_description(node);
        actual.host != expected.host || actual.port != expected.port) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the address of {} is {}:{}; expected {}:{}, because a reconfiguration "
                        "only adds and retires data nodes",
                        describe_processes({node}), actual.host, actual.port, expected.host,
                        expected.port);
    }
  }
  return {};
}

Status check_new_nodes(const ClusterStatus& status, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (const Result<NodeStatus>& reply = status.get_reply(node); !reply.is_ok()) {
      return make_error(ErrorCode::kUnavailable, "the new node {} must run first: {}", node,
                        status.get_reason(node));
    }
  }
  return {};
}

// Returns kUnavailable while the cluster cannot be asked.
Status start_reconfiguration(ClusterSession& session, const Topology& desired,
                             const ReconfigureOptions& options) {
  const bool is_dry_run = options.is_dry_run;
  const ClusterStatus status = session.fetch_status();
  const std::optional<NodeId> receiver = status.find_serving_node();
  if (!receiver) {
    return status.check_serving();
  }
  const Topology& current = status.find_view()->topology;
  TESSDB_RETURN_IF_ERROR(check_addresses(current, desired));
  TESSDB_ASSIGN_OR_RETURN(next, apply_desired_nodes(current, desired.nodes));
  const std::vector<NodeId> new_nodes =
      select_processes(next, [&](NodeId node) { return !current.has_process(node); });
  if (!is_dry_run) {
    TESSDB_RETURN_IF_ERROR(check_new_nodes(status, new_nodes));
  }
  const std::optional<ClusterLoad> load = collect_load(status, next);
  if (!load) {
    return make_missing_load_error(status.find_view());
  }
  TESSDB_RETURN_IF_ERROR(check_memory(next, *load, new_nodes));
  const auto describe = [](const std::vector<NodeId>& nodes) {
    return nodes.empty() ? "no node" : describe_processes(nodes);
  };
  const PendingMoves moves = count_pending_moves(next, *load);
  const std::string plan =
      fmt::format("add {}; retire {}; move {} of {} partitions ({} MiB)", describe(new_nodes),
                  describe(list_leaving_nodes(next)), moves.partition_count,
                  next.get_partition_count(), moves.bytes / kMiB);
  if (!is_dry_run) {
    TESSDB_RETURN_IF_ERROR(
        session.run_command(*receiver, ReconfigureCommand{desired.nodes}, kStartTimeout));
  }
  if (!options.is_silent) {
    fmt::print("{}: {}\n", is_dry_run ? "dry run" : "started", plan);
    std::fflush(stdout);
  }
  return {};
}

// Another command may cancel or change a reconfiguration while this one waits for it.
Status check_still_desired(const ClusterStatus& status, const Topology& desired) {
  TESSDB_RETURN_IF_ERROR(status.check_serving());
  const Topology& current = status.find_view()->topology;
  if (const Result<Topology> next = apply_desired_nodes(current, desired.nodes);
      next.is_ok() && *next == current) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "another command has cancelled or changed the reconfiguration; the cluster keeps {}",
      describe_processes(select_processes(current, [&](NodeId node) {
        return current.nodes[node.value].stage == NodeStage::kActive;
      })));
}

// Estimates the remaining time from the bytes that have moved since the first call.
class ProgressMeter {
 public:
  // Returns kUnavailable, with what remains to be done, until the change is complete.
  Status check_completion(const ClusterStatus& status) {
    const View* view = status.find_view();
    const std::optional<ClusterLoad> load =
        view != nullptr ? collect_load(status, view->topology) : std::nullopt;
    if (!load) {
      return make_missing_load_error(view);
    }
    const Topology& topology = view->topology;
    std::vector<std::string> tasks;
    if (const PendingMoves moves = count_pending_moves(topology, *load);
        moves.partition_count > 0) {
      tasks.push_back(
          fmt::format("{} partitions ({} MiB) to move{}", moves.partition_count, moves.bytes / kMiB,
                      std::ranges::any_of(load->partitions, &PartitionLoad::has_long_scan)
                          ? ", after the open scans"
                          : estimate_remaining_time(moves.bytes)));
    }
    const std::vector<NodeId> leaving_nodes = list_leaving_nodes(topology);
    // A retirement waits until every voter has synced it.
    const std::vector<NodeId> absent_nodes = select_processes(topology, [&](NodeId node) {
      return (node == kArbitratorId ? !leaving_nodes.empty() : must_be_live(topology, node)) &&
             status.get_state(node) != NodeState::kLive;
    });
    if (!absent_nodes.empty()) {
      const bool is_any_down = std::ranges::any_of(
          absent_nodes, [&](NodeId node) { return !status.get_reply(node).is_ok(); });
      tasks.push_back(
          fmt::format("{} to become live{}", describe_processes(absent_nodes),
                      is_any_down ? " (first restart or replace a node that is down)" : ""));
    }
    if (!leaving_nodes.empty()) {
      tasks.push_back(fmt::format("{} to retire", describe_processes(leaving_nodes)));
    }
    return tasks.empty() ? Status()
                         : make_error(ErrorCode::kUnavailable, "{}", fmt::join(tasks, "; "));
  }

 private:
  std::string estimate_remaining_time(std::uint64_t remaining_bytes) {
    initial_bytes_ = std::max(initial_bytes_, remaining_bytes);
    // Traffic changes the sizes a little before anything has moved.
    if (remaining_bytes >= initial_bytes_ - initial_bytes_ / 100) {
      return "";
    }
    const double elapsed_seconds = (std::chrono::steady_clock::now() - start_time_) / 1.0s;
    return fmt::format(", about {:.0f} s remaining",
                       elapsed_seconds * static_cast<double>(remaining_bytes) /
                           static_cast<double>(initial_bytes_ - remaining_bytes));
  }

  TimePoint start_time_ = std::chrono::steady_clock::now();
  std::uint64_t initial_bytes_ = 0;
};

}  // namespace

Status reconfigure_cluster(ClusterSession& session, const Topology& desired,
                           const ReconfigureOptions& options) {
  TESSDB_RETURN_IF_ERROR(retry_while_unavailable(std::min(options.timeout, kStartTimeout), [&] {
    return start_reconfiguration(session, desired, options);
  }));
  if (options.is_dry_run || options.returns_at_start) {
    return {};
  }
  ProgressMeter meter;
  const auto check_progress = [&] {
    const ClusterStatus status = session.fetch_status();
    TESSDB_RETURN_IF_ERROR(check_still_desired(status, desired));
    return meter.check_completion(status);
  };
  TESSDB_RETURN_IF_ERROR(retry_while_unavailable(options.timeout, check_progress, 250ms));
  fmt::print("complete: {} data nodes in {} groups\n", desired.list_members().size(),
             desired.list_groups().size());
  return {};
}

}  // namespace tessdb
