// Several clients repeat requests that are close to a limit. test_client.py runs a workload beside
// them, and checks its errors and the memory of the nodes.

#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

class LargeRequestTest : public ClusterFixture {
 protected:
  static constexpr int kClientCount = 4;

  // It keeps the tables of the workload.
  void SetUp() override {
    client_ = connect();
    TableSchema schema = make_schema("file");
    schema.partition_key = {"owner"};
    ASSERT_THAT(client_->create_table(schema), IsOk());
  }

  void insert_files(int owner_count, int file_count, std::size_t data_size) {
    Program program;
    for (int id = 0; id < file_count; ++id) {
      program.insert("file", {parameter(0), id}).set("data", parameter(1));
    }
    const PreparedTransaction insertion = program;
    for (int owner = 0; owner < owner_count; ++owner) {
      ASSERT_THAT(client_->execute(insertion, {owner, std::string(data_size, 'd')}), IsOk());
    }
  }

  // Calls send_request(client, client_index, iteration) from one thread for each client.
  static void repeat_request(const std::function<void(Client&, int, int)>& send_request) {
    const auto end_time = std::chrono::steady_clock::now() + 3s;
    std::vector<std::jthread> threads;
    threads.reserve(kClientCount);
    for (int index = 0; index < kClientCount; ++index) {
      threads.emplace_back([&, index] {
        const std::unique_ptr<Client> client = connect();
        for (int count = 0; count < 2 || std::chrono::steady_clock::now() < end_time; ++count) {
          send_request(*client, index, count);
        }
      });
    }
  }

  static std::string make_data(std::size_t size, int client_index, int iteration) {
    return std::to_string(iteration * kClientCount + client_index) + std::string(size, 'd');
  }

  // Returns a sum of 2^`depth` columns.
  static Expression make_sum(int depth) {
    Expression sum = column("id");
    for (; depth > 0; --depth) {
      sum = sum + sum;
    }
    return sum;
  }

  // The average partition uses two thirds of kMaxEvaluationStepCount.
  void repeat_long_executions(bool is_write) {
    constexpr int kOwnerCount = 2400;
    insert_files(kOwnerCount, 400, 0);
    repeat_request([=](Client& client, int index, int /*iteration*/) {
      Program program;
      (is_write ? program.upsert("file", {-1 - index, 0}) : program.read("file", {-1 - index, 0}))
          .set_as_home();
      for (int owner = 0; owner < kOwnerCount; ++owner) {
        program.read("file", by_prefix({owner})).skip_unless(make_sum(6) < 0);
      }
      // Several clients can have one home, whose queue for large requests is bounded.
      EXPECT_THAT(client.execute(program),
                  testing::AnyOf(IsOk(), HasError(ErrorCode::kOverloaded, "large requests")));
    });
  }

  static void repeat_schema_changes(int check_depth) {
    repeat_request([=](Client& client, int index, int /*iteration*/) {
      const std::string name = "table_" + std::to_string(index);
      EXPECT_THAT(client.create_table({.name = name,
                                       .columns = {{"id"}},
                                       .primary_key = {"id"},
                                       .checks = {{"sum", make_sum(check_depth) >= 0}}}),
                  IsOk());
      EXPECT_THAT(client.drop_table(name), IsOk());
    });
  }

  // Upserts `row_count` and `excessive_row_count` rows of `table` in turn, whose `data` has about
  // `data_size` bytes. The error for the second must contain `error_text`.
  static void repeat_writes(const std::string& table, std::size_t data_size, int row_count,
                            int excessive_row_count, const std::string& error_text,
                            bool is_dependent = false) {
    repeat_request([&](Client& client, int index, int iteration) {
      const bool is_excessive = iteration % 2 == 1;
      const int count = is_excessive ? excessive_row_count : row_count;
      Program program;
      if (is_dependent) {
        program.return_if(program.read("file", {-1, 0}).get_column("data") == "");
      }
      for (int offset = 0; offset < count; ++offset) {
        program.upsert(table, {(offset + index) % count, 0}).set("data", parameter(0));
      }
      EXPECT_THAT(client.execute(program, {make_data(data_size, index, iteration)}),
                  HasError(is_excessive ? ErrorCode::kLimitExceeded : ErrorCode::kOk,
                           is_excessive ? error_text : ""));
    });
  }

