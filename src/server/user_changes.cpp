#include "server/user_changes.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxUsersTextSize = 2 * kMiB;

bool changes_only_grants(const UserChange& change) {
  const Result<User> old_user = parse_user(change.old_user);
  const Result<User> new_user = parse_user(change.new_user);
  return old_user.is_ok() && new_user.is_ok() && old_user->role == new_user->role &&
         old_user->verifiers == new_user->verifiers;
}

User parse_access(const std::string& user_text) {
  Result<User> user = parse_user(user_text);
  return user.is_ok() ? *std::move(user) : User{Role::kRestricted};
}

}  // namespace

Role get_required_role(const UserChangeRequest& request) {
  return std::ranges::all_of(request.list_changes(), changes_only_grants) ? Role::kGateway
                                                                          : Role::kAdmin;
}

bool extends_access(const UserChangeRequest& request) {
  return std::ranges::any_of(request.list_changes(), [](const UserChange& change) {
    const User old_user = parse_access(change.old_user);
    const User new_user = parse_access(change.new_user);
    return new_user.role > old_user.role ||
           !std::ranges::includes(old_user.grants, new_user.grants);
  });
}

std::string describe_access(const std::string& user_text) {
  Result<User> user = parse_user(user_text);
  return user.is_ok() ? fmt::format(": {}", to_string(User{user->role, {}, user->grants})) : "";
}

Result<UserMap> change_users(UserMap users, const UserChangeRequest& request) {
  for (const UserChange& change : request.list_changes()) {
    const auto existing = users.find(change.name);
    const std::string current = existing == users.end() ? "" : to_string(existing->second);
    if (current != change.old_user && current != change.new_user) {
      return make_error(ErrorCode::kConflict, "another command has changed user \"{}\"",
                        change.name);
    }
    users.erase(change.name);
    if (!change.new_user.empty()) {
      TESSDB_ASSIGN_OR_RETURN(user, parse_user(change.new_user));
      users[change.name] = user;
    }
  }
  if (users.size() > kMaxUserCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has the maximum of {} users",
                      kMaxUserCount);
  }
  const std::string text = format_users(users);
  if (text.size() > kMaxUsersTextSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the users and their privileges would take {} bytes; the limit is {}",
                      text.size(), kMaxUsersTextSize);
  }
  return parse_users(text);
}

}  // namespace tessdb
