#include "gateway/runtime/grant_writer.h"

#include <thread>

#include "client/admin_client.h"
#include "common/errors.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// The leader orders concurrent changes.
Status attempt_change(AdminClient& client, const GrantChange& change, Duration timeout) {
  const std::vector<Result<NodeStatus>> statuses = client.get_statuses(1s);
  const View* view = nullptr;
  for (const Result<NodeStatus>& status : statuses) {
    if (status.is_ok() && status->view &&
        (view == nullptr || status->view->number > view->number)) {
      view = &*status->view;
    }
  }
  if (view == nullptr) {
    return {ErrorCode::kUnavailable, "no node answers"};
  }
  TESSDB_ASSIGN_OR_RETURN(list, client.list_users(view->leader, "", timeout));
  TESSDB_RETURN_IF_ERROR(list.status);
  TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(list.directory));
  const UserMap users = directory.get_users();
  const auto entry = users.find(change.user);
  if (entry == users.end()) {
    return make_error(ErrorCode::kNotFound, "user {} does not exist", quote_excerpt(change.user));
  }
  TESSDB_ASSIGN_OR_RETURN(user, apply_grant_change(entry->second, change));
  TESSDB_ASSIGN_OR_RETURN(
      reply,
      client.change_user(view->leader, {0, change.user, to_string(entry->second), to_string(user)},
                         timeout));
  return reply.status;
}

}  // namespace

Status write_grants(GatewayState& gateway, const GrantChange& change) {
  constexpr Duration kRetryDelay = 10ms;
  constexpr std::array kTransientErrors = {ErrorCode::kUnavailable, ErrorCode::kConflict,
                                           ErrorCode::kDeadlineExceeded, ErrorCode::kOverloaded};
  ClusterConfig config = gateway.config;
  config.processes = gateway.get_processes();
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
  const TimePoint deadline = read_clock() + gateway.request_timeout;
  for (Status status;
       !(status = attempt_change(*client, change, gateway.request_timeout)).is_ok();) {
    if (std::ranges::count(kTransientErrors, status.get_code()) == 0) {
      return status;
    }
    if (read_clock() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "{}; the change may have taken effect",
                        status.get_message());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  // A lease that starts from now on covers the change, and no statement runs without a lease.
  const TimePoint end_time = read_clock() + kUsersLease;
  const auto is_applied = [&](const Grant& grant) {
    return gateway.users.get_user(change.user).grants.contains(grant) != change.is_revocation;
  };
  while (read_clock() < end_time && !std::ranges::all_of(change.grants, is_applied)) {
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

}  // namespace tessdb::gateway
