#include "cluster/membership/worker_monitor.h"

#include <gtest/gtest.h>

#include <set>

#include "cluster/membership/test_peer_reports.h"
#include "testing/sim_kernel/log_capture.h"

namespace tessdb {
namespace {

// Runs the monitor of node 1 in a group of two.
class WorkerMonitorTest : public testing::Test {
 protected:
  static constexpr Endpoint kEndpoint = get_worker_endpoint(NodeId{1}, 0);

  WorkerMonitorTest() {
    simulation_.start_process(kEndpoint.node, {kControlActor, kEndpoint.actor_index},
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
    View view = TestPeerReports(1, 2).get_view();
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

// Records the suspected nodes, and reports that its worker computes in one endless iteration.
class ControlStub final : public Actor {
 public:
  ControlStub(const ActorContext& context, std::set<NodeId>& suspects)
      : context_(context), suspects_(suspects) {}

  void handle_message(const Message& message, TimePoint /*now*/) override {
    dispatch_message<WorkerSuspicions>(message, [&](const WorkerSuspicions& report) {
      for (const Suspicion& suspicion : report.suspicions) {
        suspects_.insert(suspicion.suspect.node);
      }
    });
    dispatch_message<WorkerProgressQuery>(message, [&](const WorkerProgressQuery& query) {
      progress_.cpu_time += 1ms;
      context_.transport.send(message.sender, WorkerProgressReply{query.actor_index, progress_});
    });
  }
  TimePoint poll(TimePoint now) override {
    last_poll_time_ = now;
    return kNever;
  }
  [[nodiscard]] TimePoint get_last_poll_time() const { return last_poll_time_; }

 private:
  ActorContext context_;
  std::set<NodeId>& suspects_;
  ThreadProgress progress_{.iteration_count = 1};
  TimePoint last_poll_time_;
};

// Runs the monitor of node 1 in a group of three, in which the worker of node 2 sends nothing.
class WorkerPauseTest : public testing::Test {
 protected:
  static constexpr Endpoint kEndpoint = get_worker_endpoint(NodeId{1}, 0);

  WorkerPauseTest() {
    for (Member& member : view_.groups[0].live) {
      simulation_.start_process(
          member.node, {kControlActor, kEndpoint.actor_index},
          [this](const ActorContext& context, FileSystem& /*files*/) -> std::unique_ptr<Actor> {
            if (context.self == kEndpoint) {
              return std::make_unique<WorkerMonitor>(context);
            }
            return std::make_unique<ControlStub>(context, suspects_);
          });
      member.incarnation = simulation_.get_incarnation(member.node);
    }
    simulation_.get_scheduler().run_for(1ms);
    simulation_.inject_message(kEndpoint, kEndpoint, InstallView{view_});
    simulation_.get_scheduler().run_for(5ms);
  }

  [[nodiscard]] bool is_node_2_suspected_within(Duration duration) {
    simulation_.get_scheduler().run_for(duration);
    return suspects_.contains(NodeId{2});
  }

  std::set<NodeId> suspects_;
  View view_ = TestPeerReports(1, 3).get_view();
  sim::Simulation simulation_{{}, 1};
  sim::LogCapture log_capture_{simulation_, spdlog::level::off};
};

TEST_F(WorkerPauseTest, PeerThatBecameBusyDuringThePauseIsSuspectedOnlyAfterTheBusyTimeout) {
  simulation_.pause_thread(kEndpoint, 1s);
  EXPECT_FALSE(is_node_2_suspected_within(4900ms));
  EXPECT_TRUE(is_node_2_suspected_within(400ms));
}

TEST_F(WorkerPauseTest, ViewThatArrivesDuringThePauseCausesNoSuspicion) {
  simulation_.pause_thread(kEndpoint, 1s);
  simulation_.inject_message(kEndpoint, kEndpoint, InstallView{view_});
  EXPECT_FALSE(is_node_2_suspected_within(1010ms));
}

TEST_F(WorkerPauseTest, RefusalByAnotherNodeDuringThePauseCausesNoSuspicion) {
  const auto& control =
      dynamic_cast<ControlStub&>(simulation_.get_actor(get_control_endpoint(kEndpoint.node)));
  simulation_.get_scheduler().run_for(1ms);
  simulation_.pause_thread(kEndpoint, 1s);
  const TimePoint resume_time = control.get_last_poll_time() + 1s;
  Actor& monitor = simulation_.get_actor(kEndpoint);
  monitor.handle_link_failure(get_worker_endpoint(NodeId{3}, 0), LinkFailure::kRefused, "",
                              resume_time);
  monitor.poll(resume_time);
  EXPECT_FALSE(is_node_2_suspected_within(1010ms));
  EXPECT_TRUE(suspects_.contains(NodeId{3}));
}

}  // namespace
}  // namespace tessdb
