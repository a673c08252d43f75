#pragma once

// A simulated cluster of complete nodes without clients, for the tests of the control thread.

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <numeric>

#include "cluster/membership/view_delta.h"
#include "cluster/node/actor_factory.h"
#include "cluster/node/controller.h"
#include "testing/sim_kernel/log_capture.h"

namespace tessdb {

// Sends one administrative command and stores the reply.
class AdminCommandSender final : public Actor {
 public:
  AdminCommandSender(Transport& transport, NodeId node, const AdminCommand& command,
                     std::optional<AdminReply>& reply)
      : reply_(reply) {
    transport.send(get_control_endpoint(node), AdminRequest{0, command});
  }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    reply_ = decode<AdminReply>(message.payload);
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  std::optional<AdminReply>& reply_;
};

// It fails the running test if two different views have one number. Set TESSDB_TEST_LOG to print
// the nodes' log.
class TestCluster {
 public:
  using Nodes = std::vector<std::uint16_t>;

  TestCluster(std::uint16_t group_count, std::uint16_t replica_count, std::uint64_t seed,
              const MembershipSettings& settings = {})
      : simulation_({.topology = Topology::make_uniform({group_count, replica_count, 2}),
                     .membership = settings},
                    seed),
        log_capture_(simulation_, std::getenv("TESSDB_TEST_LOG") != nullptr ? spdlog::level::debug
                                                                            : spdlog::level::off) {
    simulation_.set_exit_handler(
        [this](NodeId node, const Status& status) { exit_statuses_[node.value] = status; });
    simulation_.add_observer([this](const sim::FrameEvent& event) { observe_frame(event); });
  }

  sim::Simulation& get_simulation() { return simulation_; }
  sim::Network& get_network() { return simulation_.get_network(); }
  sim::Disk& get_disk(std::uint16_t node) { return simulation_.get_disk({node}); }

  // Returns the arbitrator and the data nodes.
  [[nodiscard]] Nodes list_processes() const {
    Nodes nodes(simulation_.get_config().topology.get_node_count() + 1);
    std::iota(nodes.begin(), nodes.end(), 0);
    return nodes;
  }

  void start_nodes(const Nodes& nodes) {
    for (const NodeId node : to_node_ids(nodes)) {
      exit_statuses_.erase(node.value);
      simulation_.start_process(node, list_actor_indexes(simulation_.get_config(), node),
                                create_actor);
    }
  }

  void crash_nodes(const Nodes& nodes) {
    for (const NodeId node : to_node_ids(nodes)) {
      simulation_.crash_process(node);
    }
  }

  void cut_power(const Nodes& nodes) {
    for (const NodeId node : to_node_ids(nodes)) {
      simulation_.cut_power(node);
    }
  }

  void pause_node(std::uint16_t node, Duration duration) {
    simulation_.pause_process({node}, duration);
  }

  void partition_nodes(const Nodes& left, const Nodes& right) {
    get_network().partition_hosts(to_node_ids(left), to_node_ids(right));
  }

  // Starts and initializes the cluster, and lets some epochs become durable.
  void form_cluster() {
    start_nodes(list_processes());
    ASSERT_EQ(to_string(run_command(0, InitCommand{}).status), "ok");
    ASSERT_TRUE(wait_until_serving(list_processes(), 1s));
    run_for(500ms + simulation_.get_incarnation({1}).value % 100 * 1ms);
  }

  AdminReply run_command(std::uint16_t node, const AdminCommand& command) {
    admin_reply_.reset();
    simulation_.start_client([&](const ActorContext& context, FileSystem&) {
      return std::make_unique<AdminCommandSender>(context.transport, NodeId{node}, command,
                                                  admin_reply_);
    });
    EXPECT_TRUE(wait_until([&] { return admin_reply_.has_value(); }, 30s));
    return admin_reply_.value_or(AdminReply{});
  }

  void run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }

  // Evaluates `condition` once per simulated millisecond.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout) {
    for (; timeout > Duration{} && !condition(); timeout -= 1ms) {
      run_for(1ms);
    }
    return condition();
  }

  [[nodiscard]] bool wait_until_serving(const Nodes& nodes, Duration timeout) {
    return wait_until([&] { return list_serving(nodes) == nodes && have_equal_views(nodes); },
                      timeout);
  }

  [[nodiscard]] bool wait_until_refusing(const Nodes& nodes, Duration timeout) {
    return wait_until([&] { return list_serving(nodes).empty(); }, timeout);
  }

  // Waits until the view of `observer` has the groups `expected`, as format_groups prints them.
  testing::AssertionResult wait_for_groups(std::uint16_t observer, const std::string& expected,
                                           Duration timeout) {
    const auto get_groups = [&] { return format_groups(get_view(observer)); };
    return testing::AssertionResult(wait_until([&] { return get_groups() == expected; }, timeout))
           << "the groups are " << get_groups();
  }

  // Waits until the view of `nodes.front()` lists exactly `nodes` as live.
  [[nodiscard]] bool wait_for_live_nodes(const Nodes& nodes, Duration timeout) {
    return wait_until(
        [&] {
          return std::ranges::equal(list_live_nodes(get_view(nodes.front())), nodes, {},
                                    [](Member member) { return member.node.value; });
        },
        timeout);
  }

  NodeStatus get_status(std::uint16_t node) {
    return dynamic_cast<Controller&>(simulation_.get_actor(get_control_endpoint({node})))
        .get_status();
  }

  View get_view(std::uint16_t node) { return get_status(node).view.value_or(View{}); }

  Nodes list_serving(Nodes nodes) {
    std::erase_if(nodes, [&](std::uint16_t node) {
      return !simulation_.is_running({node}) || !get_status(node).is_serving;
    });
    return nodes;
  }

  std::int64_t get_counter(const std::string& name) { return simulation_.sum_counters()[name]; }

  // Holds the processes that have ended by themselves.
  [[nodiscard]] const std::map<std::uint16_t, Status>& get_exit_statuses() const {
    return exit_statuses_;
  }

 private:
  static std::vector<NodeId> to_node_ids(const Nodes& nodes) {
    std::vector<NodeId> ids(nodes.size());
    std::ranges::transform(nodes, ids.begin(), [](std::uint16_t node) { return NodeId{node}; });
    return ids;
  }

  bool have_equal_views(const Nodes& nodes) {
    const ViewNumber expected = get_view(nodes.front()).number;
    return std::ranges::all_of(
        nodes, [&](std::uint16_t node) { return get_view(node).number == expected; });
  }

  std::optional<ChosenView> decode_chosen_view(const sim::FrameEvent& event) const {
    const std::optional<ViewDelta> delta = event.decode_as<ViewDelta>();
    if (delta && delta->type == ChosenView::kType) {
      for (const auto& [key, base] : chosen_views_) {
        if (const std::optional<std::string> payload = expand_view_delta(base, *delta)) {
          return decode<ChosenView>(*payload).value();
        }
      }
    }
    return event.decode_as<ChosenView>();
  }

  void observe_frame(const sim::FrameEvent& event) {
    if (const std::optional<ChosenView> chosen = decode_chosen_view(event)) {
      const View& view = chosen->proposal.view;
      EXPECT_TRUE(chosen_views_.try_emplace({view.cluster_id, view.number}, view).first->second ==
                  view)
          << "two views have the number " << view.number.value;
    }
  }

  sim::Simulation simulation_;
  sim::LogCapture log_capture_;
  std::optional<AdminReply> admin_reply_;
  std::map<std::uint16_t, Status> exit_statuses_;
  std::map<std::pair<ClusterId, ViewNumber>, View> chosen_views_;
};

}  // namespace tessdb
