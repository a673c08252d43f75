// Calls of several requests from a distant client, while another one keeps changing the schema.

#include <gtest/gtest.h>

#include "tessdb/optimistic_transaction.h"
#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

class RepeatedSchemaChangeScenarioTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.start().is_ok());
    distant_host_ = cluster_.add_client({.default_timeout = 3s});
    get_client().create_table_async({"scratch", {{"id"}}, {"id"}}, store_status());
    ASSERT_TRUE(wait_for_status().is_ok());
    get_client().create_table_async(
        {"invoice", {{.name = "id", .computed_default = next_value()}, {"amount"}}, {"id"}},
        store_status());
    ASSERT_TRUE(wait_for_status().is_ok());
    cluster_.get_simulation().get_network().get_conditions().host_links[distant_host_] = {
        .delay = {25ms, 25ms}};
    insert_.insert("invoice").set("amount", 1);
    repeat_truncations();
    cluster_.run_for(100ms);
  }

  void TearDown() override { is_running_ = false; }

  AsyncClient& get_client() { return cluster_.get_client(distant_host_).get_library(); }
  TransactionCallback store_status() {
    return [this](const TransactionResult& result) { status_ = result.get_status(); };
  }
  Status wait_for_status() {
    EXPECT_TRUE(cluster_.run_until([&] { return status_.has_value(); }, 10s));
    return std::exchange(status_, std::nullopt).value();
  }

  Program insert_;
  std::optional<Status> status_;

 private:
  void repeat_truncations() {
    cluster_.get_client(cluster_.get_client_hosts().front())
        .get_library()
        .truncate_table_async("scratch", false, [this](const TransactionResult&) {
          if (is_running_) {
            // Faster changes would soon pause until the catalog is durable.
            cluster_.get_simulation().get_scheduler().schedule_after(
                5ms, [this] { repeat_truncations(); });
          }
        });
  }

  bool is_running_ = true;
  NodeId distant_host_;
  Cluster cluster_{{.shape = {.group_count = 2}}};
};

TEST_F(RepeatedSchemaChangeScenarioTest, InsertGetsItsSequenceValue) {
  get_client().execute_async(insert_, {}, {}, store_status());
  const Status status = wait_for_status();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

TEST_F(RepeatedSchemaChangeScenarioTest, OptimisticTransactionCommits) {
  get_client().run_optimistic_async(
      [this](AsyncOptimisticTransaction& transaction, const StatusCallback& finish) {
        transaction.execute_async(insert_, {}, [finish](const TransactionResult& result) {
          finish(result.get_status());
        });
      },
      {}, store_status());
  const Status status = wait_for_status();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

TEST_F(RepeatedSchemaChangeScenarioTest, ScanOpens) {
  get_client().open_scan_async({ScanQuery::for_table("invoice")},
                               [this](const auto& cursor) { status_ = cursor.get_status(); });
  const Status status = wait_for_status();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

}  // namespace
}  // namespace tessdb::sim
