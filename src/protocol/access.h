#pragma once

// What a user may do: all that its role permits, and what was granted to it.

#include <cstdint>
#include <set>
#include <string>

namespace tessdb {

// Each role includes the ones before it.
enum class Role : std::uint8_t { kRestricted, kRead, kWrite, kGateway, kAdmin, kNode };

enum class Privilege : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kExecute };

constexpr std::string_view to_string(Privilege privilege) {
  constexpr std::string_view kNames[] = {"select", "insert", "update", "delete", "execute"};
  return kNames[static_cast<int>(privilege)];
}

struct Grant {
  Privilege privilege = Privilege::kSelect;
  std::string object;  // The name of a function for kExecute, and otherwise of a table.

  friend auto operator<=>(const Grant&, const Grant&) = default;
};

using Grants = std::set<Grant>;

constexpr bool is_implied_by_role(Privilege privilege, Role role) {
  const bool is_read = privilege == Privilege::kSelect || privilege == Privilege::kExecute;
  return role >= (is_read ? Role::kRead : Role::kWrite);
}

inline bool has_privilege(Role role, const Grants& grants, const Grant& required) {
  return is_implied_by_role(required.privilege, role) || grants.contains(required);
}

// Such a user may also lease rows and query outcomes.
inline bool may_write(Role role, const Grants& grants) {
  return role >= Role::kWrite ||
         (!grants.empty() && grants.rbegin()->privilege != Privilege::kSelect);
}

}  // namespace tessdb
