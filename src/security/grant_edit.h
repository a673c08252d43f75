#pragma once

#include <functional>

#include "security/user_directory.h"

namespace tessdb {

// An atomic change of the privileges of several users.
struct GrantEdit {
  // Returns the new values of the `users`, or of all that change. Fails with kNotFound if one of
  // the `users` does not exist.
  [[nodiscard]] Result<UserMap> apply_to(const UserMap& current) const;

  std::vector<std::string> users;  // Empty for all.
  // Repeating it has no further effect.
  std::function<Result<User>(const std::string& name, User user)> edit_user;
};

// Removes `grants` from all users.
GrantEdit make_grant_removal(Grants grants);
Grants list_table_grants(const std::string& table);

}  // namespace tessdb
