#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct RowExpirerTest : ::testing::Test, AccountCluster {};

TEST_F(RowExpirerTest, SteadyExpiryIsSpreadOverTheSearchInterval) {
  constexpr std::int64_t kRowCount = 6000;
  constexpr std::int64_t kRowsPerInsert = 100;
  constexpr Duration kRowDistance = 500us;  // So 500 rows expire in each row_expiry_interval.
  send_schema_change(CreateTable{{.name = "token",
                                  .columns = {{"owner"}, {"id"}, {"until", ValueType::kTimestamp}},
                                  .primary_key = {"owner", "id"},
                                  .partition_key = {"owner"},
                                  .expiry_column = "until"}});
  const Duration start_time = get_time().time_since_epoch() + 1s;
  for (std::int64_t first_id = 0; first_id < kRowCount; first_id += kRowsPerInsert) {
    Program program;
    for (std::int64_t id = first_id; id < first_id + kRowsPerInsert; ++id) {
      const Timestamp until(
          std::chrono::duration_cast<Timestamp::duration>(start_time + id * kRowDistance));
      program.insert("token", {1, id}).set("until", until);
    }
    ASSERT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  }
  run_for(start_time + 1s - get_time().time_since_epoch());
  for (int step = 0; step < 150; ++step) {
    const std::int64_t previous_count = sum_counter("expired_rows_total");
    run_for(10ms);
    ASSERT_LE(sum_counter("expired_rows_total") - previous_count, 128) << "step " << step;
  }
  run_for(1s);
  EXPECT_EQ(sum_counter("expired_rows_total"), kRowCount);
}

TEST_F(RowExpirerTest, RowsExpireAlthoughOneBatchOfThemExceedsTheStepLimit) {
  constexpr std::int64_t kRowCount = 256;
  TableSchema schema{
      .name = "mail",
      .columns = {{"owner"}, {"id"}, {"until", ValueType::kTimestamp}, {"body", ValueType::kText}},
      .primary_key = {"owner", "id"},
      .partition_key = {"owner"},
      .expiry_column = "until"};
  for (int index = 0; index < 12; ++index) {
    schema.indexes.push_back({fmt::format("index{}", index), {"id"}, !is_null(column("body"))});
  }
  ASSERT_EQ(find_code(send_schema_change(CreateTable{schema})), ErrorCode::kOk);
  const Timestamp until(
      std::chrono::duration_cast<Timestamp::duration>(get_time().time_since_epoch()));
  Program insert;
  insert.insert("mail", {1, parameter(0)}).set("until", until).set("body", parameter(1));
  const std::string body(50'000, 'x');
  for (std::int64_t id = 0; id < kRowCount; ++id) {
    ASSERT_EQ(find_code(send_request(build_request(insert, {id, ValueView(body)}))),
              ErrorCode::kOk);
  }
  run_for(1s);
  Program read;
  read.read("mail", by_prefix({1})).returning_columns({"id"});
  EXPECT_TRUE(get_values(send_program(read)).empty());
}

}  // namespace
}  // namespace tessdb::transaction_testing
