#pragma once

#include <mutex>
#include <set>
#include <string>

#include "common/time.h"

namespace tessdb {

// Writes the audit records of the logins at a node. A client opens many connections, so it writes
// one for each user and host in a minute. Thread-safe.
class LoginLog {
 public:
  void record_login(const std::string& host, const std::string& user, TimePoint now);

 private:
  std::mutex mutex_;
  std::set<std::pair<std::string, std::string>> logins_;  // Since `start_time_`.
  TimePoint start_time_;
};

}  // namespace tessdb
