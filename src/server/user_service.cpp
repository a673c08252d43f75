#include "server/user_service.h"

#include <spdlog/spdlog.h>

#include "common/process_start_time.h"
#include "protocol/admin_messages.h"
#include "server/saved_view.h"
#include "server/user_changes.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxQueuedChangeCount = 64;
// An absent standby must not block a change.
constexpr Duration kStandbyTimeout = 1s;
constexpr Duration kMaxListWait = 250ms;

Status check_role(const Message& message, Role role) {
  if (message.role < role) {
    return make_error(ErrorCode::kPermissionDenied, "user \"{}\" does not have the {} role",
                      message.user, get_role_name(role));
  }
  return {};
}

}  // namespace

Result<InitialUsers> load_initial_users(UserFile& file, const SecuritySettings& settings,
                                        const std::string& data_directory) {
  InitialUsers users{file.load_directory()};
  if (users.directory.is_empty()) {
    TESSDB_ASSIGN_OR_RETURN(file_users, read_users_file(settings));
    users.file_users = file_users;
    // The users of release 0.1.0 are always those of the file.
    const std::optional<View> view = read_saved_view(data_directory);
    users.is_file_outdated = view && view->active_version.value > 1;
  }
  if (users.is_file_outdated) {
    spdlog::warn(
        "the data directory has no users; only the cluster key can log in until they arrive");
  }
  return users;
}

UserService::UserService(const ActorContext& context, Authenticator& authenticator, UserFile& file,
                         const InitialUsers& users, ProvisionalUsers& provisional_users,
                         StandbyFiles standby_files)
    : context_(context),
      authenticator_(authenticator),
      provisional_users_(provisional_users),
      controller_(context, read_process_start_time("self"), std::move(standby_files)),
      membership_(controller_.get_membership()),
      file_users_(users.file_users),
      replicator_(context, file, users.directory),
      published_digest_(users.directory.get_digest()) {}

void UserService::handle_message(const Message& message, TimePoint now) {
  const auto handle_list_request = [&](const UserListRequest& request) {
    if (const Status status = check_role(message, Role::kGateway); !status.is_ok()) {
      context_.transport.send(message.sender, UserListReply{request.request_id, status});
    } else {
      list_waiters_[message.sender] = {request, now + kMaxListWait};
      // Only a standby uses the cluster key to wait for a change.
      if (message.user == kClusterKeyUser) {
        replicator_.record_standby_digest(request.known_digest);
      }
    }
  };
  const auto handle_sync = [&](const UserSync& sync) {
    if (!message.sender.is_client()) {
      replicator_.handle_sync({message.sender.node, message.incarnation}, sync,
                              membership_.get_view());
    }
  };
  if (message.sender.is_seed()) {
    dispatch_message<UserListReply>(
        message, [&](const UserListReply& reply) { handle_primary_users(reply); });
    controller_.handle_message(message, now);
  } else if (!dispatch_message<UserSync>(message, handle_sync) &&
             !dispatch_message<UserListRequest>(message, handle_list_request) &&
             !dispatch_message<UserChangeRequest>(message, [&](const UserChangeRequest& request) {
               queue_change(message, request, now);
             })) {
    controller_.handle_message(message, now);
  }
}

void UserService::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                      TimePoint now) {
  controller_.handle_link_failure(peer, failure, reason, now);
  // The client may repeat its change at another node, and then make later ones.
  std::erase_if(deferred_changes_, [&](const Change& change) { return change.client == peer; });
  for (Change& change : changes_) {
    if (change.client == peer && change.phase != Phase::kWriting) {
      change.deadline = now;
    }
  }
}

void UserService::queue_change(const Message& message, const UserChangeRequest& request,
                               TimePoint now) {
  Status status = check_role(message, get_required_role(request));
  for (const UserChange& change : request.list_changes()) {
    status = status.is_ok() ? validate_user_name(change.name) : status;
  }
  if (const std::size_t count = changes_.size() + deferred_changes_.size();
      status.is_ok() && count >= kMaxQueuedChangeCount) {
    status = make_error(ErrorCode::kOverloaded, "{} changes of users are already waiting", count);
  }
  if (!status.is_ok()) {
    context_.transport.send(message.sender, AdminReply{request.request_id, status});
    return;
  }
  for (const UserChange& change : request.list_changes()) {
    spdlog::info("audit: {} of user \"{}\" requested by user \"{}\" from {}{}",
                 change.new_user.empty() ? "removal" : "change", change.name, message.user,
                 message.host, describe_access(change.new_user));
  }
  Change change{.client = message.sender,
                .request = request,
                .deadline = now + context_.config.membership.command_timeout,
                .arrival_epoch = controller_.get_status().announced_epoch,
                .standby_deadline = now + kStandbyTimeout};
  if (extends_access(request)) {
    deferred_changes_.push_back(std::move(change));
  } else {
    changes_.push_back(std::move(change));
  }
}

