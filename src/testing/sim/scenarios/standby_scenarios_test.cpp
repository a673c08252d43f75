// Two sites. SitePair::finish checks the history of each scenario.

#include <gmock/gmock.h>

#include "client/schema_changer.h"
#include "protocol/log_read_messages.h"
#include "testing/sim/site_pair.h"

namespace tessdb::sim {
namespace {

#define ASSERT_SITE_OK(expression)                                 \
  do {                                                             \
    const Status site_status = (expression);                       \
    ASSERT_TRUE(site_status.is_ok()) << site_status.get_message(); \
  } while (false)

// Small files and frequent checkpoints make every scenario use base images and retention.
SitePairOptions make_site_options(std::uint64_t seed) {
  SitePairOptions options{.seed = seed};
  DurabilitySettings& durability = options.config.durability;
  durability.log_segment_bytes = 64 * kKiB;
  durability.checkpoint_interval = 700ms;
  durability.checkpoint_piece_bytes = kKiB;
  durability.disk_io_bytes = 8 * kKiB;
  if (std::getenv("TESSDB_SIM_TRACE") != nullptr) {
    options.trace_level = TraceLevel::kLogs;
  }
  return options;
}

class StandbyTest : public testing::Test {
 protected:
  void start_sites(const SitePairOptions& options = make_site_options(1)) {
    sites_ = std::make_unique<SitePair>(options);
    ASSERT_SITE_OK(sites_->start());
    sites_->set_load(200);
    sites_->run_for(1500ms);
    ASSERT_SITE_OK(sites_->create_standby());
    sites_->run_for(500ms);
  }

  Simulation& get_simulation() { return sites_->get_simulation(); }
  NodeId get_standby_host(std::size_t node) {
    return sites_->list_hosts(sites_->get_standby_site()).at(node);
  }
  SiteReplies query_site(std::size_t site) {
    return sites_->get_site_client(site).query_processes();
  }
  std::uint32_t get_generation(std::size_t site) {
    return query_site(site).find_view()->get_generation();
  }
  std::size_t count_commits_during(Duration duration, std::uint32_t generation) {
    const TimePoint start_time = get_simulation().get_time();
    sites_->run_for(duration);
    return sites_->count_commits(generation, start_time);
  }
  void replace_disk(NodeId host) {
    get_simulation().cut_power(host);
    get_simulation().get_disk(host).set_image({});
  }
  void fail_over() {
    sites_->cut_power(sites_->get_primary_site());
    Status status = sites_->promote_standby().get_status();
    if (status.get_message().find("commits need its arbitrator") != std::string::npos) {
      sites_->start_process(sites_->list_hosts(sites_->get_standby_site()).front());
      sites_->run_for(1s);
      status = sites_->promote_standby().get_status();
    }
    ASSERT_TRUE(status.is_ok()) << status.get_message();
    EXPECT_GT(count_commits_during(2s, get_generation(sites_->get_primary_site())), 20U);
  }

  std::unique_ptr<SitePair> sites_;
};

TEST_F(StandbyTest, PromotionContinuesFromMemoryAndClientsFollow) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  EXPECT_EQ(sites_->sum_metric(1, "continued_restores_total"), 16);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, SchemaChangeFailsIfAPromotionHasDiscardedItsEpoch) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  const auto create_object = [&](const std::string& name, std::vector<Epoch> required_epochs) {
    std::optional<TransactionResult> result;
    SchemaChanger::submit_change(
        sites_->get_client(sites_->get_client_hosts().front()).get_library(),
        {ChangeSqlObjects{{{name, "", "1"}}}, {.required_epochs = std::move(required_epochs)}},
        [&](const TransactionResult& reply) { result = reply; });
    while (!result) {
      sites_->run_for(10ms);
    }
    return *result;
  };
  const Epoch kept_epoch = create_object("kept", {}).get_epoch();
  sites_->run_for(500ms);
  ASSERT_SITE_OK(sites_->wait_until_protected());
  const std::size_t standby_site = sites_->get_standby_site();
  sites_->cut_power(standby_site);
  const Epoch lost_epoch = create_object("lost", {kept_epoch}).get_epoch();
  sites_->run_for(500ms);
  sites_->cut_power(sites_->get_primary_site());
  sites_->start_site(standby_site);
  sites_->run_for(2s);
  ASSERT_NO_FATAL_FAILURE(fail_over());
  EXPECT_EQ(create_object("a", {kept_epoch, lost_epoch}).get_code(), ErrorCode::kAborted);
  EXPECT_EQ(create_object("b", {kept_epoch}).get_code(), ErrorCode::kOk);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PromotionIsRefusedWhileThePrimaryServes) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  EXPECT_THAT(sites_->promote_standby().get_status().get_message(),
              testing::HasSubstr("the primary is serving"));
  ASSERT_SITE_OK(sites_->wait_until_protected());
}

