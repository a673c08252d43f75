#include "gateway/runtime/grant_writer.h"

#include <thread>

#include "client/grant_editor.h"
#include "common/errors.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

bool has_effect(const GrantEdit& edit, const UserMap& users) {
  const Result<UserMap> edited = edit.apply_to(users);
  return !edited.is_ok() || std::ranges::any_of(*edited, [&](const auto& entry) {
    return entry.second != users.at(entry.first);
  });
}

// The gateway's processes change with the site that serves.
Result<std::string> attempt_at_current_site(GatewayState& gateway, const GrantEdit& edit) {
  ClusterConfig config = gateway.config;
  config.processes = gateway.get_processes();
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
  return attempt_grant_edit(*client, edit, gateway.request_timeout);
}

}  // namespace

Result<std::string> write_grants(GatewayState& gateway, const GrantEdit& edit) {
  constexpr Duration kRetryDelay = 20ms;
  if (edit.users.empty() && !has_effect(edit, gateway.users.get_users())) {
    return std::string();
  }
  const TimePoint deadline = read_clock() + gateway.request_timeout;
  Result<std::string> warning = attempt_at_current_site(gateway, edit);
  for (; !warning.is_ok(); warning = attempt_at_current_site(gateway, edit)) {
    if (!is_transient_edit_error(warning.get_code())) {
      return warning;
    }
    if (read_clock() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "{}; the change may have taken effect",
                        warning.get_status().get_message());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  // A lease that starts from now on covers the change, and no statement runs without a lease.
  const TimePoint end_time = read_clock() + kUsersLease;
  while (gateway.users_lease_end.load() < end_time && read_clock() < end_time &&
         has_effect(edit, gateway.users.get_users())) {
    std::this_thread::sleep_for(1ms);
  }
  return warning;
}

}  // namespace tessdb::gateway
