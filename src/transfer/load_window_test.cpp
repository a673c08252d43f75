#include "transfer/load_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace tessdb::transfer {
namespace {

// Loaders with unlimited rows behind one link.
class LoadWindowTest : public testing::Test {
 protected:
  struct Batch {
    LoadWindow* window;
    std::size_t size;
    Duration send_time;
    Duration answer_time;
  };

  void add_loaders(int count, std::size_t loader_count) {
    while (count-- > 0) {
      windows_.emplace_back(loader_count);
    }
  }

  // Returns the utilization of the link.
  double run_load(Duration duration) {
    double byte_count = 0;
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !batches_.empty() && batches_.front().answer_time <= now_; batches_.pop_front()) {
        const Batch& batch = batches_.front();
        batch.window->remove_batch(batch.size);
        batch.window->record_latency(batch.size, now_ - batch.send_time);
        byte_count += static_cast<double>(batch.size);
      }
      for (LoadWindow& window : windows_) {
        send_batches(window);
      }
      max_queue_delay_ = std::max(max_queue_delay_, link_idle_time_ - now_);
    }
    return byte_count * time_per_byte_ / duration;
  }

  void send_batches(LoadWindow& window) {
    std::size_t size = kMiB;
    while (size > window.get_max_batch_size()) {
      size /= 2;
    }
    while (window.try_add_batch(size)) {
      link_idle_time_ = std::max(link_idle_time_, now_) + time_per_byte_ * static_cast<int>(size);
      batches_.push_back({&window, size, now_, link_idle_time_ + round_trip_});
    }
  }

  Duration time_per_byte_ = 100ns;  // 10 MB/s
  Duration round_trip_ = 5ms;
  Duration now_{};
  Duration link_idle_time_{};
  Duration max_queue_delay_{};
  std::deque<LoadWindow> windows_;
  std::deque<Batch> batches_;
};

TEST_F(LoadWindowTest, ManyLoadersFillASlowLinkWithoutALongQueue) {
  for (int index = 0; index < 20; ++index) {
    add_loaders(4, 20);
    run_load(100ms);
  }
  EXPECT_GT(run_load(30s), 0.95);
  EXPECT_LT(max_queue_delay_, 300ms);
}

TEST_F(LoadWindowTest, QueueShrinksAfterTheLinkSlowsDown) {
  time_per_byte_ = 10ns;
  add_loaders(1, 1);
  run_load(5s);
  time_per_byte_ = 100ns;
  run_load(5s);
  max_queue_delay_ = {};
  EXPECT_GT(run_load(10s), 0.95);
  EXPECT_LT(max_queue_delay_, 200ms);
}

TEST_F(LoadWindowTest, DistanceCostsNoThroughput) {
  time_per_byte_ = 10ns;
  round_trip_ = 140ms;
  add_loaders(1, 1);
  run_load(5s);
  EXPECT_GT(run_load(10s), 0.95);
}

TEST_F(LoadWindowTest, FastLinkGetsUndividedBatchesAtOnce) {
  time_per_byte_ = 1ns;
  add_loaders(1, 1);
  run_load(100ms);
  EXPECT_GE(windows_.front().get_max_batch_size(), kMiB);
}

TEST_F(LoadWindowTest, OnlyConsecutiveLateAnswersAndRefusalsShrinkTheWindow) {
  LoadWindow window(1);
  const auto answer_batches = [&](int count, Duration latency) {
    while (count-- > 0) {
      ASSERT_TRUE(window.try_add_batch(kMiB));
      window.remove_batch(kMiB);
      window.record_latency(kMiB, latency);
    }
  };
  answer_batches(20, 1ms);
  const std::size_t initial_size = window.get_max_batch_size();
  answer_batches(3, 1s);
  EXPECT_EQ(window.get_max_batch_size(), initial_size);
  answer_batches(1, 1s);
  EXPECT_EQ(window.get_max_batch_size(), initial_size - kMiB / 4);
  window.record_refusal(kMiB);
  EXPECT_EQ(window.get_max_batch_size(), initial_size - kMiB / 2);
}

}  // namespace
}  // namespace tessdb::transfer
