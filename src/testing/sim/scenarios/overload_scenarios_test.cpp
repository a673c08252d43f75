#include <gtest/gtest.h>

#include "protocol/local_messages.h"
#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

// Six nodes with default settings, whose workers are about seven times as slow as real ones, run
// handoffs like those of the charging workload at an open-loop rate.
class OverloadScenarioTest : public testing::Test {
 protected:
  static constexpr ServiceTime kServiceTime{
      .per_packet = 10us, .per_frame = 55us, .per_byte = 10ns};
  static constexpr double kCapacity = 24'000;  // Transactions per second.
  static constexpr std::int64_t kAccountCount = 1000;

  // The transactions that have ended during one call of offer_load.
  struct Tally {
    std::map<ErrorCode, std::int64_t> error_counts;
    std::int64_t commit_count = 0;
    Duration max_latency{};
  };

  OverloadScenarioTest() : cluster_({.shape = {.group_count = 3, .partitions_per_worker = 2}}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.start().is_ok());
    for (const TableSchema& schema :
         {TableSchema{"charged_account", {{"id"}, {"spent"}}, {"id"}},
          TableSchema{
              "charged_session", {{"id"}, {"account_id"}, {"state", ValueType::kText}}, {"id"}}}) {
      get_client().create_table_async(schema,
                                      [](const auto& result) { EXPECT_TRUE(result.is_ok()); });
      cluster_.run_for(100ms);
    }
    for (const NodeId node : cluster_.list_processes()) {
      simulation_.set_service_time(node, kServiceTime);
    }
    simulation_.add_observer([this](const FrameEvent& event) {
      if (const std::optional<EpochUpdate> update = event.decode_as<EpochUpdate>()) {
        max_durable_lag_ = std::max<Duration>(
            max_durable_lag_, (update->announced.number - update->durable.number) *
                                  simulation_.get_config().durability.epoch_interval);
      }
    });
  }

  void TearDown() override {
    offer_load(0, 1s);
    EXPECT_EQ(ended_count_, started_count_);
    EXPECT_EQ(read_total_spent(), total_commit_count_);
    EXPECT_LE(max_durable_lag_ / 1ms, 1000);
    EXPECT_TRUE(cluster_.get_monitor().get_violation().is_ok());
  }

  void slow_down_network() { simulation_.get_network().get_conditions().latency = {1ms, 4500us}; }

  Tally offer_load(double rate, Duration duration) {
    constexpr Duration kBatchInterval = 500us;
    tally_ = {};
    double due_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kBatchInterval) {
      for (due_count += rate * (kBatchInterval / 1.0s); due_count >= 1; --due_count) {
        start_charge();
      }
      cluster_.run_for(kBatchInterval);
    }
    return tally_;
  }

  void expect_capacity_during_overload(double factor) {
    const ViewNumber view = cluster_.get_monitor().get_view().number;
    const Tally normal = offer_load(kCapacity / 2, 500ms);
    Tally overload = offer_load(factor * kCapacity, 4s);
    EXPECT_GE(overload.commit_count, 0.9 * 4 * kCapacity);
    EXPECT_EQ(overload.error_counts.erase(ErrorCode::kOverloaded), 1);
    EXPECT_TRUE(overload.error_counts.empty());

    EXPECT_FALSE(offer_load(kCapacity / 2, 1s).error_counts.contains(ErrorCode::kOutcomeUnknown));
    const Tally recovered = offer_load(kCapacity / 2, 500ms);
    EXPECT_TRUE(recovered.error_counts.empty());
    EXPECT_LE(recovered.max_latency / 1us, 2 * normal.max_latency / 1us);
    EXPECT_EQ(cluster_.get_monitor().get_view().number, view);
  }

  // Pauses the next of `nodes` for 300 ms every 500 ms.
  void expect_no_error_during_pauses(double rate, const std::vector<NodeId>& nodes) {
    const ViewNumber view = cluster_.get_monitor().get_view().number;
    offer_load(rate, 500ms);
    for (const NodeId node : nodes) {
      simulation_.pause_process(node, 300ms);
      EXPECT_TRUE(offer_load(rate, 500ms).error_counts.empty());
    }
    EXPECT_TRUE(offer_load(0, 1s).error_counts.empty());
    EXPECT_GT(cluster_.get_monitor().get_view().number, view);
  }

  Cluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();

 private:
  // The parameters are the session, its account if it is new, and its state.
  static Program make_charge() {
    Program program;
    const Expression account_id = coalesce(
        program.read("charged_session", {parameter(0)}).get_column("account_id"), parameter(1));
    program.upsert("charged_account", {account_id}).set("spent", coalesce(column("spent"), 0) + 1);
    program.upsert("charged_session", {parameter(0)})
        .set("account_id", account_id)
        .set("state", parameter(2));
    return program;
  }

  AsyncClient& get_client() {
    return cluster_.get_client(random_.draw_element(cluster_.get_client_hosts())).get_library();
  }

  void start_charge() {
    const std::vector<Value> parameters = {kAccountCount + started_count_++,
                                           random_.draw_between(0, kAccountCount - 1),
                                           std::string(200, 's')};
    get_client().execute_async(
        charge_, parameters, {.timeout = 5s},
        [this, start_time = simulation_.get_time()](const TransactionResult& result) {
          ++ended_count_;
          tally_.max_latency = std::max(tally_.max_latency, simulation_.get_time() - start_time);
          if (result.is_ok()) {
            ++tally_.commit_count;
            ++total_commit_count_;
          } else {
            ++tally_.error_counts[result.get_code()];
          }
        });
  }

  std::int64_t read_total_spent() {
    Program program;
    for (std::int64_t id = 0; id < kAccountCount; ++id) {
      program.read("charged_account", {id}).returning_columns({"spent"});
    }
    const auto total = std::make_shared<std::int64_t>();
    get_client().execute_async(program, {}, {}, [total](const TransactionResult& result) {
      for (std::size_t index = 0; index < result.size(); ++index) {
        *total += result[index].get_value(0).get_int64();
      }
    });
    cluster_.run_for(1s);
    return *total;
  }

  const PreparedTransaction charge_ = make_charge();
  Random random_{1};
  Tally tally_;
  std::int64_t started_count_ = 0;
  std::int64_t ended_count_ = 0;
  std::int64_t total_commit_count_ = 0;
  Duration max_durable_lag_{};
};

