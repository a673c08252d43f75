#include "testing/sim/cluster.h"

#include <spdlog/spdlog.h>

#include "client/view_tracker.h"
#include "cluster/node/actor_factory.h"
#include "cluster/replication/copy_pacer.h"
#include "common/errors.h"
#include "testing/history/final_state.h"
#include "testing/history/history_file.h"
#include "testing/history/workload_schema.h"

namespace tessdb::sim {
namespace {

// For the clients that create the tables and that read the final state.
const ClientOptions kVerifierOptions{.hint_cache_bytes = 0};

ClusterConfig make_config(const ClusterOptions& options) {
  ClusterConfig config = options.config;
  config.topology = Topology::make_uniform(options.shape);
  return config;
}

}  // namespace

Cluster::Cluster(const ClusterOptions& options)
    : options_(options),
      simulation_(make_config(options), options.seed),
      tracer_(simulation_, options.trace_level),
      monitor_(simulation_),
      operator_(simulation_) {}

LoadClient& Cluster::get_client(NodeId host) {
  return static_cast<LoadClient&>(simulation_.get_actor(get_control_endpoint(host)));
}

const Topology& Cluster::get_topology() const {
  return monitor_.has_view() ? monitor_.get_view().topology : simulation_.get_config().topology;
}

std::vector<NodeId> Cluster::list_processes() const {
  std::vector<NodeId> nodes = get_topology().list_processes();
  std::rotate(nodes.begin(), nodes.begin() + 1, nodes.end());
  return nodes;
}

std::vector<NodeId> Cluster::list_group(GroupId group) const {
  return get_topology().list_members(group);
}

std::vector<NodeId> Cluster::list_peers(NodeId node) const {
  return get_topology().list_peers(node);
}

Status Cluster::start() {
  end_faults();
  run_for(10ms);
  TESSDB_RETURN_IF_ERROR(operator_.run_command(kArbitratorId, InitCommand{}, 10s));
  TESSDB_RETURN_IF_ERROR(wait_until_healthy());
  TESSDB_RETURN_IF_ERROR(create_tables());
  while (client_hosts_.size() < options_.client_count) {
    client_hosts_.push_back(add_client(options_.client));
  }
  const auto draw_client = [this](Random& random) -> LoadClient& {
    return get_client(random.draw_element(client_hosts_));
  };
  if (options_.has_expiry_workload) {
    expiry_workload_.emplace(simulation_.get_scheduler(), simulation_.get_random().draw_bits(),
                             draw_client);
    expiry_workload_->start_transactions();
  }
  if (options_.has_range_workload) {
    range_workload_.emplace(simulation_.get_scheduler(), simulation_.get_random().draw_bits(),
                            draw_client);
    range_workload_->start_transactions();
  }
  if (options_.has_slice_workload) {
    slice_workload_.emplace(simulation_.get_scheduler(), simulation_.get_random().draw_bits(),
                            draw_client);
    slice_workload_->start_transactions();
  }
  return {};
}

Status Cluster::create_tables() {
  const NodeId loader = add_client(kVerifierOptions);
  std::optional<Status> result;
  const auto set_result = [&](Status status) { result = std::move(status); };
  const auto wait_for_result = [&] {
    wait_for_client([&] { return result.has_value(); });
    return *std::exchange(result, std::nullopt);
  };
  if (options_.has_expiry_workload) {
    ExpiryWorkload::create_table(get_client(loader).get_library(), set_result);
    TESSDB_RETURN_IF_ERROR(wait_for_result());
  }
  if (options_.has_range_workload) {
    RangeWorkload::create_tables(get_client(loader).get_library(), set_result);
    TESSDB_RETURN_IF_ERROR(wait_for_result());
  }
  if (options_.has_slice_workload) {
    SliceWorkload::create_tables(get_client(loader).get_library(), set_result);
    TESSDB_RETURN_IF_ERROR(wait_for_result());
  }
  history::create_workload_tables(get_client(loader).get_library(), get_key_count(), set_result);
  TESSDB_RETURN_IF_ERROR(wait_for_result());
  simulation_.crash_process(loader);
  return {};
}

bool Cluster::is_retired(NodeId node) const {
  return node.value < get_topology().nodes.size() && !get_topology().has_process(node);
}

void Cluster::start_process(NodeId node) {
  if (simulation_.is_running(node) || is_retired(node) ||
      std::ranges::count(disabled_nodes_, node) > 0) {
    return;
  }
  const double clock_rate =
      1 + options_.max_clock_error * simulation_.get_random().draw_between(-100, 100) / 100;
  spdlog::info("start node {} with clock rate {}", node, clock_rate);
  simulation_.start_process(node, list_actor_indexes(simulation_.get_config(), node), create_actor,
                            clock_rate);
}

void Cluster::set_load(double rate) {
  const auto interval = rate == 0 ? 0.0s : 1.0s * client_hosts_.size() / rate;
  for (const NodeId host : client_hosts_) {
    get_client(host).set_mean_interval(std::chrono::duration_cast<Duration>(interval));
  }
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Status& violation = monitor_.get_violation();
  return simulation_.get_scheduler().run_until([&] { return !violation.is_ok() || condition(); },
                                               timeout) &&
         violation.is_ok();
}

void Cluster::run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }

