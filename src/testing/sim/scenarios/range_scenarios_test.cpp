#include <gtest/gtest.h>

#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

class RangeScenarios : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.start().is_ok());
    get_client().create_table_async({.name = "item",
                                     .columns = {{"id"}, {"amount", ValueType::kInt64, false, 0}},
                                     .primary_key = {"id"},
                                     .indexes = {{"by_id", {"id"}}}},
                                    store_result_);
    ASSERT_TRUE(wait_for_result().is_ok());
  }

  AsyncClient& get_client() {
    return cluster_.get_client(cluster_.get_client_hosts().front()).get_library();
  }

  TransactionResult wait_for_result() {
    EXPECT_TRUE(cluster_.run_until([&] { return result_.has_value(); }, 1min));
    return std::exchange(result_, std::nullopt).value();
  }

  TransactionResult execute_program(const Program& program, const TransactionOptions& options) {
    get_client().execute_async(program, {}, options, store_result_);
    return wait_for_result();
  }

  Cluster cluster_{ClusterOptions{}};
  std::optional<TransactionResult> result_;
  const TransactionCallback store_result_ = [this](const TransactionResult& result) {
    result_ = result;
  };
};

class BackfillScenarios : public RangeScenarios, public testing::WithParamInterface<int> {};

// Near the start of the build, and near its end, when the scan no longer notices a recovery.
INSTANTIATE_TEST_SUITE_P(Milliseconds, BackfillScenarios, testing::Values(100, 190, 200));

TEST_P(BackfillScenarios, PowerLossLeavesNoEntryOut) {
  constexpr std::int64_t kRowCount = 20'000;
  Program insertions;
  Program lookups;
  for (std::int64_t id = 0; id < kRowCount; ++id) {
    insertions.insert("item", {id}).set("amount", id);
  }
  ASSERT_TRUE(execute_program(insertions, {.waits_for_durability = true}).is_ok());
  get_client().add_unique_key_async("item", {"amount", {"amount"}}, store_result_);
  cluster_.run_for(GetParam() * 1ms);
  ASSERT_FALSE(result_);
  for (const NodeId node : cluster_.list_processes()) {
    cluster_.get_simulation().cut_power(node);
  }
  for (const NodeId node : cluster_.list_processes()) {
    cluster_.start_process(node);
  }
  ASSERT_EQ(to_string(wait_for_result().get_status()), "ok");

  // The samples are closer together than the rows of a batch.
  for (std::int64_t id = 0; id < kRowCount; id += 11) {
    lookups.read("item", by_unique_key("amount", {id})).abort_unless(row_exists());
  }
  EXPECT_EQ(to_string(execute_program(lookups, {}).get_status()), "ok");
}

// The truncation starts just before the backfill fails, so it can precede the drop of the key.
TEST_F(RangeScenarios, TruncationDuringAFailingBuild) {
  Program duplicates;
  duplicates.insert("item", {1});
  duplicates.insert("item", {2});
  std::optional<TransactionResult> build;
  // The wait for durability starts each build at the same point of an epoch.
  const auto start_build = [&] {
    EXPECT_TRUE(execute_program(duplicates, {.waits_for_durability = true}).is_ok());
    build.reset();
    get_client().add_unique_key_async("item", {"amount", {"amount"}},
                                      [&](const TransactionResult& result) { build = result; });
    return cluster_.get_simulation().get_time();
  };
  const auto wait_for_build = [&] {
    EXPECT_TRUE(cluster_.run_until([&] { return build.has_value(); }, 1min));
  };
  const auto truncate_and_check = [&] {
    get_client().truncate_table_async("item", false, store_result_);
    EXPECT_TRUE(wait_for_result().is_ok());
    wait_for_build();
    get_client().drop_index_async("item", "amount", store_result_);
    EXPECT_EQ(wait_for_result().is_ok(), build.value().is_ok());
  };
  const TimePoint start_time = start_build();
  wait_for_build();
  const Duration build_time = cluster_.get_simulation().get_time() - start_time;
  truncate_and_check();
  for (Duration lead_time{}; lead_time < 4ms; lead_time += 100us) {
    start_build();
    cluster_.run_for(build_time - lead_time);
    truncate_and_check();
  }
}

// The range exceeds the budget of a medium request, so each partition writes its own rows.
class BroadcastScenarios : public RangeScenarios {
 protected:
  static constexpr std::int64_t kRowCount = 100;

