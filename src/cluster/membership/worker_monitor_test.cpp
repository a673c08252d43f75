#include "cluster/membership/worker_monitor.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_facts.h"
#include "testing/sim_kernel/log_capture.h"

namespace tessdb {
namespace {

// Runs the monitor of node 1 in a group of two.
class WorkerMonitorTest : public testing::Test {
 protected:
  static constexpr Endpoint kEndpoint = get_worker_endpoint(NodeId{1}, 0);

  WorkerMonitorTest() {
    simulation_.start_process(kEndpoint.node, {kControlLane, kEndpoint.lane},
                              [this](const ActorContext& context, FileSystem& /*files*/) {
                                auto monitor = std::make_unique<WorkerMonitor>(context);
                                if (context.self == kEndpoint) {
                                  monitor_ = monitor.get();
                                }
                                return monitor;
                              });
    simulation_.get_scheduler().run_for(1ms);
  }

  // Returns the suspicion timeout after the worker's timers were late for a second.
  Duration get_timeout_after_delays(bool is_live) {
    View view = TestFacts(1, 2).get_view();
    if (is_live) {
      view.groups[0].live[0].incarnation = simulation_.get_incarnation(kEndpoint.node);
    }
    simulation_.inject_message(kEndpoint, kEndpoint, InstallView{view});
    for (int count = 0; count < 20; ++count) {
      simulation_.get_scheduler().run_for(55ms);
      simulation_.pause_thread(kEndpoint, 50ms);
    }
    return simulation_.sum_metrics(kEndpoint.node).at("suspicion_timeout_microseconds") * 1us;
  }

  sim::Simulation simulation_{{}, 1};
  sim::LogCapture log_capture_{simulation_, spdlog::level::off};
  WorkerMonitor* monitor_ = nullptr;
};

TEST_F(WorkerMonitorTest, DelaysOfALiveWorkerRaiseItsTimeout) {
  EXPECT_GT(get_timeout_after_delays(/*is_live=*/true), 100ms);
}

TEST_F(WorkerMonitorTest, DelaysOfAJoiningWorkerDoNotRaiseItsTimeout) {
  EXPECT_EQ(get_timeout_after_delays(/*is_live=*/false), 30ms);
}

TEST_F(WorkerMonitorTest, DelaysOfARestoringWorkerDoNotRaiseItsTimeout) {
  monitor_->set_restoring(true);
  EXPECT_EQ(get_timeout_after_delays(/*is_live=*/true), 30ms);
}

}  // namespace
}  // namespace tessdb