void UserService::release_deferred_changes(TimePoint now) {
  if (deferred_changes_.empty()) {
    return;
  }
  const NodeStatus node_status = controller_.get_status();
  for (Change& change : std::exchange(deferred_changes_, {})) {
    if (const Status status = check_progress(change, now); !status.is_ok()) {
      answer_change(change, status);
      continue;
    }
    change.has_missed_standby = node_status.view.value().site.has_standby() &&
                                controller_.get_site().get_protected_epoch() < change.arrival_epoch;
    if (node_status.durable_epoch < change.arrival_epoch ||
        (change.has_missed_standby && now < change.standby_deadline)) {
      deferred_changes_.push_back(std::move(change));
    } else {
      changes_.push_back(std::move(change));
    }
  }
}

// A site that is fenced, or lacks its lease, would keep the change from the site that serves.
Status UserService::check_progress(const Change& change, TimePoint now) const {
  const bool is_serving =
      change.client ? controller_.get_site().is_serving() : membership_.is_serving();
  if (is_serving && now < change.deadline) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable, "{} {}; {}", get_process_name(context_.self.node),
      is_serving ? "has no confirmation from all live nodes within command_timeout"
                 : "does not serve",
      change.phase == Phase::kWriting ? "the change may still take effect" : "nothing changed");
}

void UserService::answer_change(const Change& change, const Status& status) {
  if (change.client) {
    context_.transport.send(
        *change.client,
        AdminReply{
            change.request.request_id, status,
            status.is_ok() && change.has_missed_standby
                ? "the standby has not confirmed this change of users and the commits "
                  "before it; if it is promoted before it catches up, check `tessdb user list`"
                : ""});
  }
}

TimePoint UserService::poll(TimePoint now) {
  TimePoint deadline = controller_.poll(now);
  if (const StandbyDescription* standby = controller_.get_site().find_standby()) {
    deadline = std::min(deadline, request_primary_users(*standby, now));
  }
  const std::optional<View>& view = membership_.get_view();
  if (changes_.empty() && replicator_.get_directory().is_empty() && membership_.is_serving() &&
      view->leader == context_.self.node) {
    changes_.push_back({.deadline = now + context_.config.membership.command_timeout});
  }
  release_deferred_changes(now);
  while (!changes_.empty()) {
    Change& change = changes_.front();
    const std::optional<Status> result = advance_change(change, now);
    if (!result) {
      break;
    }
    answer_change(change, *result);
    replicator_.end_round();
    changes_.pop_front();
  }
  // A change may revoke the connection that requested it, so this process applies it last.
  if (changes_.empty() || changes_.front().phase != Phase::kWriting) {
    publish_users();
  }
  deadline = std::min(deadline, replicator_.poll(view, now));
  update_workers();
  return std::min(deadline, answer_list_requests(now));
}

std::optional<Status> UserService::advance_change(Change& change, TimePoint now) {
  TESSDB_RETURN_IF_ERROR(check_progress(change, now));
  const View& view = *membership_.get_view();
  if (change.phase == Phase::kReading && change.read_view != view.number) {
    change.phase = Phase::kQueued;  // The replies may predate changes that another node has made.
  }
  switch (change.phase) {
    case Phase::kQueued:
      change.read_view = view.number;
      replicator_.start_round(now);
      change.phase = Phase::kReading;
      [[fallthrough]];
    case Phase::kReading:
      // Every completed change is on a live node, so the new version exceeds all of theirs.
      if (!replicator_.is_replicated(view)) {
        return std::nullopt;
      }
      TESSDB_RETURN_IF_ERROR(apply_change(change, view));
      replicator_.start_round(now);
      change.phase = Phase::kWriting;
      change.standby_deadline = now + kStandbyTimeout;
      [[fallthrough]];
    case Phase::kWriting:
      break;
  }
  const bool misses_standby = view.site.has_standby() && !replicator_.is_at_standby();
  if (!replicator_.is_durable(view, now) || (misses_standby && now < change.standby_deadline)) {
    return std::nullopt;
  }
  change.has_missed_standby |= misses_standby;
  return Status();
}