  static TableSchema make_schema(const std::string& name) {
    return {.name = name,
            .columns = {{"owner"}, {"id"}, {"data", ValueType::kText}},
            .primary_key = {"owner", "id"}};
  }
};

TEST_F(LargeRequestTest, WritesInAllPartitions) {
  insert_files(2000, 1, 100'000);
  repeat_writes("file", 100'000, 250, 2000, "catch_up_log_bytes");
}

TEST_F(LargeRequestTest, DisjointWritesOf16MiB) {
  constexpr int kOwnerCount = 160;
  insert_files(2000, 1, 100'000);
  repeat_request([](Client& client, int index, int iteration) {
    Program program;
    for (int owner = 0; owner < kOwnerCount; ++owner) {
      program.update("file", {index * kOwnerCount + owner, 0})
          .set("data", make_data(100'000, index, iteration));
    }
    EXPECT_THAT(client.execute(program), IsOk());
  });
}

TEST_F(LargeRequestTest, ReferenceWrites) {
  TableSchema schema = make_schema("template");
  schema.is_reference = true;
  ASSERT_THAT(client_->create_table(schema), IsOk());
  for (const bool is_dependent : {false, true}) {
    repeat_writes("template", 100'000, 12, 50, "catch_up_log_bytes", is_dependent);
  }
}

TEST_F(LargeRequestTest, LongReadsInAllPartitions) { repeat_long_executions(false); }

TEST_F(LargeRequestTest, LongWritesInAllPartitions) { repeat_long_executions(true); }

TEST_F(LargeRequestTest, LargestPrograms) {
  insert_files(kClientCount, 1, 0);
  repeat_request([](Client& client, int index, int iteration) {
    Program program;
    for (int count = 0; count < 400; ++count) {
      program.read("file", {index, 0}).abort_unless(make_sum(11) <= iteration);
    }
    EXPECT_THAT(client.execute(program), IsOk());
  });
}

TEST_F(LargeRequestTest, DistinctPrograms) {
  insert_files(1, 1, 0);
  repeat_request([](Client& client, int index, int iteration) {
    for (int count = 0; count < 500; ++count) {
      Program program;
      program.read("file", {0, 0})
          .abort_unless(make_sum(10) <= (iteration * 500 + count) * kClientCount + index);
      EXPECT_THAT(client.execute(PreparedTransaction(program)), IsOk());
    }
  });
}

TEST_F(LargeRequestTest, LongUniqueKeys) {
  TableSchema schema = make_schema("alias");
  for (int index = 0; index < 16; ++index) {
    const std::string name = "part_" + std::to_string(index);
    schema.columns.push_back({name, ValueType::kInt64, false, 0});
    schema.unique_keys.push_back({name, {"owner", name, "data"}});
  }
  ASSERT_THAT(client_->create_table(schema), IsOk());
  repeat_writes("alias", 4000, 100, 4000, "changed unique keys");
}

TEST_F(LargeRequestTest, LargeReadSets) {
  insert_files(300, 100, 0);
  // Absent rows of one prefix share a version, so the first upserts could conflict.
  Program insertion;
  for (int index = 0; index < kClientCount; ++index) {
    insertion.insert("file", {-1, index});
  }
  ASSERT_THAT(client_->execute(insertion), IsOk());
  repeat_request([](Client& client, int index, int /*iteration*/) {
    Program reads;
    for (int key = 0; key < 30'000; ++key) {
      reads.read("file", {key % 300, key / 300}).returning_all_columns();
    }
    Program write;
    write.upsert("file", {-1, index}).set("data", "");
    OptimisticTransaction transaction(client);
    EXPECT_THAT(transaction.execute(reads), IsOk());
    EXPECT_THAT(transaction.execute(write), IsOk());
    EXPECT_THAT(transaction.commit(), IsOk());
  });
}

TEST_F(LargeRequestTest, SmallSchemaChanges) { repeat_schema_changes(0); }

TEST_F(LargeRequestTest, LargeSchemaChanges) { repeat_schema_changes(16); }

}  // namespace
}  // namespace tessdb
