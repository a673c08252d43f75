#include "cli/status_report.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <span>

#include "cli/placement_report.h"
#include "cluster/membership/diagnostics.h"
#include "cluster/membership/takeover_status.h"
#include "cluster/replication/mirror_health.h"
#include "cluster/replication/witness_store_messages.h"

namespace tessdb {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kUnreadWitnessFilesReason =
    "cannot read a witness file, which its log names";

bool is_gauge_set(const NodeStatus& status, std::string_view name) {
  const auto gauge = status.metrics.find(std::string(name));
  return gauge != status.metrics.end() && gauge->second > 0;
}

std::string describe_reason(NodeId node, const ClusterStatus& status) {
  const Result<NodeStatus>& reply = status.get_reply(node);
  if (reply.is_ok() && is_gauge_set(*reply, kUnreadWitnessFilesGauge)) {
    return fmt::format("the process {}", kUnreadWitnessFilesReason);
  }
  std::string reason = status.get_reason(node);
  return reason.empty() && reply.is_ok() && is_gauge_set(*reply, kIncompleteMirrorsGauge)
             ? std::string(kIncompleteMirrorReason)
             : reason;
}

Json describe_process(const ProcessConfig& process, const ClusterStatus& status) {
  const Result<NodeStatus>& reply = status.get_reply(process.id);
  return {{"state", to_string(status.get_state(process.id))},
          {"pid", reply.is_ok() ? Json(reply->pid) : Json()},
          {"max_version", reply.is_ok() ? Json(reply->supported_versions.max.value) : Json()},
          {"address", fmt::format("{}:{}", process.host, process.port)},
          {"data_directory", process.data_directory},
          {"serving", reply.is_ok() && reply->is_serving},
          {"reason", describe_reason(process.id, status)},
          {"metrics", reply.is_ok() ? Json(reply->metrics) : Json::object()}};
}

// Returns the usage at the witness that will keep the log of `group` for the longest time.
Json describe_witness_log(GroupId group, const View& view, const ClusterStatus& status) {
  Json best;
  for (const Member witness : view.groups[group.value].witnesses) {
    const Result<NodeStatus>& reply = status.get_reply(witness.node);
    const auto find_gauge = [&](std::string_view name) {
      const auto entry =
          reply->metrics.find(fmt::format("{}{{witnessed_group=\"{}\"}}", name, group));
      return entry == reply->metrics.end() || entry->second < 0 ? Json() : Json(entry->second);
    };
    if (const Json percent = reply.is_ok() ? find_gauge("witnessed_group_usage_percent") : Json();
        !percent.is_null() && (best.is_null() || percent < best["usage_percent"])) {
      best = {{"usage_percent", percent},
              {"remaining_seconds", find_gauge("witnessed_group_remaining_seconds")}};
    }
  }
  return best;
}

Json describe_node(const ProcessConfig& process, const Topology& topology,
                   const ClusterStatus& status) {
  const Result<NodeStatus>& reply = status.get_reply(process.id);
  Json node = {{"id", process.id.value},
               {"group", topology.get_group(process.id).value},
               {"worker_count", topology.get_worker_count(process.id)},
               {"retiring", topology.nodes[process.id.value].stage != NodeStage::kActive}};
  node.update(describe_process(process, status));
  node["primary_count"] = 0;
  node["preferred_primary_count"] =
      std::ranges::count(topology.partitions, process.id, &PartitionPlacement::preferred_primary);
  if (const View* view = status.find_view();
      view != nullptr && status.get_role() != SiteRole::kStandby &&
      view->topology.has_process(process.id) && !view->get_group(process.id).is_offline()) {
    const std::vector<NodeId>& primaries = view->get_group(process.id).primaries;
    node["primary_count"] = std::count(primaries.begin(), primaries.end(), process.id);
  }
  // The flags of a node describe its own view.
  const bool is_current = reply.is_ok() && status.find_view() != nullptr &&
                          status.find_view()->topology.has_process(process.id) &&
                          (is_live_process(*status.find_view(), reply->process) ||
                           status.get_role() == SiteRole::kStandby);
  node["complete_memory"] = is_current && reply->has_complete_memory;
  node["complete_disk"] = is_current && reply->has_complete_disk;
  if (const View* view = status.find_view();
      view != nullptr && view->topology.is_member(process.id) &&
      find_member(view->get_group(process.id).live, process.id) == nullptr) {
    const std::optional<bool> result =
        can_replica_take_over(*view, process.id, status.list_answers());
    node["can_take_over"] = result.has_value() ? Json(*result) : Json();
    node["witness_log"] = describe_witness_log(view->topology.get_group(process.id), *view, status);
  }
  node["draining"] = reply.is_ok() && reply->is_draining;
  if (status.get_state(process.id) == NodeState::kJoining && reply->copy_total_bytes > 0) {
    node["rejoin"] = {
        {"copied_bytes", reply->copied_bytes},
        {"total_bytes", std::max(reply->copy_total_bytes, reply->copied_bytes)},
        {"remaining_seconds", static_cast<double>(reply->copy_time_remaining / 1.0s)}};
  }
  return node;
}

std::string quote_shell_argument(const std::string& text) {
  return boost::all(text, boost::is_alnum() || boost::is_any_of("/._-"))
             ? text
             : "'" + boost::replace_all_copy(text, "'", R"('\'')") + "'";
}

Json describe_wait(const std::string& config_path, const ClusterStatus& status) {
  const NodeStatus* blocked = status.find_blocked_process();
  if (blocked == nullptr) {
    return {};
  }
  std::vector<Member> running_processes;
  for (const NodeStatus* answer : status.list_answers()) {
    running_processes.push_back(answer->process);
  }
  const std::vector<NodeId> nodes = list_nodes_to_declare(*blocked, running_processes);
  const std::string reason = status.get_reason(blocked->process.node);
  // A declaration would give up the commits in that file.
  for (const NodeStatus* answer : status.list_answers()) {
    if (is_gauge_set(*answer, kUnreadWitnessFilesGauge)) {
      return {{"reason", fmt::format("{} {}; repair that file, or delete it and lose its records. "
                                     "Meanwhile, {}",
                                     get_process_name(answer->process.node),
                                     kUnreadWitnessFilesReason, reason)},
              {"command", Json()}};
    }
  }
  if (!nodes.empty() && status.has_standby()) {
    return {{"reason", reason + "; if they will not return, run `tessdb standby promote` at the "
                                "standby, which keeps every protected commit"},
            {"command", Json()}};
  }
  return {{"reason", reason},
          {"command",
           nodes.empty()
               ? Json()
               : Json(fmt::format("tessdb cluster declare-stopped --config {} --node {}",
                                  quote_shell_argument(config_path), fmt::join(nodes, ",")))}};
}

std::string format_wait(const Json& wait) {
  if (wait.is_null()) {
    return "";
  }
  std::string text = fmt::format("\nBlocked: {}.\n", wait["reason"].get<std::string>());
  if (!wait["command"].is_null()) {
    text += fmt::format(
        "Service resumes by itself when they return with their data directories. If they will "
        "not,\n"
        "make sure that they are stopped and run this command, which first says what may be lost:\n"
        "  {}\n",
        wait["command"].get<std::string>());
  }
  return text;
}

// Returns the requests between two replies of a process, by upper bound in milliseconds.
std::map<double, std::int64_t> count_requests_by_latency(const NodeStatus& previous,
                                                         const NodeStatus& current) {
  constexpr std::string_view kPrefix = "request_latency_microseconds_bucket{le=\"";
  std::map<double, std::int64_t> count_by_bound;
  for (const NodeStatus* sample : {&previous, &current}) {
    for (const auto& [name, count] : sample->metrics) {
      if (name.starts_with(kPrefix)) {
        const double bound = std::strtod(&name[kPrefix.size()], nullptr) / 1000;
        count_by_bound[bound] += sample == &current ? count : -count;
      }
    }
  }
  return count_by_bound;
}

// Returns the bound of the bucket that holds the request at `rank`; null for the unbounded bucket.
Json find_latency_bound(const std::map<double, std::int64_t>& count_by_bound, double rank) {
  for (const auto& [bound, count] : count_by_bound) {
    rank -= count;
    if (rank <= 0 && std::isfinite(bound)) {
      return bound;
    }
  }
  return {};
}

// Returns the number at `pointer` in `node`, divided by `unit`, or "-" if there is none.
std::string format_cell(const Json& node, const char* pointer, int precision, double unit = 1) {
  const Json::json_pointer path(pointer);
  return node.contains(path) && node[path].is_number()
             ? fmt::format("{:.{}f}", node[path].get<double>() / unit, precision)
             : "-";
}

std::string format_note(const Json& node) {
  if (node.contains("rejoin")) {
    return fmt::format("copied {} of {} MiB, {} s remaining",
                       format_cell(node, "/rejoin/copied_bytes", 0, kMiB),
                       format_cell(node, "/rejoin/total_bytes", 0, kMiB),
                       format_cell(node, "/rejoin/remaining_seconds", 0));
  }
  if (node["retiring"]) {
    return "retiring";
  }
  return node["draining"] ? "draining" : node["reason"].get<std::string>();
}

std::string_view format_complete_copies(const Json& node) {
  if (node["complete_memory"]) {
    return node["complete_disk"] ? "memory+disk" : "memory";
  }
  return node["complete_disk"] ? "disk" : "-";
}

// A switchover can still be abandoned, so that site is the primary.
Json describe_role(const ClusterStatus& status) {
  const SiteRole role = status.get_role();
  return status.find_view() == nullptr
             ? Json()
             : Json(to_string(role == SiteRole::kSwitchover ? SiteRole::kPrimary : role));
}

// Only a primary knows the state.
Json describe_failover(const ClusterStatus& status) {
  if (describe_role(status) != "primary") {
    return {};
  }
  const View& view = *status.find_view();
  if (!view.site.has_automatic_failover && !view.site.is_armed()) {
    return {{"state", "off"}, {"reason", Json()}};
  }
  const Result<NodeStatus>& leader = status.get_reply(view.leader);
  const bool is_current = leader.is_ok() && leader->view && leader->view->site == view.site;
  const std::string reason = is_current ? leader->failover_obstacle : "the leader does not answer";
  return {{"state", reason.empty() ? "armed" : "suspended"},
          {"reason", reason.empty() ? Json() : Json(reason)}};
}

std::string format_failover(const Json& failover) {
  if (failover.is_null() || failover["state"] == "off") {
    return "";
  }
  return failover["state"] == "armed" ? "Automatic failover is armed.\n"
                                      : fmt::format("Automatic failover is SUSPENDED: {}.\n",
                                                    failover["reason"].get<std::string>());
}

std::int64_t find_max_metric(const ClusterStatus& status, const std::string& name) {
  std::int64_t value = 0;
  for (const NodeStatus* answer : status.list_answers()) {
    if (const auto metric = answer->metrics.find(name); metric != answer->metrics.end()) {
      value = std::max(value, metric->second);
    }
  }
  return value;
}

Json describe_subscriptions(const ClusterStatus& status) {
  SubscriptionSummary summary;
  for (const NodeStatus* answer : status.list_answers()) {
    summary.merge(answer->subscriptions);
  }
  return {{"count", summary.count},
          {"failed_count", summary.failed_count},
          {"lag_ms", find_max_metric(status, "subscription_lag_milliseconds")},
          {"retained_log_bytes", find_max_metric(status, "retained_log_bytes")},
          {"has_overflow", find_max_metric(status, "subscription_log_overflow") > 0}};
}

std::string format_subscriptions(const Json& subscriptions) {
  if (subscriptions["count"] == 0) {
    return "";
  }
  return fmt::format(
      "\nSubscriptions: {}, of which {} failed. The slowest is {:.1f} s behind, and a node retains "
      "up to {} MiB of log{}. A node retires only after they have read its log; see `tessdb "
      "subscription list`.\n",
      subscriptions["count"].get<int>(), subscriptions["failed_count"].get<int>(),
      subscriptions["lag_ms"].get<double>() / 1000,
      subscriptions["retained_log_bytes"].get<std::size_t>() / kMiB,
      subscriptions["has_overflow"] ? ", which is less than they need" : "");
}

std::string format_protection(const Json& report) {
  if (report["role"] != "standby" && !report["has_standby"]) {
    return "";
  }
  return report["protected_epoch"].is_null()
             ? "\nThe standby has reported no protected epoch.\n"
             : fmt::format("\nThe standby has protected epoch {}.\n",
                           report["protected_epoch"].get<std::string>());
}

// The processes may be serving although this command cannot log in or reach them.
std::string_view describe_service(const Json& report) {
  if (report["serving"]) {
    return "serving";
  }
  if (report["role"] == "standby" || report["role"] == "fenced") {
    return report["role"] == "standby" ? "standby" : "FENCED";
  }
  const bool has_answer = std::any_of(report["nodes"].begin(), report["nodes"].end(),
                                      [](const Json& node) { return !node["pid"].is_null(); });
  return has_answer ? "NOT SERVING" : "UNKNOWN: no data node answers";
}

std::string format_witness_log_usage(const Json& report) {
  const Json* fullest = nullptr;
  for (const Json& node : report["nodes"]) {
    if (node.contains("witness_log") && !node["witness_log"].is_null() &&
        node["can_take_over"] != false &&
        (fullest == nullptr ||
         node["witness_log"]["usage_percent"] > (*fullest)["usage_percent"])) {
      fullest = &node["witness_log"];
    }
  }
  if (fullest == nullptr || (*fullest)["usage_percent"] == 0) {
    return "";
  }
  const Json& seconds = (*fullest)["remaining_seconds"];
  return fmt::format(
      "Their fullest witness log is at {}% of its limit{}. A node counts as lost from then on.\n",
      (*fullest)["usage_percent"].get<int>(),
      seconds.is_null() ? ""
                        : fmt::format(", and will reach it in about {:.0f} min",
                                      std::ceil(seconds.get<double>() / 60)));
}

std::string format_absent_nodes(const Json& report) {
  std::string text;
  for (const auto& [value, label] :
       {std::pair{Json(true), "Absent nodes that can take over with their disks"},
        {Json(false),
         "Absent nodes that CANNOT take over, so their groups depend on the other nodes"},
        {Json(), "Absent nodes that are not known to be able to take over"}}) {
    std::vector<int> nodes;
    for (const Json& node : report["nodes"]) {
      if (node.contains("can_take_over") && node["can_take_over"] == value) {
        nodes.push_back(node["id"]);
      }
    }
    text += nodes.empty() ? "" : fmt::format("{}: {}\n", label, fmt::join(nodes, ", "));
  }
  return text.empty() ? text : "\n" + text + format_witness_log_usage(report);
}

std::string format_offline_groups(const Json& report) {
  std::string text;
  for (const Json& group : report["offline_groups"]) {
    std::vector<int> nodes;
    for (const Json& node : report["nodes"]) {
      if (node["group"] == group) {
        nodes.push_back(node["id"]);
      }
    }
    text += fmt::format(
        "\nGroup {} is offline, and requests that need it fail. It serves again when node {}\n"
        "returns with its data directory. Do not erase their disks.\n",
        group.get<int>(), fmt::join(nodes, " or "));
  }
  return text;
}

}  // namespace

