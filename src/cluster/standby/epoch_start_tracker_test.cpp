#include "cluster/standby/epoch_start_tracker.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class EpochStartTrackerTest : public testing::Test {
 protected:
  // Announces the epochs `first` to `last`, 40 ms apart, with the usual delay of durability.
  void announce_epochs(std::uint64_t first, std::uint64_t last, bool is_awaited = true) {
    for (std::uint64_t number = first; number <= last; ++number) {
      tracker_.record_epochs({1, number}, {1, number - 3}, is_awaited, now_ += 40ms);
    }
  }
  std::optional<Duration> find_max_age(std::uint64_t protected_number) {
    tracker_.record_protected_epoch({1, protected_number});
    const std::optional<TimePoint> start_time = tracker_.find_min_start_time();
    return start_time ? std::optional(now_ - *start_time) : std::nullopt;
  }

  EpochStartTracker tracker_;
  TimePoint now_;
};

TEST_F(EpochStartTrackerTest, NewProcessKnowsNoAgeOfTheEpochsThatItFinds) {
  announce_epochs(10, 20);
  EXPECT_EQ(find_max_age(9), std::nullopt);
  EXPECT_EQ(find_max_age(12), std::nullopt);
  EXPECT_EQ(find_max_age(15), (4 + 3) * 40ms);
}

TEST_F(EpochStartTrackerTest, EpochsThatArriveAfterAPauseMayHaveStartedBeforeIt) {
  announce_epochs(10, 20);
  now_ += 3s;
  announce_epochs(21, 26);
  EXPECT_GT(find_max_age(22), 3s);
  EXPECT_LT(find_max_age(23), 1s);
}

TEST_F(EpochStartTrackerTest, ProcessThatDurabilityDoesNotWaitForKnowsNoAge) {
  announce_epochs(10, 20);
  announce_epochs(21, 30, /*is_awaited=*/false);
  EXPECT_EQ(find_max_age(26), std::nullopt);
}

TEST_F(EpochStartTrackerTest, AgeIsKnownAgainAfterALongLag) {
  announce_epochs(10, 1000);
  EXPECT_GE(find_max_age(900), 99 * 40ms);
  announce_epochs(1001, 1010);
  EXPECT_LT(find_max_age(1005), 1s);
}

}  // namespace
}  // namespace tessdb
