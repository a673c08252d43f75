#include "io/address_selector.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class AddressSelectorTest : public testing::Test {
 protected:
  static constexpr ErrorCode kRefusal = ErrorCode::kNotFound;
  static constexpr ErrorCode kTimeout = ErrorCode::kDeadlineExceeded;

  void expect_selection(std::size_t index) {
    EXPECT_EQ(to_string(selector_.select_address(addresses_)), to_string(addresses_[index]));
  }

  std::optional<ErrorCode> fail_attempt(std::size_t expected_index, ErrorCode code) {
    expect_selection(expected_index);
    const std::optional<Status> error = selector_.record_failure(Status(code, "failure"));
    return error ? std::optional(error->get_code()) : std::nullopt;
  }

  AddressList addresses_{*parse_numeric_address("192.0.2.1"),
                         *parse_numeric_address("2001:db8::1")};
  AddressSelector selector_;
};

TEST_F(AddressSelectorTest, ReportsARefusalOnlyIfEveryAddressRefuses) {
  for (const ErrorCode first : {kTimeout, kRefusal}) {
    for (const ErrorCode second : {kTimeout, kRefusal}) {
      EXPECT_EQ(fail_attempt(0, first), std::nullopt);
      EXPECT_EQ(fail_attempt(1, second), first == second ? first : kTimeout);
    }
  }
}

TEST_F(AddressSelectorTest, SilentAddressDoesNotDelayTheRefusalOfTheConnectedOne) {
  fail_attempt(0, kTimeout);
  expect_selection(1);
  selector_.record_success();
  EXPECT_EQ(fail_attempt(1, kRefusal), kRefusal);
  EXPECT_EQ(fail_attempt(0, kTimeout), std::nullopt);
  EXPECT_EQ(fail_attempt(1, kRefusal), kRefusal);
}

TEST_F(AddressSelectorTest, ForgetsAnAddressThatTheNameNoLongerHas) {
  expect_selection(0);
  selector_.record_success();
  addresses_.erase(addresses_.begin());
  EXPECT_EQ(fail_attempt(0, kTimeout), kTimeout);
}

}  // namespace
}  // namespace tessdb
