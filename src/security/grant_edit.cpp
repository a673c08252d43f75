#include "security/grant_edit.h"

#include "common/errors.h"

namespace tessdb {

Result<UserMap> GrantEdit::apply_to(const UserMap& current) const {
  for (const std::string& name : users) {
    if (!current.contains(name)) {
      return make_error(ErrorCode::kNotFound, "user {} does not exist", quote_excerpt(name));
    }
  }
  UserMap edited;
  for (const auto& [name, user] : current) {
    if (users.empty() || std::ranges::count(users, name) > 0) {
      TESSDB_ASSIGN_OR_RETURN(new_user, edit_user(name, user));
      if (!users.empty() || new_user != user) {
        edited.emplace(name, std::move(new_user));
      }
    }
  }
  return edited;
}

GrantEdit make_grant_removal(Grants grants) {
  return {{}, [grants = std::move(grants)](const std::string& /*name*/, User user) {
            std::erase_if(user.grants, [&](const Grant& grant) { return grants.contains(grant); });
            return user;
          }};
}

Grants list_table_grants(const std::string& table) {
  using enum Privilege;
  return {{kSelect, table}, {kInsert, table}, {kUpdate, table}, {kDelete, table}};
}

}  // namespace tessdb
