#include "security/login_log.h"

#include <spdlog/spdlog.h>

namespace tessdb {

void LoginLog::record_login(const std::string& host, const std::string& user, TimePoint now) {
  constexpr std::size_t kMaxLoginCount = 10'000;
  const std::lock_guard lock(mutex_);
  if (now - start_time_ >= 1min || logins_.size() == kMaxLoginCount) {
    start_time_ = now;
    logins_.clear();
  }
  if (logins_.emplace(host, user).second) {
    spdlog::info("audit: login of user \"{}\" from {}", user, host);
  }
}

}  // namespace tessdb