Json make_status_report(const ClusterSession& session, const std::string& config_path,
                        const ClusterStatus& status) {
  const View* view = status.find_view();
  Json nodes = Json::array();
  for (const ProcessConfig& process : std::span(session.get_processes()).subspan(1)) {
    const bool is_in_view = view != nullptr && view->topology.has_process(process.id);
    nodes.push_back(describe_node(
        process, is_in_view ? view->topology : session.get_config().topology, status));
  }
  Json offline_groups = Json::array();
  for (const GroupId group :
       view != nullptr ? list_offline_groups(*view) : std::vector<GroupId>()) {
    offline_groups.push_back(group.value);
  }
  return {{"serving", status.find_serving_node().has_value()},
          {"view", view != nullptr ? Json(view->number.value) : Json()},
          {"leader", view != nullptr ? Json(view->leader.value) : Json()},
          {"generation", view != nullptr ? Json(view->get_generation()) : Json()},
          {"active_version", view != nullptr ? Json(view->active_version.value) : Json()},
          {"durable_epoch", to_string(status.get_durable_epoch())},
          {"role", describe_role(status)},
          {"has_standby", status.has_standby()},
          {"protected_epoch", status.get_protected_epoch() != Epoch{}
                                  ? Json(to_string(status.get_protected_epoch()))
                                  : Json()},
          {"automatic_failover", describe_failover(status)},
          {"subscriptions", describe_subscriptions(status)},
          {"offline_groups", offline_groups},
          {"placement", describe_placement(status)},
          {"blocked", describe_wait(config_path, status)},
          {"arbitrator", describe_process(session.get_processes().front(), status)},
          {"nodes", nodes}};
}

