#include "common/transfer_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

#include "common/buffer.h"

namespace tessdb {
namespace {

// Senders with unlimited data behind one link.
class TransferWindowTest : public testing::Test {
 protected:
  static constexpr Duration kTolerance = 3ms;
  static constexpr Duration kStep = 50us;
  static constexpr std::uint64_t kMinBytes = 4 * kKiB;

  struct Packet {
    std::uint64_t byte_count;
    TimePoint send_time;
    TimePoint answer_time;
  };
  struct Sender {
    TransferWindow window{{kMinBytes, 8 * kMinBytes, kTolerance, 10s}};
    std::deque<Packet> packets;
    std::uint64_t sent_bytes = 0;
    Duration base_delay = Duration::max();
  };

  // Returns the share of the link's rate that the senders have used.
  double run_transfer(Duration duration) {
    busy_time_ = max_queue_delay_ = queue_time_ = {};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      link_idle_time_ = std::max(link_idle_time_, now_) + draw_foreign_time_();
      for (Sender& sender : senders_) {
        if (!is_paused_()) {
          receive_answers(sender);
          send_packets(sender);
        }
      }
      max_queue_delay_ = std::max(max_queue_delay_, link_idle_time_ - now_);
      queue_time_ += link_idle_time_ - now_ > 2ms ? kStep : 0ns;
    }
    return 1.0 * busy_time_ / duration;
  }

  void receive_answers(Sender& sender) const {
    for (; !sender.packets.empty() && sender.packets.front().answer_time <= now_;
         sender.packets.pop_front()) {
      const Packet& packet = sender.packets.front();
      sender.base_delay = std::min(sender.base_delay, now_ - packet.send_time);
      sender.window.record_answer(
          {packet.send_time, sender.base_delay, packet.byte_count, sender.sent_bytes}, now_);
      sender.sent_bytes -= packet.byte_count;
    }
  }

  void send_packets(Sender& sender) {
    while (sender.sent_bytes < sender.window.get_size() && now_ >= sender.window.get_send_time()) {
      const std::uint64_t byte_count =
          std::clamp<std::uint64_t>(sender.window.get_size() / 4, kMinBytes, 128 * kKiB);
      const Duration time = time_per_byte_ * static_cast<std::int64_t>(byte_count);
      busy_time_ += time;
      link_idle_time_ += time;
      sender.sent_bytes += byte_count;
      sender.window.record_message(byte_count, now_);
      sender.packets.push_back({byte_count, now_, link_idle_time_ + draw_round_trip_()});
    }
  }

  double draw_fraction() { return static_cast<double>(random_() % 1000) / 1000; }

  Duration time_per_byte_ = 10ns;  // 100 MB/s
  std::function<Duration()> draw_round_trip_ = [] { return 300us; };
  std::function<Duration()> draw_foreign_time_ = [] { return 0ns; };  // In each step.
  std::function<bool()> is_paused_ = [] { return false; };
  std::mt19937_64 random_{1};
  std::deque<Sender> senders_{1};
  TimePoint now_;
  TimePoint link_idle_time_;
  Duration busy_time_{};
  Duration max_queue_delay_{};
  Duration queue_time_{};  // With a queue above the default of slow_node_delay.
};

TEST_F(TransferWindowTest, UsesMostOfALinkWithoutAStandingQueue) {
  for (const Duration time_per_byte : {1ns, 10ns, 200ns}) {
    time_per_byte_ = time_per_byte;
    senders_ = std::deque<Sender>(1);
    EXPECT_GT(run_transfer(2s), 0.8);
    EXPECT_LT(max_queue_delay_, 4 * kTolerance);
    EXPECT_LT(queue_time_, 2s / 3.0);
  }
}

TEST_F(TransferWindowTest, SendersThatStartBehindAQueueDoNotLengthenIt) {
  for (int count = 0; count < 7; ++count) {
    run_transfer(500ms);
    senders_.emplace_back();
  }
  EXPECT_GT(run_transfer(20s), 0.8);
  EXPECT_LT(max_queue_delay_, 3 * kTolerance);
  EXPECT_LT(queue_time_, 20s / 3.0);
}

TEST_F(TransferWindowTest, YieldsToOtherTraffic) {
  time_per_byte_ = 80ns;
  draw_foreign_time_ = [&] { return draw_fraction() < 0.08 ? 10 * kStep : 0ns; };
  EXPECT_GT(run_transfer(20s), 0.12);
  EXPECT_LT(max_queue_delay_, 20ms);
}

TEST_F(TransferWindowTest, PausesCostOnlyTheirOwnTime) {
  is_paused_ = [&] { return now_.time_since_epoch() % 100ms >= 30ms; };
  EXPECT_GT(run_transfer(5s), 0.24);
}

// The median round trip is 2 ms, and the 99th percentile over 20 ms.
TEST_F(TransferWindowTest, JitterDoesNotCloseTheWindow) {
  draw_round_trip_ = [&] {
    const double fraction = draw_fraction();
    const Duration limit = fraction < 0.9 ? 3600us : (fraction < 0.98 ? 10ms : 40ms);
    return 400us + std::chrono::duration_cast<Duration>(limit * draw_fraction());
  };
  EXPECT_GT(run_transfer(10s), 0.45);
}

TEST_F(TransferWindowTest, DistanceCostsLittleThroughput) {
  draw_round_trip_ = [] { return 40ms; };
  run_transfer(2s);
  EXPECT_GT(run_transfer(10s), 0.75);
}

TEST_F(TransferWindowTest, ResumesBehindALastingDelayOfAnotherCause) {
  run_transfer(1s);
  draw_round_trip_ = [] { return 30ms; };
  run_transfer(5s);
  EXPECT_GT(run_transfer(20s), 0.4);
}

}  // namespace
}  // namespace tessdb