TEST_F(StandbyTest, PromotionIsRefusedWhileOnlyTheStandbyReachesThePrimary) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  sites_->set_load(10);
  get_simulation().get_network().partition_hosts({sites_->get_operator_host(0)},
                                                 sites_->list_hosts(0));
  EXPECT_THAT(sites_->promote_standby().get_status().get_message(),
              testing::HasSubstr("the primary is serving the standby"));
  sites_->end_faults();
  ASSERT_SITE_OK(sites_->wait_until_protected());
}

TEST_F(StandbyTest, FailbackWaitsForAProcessThatStartsLate) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  sites_->start_site(0);
  const NodeId host = get_standby_host(3);
  get_simulation().crash_process(host);
  get_simulation().get_scheduler().schedule_after(3s, [&] { sites_->start_process(host); });
  ASSERT_SITE_OK(sites_->create_standby());
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, RestartedPrimaryTakesNoWriteAfterAPromotionThatItCannotSee) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  get_simulation().get_network().partition_hosts(sites_->list_hosts(0), sites_->list_hosts(1));
  sites_->start_site(0);
  sites_->run_for(6s);
  EXPECT_GT(get_generation(0), 1U);
  EXPECT_FALSE(query_site(0).has_serving_node());
  sites_->end_faults();
  sites_->run_for(6s);
  EXPECT_EQ(query_site(0).find_view()->site.role, SiteRole::kFenced);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PausedPrimaryAcknowledgesNoWriteWhenItResumes) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  const TimePoint pause_time = get_simulation().get_time();
  for (const NodeId host : sites_->list_hosts(0)) {
    get_simulation().pause_process(host, 1h);
  }
  // The clients then keep the view of the paused site, and their requests wait in its sockets.
  get_simulation().get_network().partition_hosts(sites_->get_client_hosts(), sites_->list_hosts(1));
  get_simulation().get_network().partition_hosts(sites_->list_hosts(0), sites_->list_hosts(1));
  ASSERT_SITE_OK(sites_->promote_standby().get_status());
  for (const NodeId host : sites_->list_hosts(0)) {
    get_simulation().pause_process(host, {});
    get_simulation().pause_thread(get_control_endpoint(host), 100ms);
  }
  sites_->run_for(3s);
  EXPECT_EQ(sites_->count_commits(1, pause_time), 0U);
  sites_->end_faults();
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PrimaryCommitsWithoutItsStandbyThroughARestartOfEachNode) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  sites_->cut_power(1);
  for (const NodeId host : sites_->list_hosts(0)) {
    get_simulation().crash_process(host);
    sites_->run_for(300ms);
    sites_->start_process(host);
    EXPECT_GT(count_commits_during(2s, 1), 50U);
  }
  EXPECT_TRUE(std::ranges::all_of(query_site(0).list_answers(), &SiteReply::is_serving));
  EXPECT_GT(sites_->sum_metric(0, "retained_log_bytes"), 0);
  sites_->start_site(1);
  ASSERT_SITE_OK(sites_->wait_until_protected());
  EXPECT_EQ(sites_->sum_metric(1, "standby_copies_total"), 0);
  sites_->run_for(3s);
  EXPECT_EQ(sites_->sum_metric(0, "retained_log_bytes"), 0);
  ASSERT_NO_FATAL_FAILURE(fail_over());
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, StandbyBeyondTheRetentionLimitIsCopiedAgain) {
  SitePairOptions options = make_site_options(1);
  options.config.durability.max_retained_log_bytes = 128 * kKiB;
  ASSERT_NO_FATAL_FAILURE(start_sites(options));
  sites_->cut_power(1);
  sites_->run_for(12s);  // For 250 epochs, the primary keeps the files that a failback needs.
  sites_->start_site(1);
  ASSERT_SITE_OK(sites_->wait_until_protected());
  EXPECT_EQ(sites_->sum_metric(1, "standby_copies_total"), 16);
  ASSERT_NO_FATAL_FAILURE(fail_over());
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, StandbyCatchesUpThroughALinkOnWhichAReplyTakesSeconds) {
  SitePairOptions options = make_site_options(1);
  options.config.durability.disk_io_bytes = 256 * kKiB;
  options.shapes = {{{1, 2, 1, 1}, {1, 2, 1, 1}}};
  ASSERT_NO_FATAL_FAILURE(start_sites(options));
  sites_->cut_power(1);
  sites_->run_for(15s);
  sites_->set_load(1);
  SiteLink& link = get_simulation().get_network().get_conditions().site_link;
  link.transmission_time_per_byte = 60us;
  std::size_t max_reply_bytes = 0;
  get_simulation().add_observer([&](const FrameEvent& event) {
    if (event.frame.type == ReadLogReply::kType) {
      max_reply_bytes = std::max(max_reply_bytes, event.frame.payload.size());
    }
  });
  sites_->start_site(1);
  sites_->run_for(40s);
  ASSERT_SITE_OK(sites_->wait_until_protected());
  EXPECT_GT(static_cast<std::int64_t>(max_reply_bytes) * link.transmission_time_per_byte, 4s);
  link.transmission_time_per_byte = {};
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, RecoveredPrimaryWaitsForItsStandbyUntilItIsDropped) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  sites_->cut_power(0);
  sites_->cut_power(1);
  sites_->start_site(0);
  EXPECT_EQ(count_commits_during(5s, 2), 0U);
  EXPECT_THAT(query_site(0).describe_problem(), testing::HasSubstr("tessdb standby drop"));
  ASSERT_SITE_OK(drop_standby(sites_->get_site_client(0)));
  EXPECT_GT(count_commits_during(2s, 2), 50U);
  sites_->start_site(1);
  sites_->run_for(1s);
  sites_->cut_power(0);
  EXPECT_THAT(sites_->promote_standby().get_status().get_message(),
              testing::HasSubstr("does not list this standby"));
  sites_->start_site(0);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PromotionWaitsForADiskWithTheProtectedEpoch) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  get_simulation().crash_process(get_standby_host(2));
  sites_->run_for(1s);
  ASSERT_SITE_OK(sites_->wait_until_protected());
  sites_->cut_power(0);
  sites_->run_for(1s);
  get_simulation().crash_process(get_standby_host(1));
  sites_->start_process(get_standby_host(2));
  sites_->run_for(1s);
  EXPECT_THAT(sites_->promote_standby().get_status().get_message(),
              testing::HasSubstr("--accept-loss"));
  sites_->start_process(get_standby_host(1));
  sites_->run_for(1s);
  ASSERT_SITE_OK(sites_->promote_standby().get_status());
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PromotionWaitsForAGroupThatStartsLate) {
  SitePairOptions options = make_site_options(1);
  options.shapes[1] = {2, 2, 1, 1};
  ASSERT_NO_FATAL_FAILURE(start_sites(options));
  sites_->cut_power(0);
  for (const NodeId host : {get_standby_host(1), get_standby_host(2)}) {
    get_simulation().cut_power(host);
    get_simulation().get_scheduler().schedule_after(12s,
                                                    [=, this] { sites_->start_process(host); });
  }
  ASSERT_SITE_OK(sites_->promote_standby().get_status());
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, PromotionSurvivesAPowerLossBeforeItsViewIsInstalled) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  sites_->cut_power(0);
  bool has_lost_power = false;
  get_simulation().add_observer([&](const FrameEvent& event) {
    const auto request = event.decode_as<SiteRequest>();
    if (request && std::holds_alternative<InstallPromotion>(request->command) &&
        !std::exchange(has_lost_power, true)) {
      sites_->cut_power(1);
      get_simulation().get_scheduler().schedule_after(1s, [this] { sites_->start_site(1); });
    }
  });
  ASSERT_SITE_OK(sites_->promote_standby().get_status());
  EXPECT_TRUE(has_lost_power);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, FailbackCopiesNothingAfterCheckpointsOfUnprotectedEpochs) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  get_simulation().get_network().partition_hosts(sites_->list_hosts(0), sites_->list_hosts(1));
  sites_->run_for(3s);
  ASSERT_NO_FATAL_FAILURE(fail_over());
  sites_->end_faults();
  sites_->run_for(1s);
  ASSERT_SITE_OK(sites_->create_standby());
  EXPECT_EQ(sites_->sum_metric(0, "standby_copies_total"), 0);
  ASSERT_SITE_OK(sites_->finish());
}

