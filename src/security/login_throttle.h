#pragma once

#include <mutex>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "tessdb/status.h"

namespace tessdb {

// Limits the guesses of one user's password from one host to a burst, and then one a second. Its
// memory is constant, so two pairs may share a limit. Thread-safe.
class LoginThrottle {
 public:
  static constexpr int kBurstCount = 20;

  // Call it instead of revealing whether a password was right. Fails with kOverloaded, whatever
  // `is_correct` says, if there have been too many failures. Otherwise it counts a failure.
  Status record_attempt(std::string_view host, std::string_view user, bool is_correct,
                        TimePoint now);

 private:
  std::mutex mutex_;
  // By hash: the time at which all failures are forgotten. Empty until the first one.
  std::vector<TimePoint> recovery_times_;
};

}  // namespace tessdb
