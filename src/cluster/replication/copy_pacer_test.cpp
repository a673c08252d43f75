#include "cluster/replication/copy_pacer.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CopyPacerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kWorkerCount = 2;

  void record_commits(Duration latency, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      pacer_.record_commit_latency(latency, now_);
    }
  }

  ReplicationSettings settings_;
  std::uint64_t min_rate_ = settings_.min_copy_bytes_per_second / kWorkerCount;
  std::uint64_t max_rate_ = settings_.max_copy_bytes_per_second / kWorkerCount;
  CopyPacer pacer_{settings_, kWorkerCount};
  TimePoint now_;
};

TEST_F(CopyPacerTest, RateYieldsOnlyToLatencyAboveTheBaseline) {
  record_commits(5ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  EXPECT_LT(copy.get_bytes_per_second(now_), 2 * min_rate_);
  record_commits(5ms, 3s);
  EXPECT_EQ(copy.get_bytes_per_second(now_), max_rate_);
  record_commits(7ms, 200ms);
  EXPECT_EQ(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, RateFallsBelowTheMinimumWhileRequestsQueue) {
  record_commits(1ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  record_commits(30ms, 200ms);
  EXPECT_LT(copy.get_bytes_per_second(now_), min_rate_ / 100);
  record_commits(5ms, 4s);
  EXPECT_EQ(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, RateRecoversIfRequestsQueueEvenAtTheLowestRate) {
  record_commits(1ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  record_commits(30ms, 10s);
  EXPECT_GE(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, SenderStartsSlowlyAndReachesTheMinimumSoon) {
  record_commits(1ms, 1s);
  pacer_.begin_slow_start();
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  EXPECT_LT(copy.get_bytes_per_second(now_), kMiB);
  record_commits(5ms, 400ms);
  EXPECT_EQ(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, PeriodicLargeStatementKeepsTheMinimumRate) {
  record_commits(1ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  for (int count = 0; count < 20; ++count) {
    record_commits(30ms, 3ms);
    record_commits(1ms, 100ms);
    EXPECT_GE(copy.get_bytes_per_second(now_), min_rate_);
  }
}

TEST_F(CopyPacerTest, PausesOfTheWorkerKeepTheMinimumRate) {
  record_commits(1ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  for (int count = 0; count < 50; ++count) {
    // The commits in flight are late, and so are those that have accumulated meanwhile.
    now_ += 100ms;
    pacer_.record_commit_latency(100ms, now_);
    now_ += 15ms;
    pacer_.record_commit_latency(15ms, now_);
    now_ += 10ms;
    record_commits(1ms, 15ms);
    EXPECT_GE(copy.get_bytes_per_second(now_), min_rate_);
  }
}

TEST_F(CopyPacerTest, RateRecoversFromPeriodicQueuesThatTheCopyDoesNotCause) {
  record_commits(1ms, 1s);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  for (int count = 0; count < 50; ++count) {
    record_commits(30ms, 50ms);
    record_commits(1ms, 250ms);
  }
  EXPECT_GE(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, FailoverBeforeACopyDoesNotRaiseTheBaseline) {
  record_commits(200us, 1s);
  record_commits(100ms, 30ms);
  CopyPacer::Registration copy(pacer_, CopyKind::kRejoin);
  record_commits(2ms, 1s);
  EXPECT_EQ(copy.get_bytes_per_second(now_), min_rate_);
}

TEST_F(CopyPacerTest, MovesShareTheRateAndWaitForARejoin) {
  CopyPacer::Registration move(pacer_, CopyKind::kMove);
  const CopyPacer::Registration other_move(pacer_, CopyKind::kMove);
  record_commits(5ms, 1s);
  {
    CopyPacer::Registration rejoin(pacer_, CopyKind::kRejoin);
    EXPECT_EQ(move.get_bytes_per_second(now_), 0);
    EXPECT_EQ(rejoin.get_bytes_per_second(now_), min_rate_);
  }
  record_commits(5ms, 1s);
  EXPECT_NEAR(move.get_bytes_per_second(now_), min_rate_ / 3.0 / 2, 1);
}

}  // namespace
}  // namespace tessdb
