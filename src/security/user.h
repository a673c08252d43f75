#pragma once

#include <string>
#include <vector>

#include "protocol/actor.h"
#include "security/scram.h"

namespace tessdb {

inline constexpr std::size_t kMaxPasswordCount = 2;
inline constexpr std::size_t kMaxGrantCount = 1000;  // Of one user.

struct User {
  Role role = Role::kRead;
  // One for each valid password, newest first. They share their salt and iteration count, which a
  // server must send before it knows which password the client has.
  std::vector<ScramVerifier> verifiers;
  Grants grants{};  // A change of them applies to open connections.

  friend bool operator==(const User&, const User&) = default;

  // Returns true if a connection that finish_login reduced to `login` may stay open.
  [[nodiscard]] bool permits_login(const User& login) const;
};

struct GrantChange {
  std::string user;
  Grants grants;
  bool is_revocation = false;
};

// Fails with kFailedPrecondition if a revocation would have no effect because of the user's role.
Result<User> apply_grant_change(User user, const GrantChange& change);
// Returns one line, such as: grant of select:account to "billing".
std::string to_string(const GrantChange& change);
// Returns "PRIVILEGE:NAME", with the unusual characters of NAME as %XX.
std::string to_string(const Grant& grant);
Result<Privilege> parse_privilege(std::string_view name);

// Returns the server-final message if `client_final` proves any password of `user`, and removes the
// other verifiers from `user`.
Result<std::string> finish_login(const ScramServer& exchange, const std::string& client_final,
                                 User& user);

std::string_view get_role_name(Role role);
// Accepts "restricted", "read", "write", "gateway" and "admin".
Result<Role> parse_user_role(std::string_view name);
Status validate_user_name(std::string_view name);
Status validate_password(std::string_view password);

// The text form is "ROLE VERIFIER [VERIFIER] [GRANT...]".
std::string to_string(const User& user);
Result<User> parse_user(const std::string& text);

}  // namespace tessdb