Status UserService::apply_change(const Change& change, const View& view) {
  UserDirectory directory = replicator_.get_directory();
  if (directory.is_empty()) {
    spdlog::info("imported {} users from the users file", file_users_.size());
    directory.set_users(file_users_);
    replicator_.set_directory(directory);
  }
  if (change.client) {
    TESSDB_ASSIGN_OR_RETURN(users, change_users(directory.get_users(), change.request));
    directory.set_users(users);
    // A node that is no longer live may hold a failed change of the same user.
    for (const UserChange& user_change : change.request.list_changes()) {
      directory.advance_version(user_change.name, view.get_generation(), view.number.value);
    }
    replicator_.set_directory(std::move(directory));
  }
  return {};
}

TimePoint UserService::request_primary_users(const StandbyDescription& standby, TimePoint now) {
  if (now >= next_primary_request_time_) {
    next_primary_request_time_ = now + 2 * kMaxListWait;
    primary_node_index_ += std::exchange(has_primary_answered_, false) ? 0 : 1;
    const std::vector<NodeId> nodes = standby.primary_view.topology.list_members();
    connect_to_primary(context_.transport, standby);
    context_.transport.send(get_remote_endpoint(nodes[primary_node_index_ % nodes.size()]),
                            UserListRequest{0, replicator_.get_directory().get_digest()});
  }
  return next_primary_request_time_;
}

void UserService::handle_primary_users(const UserListReply& reply) {
  if (controller_.get_site().find_standby() == nullptr || !reply.status.is_ok()) {
    return;
  }
  // A serving node has every completed change. A former primary also has some that it has lost.
  UserDirectory directory = replicator_.get_directory();
  if (const Result<UserDirectory> fetched = UserDirectory::parse(reply.directory);
      fetched.is_ok()) {
    directory = reply.is_serving ? UserDirectory() : directory;
    directory.merge_directory(*fetched);
  }
  const bool has_changed = directory.get_digest() != replicator_.get_directory().get_digest();
  if (has_changed) {
    replicator_.set_directory(std::move(directory));
  }
  // An outdated node answers at once, so the next request must wait.
  has_primary_answered_ = reply.is_serving;
  if (reply.is_serving && (has_changed || reply.directory.empty())) {
    next_primary_request_time_ = TimePoint::min();
  }
}

void UserService::publish_users() {
  const UserDirectory& directory = replicator_.get_directory();
  if (published_digest_ != directory.get_digest()) {
    published_digest_ = directory.get_digest();
    provisional_users_.stop_fetching();
    authenticator_.set_users(directory.get_users());
  }
}

void UserService::update_workers() {
  const bool is_confirmed = replicator_.is_confirmed();
  if (context_.self.node == kArbitratorId ||
      std::exchange(published_confirmation_, is_confirmed) == is_confirmed) {
    return;
  }
  publish_users();
  for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
    context_.transport.send(get_worker_endpoint(context_.self.node, index),
                            UsersConfirmation{is_confirmed});
  }
}

TimePoint UserService::answer_list_requests(TimePoint now) {
  const UserDirectory& directory = replicator_.get_directory();
  TimePoint deadline = kNever;
  std::erase_if(list_waiters_, [&](const auto& entry) {
    const auto& [request, reply_time] = entry.second;
    const bool is_known = request.known_digest == directory.get_digest();
    if (is_known && now < reply_time) {
      deadline = std::min(deadline, reply_time);
      return false;
    }
    UserListReply reply{request.request_id,
                        {},
                        controller_.get_site().is_serving() && replicator_.is_confirmed(),
                        is_known ? "" : directory.get_text(),
                        authenticator_.get_salt_secret()};
    if (const std::optional<View>& view = membership_.get_view()) {
      reply.standby_nodes = view->site.standby_nodes;
      reply.is_switching_over = view->site.role == SiteRole::kSwitchover;
    }
    if (directory.is_empty()) {
      reply.status = make_error(ErrorCode::kUnavailable, "{} has not received the cluster's users",
                                get_process_name(context_.self.node));
    }
    context_.transport.send(entry.first, reply);
    return true;
  });
  return deadline;
}

}  // namespace tessdb
