// Two clients pipeline short requests that cause much work, while a third one makes transfers.

#include "cluster_fixture.h"

namespace tessdb {
namespace {

class PipelinedRequestTest : public ClusterFixture {
 protected:
  static constexpr int kRequestCount = 100;  // Of each client.
  static constexpr int kFileCount = 60'000;

  // One owner has all files, which take 12 MB.
  void SetUp() override {
    ClusterFixture::SetUp();
    insert_accounts(100);
    ASSERT_THAT(client_->create_table({.name = "file",
                                       .columns = {{"owner"}, {"id"}, {"data", ValueType::kText}},
                                       .primary_key = {"owner", "id"},
                                       .partition_key = {"owner"},
                                       .indexes = {{"by_id", {"id"}}}}),
                IsOk());
    Program insertion;
    for (int index = 0; index < 1000; ++index) {
      insertion.insert("file", {1, parameter(0) + index}).set("data", parameter(1));
    }
    for (int id = 0; id < kFileCount; id += 1000) {
      ASSERT_THAT(client_->execute(insertion, {id, std::string(200, 'd')}), IsOk());
    }
  }

  void run_beside_transfers(const Program& program, bool reads_replies = true) {
    std::array<std::unique_ptr<Client>, 2> clients;
    for (std::unique_ptr<Client>& client : clients) {
      client = reads_replies ? connect() : connect({.threading = Threading::kCallerDriven});
      ASSERT_THAT(client->execute(program), IsOk());
    }
    for (const std::unique_ptr<Client>& client : clients) {
      for (int count = 0; count < kRequestCount; ++count) {
        client->execute_async(program, {}, {}, [](const TransactionResult& /*result*/) {});
      }
      if (!reads_replies) {
        client->flush();
      }
    }
    const auto end_time = std::chrono::steady_clock::now() + 2s;
    for (int id = 0; id < 100 || std::chrono::steady_clock::now() < end_time; ++id) {
      ASSERT_THAT(client_->execute(make_transfer(), {id % 100, (id + 1) % 100, 1},
                                   {.timeout = ClientOptions().default_timeout}),
                  IsOk());
    }
    EXPECT_THAT(client_->execute(program), IsOk());
  }
};

TEST_F(PipelinedRequestTest, PrefixReads) {
  Program program;
  program.read("file", by_prefix({1})).returning_all_columns();
  run_beside_transfers(program);
}

TEST_F(PipelinedRequestTest, UnreadReplies) {
  Program program;
  program.read("file", by_prefix({1})).returning_all_columns();
  run_beside_transfers(program, false);
}

TEST_F(PipelinedRequestTest, RangeReads) {
  Program program;
  program.read("file", by_index("by_id")).returning_all_columns();
  run_beside_transfers(program);
}

TEST_F(PipelinedRequestTest, LoopsOfIndexLookups) {
  Program program;
  const auto files = program.read("file", by_prefix({1})).limit_rows(2000);
  program.for_each_row(files, 2000, [&](const LoopRow& row) {
    program.read("file", by_index("by_id", {row.get_column("id")})).returning_all_columns();
  });
  run_beside_transfers(program);
}

TEST_F(PipelinedRequestTest, PrefixUpdates) {
  Program program;
  const std::string first(200, 'd'), second(200, 'e');
  program.update("file", by_prefix({1}))
      .set("data", if_else(column("data") == first, second, first));
  run_beside_transfers(program);
}

// A client that is not polled again never acknowledges its result.
TEST_F(PipelinedRequestTest, UnacknowledgedResults) {
  constexpr int kClientCount = 64;
  constexpr int kWriteCount = 6;  // Of each client.
  Program program;
  program.upsert("file", {parameter(0), -1})
      .set("data", parameter(1))
      .returning(std::vector<Expression>(30, new_column("data")));
  const std::string data(100'000, 'd');
  std::vector<std::unique_ptr<Client>> clients;
  for (int owner = 0; owner < kClientCount * kWriteCount; owner += kWriteCount) {
    Client& client = *clients.emplace_back(connect({.threading = Threading::kCallerDriven}));
    for (int offset = 0; offset < kWriteCount; ++offset) {
      ASSERT_THAT(client.execute(program, {owner + offset, ""}), IsOk());
    }
    for (int offset = 0; offset < kWriteCount; ++offset) {
      client.execute_async(program, {owner + offset, data}, {},
                           [](const TransactionResult& /*result*/) {});
    }
    client.flush();
    ASSERT_THAT(client_->execute(program, {owner, data}), IsOk());
    ASSERT_THAT(client_->execute(make_transfer(), {owner % 100, (owner + 1) % 100, 1}), IsOk());
  }
}

}  // namespace
}  // namespace tessdb
