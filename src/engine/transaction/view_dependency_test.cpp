#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct ViewDependencyTest : ::testing::Test, AccountCluster {
  RequestId start_transfer() { return send_program(make_transfer(ids[0], ids[2], 30)); }

  template <typename M>
  ViewNumber get_held_view() {
    return decode<M>(held_frames.at(0).payload).value().last_view;
  }

  template <typename M>
  void set_held_view(ViewNumber number) {
    M message = decode<M>(held_frames.at(0).payload).value();
    message.last_view = number;
    held_frames.at(0).payload = encode_to_string(message);
  }

  template <typename M>
  void deliver_and_hold() {
    std::vector<SentFrame> frames = std::exchange(held_frames, {});
    hold_messages<M>();
    deliver_frame(std::move(frames.at(0)));
    run_until_idle();
  }
};

TEST_F(ViewDependencyTest, VoteNamesTheViewThatConfirmedItsPrepare) {
  stalled_partitions = {{2}};
  hold_messages<Vote>();
  start_transfer();
  const ViewNumber first_view{1};
  install_outage({0}, {});
  stalled_partitions.clear();
  run_until_idle();
  EXPECT_GT(get_held_view<Vote>(), first_view);
}

TEST_F(ViewDependencyTest, DecisionNamesTheLaterViewOfAVote) {
  hold_messages<Vote>();
  start_transfer();
  set_held_view<Vote>({7});
  deliver_and_hold<Resolution>();
  EXPECT_EQ(get_held_view<Resolution>(), ViewNumber{7});
}

TEST_F(ViewDependencyTest, VoteOfADiscardedViewIsIgnored) {
  hold_messages<Vote>();
  const RequestId transfer = start_transfer();
  set_held_view<Vote>({7});
  install_fork(100);
  deliver_and_hold<Resolution>();
  EXPECT_FALSE(find_code(transfer));
  EXPECT_TRUE(get_state({0}).get_open_decisions().empty());
}

TEST_F(ViewDependencyTest, ResolutionOfADiscardedViewIsIgnored) {
  hold_messages<Resolution>();
  start_transfer();
  set_held_view<Resolution>({7});
  install_fork(100);
  release_held_frames();
  EXPECT_EQ(count_prepares(), 1);
}

}  // namespace
}  // namespace tessdb::transaction_testing
