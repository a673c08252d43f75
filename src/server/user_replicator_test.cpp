#include "server/user_replicator.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// Node 1 is the leader and the only live node of one group, whose witness is the arbitrator.
class UserReplicatorTest : public testing::Test, Transport, ProcessControl {
 protected:
  UserReplicatorTest() {
    view_.number = {1};
    view_.topology = Topology::make_uniform({.group_count = 1});
    view_.leader = {1};
    view_.arbitrator = {kArbitratorId, {1}};
    view_.groups = {{.live = {{{1}, {1}}}, .witnesses = {view_.arbitrator}}};
  }

  // Returns true if the poll sends a request to the arbitrator.
  bool poll_after(Duration delay) {
    send_buffers_.clear();
    now_ += delay;
    replicator_.poll(view_, now_);
    return send_buffers_.contains(get_control_endpoint(kArbitratorId));
  }

  void receive_arbitrator_reply(std::uint64_t round) {
    UserSync reply{.requester = {1}, .round = round, .is_saved = true};
    reply.is_reply = true;
    replicator_.handle_sync(view_.arbitrator, reply, view_);
  }

  Buffer& get_send_buffer(Endpoint receiver, Urgency /*urgency*/) override {
    return send_buffers_[receiver];
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}
  void set_cluster_id(ClusterId /*cluster_id*/) override {}
  void request_exit(Status /*status*/) override {}

  std::map<Endpoint, Buffer> send_buffers_;
  ClusterConfig config_;
  MetricRegistry metrics_;
  View view_;
  TimePoint now_;
  UserFile file_{testing::TempDir()};  // An empty UserDirectory is never written.
  UserReplicator replicator_{
      {config_, get_control_endpoint(NodeId{1}), {1}, 0, *this, metrics_, *this}, file_, {}};
};

TEST_F(UserReplicatorTest, AsksTheArbitratorAfterEachViewChangeUntilItReplies) {
  for (int index = 0; index < 2; ++index) {
    ++view_.number.value;
    EXPECT_TRUE(poll_after(1ms));
    EXPECT_TRUE(poll_after(100ms));
    receive_arbitrator_reply(0);
    EXPECT_FALSE(poll_after(100ms));
  }
}

TEST_F(UserReplicatorTest, ChangeIsDurableOnlyOnceTheArbitratorHasIt) {
  poll_after(1ms);
  replicator_.start_round(now_);
  EXPECT_FALSE(replicator_.is_durable(view_, now_ + 10s));
  receive_arbitrator_reply(1);
  EXPECT_TRUE(replicator_.is_durable(view_, now_));
}

}  // namespace
}  // namespace tessdb
