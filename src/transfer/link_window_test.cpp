#include "transfer/link_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

#include "transfer/load_window.h"

namespace tessdb::transfer {
namespace {

// A loader with unlimited rows. Each batch crosses the link of each node.
class LinkWindowTest : public testing::Test {
 protected:
  struct Node {
    Duration time_per_byte{};
    bool is_silent = false;
    TimePoint idle_time;
    std::deque<std::pair<TimePoint, LinkWindow::Probe>> answers;
  };

  // Returns the bytes per second.
  double run_load(Duration duration) {
    double byte_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      for (NodeId id; id.value < nodes_.size(); ++id.value) {
        auto& answers = nodes_[id.value].answers;
        for (; !answers.empty() && answers.front().first <= now_; answers.pop_front()) {
          window_.record_answer(id, answers.front().second, /*busy_time=*/{}, now_);
        }
      }
      window_.detect_silent_nodes(now_);
      if (now_ >= std::max(window_.get_send_time(), next_batch_time_)) {
        next_batch_time_ = now_ + min_batch_interval_;
        byte_count += static_cast<double>(send_batch());
      }
    }
    return byte_count * 1s / duration;
  }

  std::size_t send_batch() {
    std::size_t size = kMiB;
    while (size > std::max(window_.get_max_batch_size(), LoadWindow::kMinBatchSize)) {
      size /= 2;
    }
    window_.record_batch(size, now_);
    const std::optional<LinkWindow::Probe> probe = window_.start_probe(now_);
    for (Node& node : nodes_) {
      node.idle_time = std::max(node.idle_time, now_) + node.time_per_byte * static_cast<int>(size);
      if (probe && !node.is_silent) {
        node.answers.emplace_back(node.idle_time + draw_delay_(), *probe);
      }
      max_queue_delay_ = std::max(max_queue_delay_, node.idle_time - now_);
    }
    return size;
  }

  std::vector<Node> nodes_{{1ns}, {1ns}};
  Duration min_batch_interval_{};
  TimePoint next_batch_time_;
  std::function<Duration()> draw_delay_ = [] { return 300us; };
  LinkWindow window_{1};
  TimePoint now_;
  Duration max_queue_delay_{};
};

TEST_F(LinkWindowTest, FollowsTheSlowestLinkWithAShortQueue) {
  nodes_.back().time_per_byte = 200ns;
  EXPECT_NEAR(run_load(10s), 4.2e6, 0.6e6);
  EXPECT_LT(max_queue_delay_, 25ms);
}

TEST_F(LinkWindowTest, SlowLinkStaysPacedAfterAPeriodOfOtherDelays) {
  nodes_.front().time_per_byte = nodes_.back().time_per_byte = 200ns;
  run_load(5s);
  draw_delay_ = [] { return 15ms; };
  run_load(1s);
  draw_delay_ = [] { return 300us; };
  EXPECT_GT(run_load(5s), 3e6);
  EXPECT_LT(max_queue_delay_, 25ms);
}

TEST_F(LinkWindowTest, SplitsRareBatchesThatWouldFillASlowLink) {
  nodes_.back().time_per_byte = 200ns;
  min_batch_interval_ = 150ms;
  run_load(30s);
  EXPECT_LT(max_queue_delay_, 15ms);
}

TEST_F(LinkWindowTest, FastLinksGetUndividedBatchesSoon) {
  run_load(600ms);
  EXPECT_GE(window_.get_max_batch_size(), kMiB);
}

TEST_F(LinkWindowTest, DelaysOfABusyHostEndThePacingSoon) {
  for (const std::size_t loader_count : {1, 8}) {
    for (int seed = 0; seed < 20; ++seed) {
      // Periods of 50 ms are late with a probability of up to 80%.
      draw_delay_ = [&] {
        std::mt19937_64 random(seed * 1'000'000 + now_.time_since_epoch() / 50ms);
        return random() % 25 <= static_cast<std::uint64_t>(seed)
                   ? 10ms + 1ms * static_cast<int>(random() % 20)
                   : 2ms;
      };
      nodes_ = {{1ns}, {1ns}};
      window_ = LinkWindow(loader_count);
      Duration duration{};
      for (; window_.get_max_batch_size() < kMiB && duration < 10s; duration += 10ms) {
        run_load(10ms);
      }
      EXPECT_LT(duration, 4s) << loader_count << " " << seed;
    }
  }
}

TEST_F(LinkWindowTest, IgnoresANodeThatStopsAnswering) {
  run_load(10ms);
  nodes_.back().is_silent = true;
  EXPECT_GT(run_load(2s), 500e6);
}

TEST_F(LinkWindowTest, HasNoLimitIfNoNodeAnswers) {
  nodes_.front().is_silent = nodes_.back().is_silent = true;
  EXPECT_GT(run_load(1s), 1e9);
}

}  // namespace
}  // namespace tessdb::transfer
