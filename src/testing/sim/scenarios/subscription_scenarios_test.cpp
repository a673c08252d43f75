// A consumer that is stalled while the log that it needs moves or is endangered. At the end of each
// scenario, StreamConsumer::check_changes compares what it has got with the history.

#include <gmock/gmock.h>

#include "cluster/durability/log_read_plan.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/site_pair.h"
#include "testing/sim/stream_consumer.h"

namespace tessdb::sim {
namespace {

class SubscriptionScenarioTest : public ScenarioTest {
 protected:
  SubscriptionScenarioTest() {
    options_.config.durability.checkpoint_interval = 300ms;
    options_.config.durability.log_segment_bytes = 16 * kKiB;
  }

  void start_stalled_consumer() {
    start_cluster();
    // A log that is complete would make every copy unnecessary.
    poll_until("a removal", [&] { return get_counter("removed_files_total") > 40; });
    cluster_->set_load(0);
    run_for(500ms);
    const auto get_library = [this]() -> AsyncClient& {
      return cluster_->get_client(clients_[0]).get_library();
    };
    consumer_.emplace(get_simulation().get_scheduler(), options_.seed, get_library);
    ASSERT_EQ(to_string(consumer_->start_reading(get_library)), "ok");
    cluster_->set_load(200);
    wait_until("changes", [&] { return consumer_->get_change_count() > 0; });
    consumer_->set_stalled(true);
    poll_until("retained log", [&] { return get_gauge(kA, "retained_log_bytes") > 0; });
  }

  void start_retirement() {
    start_stalled_consumer();
    add_group();
    wait_until("the new group", [&] { return cluster_->get_topology().group_count == 3; });
    wait_until_healthy();
    retire_group({0});
    wait_until("the moves", [&] { return cluster_->get_topology().list_partitions({0}).empty(); });
  }

  void expect_retirement_after_read() {
    run_for(3s);
    EXPECT_FALSE(cluster_->is_retired(kA) || cluster_->is_retired(kB));
    consumer_->set_stalled(false);
    wait_until(
        "the retirement", [&] { return cluster_->is_retired(kA) && cluster_->is_retired(kB); },
        60s);
  }

  // Reading the metrics after each event would be slow.
  void poll_until(const std::string& description, const std::function<bool()>& condition) {
    for (int attempt = 0; !condition(); ++attempt) {
      ASSERT_LT(attempt, 300) << "timeout while waiting for " << description;
      run_for(100ms);
    }
  }

  std::int64_t get_gauge(NodeId node, const std::string& name) {
    return get_simulation().sum_metrics(node)[name];
  }

  void TearDown() override {
    consumer_->set_stalled(false);
    consumer_->stop_disturbances();
    ScenarioTest::TearDown();
    const Status status = consumer_->check_changes(cluster_->get_history(), get_view());
    EXPECT_EQ(status.get_code(), expected_code_) << status.get_message();
    poll_until("the release of the log", [&] {
      return std::ranges::all_of(cluster_->get_topology().list_members(), [&](NodeId node) {
        return get_gauge(node, "subscription_lag_milliseconds") < 2000 &&
               get_gauge(node, "retained_log_bytes") < 256 * 1024;
      });
    });
  }

