#pragma once

// The fixture of the scripted fault scenarios, which docs/design/fault_scenarios.md lists.

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "protocol/client_messages.h"
#include "testing/sim/cluster.h"

namespace tessdb::sim {

using history::Answer;
using history::Completion;
using Nodes = std::vector<NodeId>;

Nodes operator+(Nodes left, const Nodes& right);

// Returns a predicate for intercept_frames and count_deliveries.
inline auto match_receiver(NodeId node) {
  return [node](const FrameEvent& event, const auto&) { return event.receiver.node == node; };
}

// Runs a cluster under random load, and every final check of Cluster::finish after the test. The
// parameter is the size of a group.
//
// As in the list of scenarios, A and B are replicas of one group. In groups of 3, most scripts
// treat the third replica like B. The nodes of the second group are the witnesses.
class ScenarioTest : public testing::TestWithParam<std::uint16_t> {
 protected:
  // A scripted operation, as it was last recorded.
  using Call = const history::Operation&;

  static constexpr NodeId kA{1};
  static constexpr NodeId kB{2};
  static constexpr std::int64_t kAmount = 10;
  static constexpr Duration kIndefinitely = 1h;

  ScenarioTest();
  void TearDown() override;

  // Starts the cluster with `options_`.
  void start_cluster();

  Simulation& get_simulation() { return cluster_->get_simulation(); }
  Network& get_network() { return get_simulation().get_network(); }
  Disk& get_disk(NodeId node) { return get_simulation().get_disk(node); }
  ClusterMonitor& get_monitor() { return cluster_->get_monitor(); }
  const View& get_view() { return get_monitor().get_view(); }
  bool is_live(NodeId node) { return get_monitor().is_live(node); }
  std::int64_t get_counter(const std::string& name) {
    return get_simulation().sum_counters()[name];
  }

  // The waiting functions throw after a timeout, which fails the test.
  void run_for(Duration duration) { cluster_->run_for(duration); }
  void wait_until(const std::string& description, const std::function<bool()>& condition,
                  Duration timeout = 15s);
  void wait_for_increment(const std::string& counter, std::int64_t from = 0);
  bool has_bad_disk(NodeId node) {
    return find_member(get_view().get_group(node).bad_disks, node) != nullptr;
  }
  void wait_until_removed(const Nodes& nodes);
  void wait_until_healthy();

  // These act on each of `nodes`.
  void crash_nodes(const Nodes& nodes);
  void cut_power(const Nodes& nodes);
  void start_nodes(const Nodes& nodes);
  void pause_nodes(const Nodes& nodes, Duration duration = kIndefinitely);
  void resume_nodes(const Nodes& nodes) { pause_nodes(nodes, {}); }
  void stall_disks(const Nodes& nodes, Duration duration);
  // Cuts them off from the other processes, but not from the clients.
  void isolate_nodes(const Nodes& nodes);

  void restart_with_empty_disk(NodeId node);
  // Cuts the power of all processes, ends all faults and waits for the recovery.
  void power_cycle_cluster();
  // Waits until the cluster is healthy, and then fails the peers of `node`, so that it answers.
  void serve_from(NodeId node);
  // Starts `added_count` nodes of `group`, asks the cluster for the change, and returns them.
  Nodes change_nodes(GroupId group, std::size_t added_count, const Nodes& retired_nodes);
  Nodes add_group() { return change_nodes({get_view().topology.group_count}, GetParam(), {}); }
  void retire_group(GroupId group) { change_nodes(group, 0, cluster_->list_group(group)); }

  // Applies `action` to each M that is sent and satisfies predicate(event, message), until
  // release_frames. Returns the number of such frames, which keeps counting.
  template <typename M, typename Predicate>
  const int& intercept_frames(FrameAction action, Predicate predicate) {
    rules_.push_back({make_matcher<M>(predicate), action});
    return rules_.back().match_count;
  }
  template <typename M, typename Predicate>
  const int& intercept_first_frame(FrameAction action, Predicate predicate) {
    const int& count = intercept_frames<M>(action, predicate);
    rules_.back().max_match_count = 1;
    return count;
  }
  // Counts the matching frames that actors receive.
  template <typename M, typename Predicate>
  const int& count_deliveries(Predicate predicate) {
    int& count = delivery_counts_.emplace_back();
    get_simulation().add_observer([&count, matches = make_matcher<M>(predicate)](
                                      const FrameEvent& event) { count += matches(event); });
    return count;
  }
  void release_frames();
  // Loses every reply to a transaction of the first client.
  const int& lose_replies();
  // Counts the messages with the stamp of `write` that reach the checkpoint thread of `node`.
  const int& count_checkpoint_pieces(NodeId node, Call write);

  // There are two scripted clients. A call's timeout is 10 s.
  Call start_call(std::vector<history::Step> steps, const history::RequestOptions& options = {},
                  std::size_t client_index = 0);
  Call start_write(std::size_t client_index = 0);  // Sets the stamp of `key_`.
  Call start_read(std::size_t client_index = 0);   // Reads that stamp.
  Call start_transfer();  // Moves kAmount from `key_`, the home, to `remote_key_`.
  Completion wait_for_completion(Call call);
  // These require success.
  Call commit_steps(std::vector<history::Step> steps, const history::RequestOptions& options = {});
  Call commit_write(const history::RequestOptions& options = {});
  std::int64_t read_field(history::Key key, history::Field field);
  Answer query_outcome(Call write);  // From the second client.
  void expect_transfer_count(int count);
  history::Key find_key(NodeId primary);

  ClusterOptions options_;
  std::unique_ptr<Cluster> cluster_;
  Nodes clients_;
  Nodes peers_;      // B and any third replica.
  Nodes witnesses_;  // The last group.
  // Two sides that both have a replica of every group. A is on the first.
  Nodes first_side_;
  Nodes second_side_;
  // The load uses neither. The primary of `key_` is A, that of `remote_key_` the first witness.
  history::Key key_ = 0;
  history::Key remote_key_ = 0;

 private:
  using FrameMatcher = std::function<bool(const FrameEvent&)>;

  struct FrameRule {
    FrameMatcher matches;
    FrameAction action{};
    int match_count = 0;
    int max_match_count = std::numeric_limits<int>::max();
  };

  template <typename M, typename Predicate>
  FrameMatcher make_matcher(Predicate predicate) {
    return [this, predicate](const FrameEvent& event) {
      // `predicate` may refer to local variables of the script.
      if (!is_script_running_) {
        return false;
      }
      const std::optional<std::string> payload = get_monitor().expand_delta(event.frame, M::kType);
      const std::optional<M> message = payload ? decode<M>(*payload) : event.decode_as<M>();
      return message && predicate(event, *message);
    };
  }

  FrameAction apply_rules(const FrameEvent& event);

  std::list<FrameRule> rules_;
  std::list<int> delivery_counts_;
  std::map<history::OperationId, history::Operation> calls_;
  int piece_count_ = 0;
  bool is_script_running_ = true;
};

}  // namespace tessdb::sim