  void SetUp() override {
    RangeScenarios::SetUp();
    get_client().create_table_async({.name = "file",
                                     .columns = {{"id"}, {"code"}, {"data", ValueType::kText}},
                                     .primary_key = {"id"},
                                     .unique_keys = {{"code", {"code"}}}},
                                    store_result_);
    ASSERT_TRUE(wait_for_result().is_ok());
    for (std::int64_t id = 0; id < kRowCount; ++id) {
      Program insertion;
      insertion.insert("file", {id}).set("code", id).set("data", std::string(240 * kKiB, 'd'));
      ASSERT_TRUE(execute_program(insertion, {}).is_ok());
    }
  }

  // One partition could not fetch all the data that the condition reads.
  static OperationBuilder add_increment(Program& program) {
    return program.update("file", by_key_range())
        .skip_unless(!is_null(column("data")))
        .set("code", column("code") + 1);
  }

  void expect_increment_count(std::int64_t count) {
    Program lookups;
    for (std::int64_t id = 0; id < kRowCount; ++id) {
      lookups.read("file", by_unique_key("code", {id + count})).abort_unless(column("id") == id);
    }
    EXPECT_EQ(to_string(execute_program(lookups, {}).get_status()), "ok");
  }
};

TEST_F(BroadcastScenarios, ExpectedResultIsThatOfAllPartitions) {
  Program program;
  OperationBuilder increment = add_increment(program);
  const TransactionResult dry_run = execute_program(program, {.is_dry_run = true});
  ASSERT_EQ(to_string(dry_run.get_status()), "ok");
  EXPECT_EQ(dry_run[0].get_row_count(), kRowCount);

  increment.expect_result(dry_run[0].get_fingerprint());
  // The size of the request makes the home send each partition only its part.
  program.insert("file", {kRowCount}).set("data", std::string(250 * kKiB, 'd'));
  program.insert("file", {kRowCount + 1}).set("data", std::string(250 * kKiB, 'd'));
  program.insert("file", {kRowCount + 2}).set("data", std::string(250 * kKiB, 'd'));
  EXPECT_EQ(to_string(execute_program(program, {}).get_status()), "ok");
  const TransactionResult repetition = execute_program(program, {});
  EXPECT_EQ(repetition.get_code(), ErrorCode::kConflict);
  EXPECT_EQ(repetition.get_failed_operation(), 0);
  expect_increment_count(1);
}

// The home has a prepare of its own, which its successor must resolve like the others.
TEST_F(BroadcastScenarios, WriteAppliesOnceAcrossAFailover) {
  Program program;
  add_increment(program);
  const TimePoint start_time = cluster_.get_simulation().get_time();
  ASSERT_EQ(to_string(execute_program(program, {}).get_status()), "ok");
  const Duration run_time = cluster_.get_simulation().get_time() - start_time;
  std::int64_t increment_count = 1;
  for (const NodeId node : cluster_.get_topology().list_members()) {
    for (const int percent : {55, 75, 90}) {
      get_client().execute_async(program, {}, {}, store_result_);
      cluster_.run_for(run_time * percent / 100);
      cluster_.get_simulation().pause_process(node, 300ms);
      const TransactionResult result = wait_for_result();
      ASSERT_EQ(to_string(result.get_status()), "ok");
      EXPECT_EQ(result[0].get_row_count(), kRowCount);
      expect_increment_count(++increment_count);
      ASSERT_EQ(to_string(cluster_.wait_until_healthy()), "ok");
    }
  }
  EXPECT_EQ(to_string(cluster_.finish()), "ok");
}

// Each partition of the range has several prepared writes at any time.
TEST_F(RangeScenarios, OverlappingWritersDoNotStarveARead) {
  constexpr std::int64_t kRowCount = 100'000;
  constexpr int kWriterCount = 600;
  Program transfer;
  for (const std::uint32_t index : {0, 1}) {
    transfer.upsert("item", {parameter(index)})
        .set("amount", coalesce(column("amount"), 0) + (index == 0 ? 1 : -1));
  }
  const PreparedTransaction prepared_transfer(transfer);
  Random random(1);
  const std::function<void()> start_transfer = [&] {
    get_client().execute_async(
        prepared_transfer, {random.draw_between(1, kRowCount), random.draw_between(1, kRowCount)},
        {}, [&](const TransactionResult&) { start_transfer(); });
  };
  for (int count = 0; count < kWriterCount; ++count) {
    start_transfer();
  }
  cluster_.run_for(5ms);

  Program read;
  read.read("item", by_key_range()).returning_columns({"amount"});
  const TransactionResult rows = execute_program(read, {.timeout = 100ms});
  ASSERT_EQ(to_string(rows.get_status()), "ok");
  std::int64_t sum = 0;
  for (const ResultRow& row : rows[0].get_rows()) {
    sum += row[0].get_int64();
  }
  EXPECT_EQ(sum, 0);
  EXPECT_GT(rows[0].get_row_count(), kWriterCount);
}

}  // namespace
}  // namespace tessdb::sim
