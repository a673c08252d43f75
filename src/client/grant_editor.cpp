#include "client/grant_editor.h"

#include "common/errors.h"

namespace tessdb {
namespace {

Result<View> fetch_latest_view(AdminClient& client) {
  std::optional<View> view;
  for (const Result<NodeStatus>& status : client.get_statuses(1s)) {
    if (status.is_ok() && status->view && (!view || status->view->number > view->number)) {
      view = status->view;
    }
  }
  if (!view) {
    return Status(ErrorCode::kUnavailable, "no node answers");
  }
  return *std::move(view);
}

}  // namespace

// The leader orders concurrent changes.
Result<std::string> attempt_grant_edit(AdminClient& client, const GrantEdit& edit,
                                       Duration timeout) {
  TESSDB_ASSIGN_OR_RETURN(view, fetch_latest_view(client));
  TESSDB_ASSIGN_OR_RETURN(list, client.list_users(view.leader, "", timeout));
  TESSDB_RETURN_IF_ERROR(list.status);
  if (!list.is_serving) {
    return make_error(ErrorCode::kUnavailable, "node {} does not serve", view.leader);
  }
  TESSDB_ASSIGN_OR_RETURN(directory, UserDirectory::parse(list.directory));
  const UserMap users = directory.get_users();
  TESSDB_ASSIGN_OR_RETURN(edited_users, edit.apply_to(users));
  std::vector<UserChangeRequest> requests;
  for (const auto& [name, user] : edited_users) {
    UserChange change{name, to_string(users.at(name)), to_string(user)};
    if (requests.empty() || view.active_version < kVersion6) {
      requests.push_back({0, std::move(change)});
    } else {
      requests.back().further_changes.push_back(std::move(change));
    }
  }
  std::string warning;
  for (const UserChangeRequest& request : requests) {
    TESSDB_ASSIGN_OR_RETURN(reply, client.change_user(view.leader, request, timeout));
    TESSDB_RETURN_IF_ERROR(reply.status);
    warning = reply.text;
  }
  return warning;
}

bool is_transient_edit_error(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kConflict ||
         code == ErrorCode::kDeadlineExceeded || code == ErrorCode::kOverloaded;
}

}  // namespace tessdb
