#include "transfer/link_window.h"

#include <gtest/gtest.h>

#include <deque>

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
          window_.record_answer(id, answers.front().second, now_);
        }
      }
      if (now_ >= window_.get_send_time()) {
        byte_count += static_cast<double>(send_batch());
      }
    }
    return byte_count * 1s / duration;
  }

  std::size_t send_batch() {
    std::size_t size = kMiB;
    while (size > std::max(window_.get_max_batch_size(now_), LoadWindow::kMinBatchSize)) {
      size /= 2;
    }
    const LinkWindow::Probe probe = window_.record_batch(size, now_);
    for (Node& node : nodes_) {
      node.idle_time = std::max(node.idle_time, now_);
      if (!node.is_silent) {
        node.answers.emplace_back(node.idle_time + 300us, probe);
      }
      node.idle_time += node.time_per_byte * static_cast<int>(size);
      max_queue_delay_ = std::max(max_queue_delay_, node.idle_time - now_);
    }
    return size;
  }

  std::vector<Node> nodes_{{1ns}, {1ns}};
  LinkWindow window_;
  TimePoint now_;
  Duration max_queue_delay_{};
};

TEST_F(LinkWindowTest, FollowsTheSlowestLinkWithAShortQueue) {
  nodes_.back().time_per_byte = 200ns;
  EXPECT_NEAR(run_load(10s), 4.3e6, 0.5e6);
  EXPECT_LT(max_queue_delay_, 25ms);
}

TEST_F(LinkWindowTest, FastLinksGetUndividedBatchesSoon) {
  run_load(200ms);
  EXPECT_GE(window_.get_max_batch_size(now_), kMiB);
  EXPECT_GT(run_load(2s), 750e6);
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