TEST_F(StandbyTest, FailbackCopiesNothingAfterARecoveryThatNoFenceHasReached) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  get_simulation().get_network().partition_hosts(sites_->list_hosts(0), sites_->list_hosts(1));
  sites_->run_for(3s);
  ASSERT_NO_FATAL_FAILURE(fail_over());
  sites_->start_site(0);
  sites_->run_for(3s);
  sites_->end_faults();
  ASSERT_SITE_OK(sites_->create_standby());
  EXPECT_EQ(sites_->sum_metric(0, "standby_copies_total"), 0);
  ASSERT_SITE_OK(sites_->finish());
}

// The promoted site has called its commits final while it had no standby.
TEST_F(StandbyTest, FormerPrimaryProtectsNothingBeforeItHasCaughtUp) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  sites_->start_site(0);
  const std::vector<NodeId> hosts = sites_->list_hosts(0);
  get_simulation().get_network().partition_hosts({hosts.begin() + 1, hosts.end()},
                                                 sites_->list_hosts(1));
  sites_->set_load(5);
  EXPECT_FALSE(sites_->create_standby().is_ok());
  EXPECT_EQ(query_site(1).get_protected_epoch(), Epoch{});
  sites_->cut_power(1);
  EXPECT_THAT(sites_->promote_standby().get_status().get_message(),
              testing::HasSubstr("--accept-loss"));
  const Result<Epoch> epoch = sites_->promote_standby(/*accepts_loss=*/true);
  ASSERT_SITE_OK(epoch.get_status());
  EXPECT_EQ(epoch->generation, 1U);
}

