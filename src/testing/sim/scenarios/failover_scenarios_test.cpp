// Two sites and an observer. SitePair::finish checks the history of each scenario.

#include <gmock/gmock.h>

#include "cluster/node/controller.h"
#include "testing/sim/site_pair.h"

namespace tessdb::sim {
namespace {

#define EXPECT_FAILOVER_OK(expression) EXPECT_EQ((expression).get_message(), "")

class FailoverTest : public testing::Test {
 protected:
  static SitePairOptions make_options() {
    SitePairOptions options{.shapes = {{{2, 2, 1, 1}, {1, 2, 1, 1}}}, .round_trip = 40ms};
    if (std::getenv("TESSDB_SIM_TRACE") != nullptr) {
      options.trace_level = TraceLevel::kLogs;
    }
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(sites_.start().is_ok());
    sites_.set_load(100);
    EXPECT_FAILOVER_OK(sites_.create_standby());
    EXPECT_FAILOVER_OK(sites_.enable_failover());
  }
  void TearDown() override {
    sites_.end_faults();
    EXPECT_FAILOVER_OK(sites_.finish());
  }

  void cut_link(const std::vector<NodeId>& left, const std::vector<NodeId>& right) {
    simulation_.get_network().partition_hosts(left, right);
  }
  void stop_hosts(const std::vector<NodeId>& hosts) {
    std::ranges::for_each(hosts, [&](NodeId host) { simulation_.cut_power(host); });
  }
  std::size_t count_commits_during(Duration duration) {
    const TimePoint start_time = simulation_.get_time();
    sites_.run_for(duration);
    return sites_.count_commits(std::nullopt, start_time);
  }
  // Runs for 8 s, which is longer than a failover takes.
  void expect_no_interruption() {
    for (int count = 0; count < 16; ++count) {
      EXPECT_GT(count_commits_during(500ms), 0U) << "in interval " << count;
    }
    EXPECT_EQ(sites_.sum_metric(0, "serving"), 4 + 1);
    EXPECT_THAT(sites_.get_promotions(), testing::IsEmpty());
  }
  // Returns the lost period.
  Duration expect_failover_within(Duration timeout) {
    const TimePoint start_time = simulation_.get_time();
    sites_.run_for(timeout);
    if (sites_.get_promotions().empty()) {
      ADD_FAILURE() << "no failover";
      return {};
    }
    const history::Promotion& promotion = sites_.get_promotions().back();
    EXPECT_GT(sites_.count_commits(promotion.first_generation, start_time), 0U);
    return history::measure_lost_period(sites_.get_history(), promotion);
  }

  // The standby's promises do not reach the observer, which then releases its term.
  void abandon_failover_after_freeze() {
    simulation_.add_observer([&](const FrameEvent& event) {
      const auto reply = event.decode_as<SiteReply>();
      if (reply && reply->vote && reply->vote->is_frozen() && is_cutting_) {
        cut_link(sites_.list_hosts(1), {sites_.list_observer_hosts().back()});
      }
    });
    sites_.isolate_site(0);
    sites_.run_for(4s);
    is_cutting_ = false;
    ASSERT_EQ(count_frozen_processes(), 3);
    ASSERT_THAT(sites_.get_promotions(), testing::IsEmpty());
  }
  std::ptrdiff_t count_frozen_processes() {
    const SiteReplies replies = sites_.get_site_client(1).query_processes();
    return std::ranges::count_if(replies.list_answers(), [](const SiteReply* answer) {
      return answer->vote.value().is_frozen();
    });
  }
  // The observer's promotions still cannot reach the standby.
  void reconnect_primary() {
    sites_.end_faults();
    cut_link(sites_.list_hosts(1), {sites_.list_observer_hosts().back()});
    sites_.run_for(8s);
    sites_.end_faults();
  }

