#include "protocol/session_owner.h"

#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

// TestCluster attributes all requests to the user "tester".
class SessionOwnerTest : public testing::Test {
 protected:
  SessionOwnerTest() { cluster_.session = add_owner_tag({{1, 1}, 7}, get_session_owner("other")); }

  ErrorCode get_refusal_code(RequestId request_id) const {
    return cluster_.get_answer<Refusal>(request_id).status.get_code();
  }

  AccountCluster cluster_;
};

TEST_F(SessionOwnerTest, AnotherUserNeitherUsesNorAbortsAnUnusedId) {
  const TestRequest debit = cluster_.build_request(make_debit(cluster_.ids[0], 30));
  const OutcomeRequest query{debit.fields.header, cluster_.session,
                             debit.fields.identity.value().sequence};
  cluster_.role = Role::kWrite;
  for (const TestNode* receiver : {&cluster_.get_primary({0}), &cluster_.get_primary({2})}) {
    EXPECT_EQ(get_refusal_code(cluster_.send_request(debit.get_message(), receiver)),
              ErrorCode::kPermissionDenied);
    EXPECT_EQ(get_refusal_code(cluster_.send_request(query, receiver)),
              ErrorCode::kPermissionDenied);
  }
  cluster_.role = Role::kGateway;
  EXPECT_THAT(cluster_.get_values(cluster_.send_request(debit)), testing::ElementsAre(70));
}

TEST_F(SessionOwnerTest, AnotherUserNeitherReadsNorFreesAResult) {
  const TestRequest debit = cluster_.build_request(make_debit(cluster_.ids[0], 30));
  cluster_.send_request(debit);
  cluster_.role = Role::kWrite;
  EXPECT_EQ(get_refusal_code(cluster_.send_request(debit)), ErrorCode::kPermissionDenied);
  cluster_.deliver_frame({kClient, cluster_.get_primary({0}).endpoint, AcknowledgeResults::kType,
                          encode_to_string(AcknowledgeResults{{0}, cluster_.session, 100})},
                         Role::kWrite);
  cluster_.role = Role::kAdmin;
  EXPECT_THAT(cluster_.get_values(cluster_.send_request(debit)), testing::ElementsAre(70));
}

TEST_F(SessionOwnerTest, SameNonceWithTheOwnTagOrNoneIsAnotherSession) {
  TestRequest debit = cluster_.build_request(make_debit(cluster_.ids[0], 30));
  cluster_.send_request(debit);
  cluster_.role = Role::kWrite;
  debit.fields.identity.value().session = {{1, 1}, 7};
  EXPECT_THAT(cluster_.get_values(cluster_.send_request(debit)), testing::ElementsAre(40));
  debit.fields.identity.value().session = add_owner_tag({{1, 1}, 7}, get_session_owner("tester"));
  EXPECT_THAT(cluster_.get_values(cluster_.send_request(debit)), testing::ElementsAre(10));
}

}  // namespace
}  // namespace tessdb::transaction_testing