TEST_F(StandbyTest, SwitchoverLosesNothingAndFailsNoWriteInBothDirections) {
  ASSERT_NO_FATAL_FAILURE(start_sites());
  for (int round = 0; round < 2; ++round) {
    const std::size_t first_index = sites_->get_history().operations.size();
    const Result<Epoch> epoch = sites_->switch_sites();
    ASSERT_SITE_OK(epoch.get_status());
    sites_->run_for(2s);
    EXPECT_EQ(sites_->sum_metric(sites_->get_standby_site(), "standby_copies_total"), 0);
    for (const auto& operation : std::span(sites_->get_history().operations).subspan(first_index)) {
      // The workload gives some calls a timeout of at most 20 ms.
      if (!operation.writes.empty() && Duration(operation.end_time - operation.start_time) > 40ms) {
        EXPECT_NE(operation.completion, history::Completion::kUnknown) << operation.error;
        EXPECT_THAT(operation.error, testing::Not(testing::HasSubstr("serving")));
      }
      if (!operation.writes.empty()) {
        EXPECT_FALSE(operation.completion == history::Completion::kSucceeded &&
                     operation.epoch.generation == epoch->generation && operation.epoch > *epoch);
      }
    }
  }
  ASSERT_SITE_OK(sites_->finish());
}