bool Cluster::is_complete(NodeId node) {
  const std::optional<NodeStatus> status =
      monitor_.is_live(node) ? operator_.fetch_status(node) : std::nullopt;
  return status && status->is_serving && status->state == NodeState::kLive &&
         !status->is_draining && monitor_.is_live(node) && monitor_.accepts_writes(node) &&
         (node == kArbitratorId || (status->has_complete_memory && status->has_complete_disk));
}

Duration Cluster::get_max_move_duration(PartitionId partition, GroupId target) const {
  const Topology& topology = get_topology();
  const double bytes_per_second =
      simulation_.get_config().replication.min_copy_bytes_per_second * CopyPacer::kMoveShare /
      topology.get_worker_count(monitor_.get_view().get_primary(partition)) /
      topology.list_members(target).size();
  return std::chrono::duration_cast<Duration>(1s * monitor_.get_copy_bytes(partition) /
                                              bytes_per_second);
}

Status Cluster::wait_until_healthy(Duration timeout) {
  constexpr Duration kTimeoutAfterMove = 2s;
  // Each partition adds the time of one copy, so a copy that keeps restarting still fails.
  TimePoint deadline = simulation_.get_time() + timeout;
  TimePoint deadline_with_moves = deadline;
  std::set<PartitionId> moved_partitions;
  for (; simulation_.get_time() < deadline; run_for(20ms)) {
    TESSDB_RETURN_IF_ERROR(monitor_.get_violation());
    for (PartitionId id; id.value < get_topology().get_partition_count(); ++id.value) {
      const std::optional<GroupId> target = get_topology().get_target_group(id);
      if (!target || monitor_.get_copy_bytes(id) == 0) {
        continue;
      }
      if (moved_partitions.insert(id).second) {
        deadline_with_moves += get_max_move_duration(id, *target);
      }
      deadline =
          std::clamp(simulation_.get_time() + kTimeoutAfterMove, deadline, deadline_with_moves);
    }
    const std::vector<NodeId> nodes = list_processes();
    if (is_view_balanced() &&
        std::all_of(nodes.begin(), nodes.end(), [&](NodeId node) { return is_complete(node); }) &&
        nodes == list_processes()) {
      return {};
    }
  }
  return describe_unhealthy_processes();
}

void Cluster::require_durability(std::uint32_t generation) {
  for (history::Operation& operation : history_.operations) {
    operation.is_durable |= operation.epoch.generation == generation;
  }
}

void Cluster::start_split(const std::array<std::vector<NodeId>, 2>& sides) {
  end_split();
  simulation_.get_network().partition_hosts(sides[0], sides[1]);
  history::Split split{simulation_.get_time().time_since_epoch().count()};
  for (std::size_t index = 0; index < sides.size(); ++index) {
    for (const NodeId host : sides[index]) {
      if (host >= kFirstClientHost) {
        split.clients[index].insert(host.value - kFirstClientHost.value);
      }
    }
  }
  current_split_ = std::move(split);
}

void Cluster::end_split() {
  if (std::optional<history::Split> split = std::exchange(current_split_, std::nullopt)) {
    split->end_time = simulation_.get_time().time_since_epoch().count();
    splits_.push_back(std::move(*split));
  }
}

void Cluster::heal_network() {
  end_split();
  simulation_.get_network().heal_partitions();
}

void Cluster::end_faults() {
  Network& network = simulation_.get_network();
  network.get_conditions() = {};
  heal_network();
  network.set_interceptor(nullptr);
  network.release_held_frames();
  simulation_.set_wake_latency(kDefaultWakeLatency);
  for (const NodeId node : list_processes()) {
    simulation_.get_disk(node).get_conditions() = {};
    simulation_.pause_process(node, {});
    start_process(node);
  }
  for (const NodeId host : client_hosts_) {
    simulation_.pause_process(host, {});
  }
}

