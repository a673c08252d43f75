#include "client/test_fixture.h"

namespace tessdb {
namespace {

using SessionTest = ClientCoreFixture;

TEST_F(SessionTest, EachOwnerHasItsOwnSession) {
  const SessionOwner billing = get_session_owner("billing");
  const SessionOwner proxy = get_session_owner("proxy");
  std::vector<SessionId> sessions;
  for (const SessionOwner owner : {billing, proxy, billing}) {
    start(debit_, 7, {.id_owner = owner});
    sessions.push_back(get_id(take_send(1ms)).session);
    EXPECT_FALSE(has_other_owner(sessions.back(), owner));
  }
  EXPECT_TRUE(has_other_owner(sessions[0], proxy));
  EXPECT_TRUE(has_other_owner(sessions[1], billing));
  EXPECT_EQ(sessions[0], sessions[2]);
}

TEST_F(SessionTest, OwnerTagsStartWhenTheirVersionIsActive) {
  view.active_version = {5};
  start(debit_);
  EXPECT_EQ(get_id(take_send()).session.opening_epoch, epochs.announced);
  view.active_version = kOwnerTagVersion;
  ++view.number.value;
  notify_subscribers();
  start(debit_);
  EXPECT_TRUE(has_owner_tag(get_id(take_send(1ms)).session));
}

TEST_F(SessionTest, RefusedIdOfAnotherUserIsNoUnknownOutcome) {
  const TransactionId id{add_owner_tag({epochs.announced, 5}, get_session_owner("other"))};
  start(debit_, 7, {.id = id});
  refuse(take_send(), RefusalReason::kInvalid, ErrorCode::kPermissionDenied);
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kPermissionDenied));
}

TEST_F(SessionTest, ClientThatWasNotPolledOpensItsSessionInTheCurrentEpoch) {
  start(read_);
  commit(take_send());
  now += 1h;
  epochs.announced.number += 90'000;
  silent_endpoints = {
      {{1}, kControlActor}, {{2}, kControlActor}, {{3}, kControlActor}, {{4}, kControlActor}};
  std::optional<Result<TransactionId>> id;
  client->create_transaction_id_async({}, {}, store_in(id));
  run_for(1ms);
  EXPECT_EQ(get_opening_epoch(id.value()->session), epochs.announced);
}

TEST_F(SessionTest, OpeningEpochCanBePackedInto64Bits) {
  for (SessionOwner owner = 1; owner <= 50; ++owner) {
    start(debit_, 7, {.id_owner = owner});
    const Send send = take_send(1ms);
    commit(send);
    const SessionId session = get_id(send).session;
    EXPECT_LT(session.opening_epoch.generation, 1 << 24);
    EXPECT_EQ(session.opening_epoch.number, epochs.announced.number);
    EXPECT_EQ(get_opening_epoch(session), epochs.announced);
  }
}

}  // namespace
}  // namespace tessdb
