#include "transfer/archive/clock_steps.h"

#include <gtest/gtest.h>

namespace tessdb::transfer {
namespace {

ArchivePoint make_point(std::uint64_t number, std::int64_t seconds) {
  return {{1, number}, seconds * 1'000'000};
}

// The archive starts at 10,000 s in epoch 1, and has `steps`.
ArchiveIndex make_index(std::vector<ClockStep> steps, ArchivePoint end) {
  return {.segments = {{{1, 1}, end}},
          .backups = {{make_point(1, 10'000), {1, 1}}},
          .clock_steps = std::move(steps)};
}

// Returns the number of the first epoch, or 0 for an error.
std::uint64_t find_first_epoch(const ArchiveIndex& index, std::int64_t seconds) {
  const Result<AscendingEpochs> epochs =
      find_epochs_of_time(index, make_point(0, seconds).get_time());
  return epochs.is_ok() ? epochs->first.number : 0;
}

TEST(ClockStepsTest, IdleEpochsAreNoStep) {
  EXPECT_FALSE(is_clock_step(make_point(1, 100), make_point(1000, 180)));
  EXPECT_TRUE(is_clock_step(make_point(1, 100), make_point(2, 180)));
  EXPECT_TRUE(is_clock_step(make_point(1, 100), make_point(1000, 99)));
}

TEST(ClockStepsTest, ClockThatWasAheadAffectsOnlyTheTimesOfThatPeriod) {
  const ArchiveIndex index = make_index({{make_point(10, 10'010), make_point(11, 13'610)},
                                         {make_point(20, 13'620), make_point(21, 10'020)}},
                                        make_point(9000, 20'000));
  EXPECT_EQ(find_first_epoch(index, 10'005), 1);
  EXPECT_EQ(find_first_epoch(index, 10'015), 0);  // The clock never showed it.
  EXPECT_EQ(find_first_epoch(index, 10'025), 21);
  EXPECT_EQ(find_first_epoch(index, 13'615), 0);  // It showed that twice.
  EXPECT_EQ(find_first_epoch(index, 15'000), 21);
  EXPECT_EQ(find_first_epoch(index, 20'001), 0);
}

TEST(ClockStepsTest, ClockThatWasBehindAffectsOnlyTheTimesOfThatPeriod) {
  const ArchiveIndex index = make_index({{make_point(100, 14'000), make_point(101, 10'400)},
                                         {make_point(110, 10'410), make_point(111, 14'010)},
                                         {make_point(200, 15'000), make_point(201, 16'000)}},
                                        make_point(9000, 20'000));
  EXPECT_EQ(find_first_epoch(index, 10'405), 0);
  EXPECT_EQ(find_first_epoch(index, 12'000), 1);
  EXPECT_EQ(find_first_epoch(index, 14'005), 0);
  EXPECT_EQ(find_first_epoch(index, 14'020), 111);
  EXPECT_EQ(find_first_epoch(index, 15'500), 200);  // An outage.
}

TEST(ClockStepsTest, StepForwardAgesNoBackup) {
  const std::vector<ClockStep> steps{{make_point(10, 10'010), make_point(11, 90'010)}};
  EXPECT_EQ(subtract_age(steps, make_point(0, 90'020).get_time(), 100s),
            make_point(0, 9'920).get_time());
  EXPECT_EQ(subtract_age(steps, make_point(0, 90'200).get_time(), 100s),
            make_point(0, 90'100).get_time());
}

}  // namespace
}  // namespace tessdb::transfer