Status Cluster::finish() {
  spdlog::info("the faults end");
  end_faults();
  TESSDB_RETURN_IF_ERROR(wait_until_healthy());
  set_load(0);
  if (expiry_workload_) {
    expiry_workload_->stop_transactions();
  }
  if (range_workload_) {
    range_workload_->stop_transactions();
  }
  if (slice_workload_) {
    slice_workload_->stop_transactions();
  }
  for (const NodeId host : client_hosts_) {
    wait_for_client([&client = get_client(host)] { return client.is_idle(); });
  }
  TESSDB_RETURN_IF_ERROR(wait_until_healthy());
  return run_final_checks();
}

Status Cluster::run_final_checks() {
  spdlog::info("the final checks start");
  TESSDB_RETURN_IF_ERROR(write_all_keys());
  if (expiry_workload_) {
    TESSDB_RETURN_IF_ERROR(expiry_workload_->check_rows());
  }
  if (range_workload_) {
    TESSDB_RETURN_IF_ERROR(range_workload_->check_invariants());
  }
  if (slice_workload_) {
    TESSDB_RETURN_IF_ERROR(slice_workload_->check_invariants());
  }
  const NodeId verifier = add_client(kVerifierOptions);
  TESSDB_RETURN_IF_ERROR(check_history(verifier));
  TESSDB_RETURN_IF_ERROR(check_replicas(verifier));
  TESSDB_RETURN_IF_ERROR(wait_until_quiescent());
  return monitor_.get_violation();
}

NodeId Cluster::add_client(const ClientOptions& client_options,
                           const history::OperationCallback& observe) {
  const auto read_clock = [this] { return simulation_.get_time().time_since_epoch().count(); };
  const auto record = [this, observe](const history::Operation& operation) {
    if (observe) {
      observe(operation);
    }
    if (spdlog::should_log(spdlog::level::debug)) {
      spdlog::debug("{}", to_string(operation));
    }
    if (operation.end_time != history::kNoCompletion) {
      history_.operations.push_back(operation);
    }
  };
  const auto create_client = [&](const ActorContext& context, FileSystem&) {
    return std::make_unique<LoadClient>(context, client_options, options_.workload, read_clock,
                                        record);
  };
  return simulation_.start_client(create_client).node;
}

bool Cluster::is_view_balanced() const {
  if (std::ranges::any_of(list_processes(), [&](NodeId node) {
        return get_topology().nodes[node.value].stage != NodeStage::kActive;
      })) {
    return false;
  }
  for (PartitionId partition; partition.value < get_topology().get_partition_count();
       ++partition.value) {
    const NodeId preferred = get_topology().get_preferred_primary(partition);
    if (get_topology().get_target_group(partition) || !monitor_.is_live(preferred) ||
        monitor_.get_view().get_primary(partition) != preferred ||
        !monitor_.get_view().get_group(partition).witnesses.empty()) {
      return false;
    }
  }
  return true;
}

Status Cluster::describe_unhealthy_processes() {
  std::string description = "liveness: the cluster did not become healthy";
  for (const NodeId node : list_processes()) {
    const std::optional<NodeStatus> status = operator_.fetch_status(node);
    description += fmt::format("\n  node {}: ", node);
    description +=
        !status
            ? "no answer"
            : fmt::format("{} view={} serving={} complete_memory={} complete_disk={} durable={} {}",
                          to_string(status->state), status->view.value_or(View{}).number,
                          status->is_serving, status->has_complete_memory,
                          status->has_complete_disk, status->durable_epoch, status->reason);
  }
  return {ErrorCode::kUnavailable, description};
}

void Cluster::wait_for_client(const std::function<bool()>& condition) {
  const bool has_completed = simulation_.get_scheduler().run_until(condition, 1min);
  TESSDB_CHECK(has_completed, "a client call outlived its timeout");
}

Status Cluster::write_all_keys(Duration unavailable_timeout) {
  ClientOptions options = kVerifierOptions;
  options.unavailable_timeout = unavailable_timeout;
  const NodeId verifier = add_client(options);
  std::vector<history::Step> steps;
  for (history::Key key = history::kReferenceKey; key < get_key_count(); ++key) {
    steps.push_back({history::StepKind::kSetStamp, key});
  }
  std::optional<history::Operation> write;
  get_client(verifier).get_recording_client().execute_steps(
      "write_all_keys", steps, {.is_durable = true, .creates_id_first = false},
      [&](const history::Operation& operation) { write = operation; });
  wait_for_client([&] { return write.has_value(); });
  simulation_.crash_process(verifier);
  if (write->completion != history::Completion::kSucceeded) {
    return make_error(ErrorCode::kUnavailable, "liveness: a write of all keys failed: {}",
                      write->error);
  }
  return {};
}

