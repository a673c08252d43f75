#include <set>
#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

class ComputedDefaultsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_THAT(client_->create_table({.name = "event",
                                       .columns = {{.name = "id", .computed_default = next_value()},
                                                   {.name = "until",
                                                    .type = ValueType::kTimestamp,
                                                    .is_nullable = false,
                                                    .computed_default = current_time() + 1000},
                                                   {"note", ValueType::kText}},
                                       .primary_key = {"id"}}),
                IsOk());
  }

  static Program make_insertion() {
    Program program;
    program.insert("event").set("note", parameter(0)).returning_all_columns();
    return program;
  }

  static Timestamp get_time() {
    return floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  }
};

TEST_F(ComputedDefaultsTest, InsertGetsTheTimeAndTheNextValue) {
  const Timestamp start_time = get_time();
  const TransactionResult result = client_->execute(make_insertion(), {"a"});
  EXPECT_EQ(get_first_value(result).get_int64(), 1);
  EXPECT_GE(result[0].get_value(1).get_timestamp(), start_time + 1ms);
  EXPECT_LE(result[0].get_value(1).get_timestamp(), get_time() + 1ms);
  EXPECT_EQ(get_first_value(client_->execute(make_insertion(), {"b"})).get_int64(), 2);
  EXPECT_THAT(client_->execute(make_insertion(), {"a", "b"}),
              HasError(kInvalidArgument, "expected 1"));

  Program upsert;
  upsert.upsert("event", {1}).set("note", "changed").returning_columns({"until"});
  EXPECT_EQ(get_first_value(client_->execute(upsert)), result[0].get_value(1));
}

TEST_F(ComputedDefaultsTest, ConcurrentClientsGetDistinctValues) {
  constexpr int kInsertionCount = 500;
  std::vector<std::vector<std::int64_t>> ids(3);
  std::vector<std::jthread> threads;
  threads.reserve(ids.size());
  for (std::vector<std::int64_t>& own_ids : ids) {
    threads.emplace_back([&own_ids] {
      const auto client = connect();
      const PreparedTransaction insertion = make_insertion();
      while (own_ids.size() < kInsertionCount) {
        own_ids.push_back(get_first_value(client->execute(insertion, {"a"})).get_int64());
      }
    });
  }
  threads.clear();
  std::set<std::int64_t> all_ids;
  for (const std::vector<std::int64_t>& own_ids : ids) {
    EXPECT_TRUE(std::ranges::is_sorted(own_ids));
    all_ids.insert(own_ids.begin(), own_ids.end());
  }
  EXPECT_EQ(all_ids.size(), ids.size() * kInsertionCount);
  EXPECT_GT(*connect()->allocate_sequence_values("event", "id", 10), *all_ids.rbegin());
  EXPECT_THAT(client_->allocate_sequence_values("event", "note"), HasError(kNotFound, "sequence"));
}

TEST_F(ComputedDefaultsTest, OptimisticTransactionCommitsTheValuesThatItSaw) {
  OptimisticTransaction transaction(*client_);
  transaction.write(make_insertion(), {"buffered"});
  const TransactionResult seen = transaction.execute(make_insertion(), {"executed"});
  ASSERT_THAT(transaction.commit(), IsOk());
  Program read;
  read.read("event", {get_first_value(seen)}).returning_all_columns();
  EXPECT_EQ(client_->execute(read)[0].get_rows(), seen[0].get_rows());
}

TEST_F(ComputedDefaultsTest, RestartedSequenceDiscardsReservedValues) {
  for (int count = 0; count < 100; ++count) {
    ASSERT_THAT(client_->execute(make_insertion(), {"a"}), IsOk());
  }
  ASSERT_THAT(connect()->truncate_table("event"), IsOk());
  EXPECT_GT(get_first_value(client_->execute(make_insertion(), {"a"})).get_int64(), 100);
  ASSERT_THAT(connect()->truncate_table("event", true), IsOk());
  EXPECT_EQ(get_first_value(client_->execute(make_insertion(), {"a"})).get_int64(), 1);
}

TEST_F(ComputedDefaultsTest, TableWithoutAPrimaryKeyHoldsEqualRows) {
  ASSERT_THAT(client_->create_table({.name = "log", .columns = {{"level"}}}), IsOk());
  Program program;
  program.insert("log").set("level", 1).returning_columns({std::string(kRowIdColumn)});
  program.insert("log").set("level", 1).returning_columns({std::string(kRowIdColumn)});
  const TransactionResult result = client_->execute(program);
  EXPECT_NE(get_first_value(result), result[1].get_value(0));
}

TEST_F(ComputedDefaultsTest, RejectsInvalidDefaults) {
  const auto create_table = [&](const ColumnSchema& column) {
    return client_->create_table({.name = "t", .columns = {column}});
  };
  EXPECT_THAT(create_table({.name = "a", .computed_default = current_time()}),
              HasError(kTypeMismatch, "default of column 'a'"));
  EXPECT_THAT(create_table({.name = "a", .computed_default = parameter(0)}),
              HasError(kInvalidArgument, "computed default"));
  EXPECT_THAT(client_->add_column("event", {.name = "b", .computed_default = next_value()}),
              HasError(kInvalidArgument, "computed default"));
  EXPECT_THAT(client_->execute(make_insert(1, "balance", next_value())),
              HasError(kInvalidArgument, "next_value"));
}

}  // namespace
}  // namespace tessdb
