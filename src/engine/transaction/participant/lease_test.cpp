#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using enum LeaseMode;

struct LeaseTest : ::testing::Test, AccountCluster {
  RequestId send_with_claim(const Program& program, std::uint64_t owner, LeaseMode mode) {
    TestRequest request = build_request(program);
    request.fields.flags.lease = {owner, 0, 100, mode, true};
    const RequestId id = send_request(request);
    run_for(1ms);
    return id;
  }

  void release_leases(std::uint64_t owner) {
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      deliver_frame({kClient, get_primary(partition).endpoint, ReleaseLeases::kType,
                     encode_to_string(ReleaseLeases{partition, owner})},
                    role);
    }
    run_for(20ms);
  }

  bool has_reply(RequestId id) { return find_answer<ExecuteReply>(id).has_value(); }
};

TEST_F(LeaseTest, EveryKindOfWriteWaitsForTheRelease) {
  Program range_read;
  range_read.read("account", by_key_range()).returning_columns({"balance"});
  for (const Program& read : {make_read({ids[1]}), make_read({ids[0], ids[1]}), range_read}) {
    for (const Program& write :
         {make_chained_update(ids[2], ids[1], ids[3]), make_chained_update(ids[2], ids[3], ids[1]),
          make_debit(ids[1], 0), make_transfer(ids[1], ids[2], 0),
          make_transfer(ids[2], ids[1], 0)}) {
      ASSERT_TRUE(has_reply(send_with_claim(read, 1, kShared)));
      const RequestId id = send_program(write);
      run_for(30ms);
      EXPECT_FALSE(has_reply(id));
      release_leases(1);
      EXPECT_EQ(find_code(id), ErrorCode::kOk);
    }
  }
}

TEST_F(LeaseTest, DelaysNeitherReadsNorOtherRowsNorItsOwner) {
  ASSERT_TRUE(has_reply(send_with_claim(make_read({ids[1]}), 5, kExclusive)));
  EXPECT_TRUE(has_reply(send_program(make_read({ids[0], ids[1]}))));
  EXPECT_TRUE(has_reply(send_program(make_transfer(ids[0], ids[2], 1))));
  EXPECT_TRUE(has_reply(send_with_claim(make_transfer(ids[0], ids[1], 1), 5, kNone)));
}

TEST_F(LeaseTest, OlderOwnerPassesOnlyASharedLease) {
  send_with_claim(make_read({ids[0]}), 5, kShared);
  send_with_claim(make_read({ids[1]}), 5, kExclusive);
  EXPECT_TRUE(has_reply(send_with_claim(make_debit(ids[0], 1), 4, kNone)));
  EXPECT_FALSE(has_reply(send_with_claim(make_debit(ids[0], 1), 6, kNone)));
  EXPECT_FALSE(has_reply(send_with_claim(make_debit(ids[1], 1), 4, kNone)));
  EXPECT_FALSE(has_reply(send_with_claim(make_read({ids[1]}), 4, kShared)));
}

TEST_F(LeaseTest, WaitingWritePrecedesTheNextExclusiveLease) {
  send_with_claim(make_read({ids[0]}), 1, kExclusive);
  const RequestId write = send_program(make_debit(ids[0], 1));
  run_for(1ms);
  const RequestId next_read = send_with_claim(make_read({ids[0]}), 2, kExclusive);
  release_leases(1);
  EXPECT_TRUE(has_reply(next_read));
  EXPECT_TRUE(has_reply(write));
}

TEST_F(LeaseTest, OlderOwnerWaitsOnlyBrieflyForTheSharedLeaseOfAYoungerOne) {
  send_with_claim(make_read({ids[0]}), 5, kShared);
  const RequestId older = send_with_claim(make_read({ids[0]}), 4, kExclusive);
  EXPECT_FALSE(has_reply(older));
  run_for(15ms);
  EXPECT_TRUE(has_reply(older));
}

TEST_F(LeaseTest, OwnerGetsTheLocksOfAWaitingWrite) {
  send_with_claim(make_read({ids[0]}), 1, kExclusive);
  const RequestId waiting = send_program(make_transfer(ids[0], ids[1], 1));
  const RequestId commit = send_with_claim(make_transfer(ids[0], ids[1], 1), 1, kNone);
  run_for(50ms);
  EXPECT_TRUE(has_reply(commit));
  EXPECT_FALSE(has_reply(waiting));
}

TEST_F(LeaseTest, EndsAfterItsDurationDespiteFurtherReads) {
  send_with_claim(make_read({ids[0]}), 1, kExclusive);
  const RequestId write = send_program(make_debit(ids[0], 1));
  run_for(90ms);
  send_with_claim(make_read({ids[0]}), 1, kExclusive);
  EXPECT_FALSE(has_reply(write));
  run_for(20ms);
  EXPECT_TRUE(has_reply(write));
}

TEST_F(LeaseTest, SeriesOfOlderOwnersDelaysAWriteForOneSecond) {
  const auto lease_row = [&](std::uint64_t owner) {
    TestRequest request = build_request(make_read({ids[0]}));
    request.fields.flags.lease = {owner, 60'000, 100, kShared};
    send_request(request);
  };
  lease_row(1);
  const RequestId write = send_program(make_debit(ids[0], 1));
  for (std::uint64_t owner = 2; owner < 25; ++owner) {
    EXPECT_TRUE(owner > 20 || !has_reply(write)) << owner;
    lease_row(owner);
    run_for(50ms);
  }
  EXPECT_TRUE(has_reply(write));
}

TEST_F(LeaseTest, RefusesAClaimWithoutAnOwner) {
  constexpr std::uint64_t kPlaceholder = 0x0102030405060708;
  TestRequest request = build_request(make_read({ids[0]}));
  request.fields.header.request_id = 1000;
  request.fields.flags.lease = {kPlaceholder, 0, 100, kExclusive};
  std::string payload = encode_to_string(request.get_message());
  payload.replace(payload.find(encode_to_string(kPlaceholder)), sizeof(kPlaceholder),
                  encode_to_string(std::uint64_t{0}));
  deliver_frame({kClient, get_primary({0}).endpoint, ExecuteRequest::kType, payload}, Role::kRead);
  run_until_idle();
  EXPECT_EQ(find_refusal(1000), RefusalReason::kInvalid);
}

TEST_F(LeaseTest, RequiresTheWriteRole) {
  role = Role::kRead;
  EXPECT_EQ(find_refusal(send_with_claim(make_read({ids[0]}), 1, kShared)),
            RefusalReason::kInvalid);
}

}  // namespace
}  // namespace tessdb::transaction_testing
