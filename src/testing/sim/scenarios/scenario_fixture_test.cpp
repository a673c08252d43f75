#include "testing/sim/scenarios/scenario_fixture.h"

#include <cstdlib>
#include <stdexcept>

#include "cluster/durability/disk_messages.h"

namespace tessdb::sim {
namespace {

void throw_if_error(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(Replicas, ScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

Nodes operator+(Nodes left, const Nodes& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

ScenarioTest::ScenarioTest() {
  if (const char* seed = std::getenv("TESSDB_SCENARIO_SEED")) {
    options_.seed = std::stoull(seed);
  }
  if (const char* level = std::getenv("TESSDB_SCENARIO_TRACE")) {
    options_.trace_level = list_trace_levels().at(level);
  }
  options_.shape = {.group_count = 2, .replica_count = GetParam()};
  options_.config.replication.copy_piece_bytes = 256;
  options_.config.replication.learner_window_bytes = 1 * kKiB;
  // The scripts write so rarely that their writes would not use the collectors.
  options_.config.replication.rare_write_gap_per_node = kIndefinitely;
  options_.config.durability.log_segment_bytes = 64 * kKiB;
  options_.config.durability.disk_io_bytes = 16 * kKiB;
  options_.config.durability.checkpoint_interval = 1s;
  options_.config.durability.checkpoint_piece_bytes = 256;
  options_.workload.has_global_writes = false;
  options_.reserved_key_count = 48;
}

void ScenarioTest::TearDown() {
  is_script_running_ = false;
  for (const NodeId node : cluster_->list_processes()) {
    get_disk(node).set_observer(nullptr);
  }
  const Status status = cluster_->finish();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

void ScenarioTest::start_cluster() {
  cluster_ = std::make_unique<Cluster>(options_);
  if (std::getenv("TESSDB_SCENARIO_KEEPS_MIRRORS") != nullptr) {
    get_simulation().set_keeps_shared_memory(true);
  }
  throw_if_error(cluster_->start());
  get_network().set_interceptor([this](const FrameEvent& event) { return apply_rules(event); });
  while (clients_.size() < 2) {
    clients_.push_back(
        cluster_->add_client(options_.client, [this](Call call) { calls_[call.id] = call; }));
  }
  for (GroupId group; group.value < options_.shape.group_count; ++group.value) {
    witnesses_ = cluster_->list_group(group);
    first_side_.push_back(witnesses_.front());
    second_side_ = second_side_ + cluster_->list_peers(witnesses_.front());
  }
  peers_ = cluster_->list_peers(kA);
  key_ = find_key(kA);
  remote_key_ = find_key(witnesses_.front());
  wait_for_completion(start_read(1));
  cluster_->set_load(200);
  run_for(300ms);
}

void ScenarioTest::wait_until(const std::string& description,
                              const std::function<bool()>& condition, Duration timeout) {
  if (!cluster_->run_until(condition, timeout)) {
    throw_if_error(get_monitor().get_violation());
    throw std::runtime_error("timeout while waiting for " + description);
  }
}

void ScenarioTest::wait_for_increment(const std::string& counter, std::int64_t from) {
  TimePoint next_check_time;
  wait_until(counter, [&] {
    // Summing the counters after every event would be slow.
    const TimePoint now = get_simulation().get_time();
    if (now < next_check_time) {
      return false;
    }
    next_check_time = now + 1ms;
    return get_counter(counter) > from;
  });
}

void ScenarioTest::wait_until_removed(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    wait_until(fmt::format("a view in which node {} is not live", node),
               [&] { return find_member(get_view().get_group(node).live, node) == nullptr; });
  }
}

void ScenarioTest::wait_until_healthy() { throw_if_error(cluster_->wait_until_healthy()); }

void ScenarioTest::crash_nodes(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    get_simulation().crash_process(node);
  }
}

void ScenarioTest::cut_power(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    get_simulation().cut_power(node);
    get_disk(node).get_conditions() = {};
  }
}

void ScenarioTest::start_nodes(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    cluster_->start_process(node);
  }
}

void ScenarioTest::pause_nodes(const Nodes& nodes, Duration duration) {
  for (const NodeId node : nodes) {
    get_simulation().pause_process(node, duration);
  }
}

void ScenarioTest::stall_disks(const Nodes& nodes, Duration duration) {
  for (const NodeId node : nodes) {
    get_disk(node).get_conditions().stalled_until = get_simulation().get_time() + duration;
  }
}

void ScenarioTest::isolate_nodes(const Nodes& nodes) {
  get_network().partition_hosts(nodes, cluster_->list_processes());
}

void ScenarioTest::restart_with_empty_disk(NodeId node) {
  crash_nodes({node});
  get_disk(node).set_image({});
  start_nodes({node});
}

Nodes ScenarioTest::change_nodes(GroupId group, std::size_t added_count,
                                 const Nodes& retired_nodes) {
  ClusterConfig config = get_simulation().get_config();
  config.topology.group_count = std::max<int>(config.topology.group_count, group.value + 1);
  std::vector<NodePlacement> desired_nodes = get_view().topology.nodes;
  for (const NodeId node : retired_nodes) {
    desired_nodes[node.value].stage = NodeStage::kRetired;
  }
  Nodes nodes;
  while (nodes.size() < added_count) {
    nodes.push_back({static_cast<std::uint16_t>(desired_nodes.size())});
    desired_nodes.push_back({.group = group, .description = {.worker_count = 1}});
    config.topology.nodes.push_back(desired_nodes.back());
  }
  get_simulation().set_config(std::move(config));
  start_nodes(nodes);
  cluster_->get_operator().send_command(kB, ReconfigureCommand{std::move(desired_nodes)});
  return nodes;
}

void ScenarioTest::power_cycle_cluster() {
  const std::uint32_t generation = get_view().get_generation();
  cut_power(cluster_->list_processes());
  release_frames();
  get_network().heal_partitions();
  start_nodes(cluster_->list_processes());
  wait_until_healthy();
  EXPECT_GT(get_view().get_generation(), generation);
}

void ScenarioTest::serve_from(NodeId node) {
  wait_until_healthy();
  crash_nodes(cluster_->list_peers(node));
  wait_until_removed(cluster_->list_peers(node));
}

void ScenarioTest::release_frames() {
  for (FrameRule& rule : rules_) {
    rule.max_match_count = rule.action == FrameAction::kDeliver ? rule.max_match_count : 0;
  }
  get_network().release_held_frames();
}

const int& ScenarioTest::count_checkpoint_pieces(NodeId node, Call write) {
  get_simulation().add_observer(
      [this, node, stamp = encode_to_string(write.id)](const FrameEvent& event) {
        piece_count_ += event.receiver.node == node && event.frame.type == WritePiece::kType &&
                        event.frame.payload.find(stamp) != ByteView::npos;
      });
  return piece_count_;
}

const int& ScenarioTest::lose_replies() {
  return intercept_frames<ExecuteReply>(
      FrameAction::kBreak,
      [this](const FrameEvent& event, const auto&) { return event.receiver.node == clients_[0]; });
}

ScenarioTest::Call ScenarioTest::start_call(std::vector<history::Step> steps,
                                            const history::RequestOptions& options,
                                            std::size_t client_index) {
  history::RecordingClient& client =
      cluster_->get_client(clients_[client_index]).get_recording_client();
  const history::OperationId id =
      client.execute_steps("script", std::move(steps), options, [](Call) {});
  return calls_[id] = {.id = id};
}

ScenarioTest::Call ScenarioTest::start_write(std::size_t client_index) {
  return start_call({{history::StepKind::kSetStamp, key_}}, {}, client_index);
}

ScenarioTest::Call ScenarioTest::start_read(std::size_t client_index) {
  return start_call({{history::StepKind::kReadField, key_, 0, history::kStamp}}, {}, client_index);
}

ScenarioTest::Call ScenarioTest::start_transfer() {
  return start_call({{history::StepKind::kDebit, key_, kAmount},
                     {history::StepKind::kCredit, remote_key_, kAmount}});
}

Completion ScenarioTest::wait_for_completion(Call call) {
  wait_until("a reply", [&] { return call.end_time != history::kNoCompletion; });
  return call.completion;
}

ScenarioTest::Call ScenarioTest::commit_steps(std::vector<history::Step> steps,
                                              const history::RequestOptions& options) {
  Call call = start_call(std::move(steps), options);
  if (wait_for_completion(call) != Completion::kSucceeded) {
    throw std::runtime_error("a scripted transaction failed: " + call.error);
  }
  return call;
}

ScenarioTest::Call ScenarioTest::commit_write(const history::RequestOptions& options) {
  return commit_steps({{history::StepKind::kSetStamp, key_}}, options);
}

std::int64_t ScenarioTest::read_field(history::Key key, history::Field field) {
  return commit_steps({{history::StepKind::kReadField, key, 0, field}}).reads.at(0).minimum;
}

Answer ScenarioTest::query_outcome(Call write) {
  const auto query = std::make_shared<history::Operation>();
  cluster_->get_client(clients_[1]).get_recording_client().query_outcome(write, [query](Call call) {
    *query = call;
  });
  wait_for_completion(*query);
  return query->answer;
}

void ScenarioTest::expect_transfer_count(int count) {
  EXPECT_EQ(read_field(key_, history::kBalance), history::kInitialBalance - count * kAmount);
  EXPECT_EQ(read_field(remote_key_, history::kBalance), history::kInitialBalance + count * kAmount);
}

FrameAction ScenarioTest::apply_rules(const FrameEvent& event) {
  for (FrameRule& rule : rules_) {
    if (rule.match_count < rule.max_match_count && rule.matches(event)) {
      ++rule.match_count;
      if (rule.action != FrameAction::kDeliver) {
        return rule.action;
      }
    }
  }
  return FrameAction::kDeliver;
}

history::Key ScenarioTest::find_key(NodeId primary) {
  const int& request_count = count_deliveries<ExecuteRequest>(
      [primary](const FrameEvent& event, const auto&) { return event.receiver.node == primary; });
  history::Key key = options_.workload.key_count - 1;
  while (request_count == 0) {
    read_field(++key, history::kStamp);
  }
  return key;
}

}  // namespace tessdb::sim