class RandomSiteFaultTest : public StandbyTest, public testing::WithParamInterface<int> {
 protected:
  void run_random_faults(Duration round_trip);

  void inject_fault(Random& random) {
    Simulation& simulation = get_simulation();
    const std::size_t site = random.draw_between(0, 1);
    const NodeId host = random.draw_element(sites_->list_hosts(site));
    switch (random.draw_between(0, 5)) {
      case 0:
        return simulation.crash_process(host);
      case 1:
        return simulation.pause_process(host, 1h);
      case 2:
        return replace_disk(host);
      case 3:
        return sites_->cut_power(site);
      case 4:
        return simulation.get_network().partition_hosts(sites_->list_hosts(0),
                                                        sites_->list_hosts(1));
      default:
        return simulation.get_network().break_connections(host);
    }
  }

  void wait_until_repaired() {
    sites_->end_faults();
    sites_->run_for(3s);
    ASSERT_SITE_OK(sites_->wait_until_protected());
    ASSERT_SITE_OK(sites_->create_standby());  // It waits until every disk has the protected epoch.
  }
};

void RandomSiteFaultTest::run_random_faults(Duration round_trip) {
  const char* offset = std::getenv("TESSDB_SITE_SEED_OFFSET");
  const std::uint64_t seed = GetParam() + (offset != nullptr ? std::stoull(offset) : 0);
  Random random(seed);
  SitePairOptions options = make_site_options(seed);
  options.round_trip = round_trip;
  for (UniformShape& shape : options.shapes) {
    shape = {static_cast<std::uint16_t>(random.draw_between(1, 3)),
             static_cast<std::uint16_t>(random.draw_between(2, 3)),
             static_cast<std::uint16_t>(random.draw_between(1, 2)), 1};
  }
  options.config.durability.max_retained_log_bytes = random.draw_bool(0.3) ? 128 * kKiB : kGiB;
  ASSERT_NO_FATAL_FAILURE(start_sites(options));
  sites_->set_load(100);
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 2; ++count) {
      inject_fault(random);
      sites_->run_for(random.draw_duration({10ms, 3s}));
      ASSERT_NO_FATAL_FAILURE(wait_until_repaired());
    }
    if (random.draw_bool(0.3)) {
      ASSERT_SITE_OK(sites_->switch_sites().get_status());
      continue;
    }
    if (random.draw_bool(0.5)) {
      const std::vector<NodeId> hosts = sites_->list_hosts(sites_->get_standby_site());
      get_simulation().cut_power(random.draw_element(hosts));
      sites_->run_for(random.draw_duration({0ms, 1s}));
    }
    ASSERT_NO_FATAL_FAILURE(fail_over());
    sites_->end_faults();
    sites_->run_for(random.draw_duration({500ms, 3s}));
    ASSERT_SITE_OK(sites_->create_standby());
    ASSERT_NO_FATAL_FAILURE(wait_until_repaired());
  }
  ASSERT_SITE_OK(sites_->finish());
}

TEST_P(RandomSiteFaultTest, KeepsEveryProtectedCommit) { run_random_faults({}); }

class DistantSiteFaultTest : public RandomSiteFaultTest {};

TEST_P(DistantSiteFaultTest, KeepsEveryProtectedCommit) {
  run_random_faults(GetParam() % 2 == 0 ? 10ms : 40ms);
}

INSTANTIATE_TEST_SUITE_P(Standby, DistantSiteFaultTest, testing::Range(11, 15));
INSTANTIATE_TEST_SUITE_P(Standby, RandomSiteFaultTest, testing::Range(1, 9));
// A restarted standby loses the reply for one partition, and receives those for the others.
INSTANTIATE_TEST_SUITE_P(StandbyWithLostReply, RandomSiteFaultTest, testing::Values(103, 123));
INSTANTIATE_TEST_SUITE_P(StandbyWithoutArbitrator, RandomSiteFaultTest, testing::Values(155));

}  // namespace
}  // namespace tessdb::sim
