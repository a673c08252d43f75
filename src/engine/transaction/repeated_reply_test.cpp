#include <gmock/gmock.h>

#include "engine/partition/snapshot_format.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

TEST(RepeatedReplyTest, CommitWithoutResultsKeepsItsEpochAlsoInASnapshot) {
  AccountCluster cluster;
  cluster.announce_epoch(4);
  const TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  cluster.send_request(debit);
  TestRequest next = cluster.build_request(make_debit(cluster.ids[0], 1));
  next.fields.identity = {cluster.session, 10, 10};
  cluster.send_request(next);
  cluster.announce_epoch(9, 9);
  const RequestId repeated = cluster.send_request(debit);
  EXPECT_EQ(cluster.find_code(repeated), ErrorCode::kResultsDiscarded);
  EXPECT_EQ(cluster.get_answer(repeated).epoch, (Epoch{1, 4}));
  const std::uint32_t sequence = debit.fields.identity.value().sequence;
  const RequestId query =
      cluster.send_request(OutcomeRequest{debit.fields.header, cluster.session, sequence});
  EXPECT_EQ(cluster.get_answer<OutcomeReply>(query).epoch, (Epoch{1, 4}));
  Buffer header;
  cluster.get_primary({0}).service.get_state({0}).start_snapshot()->read_piece(header, kMiB);
  PartitionState copy(0, kMiB);
  ASSERT_TRUE(copy.install_piece(header.get_view()).is_ok());
  EXPECT_EQ(copy.get_outcomes().get_recent_commits().find_epoch(cluster.session, sequence),
            (Epoch{1, 4}));
}

TEST(RepeatedReplyTest, OldCommitIsReportedOnlyInADurableEpoch) {
  AccountCluster cluster;
  TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  debit.fields.identity = {{{1, 1}, 77}, 0};
  const std::string piece = encode_to_string(
      PieceKind::kSessions, StoredSession{{{1, 1}, 77}, encode_to_string(SequenceOutcomes(1))});
  ASSERT_TRUE(cluster.get_primary({0}).service.get_state({0}).install_piece(piece).is_ok());
  cluster.announce_epoch(9, 7);
  const RequestId repeated = cluster.send_request(debit);
  EXPECT_EQ(cluster.find_code(repeated), std::nullopt);
  cluster.announce_epoch(11, 9);
  EXPECT_EQ(cluster.find_code(repeated), ErrorCode::kResultsDiscarded);
  EXPECT_EQ(cluster.get_answer(repeated).epoch, (Epoch{1, 9}));
}

// The second revocation is that of a repeated call, whose reply no acknowledgement frees.
TEST(RepeatedReplyTest, TwoRevocationsKeepTheReplyOfTheFinalExecution) {
  AccountCluster cluster;
  const auto execute_and_revoke = [&](const TestRequest& request) {
    cluster.stalled_partitions = {{0}};
    cluster.send_request(request);
    cluster.fail_over({0});
    cluster.fail_over({0});
  };
  TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  execute_and_revoke(debit);
  cluster.send_program(make_debit(cluster.ids[0], 5));
  debit.fields.identity.value().acknowledged_below = kKeepResultMarker;
  EXPECT_THAT(cluster.get_values(cluster.send_request(debit)), testing::ElementsAre(65));
  TestRequest other = cluster.build_request(make_debit(cluster.ids[0], 1));
  other.fields.identity.value().acknowledged_below = kKeepResultMarker;
  execute_and_revoke(other);
  EXPECT_THAT(cluster.get_values(cluster.send_request(debit)), testing::ElementsAre(65));
}

TEST(RepeatedReplyTest, StoredSuccessOfAnAbortedIdIsNotRepeated) {
  AccountCluster cluster;
  TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  debit.fields.identity = {{{1, 1}, 77}, 0};
  SequenceOutcomes outcomes;
  outcomes.add_outcome(0, false);
  const std::string success = encode_to_string(Failure(), ByteView());
  const std::string piece = encode_to_string(
      PieceKind::kSessions, StoredSession{{{1, 1}, 77},
                                          encode_to_string(outcomes),
                                          encode_to_string(RetainedReply{0, {1, 1}, success})});
  ASSERT_TRUE(cluster.get_primary({0}).service.get_state({0}).install_piece(piece).is_ok());
  EXPECT_EQ(cluster.find_code(cluster.send_request(debit)), ErrorCode::kAborted);
  const RequestId query =
      cluster.send_request(OutcomeRequest{TestClient::make_header({0}), {{1, 1}, 77}, 0});
  cluster.announce_epoch(3, 2);
  EXPECT_EQ(cluster.get_answer<OutcomeReply>(query).outcome, ErrorCode::kAborted);
  EXPECT_EQ(cluster.get_answer<OutcomeReply>(query).execute_reply.bytes, "");
}

}  // namespace
}  // namespace tessdb::transaction_testing
