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

  // Call it before revealing whether a password was right, and wait for the returned time. Fails
  // with kOverloaded if that would exceed `max_delay`. Neither depends on `is_known`, which is true
  // for a password that the user has or had. Any other one counts as a guess.
  Result<Duration> record_attempt(std::string_view host, std::string_view user, bool is_known,
                                  TimePoint now, Duration max_delay = {});
  static Status make_throttling_error(std::string_view host, std::string_view user);

 private:
  std::mutex mutex_;
  // By hash: the time at which all failures are forgotten. Empty until the first one.
  std::vector<TimePoint> recovery_times_;
};

}  // namespace tessdb
