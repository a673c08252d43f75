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
    view_.live_since.resize(3);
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

  // Returns the reply to the last request to `node`, if it had the same directory.
  UserSync make_reply(NodeId node) {
    UserSync reply;
    ByteView frames = send_buffers_.at(get_control_endpoint(node)).get_view();
    while (const std::optional<Frame> frame = consume_frame(frames)) {
      reply = decode<UserSync>(frame->payload).value();
    }
    reply.is_reply = reply.is_saved = true;
    reply.is_unconfirmed = false;
    return reply;
  }
  void receive_reply(NodeId node, const UserSync& reply) {
    replicator_.handle_sync({node, {1}}, reply, view_);
  }
  void receive_arbitrator_reply() { receive_reply(kArbitratorId, make_reply(kArbitratorId)); }

  void install_view(std::vector<Member> live, NodeId leader) {
    ++view_.number.value;
    view_.leader = leader;
    view_.groups = {{.live = std::move(live)}};
    poll_after(1ms);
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
    receive_arbitrator_reply();
    EXPECT_FALSE(poll_after(100ms));
  }
}

TEST_F(UserReplicatorTest, ChangeIsDurableOnlyOnceTheArbitratorHasIt) {
  poll_after(1ms);
  replicator_.start_round(now_);
  EXPECT_FALSE(replicator_.is_durable(view_, now_ + 10s));
  receive_arbitrator_reply();
  EXPECT_TRUE(replicator_.is_durable(view_, now_));
}

TEST_F(UserReplicatorTest, NodeThatTakesOverIsConfirmedOnlyByTheArbitrator) {
  poll_after(1ms);
  poll_after(10s);
  EXPECT_FALSE(replicator_.is_confirmed());
  receive_arbitrator_reply();
  EXPECT_TRUE(replicator_.is_confirmed());
}

TEST_F(UserReplicatorTest, ReturningNodeNeedsANewReplyOfAConfirmedLeader) {
  constexpr Member kSelf{{1}, {1}};
  constexpr Member kLeader{{2}, {1}};
  install_view({kSelf, kLeader}, kLeader.node);
  receive_reply(kLeader.node, make_reply(kLeader.node));
  EXPECT_TRUE(replicator_.is_confirmed());
  install_view({kLeader}, kLeader.node);
  const UserSync earlier_reply = make_reply(kLeader.node);
  install_view({kSelf, kLeader}, kLeader.node);
  UserSync unconfirmed_reply = make_reply(kLeader.node);
  unconfirmed_reply.is_unconfirmed = true;
  for (const UserSync& reply : {earlier_reply, unconfirmed_reply}) {
    receive_reply(kLeader.node, reply);
    EXPECT_FALSE(replicator_.is_confirmed());
  }
  poll_after(10ms);
  receive_reply(kLeader.node, make_reply(kLeader.node));
  EXPECT_TRUE(replicator_.is_confirmed());
  install_view({kSelf, kLeader}, kSelf.node);
  EXPECT_TRUE(replicator_.is_confirmed());
}

TEST_F(UserReplicatorTest, LeaderOfARecoveryNeedsTheUsersOfAllLiveNodes) {
  install_view({{{1}, {1}}}, {1});
  EXPECT_TRUE(replicator_.is_confirmed());
  view_.restart_epochs.emplace_back();
  install_view({{{1}, {1}}, {{2}, {1}}}, {1});
  EXPECT_FALSE(replicator_.is_confirmed());
  receive_reply({2}, make_reply({2}));
  EXPECT_TRUE(replicator_.is_confirmed());
}

}  // namespace
}  // namespace tessdb
