#pragma once

// The rules for a UserChangeRequest.

#include "protocol/user_messages.h"
#include "security/user_directory.h"

namespace tessdb {

// A gateway has all access to the data, so it may pass some on for a SQL user who is an admin.
Role get_required_role(const UserChangeRequest& request);
// Returns true if a user gets a privilege or a higher role, or is added with access to rows.
bool extends_access(const UserChangeRequest& request);
// Returns the role and the grants, which unlike the verifiers may be logged.
std::string describe_access(const std::string& user_text);
// Returns the users after `request`.
Result<UserMap> change_users(UserMap users, const UserChangeRequest& request);

}  // namespace tessdb