void add_request_statistics(const ClusterStatus& previous, const ClusterStatus& current,
                            Duration elapsed, Json& report) {
  // A new key of `report` would invalidate the references to its nodes.
  report["request_rate"] = 0;
  for (Json& node : report["nodes"]) {
    const NodeId id{node["id"]};
    const Result<NodeStatus>& before = previous.get_reply(id);
    const Result<NodeStatus>& after = current.get_reply(id);
    if (!before.is_ok() || !after.is_ok() || before->process != after->process) {
      continue;
    }
    const auto count_by_bound = count_requests_by_latency(*before, *after);
    std::int64_t request_count = 0;
    for (const auto& [bound, count] : count_by_bound) {
      request_count += count;
    }
    node["request_rate"] = std::llround(request_count / (elapsed / 1.0s));
    report["request_rate"] = report["request_rate"].get<int>() + node["request_rate"].get<int>();
    if (request_count > 0) {
      node["latency_ms"] = {{"p50", find_latency_bound(count_by_bound, 0.5 * request_count)},
                            {"p99", find_latency_bound(count_by_bound, 0.99 * request_count)}};
    }
  }
}

std::string format_status_report(const Json& report) {
  constexpr std::string_view kRow =
      "{:>5} {:>4}  {:<9} {:>8} {:>9}  {:<11} {:>7} {:>10} {:>7} {:>7}  {}\n";
  std::string text = fmt::format(
      "{}   view {}   leader {}   durable epoch {}   arbitrator {}   requests/s {}\n\n",
      describe_service(report), format_cell(report, "/view", 0), format_cell(report, "/leader", 0),
      report["durable_epoch"].get<std::string>(), report["arbitrator"]["state"].get<std::string>(),
      format_cell(report, "/request_rate", 0));
  text += fmt::format(kRow, "GROUP", "NODE", "STATE", "PID", "PRIMARIES", "COMPLETE", "MiB",
                      "REQUESTS/s", "P50 ms", "P99 ms", "NOTE");
  for (const Json& node : report["nodes"]) {
    text +=
        fmt::format(kRow, format_cell(node, "/group", 0), format_cell(node, "/id", 0),
                    node["state"].get<std::string>(), format_cell(node, "/pid", 0),
                    format_cell(node, "/primary_count", 0), format_complete_copies(node),
                    format_cell(node, "/metrics/memory_used_bytes", 0, kMiB),
                    format_cell(node, "/request_rate", 0), format_cell(node, "/latency_ms/p50", 2),
                    format_cell(node, "/latency_ms/p99", 2), format_note(node));
  }
  if (report["arbitrator"]["reason"] == kIncompleteMirrorReason) {
    text += fmt::format("\nArbitrator: {}.\n", kIncompleteMirrorReason);
  }
  return text + format_placement(report["placement"]) + format_protection(report) +
         format_subscriptions(report["subscriptions"]) +
         format_failover(report["automatic_failover"]) + format_absent_nodes(report) +
         format_offline_groups(report) + format_wait(report["blocked"]);
}

}  // namespace tessdb