TEST_F(OverloadScenarioTest, CompletesItsCapacityAndRefusesTheExcess) {
  expect_capacity_during_overload(4);
}

TEST_F(OverloadScenarioTest, CompletesItsCapacityOnASlowNetwork) {
  slow_down_network();
  expect_capacity_during_overload(2);
}

TEST_F(OverloadScenarioTest, PausesInTurnCauseNoError) {
  expect_no_error_during_pauses(0.6 * kCapacity,
                                {{1}, {3}, {5}, {2}, {4}, {6}, {1}, {3}, {5}, {2}});
}

// Each pause delays the durable epoch, so the next witnesses have more log to backfill.
TEST_F(OverloadScenarioTest, PausesInTurnCauseNoErrorWithLimitedBandwidth) {
  simulation_.get_network().get_conditions().transmission_time_per_byte = 60ns;
  expect_no_error_during_pauses(kCapacity / 2, {{1}, {3}, {5}, {2}, {4}, {6}, {1}, {3}, {5}, {2}});
}

TEST_F(OverloadScenarioTest, CommitsDoNotWaitForTheLogSinceTheDurableEpoch) {
  constexpr double kRate = kCapacity / 6;
  simulation_.get_network().get_conditions().transmission_time_per_byte = 200ns;
  offer_load(kRate, 500ms);
  simulation_.get_disk({2}).get_conditions().stalled_until = simulation_.get_time() + 750ms;
  offer_load(kRate, 700ms);
  simulation_.pause_process({3}, 300ms);
  EXPECT_LE(offer_load(kRate, 1s).max_latency / 1ms, 250);
}

TEST_F(OverloadScenarioTest, NodeThatLosesCpuTimeGivesUpItsPrimariesAndStaysLive) {
  constexpr NodeId kNode{3};
  constexpr double kRate = 0.55 * kCapacity;
  const auto count_primaries = [&] {
    return std::ranges::count(cluster_.get_monitor().get_view().get_group(kNode).primaries, kNode);
  };
  for (Duration elapsed{}; elapsed < 6s; elapsed += 5ms) {
    simulation_.pause_thread(get_worker_endpoint(kNode, 0), 2ms, PauseKind::kDescheduled);
    EXPECT_TRUE(offer_load(kRate, 5ms).error_counts.empty());
    ASSERT_TRUE(cluster_.get_monitor().is_live(kNode));
  }
  EXPECT_EQ(count_primaries(), 0);
  simulation_.pause_process(cluster_.get_monitor().get_view().leader, 300ms);
  EXPECT_FALSE(cluster_.run_until([&] { return count_primaries() > 0; }, 5s));
  EXPECT_TRUE(cluster_.run_until([&] { return count_primaries() == 2; }, 20s));
}

TEST_F(OverloadScenarioTest, FlappingNodesOnASlowNetworkCauseNoError) {
  slow_down_network();
  for (const NodeId node : {NodeId{1}, NodeId{3}}) {
    simulation_.set_service_time(node, {.per_packet = 15us, .per_frame = 80us, .per_byte = 15ns});
  }
  expect_no_error_during_pauses(0.35 * kCapacity,
                                {{1}, {3}, {1}, {3}, {1}, {3}, {1}, {3}, {1}, {3}});
}

}  // namespace
}  // namespace tessdb::sim
