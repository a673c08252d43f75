#include "cluster/membership/loss_rate_meter.h"

#include <gtest/gtest.h>

#include <functional>

namespace tessdb {
namespace {

class LossRateMeterTest : public testing::Test {
 protected:
  // Samples three paths for 10 s. `count_losses` maps a path and a reply's index to its count.
  bool is_confirmed_after(const std::function<std::uint32_t(int, std::uint32_t)>& count_losses,
                          double peer_loss_rate = 0) {
    LossRateMeter meter(settings_);
    for (std::uint32_t index = 0; index < 1000; ++index) {
      for (std::uint16_t peer = 1; peer <= 3; ++peer) {
        meter.record_reply({peer}, count_losses(peer, index), peer_loss_rate);
      }
      if (index % 10 == 9) {
        meter.finish_interval(/*has_loss_evidence=*/true);
      }
    }
    return meter.is_confirmed();
  }

  MembershipSettings settings_;
};

TEST_F(LossRateMeterTest, ConfirmsHalfAPercentUnlessThePeersHaveItToo) {
  const auto count_losses = [](int, std::uint32_t index) { return index / 100; };
  EXPECT_TRUE(is_confirmed_after(count_losses));
  EXPECT_FALSE(is_confirmed_after(count_losses, /*peer_loss_rate=*/0.003));
  settings_.min_packet_loss_permille = 1000;
  EXPECT_FALSE(is_confirmed_after([](int, std::uint32_t index) { return 9 * index; }));
}

TEST_F(LossRateMeterTest, ConfirmsHeavyLossThatAllProcessesHave) {
  EXPECT_TRUE(is_confirmed_after([](int, std::uint32_t index) { return index / 10; }, 0.05));
}

TEST_F(LossRateMeterTest, IgnoresRareLossesOneBadPathAndSpuriousRetransmissions) {
  EXPECT_FALSE(is_confirmed_after([](int, std::uint32_t index) { return index / 500; }));
  EXPECT_FALSE(
      is_confirmed_after([](int peer, std::uint32_t index) { return peer == 1 ? index : 0; }));
  EXPECT_FALSE(
      is_confirmed_after([](int, std::uint32_t index) { return index % 10 == 9 ? 2 : 0; }));
}

}  // namespace
}  // namespace tessdb
