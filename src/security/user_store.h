#pragma once

// The users file has one line for each user: NAME ROLE VERIFIER.

#include <map>
#include <mutex>
#include <string>

#include "protocol/actor.h"
#include "security/scram.h"

namespace tessdb {

struct User {
  Role role = Role::kRead;
  ScramVerifier verifier;

  friend bool operator==(const User&, const User&) = default;
};

using UserMap = std::map<std::string, User, std::less<>>;

std::string_view get_role_name(Role role);
// Accepts "read", "write" and "admin".
Result<Role> parse_user_role(std::string_view name);

Result<UserMap> parse_users(const std::string& text);
Result<UserMap> read_users(const SecuritySettings& settings);

enum class ExistingUser : std::uint8_t { kReject, kReplace };

// Both update the users file atomically. Running processes apply the change within a second.
Status add_user(const SecuritySettings& settings, const std::string& name, Role role,
                std::string_view password, ExistingUser existing = ExistingUser::kReject);
Status remove_user(const SecuritySettings& settings, const std::string& name);

// A server's copy of the users file. It is empty until reload succeeds. Thread-safe.
class UserStore {
 public:
  explicit UserStore(SecuritySettings settings) : settings_(std::move(settings)) {}

  // Reads the file and returns whether the users changed. After an error they stay as they were.
  Result<bool> reload();

  // For an unknown `name`, returns a user with a stable salt that no password matches, so that an
  // exchange does not reveal which names exist.
  [[nodiscard]] User get_user(std::string_view name) const;

 private:
  SecuritySettings settings_;
  mutable std::mutex mutex_;
  UserMap users_;
};

}  // namespace tessdb
