#include "testing/history/failover_check.h"

#include <gmock/gmock.h>

namespace tessdb::history {
namespace {

constexpr Promotion kPromotion{{1, 10}, 101, 3s};

std::string check_commits(const std::vector<std::pair<Epoch, Duration>>& commits) {
  History history;
  for (const auto& [epoch, time] : commits) {
    history.operations.push_back({.end_time = time.count(),
                                  .completion = Completion::kSucceeded,
                                  .writes = {Write{}},
                                  .epoch = epoch});
  }
  return check_promotion(history, kPromotion).value_or(Violation{}).description;
}

TEST(FailoverCheckTest, AcceptsALossWithinTheLimit) {
  EXPECT_EQ(check_commits({{{1, 10}, 0s}, {{1, 11}, 4s}, {{2, 12}, 7s}, {{101, 1}, 8s}}), "");
}

TEST(FailoverCheckTest, ReportsALongerLoss) {
  EXPECT_THAT(check_commits({{{1, 11}, 1s}, {{1, 99}, 5s}}), testing::HasSubstr("of 4000 ms"));
}

TEST(FailoverCheckTest, ReportsWritesAtBothSites) {
  EXPECT_THAT(check_commits({{{101, 1}, 1s}, {{1, 11}, 2s}}), testing::HasSubstr("1000 ms after"));
}

}  // namespace
}  // namespace tessdb::history
