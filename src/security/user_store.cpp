#include "security/user_store.h"

#include "security/crypto.h"

namespace tessdb {

void UserStore::set_users(UserMap users, std::string salt_secret) {
  const std::lock_guard lock(mutex_);
  users_.swap(users);
  for (const auto& [name, former_user] : users) {
    const auto current = users_.find(name);
    if (current == users_.end()) {
      former_verifiers_.erase(name);
      continue;
    }
    for (const ScramVerifier& verifier : former_user.verifiers) {
      if (std::ranges::count(current->second.verifiers, verifier) == 0) {
        former_verifiers_.insert_or_assign(name, verifier);
      }
    }
  }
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

bool UserStore::is_former_password(std::string_view name, const ScramServer& exchange,
                                   const std::string& client_final) const {
  const std::lock_guard lock(mutex_);
  const auto former = former_verifiers_.find(name);
  return former != former_verifiers_.end() &&
         exchange.handle_client_final(client_final, former->second).is_ok();
}

UserMap UserStore::get_users() const {
  const std::lock_guard lock(mutex_);
  return users_;
}

}  // namespace tessdb
