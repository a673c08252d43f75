#include "gateway/runtime/user_watcher.h"

#include <spdlog/spdlog.h>

#include <random>
#include <span>

#include "client/site_addresses.h"

namespace tessdb::gateway {
namespace {

// The lease counts from the request, which a node answers after 250 ms without a change. If the
// node falls silent, kChangeTimeout and kProbeTimeout leave time to renew the lease elsewhere.
constexpr Duration kChangeTimeout = 500ms;
constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kReplyTimeout = 750ms;
// A shorter interruption, such as a view change, only delays statements.
constexpr Duration kRefusalDelay = 2s;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

UserWatcher::UserWatcher(GatewayState& gateway, std::unique_ptr<AdminClient> client)
    : gateway_(gateway), client_(std::move(client)), node_index_(std::random_device()()) {}

Result<std::unique_ptr<UserWatcher>> UserWatcher::start(GatewayState& gateway, Duration timeout) {
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(gateway.config));
  std::unique_ptr<UserWatcher> watcher(new UserWatcher(gateway, std::move(client)));
  TESSDB_ASSIGN_OR_RETURN(addresses,
                          parse_site_addresses(gateway.config.network.other_site_addresses));
  watcher->configured_addresses_ = std::move(addresses);
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (Status status; !(status = watcher->fetch_users()).is_ok();) {
    if (status.get_code() == ErrorCode::kPermissionDenied ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    watcher->client_->get_statuses(kReplyTimeout);  // The file may name only retired nodes.
  }
  watcher->thread_ = std::jthread(std::bind_front(&UserWatcher::watch_users, watcher.get()));
  return watcher;
}

void UserWatcher::watch_users(const std::stop_token& stop) {
  Metric& update_time = gateway_.metrics.get_gauge("gateway_last_contact_timestamp_seconds",
                                                   "When a serving node last confirmed the users");
  TimePoint next_warning_time;
  TimePoint first_failure_time = kNever;
  while (!stop.stop_requested()) {
    const Status status = fetch_users();
    const TimePoint now = std::chrono::steady_clock::now();
    first_failure_time = status.is_ok() ? kNever : std::min(first_failure_time, now);
    const bool is_denied = status.get_code() == ErrorCode::kPermissionDenied ||
                           status.get_code() == ErrorCode::kUnauthenticated;
    if (status.is_ok() || is_denied) {
      gateway_.is_access_denied = is_denied;
    }
    // A silent node may only be paused, and statements wait for a switchover.
    if (status.get_code() != ErrorCode::kDeadlineExceeded) {
      gateway_.is_lease_refused = first_failure_time <= now - kRefusalDelay;
    }
    if (status.is_ok()) {
      update_time.set(std::chrono::system_clock::now().time_since_epoch() / 1s);
      next_warning_time = now + 5s;
    } else if (now >= next_warning_time) {
      spdlog::warn("cannot confirm the users, which statements need: {}", status);
      next_warning_time = now + 1min;
    }
  }
}

Status UserWatcher::fetch_users() {
  const std::vector<ProcessConfig>& processes = client_->get_processes();
  const TimePoint request_time = std::chrono::steady_clock::now();
  Status status = fetch_users_from(processes[1 + node_index_ % (processes.size() - 1)].id);
  waits_for_change_ = status.is_ok();
  if (status.is_ok()) {
    gateway_.set_processes(client_->get_processes());
    gateway_.users_lease_end = request_time + kUsersLease;
  } else {
    choose_next_node();
    std::this_thread::sleep_for(kRetryDelay);
  }
  return status;
}

// Prefers a serving node. The statuses also tell which nodes have been added or retired.
void UserWatcher::choose_next_node() {
  const std::vector<Result<NodeStatus>> statuses = client_->get_statuses(kProbeTimeout);
  const auto nodes = std::span(client_->get_processes()).subspan(1);
  ++node_index_;
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    if (const Result<NodeStatus>& status =
            statuses[nodes[(node_index_ + offset) % nodes.size()].id.value];
        status.is_ok() && status->is_serving) {
      node_index_ += offset;
      return;
    }
  }
  const std::vector<SiteAddress>& addresses =
      standby_addresses_.empty() ? configured_addresses_ : standby_addresses_;
  if (!addresses.empty()) {
    client_->switch_to_serving_site(addresses, kChangeTimeout);
  }
}

bool UserWatcher::do_all_live_nodes_agree(NodeId node, const std::string& directory_text) {
  const Result<NodeStatus> status = client_->get_status(node, kReplyTimeout);
  if (!status.is_ok() || !status->is_serving || !status->view) {
    return false;
  }
  const auto has_directory = [&](Member member) {
    const Result<UserListReply> reply = client_->list_users(member.node, "", kReplyTimeout);
    return reply.is_ok() && reply->is_serving && reply->directory == directory_text;
  };
  return std::ranges::all_of(status->view->groups, [&](const GroupView& group) {
    return std::ranges::all_of(group.live, has_directory);
  });
}

Status UserWatcher::fetch_users_from(NodeId node) {
  TESSDB_ASSIGN_OR_RETURN(
      reply, waits_for_change_ ? client_->list_users(node, directory_.get_digest(), kChangeTimeout)
                               : client_->list_users(node, "", kReplyTimeout));
  TESSDB_RETURN_IF_ERROR(reply.status);
  if (reply.is_serving || !reply.standby_nodes.empty()) {
    standby_addresses_ = reply.standby_nodes;
  }
  if (!reply.is_serving) {
    return make_error(
        reply.is_switching_over ? ErrorCode::kDeadlineExceeded : ErrorCode::kUnavailable,
        "node {} does not serve", node);
  }
  if (reply.directory.empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(reply.directory));
  directory_.merge_directory(directory);
  // The gateway knows a change that the node lacks. Every completed change is on all live nodes, so
  // one that none of them has was never completed, or was discarded by a declaration.
  if (directory_.get_digest() != directory.get_digest() &&
      do_all_live_nodes_agree(node, reply.directory)) {
    spdlog::warn("discarding a change of the users that no live node has");
    directory_ = directory;
  }
  gateway_.users.set_users(directory_.get_users(), reply.salt_secret);
  ++gateway_.users_revision;
  if (directory_.get_digest() != directory.get_digest()) {
    return make_error(ErrorCode::kUnavailable, "node {} has outdated users", node);
  }
  return {};
}

}  // namespace tessdb::gateway
