#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <latch>
#include <thread>
#include <utility>

#include "cluster_fixture.h"
#include "config/config_file.h"
#include "security/credentials.h"

namespace tessdb {
namespace {

using enum ErrorCode;
using ConnectionTest = ClusterFixture;

TEST_F(ConnectionTest, ConnectsThroughOneAddress) {
  insert_accounts(20);
  const ClusterConfig config = *load_config(std::getenv("TESSDB_TEST_CONFIG"));
  const std::string address =
      config.processes[1].host + ":" + std::to_string(config.processes[1].port);
  const Credentials credentials{"admin", load_client_credentials(config.security)->password};
  client_ = *Client::connect({address}, credentials);
  EXPECT_EQ(sum_balances(), 2000);

  EXPECT_EQ(Client::connect({address}, Credentials{"admin", "wrong"}).get_code(), kUnauthenticated);
  EXPECT_THAT(Client::connect({"127.0.0.1"}, credentials), HasError(kInvalidArgument, "HOST:PORT"));
  EXPECT_THAT(Client::connect({address}, credentials, {.probe_delay = 0s}),
              HasError(kInvalidArgument, "probe_delay"));
  EXPECT_THAT(Client::connect("absent.toml").get_status().get_message(),
              testing::HasSubstr("absent.toml"));
}

// Returns 0 if every kind of call on `client` fails as it must in a forked process.
int check_inherited_client(std::unique_ptr<Client> client, Threading threading,
                           const PreparedTransaction& credit) {
  std::atomic<ErrorCode> async_code = kOk;
  client->execute_async(credit, {}, {},
                        [&](const TransactionResult& result) { async_code = result.get_code(); });
  while (async_code == kOk) {
    threading == Threading::kCallerDriven ? client->poll() : std::this_thread::yield();
  }
  const std::array codes{async_code.load(),
                         client->execute(credit).get_code(),
                         client->create_transaction_id().get_code(),
                         client->get_durable_epoch().get_code(),
                         client->list_tables().get_code(),
                         client->open_scan({ScanQuery::for_table("account")}).get_code()};
  return static_cast<int>(codes.size() - std::ranges::count(codes, kFailedPrecondition));
}

TEST_F(ConnectionTest, AForkedProcessGetsErrorsAndLeavesTheParentsClientIntact) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer does not support new threads after a fork";
#endif
  insert_accounts(1);
  const PreparedTransaction credit = make_update({0}, "balance", column("balance") + 1);
  for (const Threading threading : {Threading::kCallerDriven, Threading::kInternalThread}) {
    std::unique_ptr<Client> client = connect({.threading = threading});
    ASSERT_THAT(client->execute(credit), IsOk());
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      _exit(check_inherited_client(std::move(client), threading, credit) +
            (connect()->execute(credit).is_ok() ? 0 : 100));
    }
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
    EXPECT_THAT(client->execute(credit), IsOk());
  }
  EXPECT_EQ(read_value({0}), 106);
}

TEST_F(ConnectionTest, ClosedClientsBlockNobodyAndKeepTheirOutcomes) {
  insert_accounts(1);
  const PreparedTransaction credit = make_update({0}, "balance", column("balance") + 1);
  std::vector<TransactionId> ids;
  for (int count = 0; count < 20; ++count) {
    const TransactionResult result = connect()->execute(credit);
    ASSERT_THAT(result, IsOk());
    ids.push_back(result.get_id().value());
  }
  for (const TransactionId& id : {ids.front(), ids.back()}) {
    EXPECT_EQ(*client_->get_outcome(id), Outcome::kCommitted);
    EXPECT_THAT(client_->execute(credit, {}, {.id = id}), IsOk());
  }
  EXPECT_EQ(read_value({0}), 120);
}

