#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct WriteAdmissionTest : ::testing::Test, AccountCluster {
  void refuse_writes(bool is_for_backlog) {
    const Epoch epoch = get_state({0}).get_epoch();
    const Status refusal{ErrorCode::kUnavailable, "refused"};
    for (PartitionId partition; partition.value < get_topology().get_partition_count();
         ++partition.value) {
      get_primary(partition).service.set_backlog_refusal(refusal);
    }
    broadcast_message(
        EpochUpdate{.announced = epoch, .write_refusal = is_for_backlog ? Status() : refusal});
  }

  bool commit_transfer(Duration age) {
    TestRequest request = build_request(make_transfer(ids[0], ids[2], 10));
    request.fields.flags.age_milliseconds = age / 1ms;
    return find_code(send_request(request)) == ErrorCode::kOk;
  }
};

TEST_F(WriteAdmissionTest, ResentSchemaChangePassesABacklogByItsAge) {
  refuse_writes(/*is_for_backlog=*/true);
  const DropTable change{"account"};
  EXPECT_EQ(find_refusal(send_schema_change(change)), RefusalReason::kNotServing);
  EXPECT_EQ(find_code(send_checked_change(change, {.age_milliseconds = 300})), ErrorCode::kOk);
}

TEST_F(WriteAdmissionTest, SchemaChangesPassAParticipantsBacklogOnlyUpToALimit) {
  announce_epoch(2, 1);
  get_primary({2}).service.set_backlog_refusal({ErrorCode::kOverloaded, "refused"});
  int table_count = 0;
  const auto create_table = [&] {
    TableSchema schema{.name = fmt::format("table{}", table_count++),
                       .columns = {{"id"}, {"note", ValueType::kText}},
                       .primary_key = {"id"}};
    schema.columns.back().default_value = std::string(100 * kKiB, 'n');
    return find_code(send_schema_change(CreateTable{schema})) == ErrorCode::kOk;
  };
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(create_table());
  }
  EXPECT_FALSE(create_table());
  announce_epoch(3, 2);
  EXPECT_TRUE(create_table());
}

TEST_F(WriteAdmissionTest, StaleRequestsDelayASchemaChangeForAtMostOneSecond) {
  TestRequest stale_read = build_request(make_read({ids[1]}));
  stale_read.fields.flags.age_milliseconds = 900;
  ASSERT_EQ(find_code(send_schema_change(AddColumn{"account", {"first"}})), ErrorCode::kOk);
  send_request(stale_read);
  const RequestId change = send_schema_change(AddColumn{"account", {"second"}});
  for (int step = 0; step < 13; ++step) {
    EXPECT_TRUE(step >= 9 || !find_code(change)) << step;
    send_request(stale_read);
    run_for(100ms);
  }
  EXPECT_EQ(find_code(change), ErrorCode::kOk);
}

TEST_F(WriteAdmissionTest, OldestWritePassesTheBacklogOfItsHomeAndItsParticipant) {
  refuse_writes(/*is_for_backlog=*/true);
  EXPECT_FALSE(commit_transfer(100ms));
  EXPECT_TRUE(commit_transfer(2s));
  EXPECT_FALSE(commit_transfer(1s));
}

TEST_F(WriteAdmissionTest, NoWritePassesAnotherRefusal) {
  refuse_writes(/*is_for_backlog=*/false);
  EXPECT_FALSE(commit_transfer(2s));
}

}  // namespace
}  // namespace tessdb::transaction_testing
