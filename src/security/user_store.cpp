#include "security/user_store.h"

#include "security/crypto.h"

namespace tessdb {

void UserStore::set_users(UserMap users, std::string salt_secret) {
  const std::lock_guard lock(mutex_);
  users_.swap(users);
  salt_secret_ = std::move(salt_secret);
}

User UserStore::get_user(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  // Computed for every name, so that the duration does not reveal which names exist.
  const std::string salt = compute_hmac_sha256(salt_secret_, name).substr(0, kScramSaltSize);
  if (const auto iterator = users_.find(name); iterator != users_.end()) {
    return iterator->second;
  }
  const std::string unmatched_key(kSha256Size, '\0');
  return {Role::kRead, {{kScramIterationCount, salt, unmatched_key, unmatched_key}}};
}

UserMap UserStore::get_users() const {
  const std::lock_guard lock(mutex_);
  return users_;
}

}  // namespace tessdb
