// These tests need two data nodes with network.max_client_connections = 4.

#include "cluster_fixture.h"
#include "config/config_file.h"
#include "io/event_loop.h"
#include "protocol/client_messages.h"

namespace tessdb {
namespace {

using ServerLimitTest = ClusterFixture;

TEST_F(ServerLimitTest, UnreadScansDoNotExcludeAnother) {
  const std::string data(100'000, 'x');
  Program insert;
  for (int id = 0; id < 40; ++id) {
    insert.insert("account", {id}).set("balance", 1).set("data", Bytes{data});
  }
  ASSERT_THAT(client_->execute(insert), IsOk());
  std::vector<ScanCursor> unread_scans;
  while (unread_scans.size() < TransactionSettings().max_scan_count) {
    unread_scans.push_back(*client_->open_scan({ScanQuery::for_table("account")}));
  }
  EXPECT_EQ(sum_balances(), 40);

  Result<ScanPage> page = client_->read_scan_page(unread_scans.front());
  while (page.is_ok() && !page->is_last) {
    page = client_->read_scan_page(unread_scans.front());
  }
  EXPECT_THAT(page, HasError(ErrorCode::kAborted, "max_scan_count"));
}

// Connects to the workers only, and counts their answers.
struct WorkerPinger : Actor {
  void handle_message(const Message& /*message*/, TimePoint /*now*/) override { ++answer_count; }
  void handle_link_failure(Endpoint /*peer*/, LinkFailure /*failure*/, std::string_view /*reason*/,
                           TimePoint /*now*/) override {
    ++answer_count;
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  int answer_count = 0;
};

TEST_F(ServerLimitTest, WriteBeyondTheConnectionLimitIsRefusedByName) {
  const ClusterConfig config = *load_config(std::getenv("TESSDB_TEST_CONFIG"));
  client_ = connect();  // It has fetched the catalog from one of the two workers.
  std::vector<std::unique_ptr<EventLoop>> loops(config.network.max_client_connections);
  for (std::unique_ptr<EventLoop>& loop : loops) {
    loop = *create_client_event_loop(*load_client_credentials(config.security));
    WorkerPinger pinger;
    for (const NodeId node : {NodeId{1}, NodeId{2}}) {
      loop->set_address(node, config.processes[node.value].host, config.processes[node.value].port);
      loop->send(get_worker_endpoint(node, 0), Ping());
    }
    while (pinger.answer_count < 2) {
      loop->run_once(pinger, 1s);
    }
  }
  for (int id = 0; id < 8; ++id) {
    EXPECT_THAT(client_->execute(make_insert(id, "balance", 1)), IsOk());  // Some are forwarded.
  }
  EXPECT_THAT(Client::connect(std::getenv("TESSDB_TEST_CONFIG"), {.default_timeout = 60s}),
              HasError(ErrorCode::kOverloaded, "max_client_connections (4)"));
}

}  // namespace
}  // namespace tessdb