TEST_F(ConnectionTest, ThreadsShareAClientWhileScansSeeExactSums) {
  constexpr int kThreadCount = 4;
  constexpr int kTransferCount = 1000;
  insert_accounts(1000);
  const PreparedTransaction transfer = make_transfer();
  std::latch completions(kThreadCount * kTransferCount);
  const auto check_result = [&completions](const TransactionResult& result) {
    EXPECT_THAT(result, IsOk());
    completions.count_down();
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      for (int id = 0; id < kTransferCount; ++id) {
        client_->execute_async(transfer, {id, (7 * id + index) % 1000, id % 20}, {}, check_result);
      }
    });
  }
  do {
    EXPECT_EQ(sum_balances(), 100'000);
  } while (!completions.try_wait());
  const std::vector<ReplicaComparison> comparisons = *client_->compare_replicas();
  EXPECT_EQ(comparisons.size(), client_->get_partition_count());
  EXPECT_THAT(comparisons, testing::Each(testing::Field(&ReplicaComparison::is_identical, true)));
}

TEST_F(ConnectionTest, BlockingCallInACallbackFails) {
  std::promise<ErrorCode> code;
  client_->execute_async(make_read({1}), {}, {}, [&](const TransactionResult& /*result*/) {
    code.set_value(client_->execute(make_read({1})).get_code());
  });
  EXPECT_EQ(code.get_future().get(), kFailedPrecondition);
  client_.reset();
}

TEST_F(ConnectionTest, DestructorCompletesEveryCall) {
  std::atomic<int> completed_count = 0;
  for (int id = 0; id < 1000; ++id) {
    client_->execute_async(make_insert(id, "balance", 1), {}, {.waits_for_durability = true},
                           [&](const TransactionResult& result) {
                             EXPECT_THAT(result.get_code(),
                                         testing::AnyOf(kOk, kCancelled, kOutcomeUnknown));
                             ++completed_count;
                           });
  }
  client_.reset();
  EXPECT_EQ(completed_count, 1000);
}

TEST_F(ConnectionTest, CallerDrivenClientRunsInAnotherEventLoop) {
  client_ = connect({.threading = Threading::kCallerDriven});
  int completed_count = 0;
  for (int id = 0; id < 500; ++id) {
    client_->execute_async(make_insert(id, "balance", 2), {}, {},
                           [&, id](const TransactionResult& result) {
                             EXPECT_EQ(result.get_id()->home, client_->locate_key({id}).partition);
                             ++completed_count;
                           });
  }
  EXPECT_EQ(completed_count, 0);
  while (completed_count < 500) {
    pollfd descriptor{.fd = client_->get_descriptor(), .events = POLLIN};
    const auto now = std::chrono::steady_clock::now();
    const auto wake_time = std::clamp(client_->get_next_poll_time(), now, now + 1h);
    ::poll(&descriptor, 1, std::chrono::ceil<std::chrono::milliseconds>(wake_time - now).count());
    client_->poll();
  }
  EXPECT_EQ(sum_balances(), 1000);
}

TEST_F(ConnectionTest, FlushAfterWarmUpNeedsNoPollToSend) {
  client_ = connect({.threading = Threading::kCallerDriven});
  ASSERT_THAT(client_->warm_up(), IsOk());
  int completed_count = 0;
  for (int id = 0; id < 100; ++id) {
    client_->execute_async(
        make_insert(id, "balance", 1), {}, {},
        [&](const TransactionResult& result) { completed_count += result.is_ok(); });
  }
  client_->flush();
  // A handshake would need polls, so the rows appear only if all connections were open.
  const std::unique_ptr<Client> writer = std::exchange(client_, connect());
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (sum_balances() < 100 && std::chrono::steady_clock::now() < deadline) {
  }
  EXPECT_EQ(sum_balances(), 100);
  EXPECT_EQ(completed_count, 0);
  while (completed_count < 100 && std::chrono::steady_clock::now() < deadline) {
    writer->poll(1s);
  }
  EXPECT_EQ(completed_count, 100);
}

}  // namespace
}  // namespace tessdb
