#pragma once

#include <mutex>
#include <string>

#include "security/user_directory.h"

namespace tessdb {

// The users against which a process checks logins. Thread-safe.
class UserStore {
 public:
  // `salt_secret` is random, and equal in all processes so that they report the same salts.
  void set_users(UserMap users, std::string salt_secret);

  // For an unknown `name`, returns a user with a stable salt that no password matches, so that an
  // exchange does not reveal which names exist.
  [[nodiscard]] User get_user(std::string_view name) const;
  [[nodiscard]] UserMap get_users() const;
  // Returns true if `client_final` proves a password that was last removed from the user `name`
  // while this object existed. A client that still has it is not guessing.
  [[nodiscard]] bool is_former_password(std::string_view name, const ScramServer& exchange,
                                        const std::string& client_final) const;

 private:
  mutable std::mutex mutex_;
  UserMap users_;
  std::map<std::string, ScramVerifier, std::less<>> former_verifiers_;
  std::string salt_secret_;
};

}  // namespace tessdb