Status Cluster::wait_until_quiescent() {
  Status status;
  // Gauges are refreshed periodically.
  for (int attempt = 0; attempt < 50; ++attempt, run_for(40ms)) {
    status = {};
    for (const NodeId node : get_topology().list_members()) {
      const MetricTotals metrics = simulation_.sum_metrics(node);
      for (const char* gauge :
           {"prepared_transactions", "locked_keys", "decisions", "running_transactions"}) {
        if (metrics.at(gauge) != 0) {
          status =
              make_error(ErrorCode::kFailedPrecondition, "{} of the idle node {} is {}; expected 0",
                         gauge, node, metrics.at(gauge));
        }
      }
    }
    if (status.is_ok()) {
      break;
    }
  }
  return status;
}

Status Cluster::check_replicas(NodeId verifier) {
  std::optional<Result<std::vector<ReplicaComparison>>> result;
  get_client(verifier).get_library().compare_replicas_async(
      [&](Result<std::vector<ReplicaComparison>> received) { result = std::move(received); });
  wait_for_client([&] { return result.has_value(); });
  TESSDB_ASSIGN_OR_RETURN(comparisons, *result);
  for (const ReplicaComparison& comparison : comparisons) {
    if (!comparison.is_identical) {
      return make_error(ErrorCode::kCorruption, "the replicas of partition {} differ",
                        comparison.partition);
    }
    if (comparison.nodes.size() !=
        list_group(get_topology().get_group(comparison.partition)).size()) {
      return make_error(ErrorCode::kUnavailable, "liveness: partition {} has {} live replicas",
                        comparison.partition, comparison.nodes.size());
    }
  }
  return {};
}

Status Cluster::check_lost_commits(std::uint32_t generation, std::size_t max_epoch_count) const {
  const Duration slowest_epoch_interval = options_.config.durability.epoch_interval * 5 / 4;
  std::set<std::int64_t> intervals;
  for (const history::Operation& operation : history_.operations) {
    if (operation.completion == history::Completion::kSucceeded && !operation.writes.empty() &&
        operation.epoch.generation == generation &&
        is_epoch_lost(monitor_.get_view().restart_epochs, operation.epoch)) {
      intervals.insert(Duration(operation.end_time) / slowest_epoch_interval);
    }
  }
  if (intervals.size() > max_epoch_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "generation {} lost the commits of {} epoch intervals; expected at most {}",
                      generation, intervals.size(), max_epoch_count);
  }
  return {};
}

void Cluster::discard_history(ViewNumber last_common_view, Epoch last_common_epoch) {
  monitor_.discard_history(last_common_view, last_common_epoch);
  discard_time_ = simulation_.get_time().time_since_epoch().count();
}

Status Cluster::check_history(NodeId verifier) {
  const auto wait_until = [&](const std::function<bool()>& condition) {
    get_client(verifier);
    wait_for_client(condition);
  };
  TESSDB_RETURN_IF_ERROR(history::collect_final_state(
      get_client(verifier).get_recording_client(), wait_until,
      [&] { return monitor_.get_view().number.value; }, get_key_count(), history_));
  const DurabilitySettings& settings = options_.config.durability;
  for (std::uint32_t generation = 1; generation < monitor_.get_view().get_generation();
       ++generation) {
    // The margin covers the epochs for which nodes accept writes without the leader.
    TESSDB_RETURN_IF_ERROR(
        check_lost_commits(generation, settings.max_durable_lag / settings.epoch_interval + 8));
  }
  // The monitor has checked that each recovery had a cause.
  history::CheckOptions check_options{
      .allows_lost_epochs = monitor_.get_view().get_generation() > 1,
      .retained_epoch_count = has_short_outcome_retention()
                                  ? std::optional(options_.config.transaction.outcome_retention /
                                                  options_.config.durability.epoch_interval)
                                  : std::nullopt};
  check_options.splits = splits_;
  check_options.allows_unknown_epochs = monitor_.has_seen_declaration();
  check_options.discard_time = discard_time_;
  const std::vector<history::Violation> violations =
      history::check_history(history_, check_options);
  return violations.empty()
             ? Status()
             : make_error(ErrorCode::kFailedPrecondition, "{}: {}", violations.front().promise,
                          violations.front().description);
}

}  // namespace tessdb::sim