  std::optional<StreamConsumer> consumer_;
  ErrorCode expected_code_ = ErrorCode::kOk;
};
INSTANTIATE_TEST_SUITE_P(Replicas, SubscriptionScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(SubscriptionScenarioTest, LogSurvivesPowerLosses) {
  start_stalled_consumer();
  for (int round = 0; round < 2; ++round) {
    power_cycle_cluster();
    run_for(1s);
  }
}

TEST_P(SubscriptionScenarioTest, LogSurvivesACopyOfEachReplica) {
  start_stalled_consumer();
  for (const NodeId node : {kA, kB}) {
    const std::int64_t copy_count = get_counter("replication_copies_total");
    cut_power({node});
    get_disk(node).remove_files_with_prefix("checkpoint");
    run_for(500ms);
    start_nodes({node});
    wait_until_healthy();
    ASSERT_GT(get_counter("replication_copies_total"), copy_count);
    run_for(1s);
  }
  power_cycle_cluster();
  run_for(1s);
}

TEST_P(SubscriptionScenarioTest, GroupRetiresOnlyAfterItsLogWasRead) {
  start_retirement();
  expect_retirement_after_read();
}

TEST_P(SubscriptionScenarioTest, RetiringGroupKeepsItsLogThroughAPause) {
  start_retirement();
  pause_nodes({kA, kB}, 3s);
  run_for(3s);
  expect_retirement_after_read();
}

TEST_P(SubscriptionScenarioTest, RetiringGroupKeepsItsLogThroughAPowerLoss) {
  start_retirement();
  cut_power(cluster_->list_processes());
  start_nodes(cluster_->list_processes());
  expect_retirement_after_read();
}

TEST_P(SubscriptionScenarioTest, OneNodeOfARetiringGroupReturnsWithItsLog) {
  start_retirement();
  crash_nodes({kA, kB});
  run_for(2s);
  start_nodes({kB});
  expect_retirement_after_read();
}

TEST_P(SubscriptionScenarioTest, RetiringNodeKeepsItsLogThroughARestartBesideANewDisk) {
  start_retirement();
  restart_with_empty_disk(kB);
  run_for(1s);
  cluster_->get_operator().send_exit_signal(kA);
  run_for(4s);
  start_nodes({kA});
  expect_retirement_after_read();
}

TEST_P(SubscriptionScenarioTest, StoppedNodeRetiresOnceItsPeerHasSuppliedTheLog) {
  start_stalled_consumer();
  cut_power({kA});
  change_nodes({0}, 1, {kA});
  run_for(5s);
  EXPECT_TRUE(cluster_->get_topology().is_member(kA));
  consumer_->set_stalled(false);
  wait_until(
      "the retirement", [&] { return cluster_->is_retired(kA); }, 60s);
}

TEST_P(SubscriptionScenarioTest, OneReplacedDiskLosesNothing) {
  start_stalled_consumer();
  restart_with_empty_disk(kA);
  wait_until_healthy();
  crash_nodes({kB});
  wait_until_removed({kB});
  consumer_->set_stalled(false);
  run_for(2s);
  EXPECT_EQ(to_string(consumer_->get_error()), "ok");
}

TEST_P(SubscriptionScenarioTest, LogSurvivesTheReplacementOfEveryDisk) {
  start_stalled_consumer();
  for (const NodeId node : {kA, kB, kA}) {
    restart_with_empty_disk(node);
    wait_until_healthy();
    run_for(1s);
  }
  power_cycle_cluster();
  run_for(1s);
}

TEST_P(SubscriptionScenarioTest, InterruptedCopyOfTheRetainedLogIsRepeated) {
  options_.config.durability.disk_io_bytes = 4 * kKiB;
  start_stalled_consumer();
  run_for(3s);
  const int& stored_count = count_deliveries<StoreRetainedLog>(match_receiver(kA));
  restart_with_empty_disk(kA);
  wait_until("a part of the log", [&] { return stored_count >= 3; });
  cut_power({kA});
  start_nodes({kA});
  wait_until_healthy();
  run_for(3s);
  restart_with_empty_disk(kB);
  wait_until_healthy();
}

TEST_P(SubscriptionScenarioTest, CopyOfTheRetainedLogContinuesAfterASuspensionOfItsSource) {
  options_.config.durability.disk_io_bytes = 4 * kKiB;
  start_stalled_consumer();
  run_for(3s);
  const int& stored_count = count_deliveries<StoreRetainedLog>(match_receiver(kA));
  restart_with_empty_disk(kA);
  wait_until("a part of the log", [&] { return stored_count >= 3; });
  pause_nodes({kB});
  wait_until_removed({kB});
  run_for(6s);  // Longer than the timeout of a request.
  resume_nodes({kB});
  wait_until_healthy();
  run_for(3s);
  restart_with_empty_disk(kB);
  wait_until_healthy();
}

using SubscriptionSourceScenarioTest = SubscriptionScenarioTest;
INSTANTIATE_TEST_SUITE_P(Replicas, SubscriptionSourceScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(SubscriptionSourceScenarioTest, ReplacedDisksCopyTheRetainedLogFromThePeerThatHasIt) {
  options_.config.durability.disk_io_bytes = 4 * kKiB;
  start_stalled_consumer();
  run_for(3s);
  const NodeId last_node = peers_.back();
  const Endpoint log_source{last_node, kFirstCheckpointActor};
  get_simulation().pause_thread(log_source, kIndefinitely);
  for (const NodeId node : {kA, kB}) {
    restart_with_empty_disk(node);
    wait_until("the return", [&] { return is_live(node); });
  }
  run_for(1s);
  get_simulation().pause_thread(log_source, {});
  run_for(10s);
  wait_until_healthy();
  restart_with_empty_disk(last_node);
  wait_until_healthy();
}

TEST_P(SubscriptionScenarioTest, LosingEveryDiskBeforeItsLogIsCopiedFailsTheSubscription) {
  start_stalled_consumer();
  get_simulation().pause_thread({kB, kFirstCheckpointActor}, kIndefinitely);  // It reads the log.
  restart_with_empty_disk(kA);
  run_for(3s);
  ASSERT_TRUE(is_live(kA));
  EXPECT_NE(get_gauge(kA, "readiness"), get_gauge(witnesses_.front(), "readiness"));
  restart_with_empty_disk(kB);
  wait_until_healthy();
  expected_code_ = ErrorCode::kExpired;
}

TEST_P(SubscriptionScenarioTest, LimitFailsTheSubscriptionAndNoCommit) {
  options_.config.durability.max_retained_log_bytes = 256 * kKiB;
  start_stalled_consumer();
  poll_until("the limit", [&] {
    return get_gauge(kA, "subscription_log_overflow") +
               get_gauge(kB, "subscription_log_overflow") ==
           2;
  });
  run_for(2s);
  EXPECT_LE(get_gauge(kA, "retained_log_bytes"), 256 * 1024);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
  expected_code_ = ErrorCode::kExpired;
}

// The parameter says whether the consumer is stalled from before the first promotion on.
class SubscriptionSiteTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    SitePairOptions options{.round_trip = 10ms};
    options.config.durability.log_segment_bytes = 16 * kKiB;
    options.config.durability.checkpoint_interval = 300ms;
    options.config.durability.disk_io_bytes = 8 * kKiB;
    sites_.emplace(options);
    ASSERT_EQ(to_string(sites_->start()), "ok");
    ASSERT_EQ(to_string(sites_->create_standby()), "ok");
    const auto get_library = [this]() -> AsyncClient& {
      return sites_->get_client(sites_->get_client_hosts().front()).get_library();
    };
    consumer_.emplace(sites_->get_simulation().get_scheduler(), 1, get_library);
    ASSERT_EQ(to_string(consumer_->start_reading(get_library)), "ok");
    sites_->set_load(200);
    sites_->run_for(500ms);
    consumer_->stop_disturbances();
    consumer_->set_stalled(GetParam());
    sites_->run_for(2s);
  }

  void TearDown() override {
    consumer_->set_stalled(false);
    EXPECT_EQ(to_string(sites_->finish()), "ok");
    const SiteReplies replies =
        sites_->get_site_client(sites_->get_primary_site()).query_processes();
    EXPECT_EQ(to_string(consumer_->check_changes(sites_->get_history(), *replies.find_view())),
              "ok");
  }

  std::optional<SitePair> sites_;
  std::optional<StreamConsumer> consumer_;
};
INSTANTIATE_TEST_SUITE_P(Stalled, SubscriptionSiteTest, testing::Bool());

TEST_P(SubscriptionSiteTest, ConsumerGetsNoDurableCommitThatAPromotionLoses) {
  sites_->cut_power(1);
  const TimePoint start_time = sites_->get_simulation().get_time();
  sites_->run_for(1s);
  ASSERT_GT(sites_->count_commits(1, start_time), 20U);
  sites_->cut_power(0);
  sites_->start_site(1);
  sites_->run_for(1s);
  ASSERT_EQ(to_string(sites_->promote_standby().get_status()), "ok");
  sites_->run_for(2s);
}

TEST_P(SubscriptionSiteTest, ConsumerFollowsSwitchovers) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(to_string(sites_->switch_sites().get_status()), "ok");
    sites_->run_for(1500ms);
  }
}

}  // namespace
}  // namespace tessdb::sim
