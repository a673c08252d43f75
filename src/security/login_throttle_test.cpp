#include "security/login_throttle.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class LoginThrottleTest : public testing::Test {
 protected:
  int count_checked_guesses(int attempt_count, Duration interval) {
    int count = 0;
    for (int index = 0; index < attempt_count; ++index, now_ += interval) {
      count += throttle_.record_attempt("10.0.0.1", "billing", false, now_).is_ok() ? 1 : 0;
    }
    return count;
  }

  LoginThrottle throttle_;
  TimePoint now_{1h};
};

TEST_F(LoginThrottleTest, ChecksABurstAndThenOneGuessASecond) {
  EXPECT_EQ(count_checked_guesses(1000, 0s), LoginThrottle::kBurstCount);
  EXPECT_EQ(count_checked_guesses(1001, 10ms), 10);
  now_ += 1min;
  EXPECT_EQ(count_checked_guesses(1000, 0s), LoginThrottle::kBurstCount);
}

TEST_F(LoginThrottleTest, HidesARightPasswordOnlyWhileItThrottles) {
  count_checked_guesses(100, 0s);
  EXPECT_EQ(throttle_.record_attempt("10.0.0.1", "billing", true, now_).get_code(),
            ErrorCode::kOverloaded);
  for (int count = 0; count < 100; ++count) {
    EXPECT_TRUE(throttle_.record_attempt("10.0.0.1", "billing", true, now_ + 1s).is_ok());
  }
}

// One of them may share the slot, because the hash function has a random seed.
TEST_F(LoginThrottleTest, OtherHostsAndUsersAreNotThrottled) {
  count_checked_guesses(100, 0s);
  const auto is_admitted = [&](const char* host, const char* user) {
    return throttle_.record_attempt(host, user, true, now_).is_ok();
  };
  EXPECT_TRUE(is_admitted("10.0.0.2", "billing") || is_admitted("10.0.0.3", "billing"));
  EXPECT_TRUE(is_admitted("10.0.0.1", "admin") || is_admitted("10.0.0.1", "proxy"));
}

TEST_F(LoginThrottleTest, WaitingAttemptsTakeTurnsWhetherOrNotTheyAreRight) {
  count_checked_guesses(100, 0s);
  const auto record = [&](bool is_known) {
    return throttle_.record_attempt("10.0.0.1", "billing", is_known, now_, 3s);
  };
  for (const Duration delay : {1s, 2s, 3s}) {
    EXPECT_EQ(*record(true), delay);
    EXPECT_EQ(*record(false), delay);
  }
  EXPECT_EQ(record(true).get_code(), ErrorCode::kOverloaded);
}

}  // namespace
}  // namespace tessdb
