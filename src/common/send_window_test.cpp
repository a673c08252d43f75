#include "common/send_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace tessdb {
namespace {

// A client that always has requests, and a worker that reads them at a fixed rate.
class SendWindowTest : public testing::Test {
 protected:
  // Returns the number of requests that the worker has read.
  int run_for(Duration duration, int reads_per_millisecond, Duration round_trip = 1ms) {
    int read_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !pong_times_.empty() && pong_times_.front() <= now_; pong_times_.pop_front()) {
        window_.record_pong(now_, has_idle_time_);
      }
      while (window_.is_open()) {
        if (backlog_.emplace_back(window_.record_request())) {
          window_.record_ping(now_);
        }
      }
      for (int count = 0; count < reads_per_millisecond && !backlog_.empty(); ++count) {
        if (backlog_.front()) {
          pong_times_.push_back(now_ + round_trip);
        }
        backlog_.pop_front();
        ++read_count;
      }
    }
    return read_count;
  }

  SendWindow window_;
  TimePoint now_;
  bool has_idle_time_ = false;
  std::deque<bool> backlog_;  // For each unread request, whether it has a Ping.
  std::deque<TimePoint> pong_times_;
};

TEST_F(SendWindowTest, BacklogOfSlowWorkerShrinksToTargetDelayWithoutIdlingIt) {
  run_for(2s, 2);
  EXPECT_EQ(run_for(1s, 2), 2000);
  EXPECT_LE(backlog_.size() * 1ms / 2, SendWindow::kTargetDelay * 5 / 2);
}

TEST_F(SendWindowTest, WindowRecoversAfterOverload) {
  run_for(5s, 1);
  run_for(50ms, 500);
  EXPECT_EQ(run_for(100ms, 500), 50'000);
}

TEST_F(SendWindowTest, LongRoundTripDoesNotShrinkWindow) {
  run_for(2s, 1000, 199ms);
  EXPECT_NEAR(run_for(2s, 1000, 199ms), 10 * SendWindow::kMaxSize, SendWindow::kMaxSize);
}

TEST_F(SendWindowTest, RisingRoundTripToIdleWorkerDoesNotShrinkWindow) {
  run_for(100ms, 1000);
  has_idle_time_ = true;
  run_for(2s, 1000, 100ms);
  EXPECT_EQ(window_.get_size(), SendWindow::kMaxSize);
  has_idle_time_ = false;
  run_for(5s, 1000, 100ms);
  EXPECT_LT(window_.get_size(), SendWindow::kMaxSize / 4);
}

}  // namespace
}  // namespace tessdb