  bool is_cutting_ = true;
  SitePair sites_{make_options()};
  Simulation& simulation_ = sites_.get_simulation();
};

class MirroredFailoverTest : public FailoverTest {
 protected:
  MirroredFailoverTest() { simulation_.set_keeps_shared_memory(true); }
};

TEST_F(FailoverTest, EachSiteTakesOverFromTheOther) {
  for (const std::size_t site : {0, 1}) {
    sites_.cut_power(site);
    EXPECT_LT(expect_failover_within(7s), 1s);
    EXPECT_EQ(sites_.get_primary_site(), 1 - site);
    EXPECT_FAILOVER_OK(sites_.repair_sites());
  }
}

TEST_F(FailoverTest, OrderlyExitOfAllProcessesCountsAsTheLossOfTheSite) {
  simulation_.set_exit_handler([](NodeId, const Status&) {});
  for (const NodeId host : sites_.list_hosts(0)) {
    const Endpoint control = get_control_endpoint(host);
    simulation_.inject_message(control, control, make_exit_request(/*is_repeated=*/false));
  }
  EXPECT_LT(expect_failover_within(10s), 1s);
}

TEST_F(FailoverTest, ReleaseNeedsNoDiskOfThePrimary) {
  for (const NodeId host : sites_.list_hosts(0)) {
    simulation_.get_disk(host).get_conditions().stalled_until = simulation_.get_time() + 4s;
  }
  expect_no_interruption();
}

TEST_F(FailoverTest, PrimaryThatIsCutOffWithAClientStopsBeforeTheStandbyStarts) {
  sites_.isolate_site(0);
  EXPECT_GT(expect_failover_within(7s), 1s);
}

// The successors continue the generation, and have not seen its unprotected epochs start.
TEST_F(MirroredFailoverTest, PrimaryThatIsCutOffAfterARestartCountsTheAgeOfItsEarlierCommits) {
  const std::vector<NodeId> hosts = sites_.list_hosts(0);
  std::ranges::for_each(hosts, [&](NodeId host) { simulation_.crash_process(host); });
  cut_link(hosts, sites_.list_observer_hosts());  // It would release the term first.
  sites_.run_for(2s);
  sites_.start_process(hosts.back());  // The standby confirms a reading of its clock meanwhile.
  sites_.run_for(500ms);
  sites_.start_site(0);
  ASSERT_TRUE(simulation_.get_scheduler().run_until(
      [&] { return simulation_.sum_metrics(hosts.back())["serving"] == 1; }, 2s));
  sites_.isolate_site(0);
  sites_.run_for(8s);
  for (const history::Promotion& promotion : sites_.get_promotions()) {
    EXPECT_LE(history::measure_lost_period(sites_.get_history(), promotion) / 1ms, 3000);
  }
}

TEST_F(FailoverTest, PrimaryWithoutAQuorumIsReplacedAlthoughItsLeaderRuns) {
  const std::vector<NodeId> hosts = sites_.list_hosts(0);
  stop_hosts({hosts[0], hosts[2], hosts[3], hosts[4]});
  expect_failover_within(8s);
}

TEST_F(FailoverTest, CommitsContinueWithoutTheStandbyAndThenWithoutTheObserver) {
  sites_.cut_power(1);
  expect_no_interruption();
  stop_hosts(sites_.list_observer_hosts());
  expect_no_interruption();
}

TEST_F(FailoverTest, CommitsContinueWithoutTheObserverAndThenWithoutTheStandby) {
  stop_hosts(sites_.list_observer_hosts());
  expect_no_interruption();
  EXPECT_EQ(sites_.sum_metric(0, "failover_suspended"), 1);
  sites_.cut_power(1);
  expect_no_interruption();
}

TEST_F(FailoverTest, CommitsContinueWithoutAnyOneLink) {
  const std::array parties{sites_.list_hosts(0), sites_.list_hosts(1),
                           sites_.list_observer_hosts()};
  for (std::size_t index = 0; index < parties.size(); ++index) {
    cut_link(parties[index], parties[(index + 1) % parties.size()]);
    expect_no_interruption();
    sites_.end_faults();
    EXPECT_FAILOVER_OK(sites_.wait_until_armed());
  }
}

TEST_F(FailoverTest, StandbyThatTheObserverKnowsToBeStaleIsNotPromoted) {
  cut_link(sites_.list_hosts(0), sites_.list_hosts(1));
  sites_.run_for(1500ms);
  sites_.cut_power(0);
  EXPECT_EQ(count_commits_during(10s), 0U);
  EXPECT_THAT(sites_.get_promotions(), testing::IsEmpty());
  EXPECT_FAILOVER_OK(sites_.repair_sites());
  EXPECT_EQ(sites_.get_primary_site(), 0U);
}

TEST_F(FailoverTest, OtherNodesObtainTheReleaseForALeaderThatReachesNeitherSite) {
  const NodeId leader = sites_.get_site_client(0).query_processes().find_view()->leader;
  cut_link(sites_.list_hosts(0), sites_.list_hosts(1));
  cut_link({leader}, sites_.list_observer_hosts());
  sites_.run_for(1s);
  EXPECT_EQ(simulation_.sum_metrics(sites_.list_observer_hosts().front())["observer_armed"], 0);
  expect_no_interruption();
  sites_.cut_power(0);
  sites_.run_for(8s);
  EXPECT_THAT(sites_.get_promotions(), testing::IsEmpty());
  EXPECT_FAILOVER_OK(sites_.repair_sites());
}

// Neither the standby nor the observer gets the view that follows the release.
TEST_F(FailoverTest, StandbyThatHasReleasedTheTermRefusesTheObserver) {
  cut_link(sites_.list_hosts(0), sites_.list_observer_hosts());
  simulation_.add_observer([&](const FrameEvent& event) {
    const auto ping = event.decode_as<StandbyPing>();
    if (ping && ping->released_term != FailoverTerm{} && is_cutting_) {
      for (const NodeId sender : sites_.list_hosts(0)) {
        for (const NodeId receiver : sites_.list_hosts(1)) {
          simulation_.get_network().block_direction(sender, receiver);
        }
      }
    }
  });
  sites_.run_for(4s);
  expect_no_interruption();
  EXPECT_THAT(sites_.get_failover_error(), testing::HasSubstr("the standby has released"));
  is_cutting_ = false;
  EXPECT_FAILOVER_OK(sites_.repair_sites());
}

TEST_F(FailoverTest, StandbyProtectsAgainAfterAFailoverThatWasGivenUp) {
  abandon_failover_after_freeze();
  reconnect_primary();
  EXPECT_EQ(count_frozen_processes(), 0);
  EXPECT_FAILOVER_OK(sites_.wait_until_protected());
  EXPECT_FAILOVER_OK(sites_.wait_until_armed());
  sites_.cut_power(0);
  EXPECT_LT(expect_failover_within(7s), 1s);
}

TEST_F(FailoverTest, ReleaseOfTheTermKeepsThePromisesToAnOperator) {
  abandon_failover_after_freeze();
  SiteClient& standby = sites_.get_site_client(1);
  const SiteReplies replies = standby.query_processes();
  const PreparePromotion command{replies.find_standby()->pairing, std::uint64_t{100} << 32};
  EXPECT_FAILOVER_OK(
      standby.send_command(replies.list_answering_nodes(), command, 1s).check_all_answered());
  reconnect_primary();
  EXPECT_GT(count_commits_during(1s), 0U);
  EXPECT_EQ(count_frozen_processes(), 3);
  EXPECT_FAILOVER_OK(sites_.repair_sites());
}

TEST_F(FailoverTest, PrimaryWithoutBothOthersWaitsForOneOrForTheOperator) {
  sites_.cut_power(1);
  simulation_.pause_process(sites_.list_observer_hosts().front(), 6s);
  sites_.run_for(3s);
  EXPECT_EQ(count_commits_during(2s), 0U);
  sites_.run_for(2s);
  expect_no_interruption();
  EXPECT_FAILOVER_OK(sites_.repair_sites());

  sites_.cut_power(1);
  stop_hosts(sites_.list_observer_hosts());
  SiteClient& primary = sites_.get_site_client(0);
  EXPECT_THAT(drop_standby(primary).get_message(), testing::HasSubstr("--force"));
  EXPECT_THAT(primary.query_processes().describe_problem(), testing::HasSubstr("--force"));
  EXPECT_FAILOVER_OK(disable_automatic_failover(primary, /*is_forced=*/true));
  EXPECT_GT(count_commits_during(2s), 0U);
}

TEST_F(FailoverTest, NodeFailuresAndAPauseOfTheObserverCauseNoFailover) {
  for (const NodeId host : sites_.list_hosts(0)) {
    simulation_.crash_process(host);
    sites_.run_for(300ms);
    sites_.start_process(host);
    sites_.run_for(1500ms);
  }
  simulation_.pause_process(sites_.list_observer_hosts().front(), 5s);
  expect_no_interruption();
}

TEST_F(FailoverTest, RestartedObserverGetsANewTerm) {
  stop_hosts(sites_.list_observer_hosts());
  sites_.end_faults();
  EXPECT_FAILOVER_OK(sites_.wait_until_armed());
  sites_.cut_power(0);
  expect_failover_within(7s);
}

TEST_F(FailoverTest, NothingIsPromotedOnceItIsTurnedOff) {
  EXPECT_FAILOVER_OK(disable_automatic_failover(sites_.get_site_client(0), /*is_forced=*/false));
  sites_.isolate_site(0);
  sites_.run_for(4s);
  expect_no_interruption();
}

}  // namespace
}  // namespace tessdb::sim
