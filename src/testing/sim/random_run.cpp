#include "testing/sim/random_run.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "testing/sim/fault_injector.h"
#include "testing/sim/stream_consumer.h"

namespace tessdb::sim {
namespace {

UniformShape draw_shape(Random& random, const RunOptions& options) {
  UniformShape shape{.group_count = random.draw_element<std::uint16_t>({1, 2, 2, 2, 3, 3, 3, 4}),
                     .replica_count = random.draw_element<std::uint16_t>({2, 2, 3}),
                     .worker_count = random.draw_element<std::uint16_t>({1, 1, 1, 1, 2}),
                     .partitions_per_worker = random.draw_element<std::uint16_t>({1, 1, 2})};
  if (options.replica_count != 0) {
    shape.replica_count = options.replica_count;
  }
  if (options.worker_count != 0) {
    shape.worker_count = options.worker_count;
  }
  if (options.node_count != 0) {
    shape.group_count = std::max(1, options.node_count / shape.replica_count);
  }
  return shape;
}

// Replaces settings with small values, so that a short run reaches their limits.
class SettingShrinker {
 public:
  explicit SettingShrinker(Random& random) : random_(random) {}

  void shrink_settings(ReplicationSettings& settings) {
    shrink(settings.retained_log_bytes, 0.7, 256, 32 * kKiB);
    shrink(settings.catch_up_log_bytes, 0.6, 1 * kKiB, 64 * kKiB);
    settings.retained_log_bytes =
        std::min(settings.retained_log_bytes, settings.catch_up_log_bytes);
    shrink(settings.min_witness_log_bytes, 0.1, 4 * kKiB, 256 * kKiB);
    shrink(settings.uncommitted_log_bytes, 0.2, 8 * kKiB, 32 * kKiB);
    shrink(settings.copy_piece_bytes, 0.9, 64, 1 * kKiB);
    shrink(settings.learner_window_bytes, 0.8, 128, 4 * kKiB);
  }

  void shrink_settings(MembershipSettings& settings) {
    shrink(settings.exclusion_timeout, 0.7, 50ms, 200ms);
    shrink(settings.slow_node_timeout, 0.5, 200ms, 1s);
    shrink(settings.flap_window, 0.9, 100ms, 500ms);
    shrink(settings.max_readmission_delay, 0.9, 100ms, 500ms);
    shrink(settings.recovery_delay, 0.9, 10ms, 300ms);
  }

  void shrink_settings(DurabilitySettings& settings) {
    shrink(settings.epoch_interval, 0.2, 10ms, 100ms);
    if (shrink(settings.disk_timeout, 0.8, 150ms, 500ms)) {
      settings.max_durable_lag = 3 * settings.disk_timeout;
    }
    shrink(settings.disk_retry_interval, 0.8, 20ms, 200ms);
    shrink(settings.log_segment_bytes, 1, 16 * kKiB, 128 * kKiB);
    shrink(settings.log_entry_bytes, 0.5, 200, 2 * kKiB);
    settings.worker_compression_bytes = settings.log_entry_bytes * 3 / 2;
    shrink(settings.checkpoint_interval, 0.8, 100ms, 1s);
    shrink(settings.checkpoint_log_bytes, 0.3, 32 * kKiB, 256 * kKiB);
    shrink(settings.checkpoint_piece_bytes, 0.9, 64, 1 * kKiB);
    shrink(settings.checkpoint_bytes_per_second, 0.7, 20 * kKiB, 200 * kKiB);
    settings.disk_io_bytes = kDiskBlockSize * random_.draw_element({1, 1, 4, 16});
    shrink(settings.disk_backlog_bytes, 0.5, 4 * kKiB, 64 * kKiB);
    shrink(settings.restore_window_bytes, 0.7, 512, 8 * kKiB);
  }

  void shrink_settings(TransactionSettings& settings) {
    shrink(settings.outcome_retention, 0.05, 1s, 2s);
    shrink(settings.result_retention, 0.2, 50ms, 500ms);
    shrink(settings.retained_result_bytes, 0.1, 2 * kKiB, 8 * kKiB);
    shrink(settings.max_batch_requests, 0.1, 4, 16);
    shrink(settings.max_running_transactions, 0.1, 4, 16);
    shrink(settings.max_lock_waiters, 0.2, 1, 4);
    if (shrink(settings.min_admitted_steps, 0.4, 1, 16)) {
      shrink(settings.target_queue_delay, 0.7, 1ms, 10ms);
    }
    shrink(settings.scan_page_bytes, 0.8, 256, 2 * kKiB);
    shrink(settings.scan_memory_bytes, 0.1, 512, 4 * kKiB);
    shrink(settings.scan_idle_timeout, 1, 500ms, 1s);
    shrink(settings.row_expiry_interval, 0.8, 20ms, 200ms);
  }

 private:
  // With `probability`, draws `setting` from the range, with a bias toward `minimum`.
  template <typename T>
  bool shrink(T& setting, double probability, std::type_identity_t<T> minimum,
              std::type_identity_t<T> maximum) {
    const std::int64_t root = random_.draw_between(0, 100);
    const bool is_replaced = random_.draw_bool(probability);
    if (is_replaced) {
      setting = minimum + (maximum - minimum) * root * root / 10'000;
    }
    return is_replaced;
  }

  Random& random_;
};

// Gives small clusters the collectors, sections and confirming clients of large and busy ones.
void draw_guard_options(Random random, ClusterOptions& options) {
  ReplicationSettings& settings = options.config.replication;
  if (random.draw_bool(0.5)) {
    settings.max_direct_guard_groups = 1;
    settings.max_guard_section_nodes = random.draw_element<std::size_t>({2, 4, 64});
  }
  if (random.draw_bool(0.4)) {
    options.client.confirming_calls_per_group = 0;
  }
  if (random.draw_bool(0.6)) {
    settings.rare_write_gap_per_node = 1h;
  }
}

ClusterOptions draw_cluster_options(Random& random, const RunOptions& run_options) {
  ClusterOptions options{.seed = random.draw_bits(), .trace_level = run_options.trace_level};
  options.shape = draw_shape(random, run_options);
  SettingShrinker shrinker(random);
  shrinker.shrink_settings(options.config.replication);
  shrinker.shrink_settings(options.config.membership);
  shrinker.shrink_settings(options.config.durability);
  shrinker.shrink_settings(options.config.transaction);
  draw_guard_options(Random(~options.seed), options);
  if (run_options.fault_classes.contains("placement")) {
    options.config.replication.min_copy_bytes_per_second =
        random.draw_element<std::size_t>({256 * kKiB, 32 * kMiB, 32 * kMiB});
    options.config.placement = {
        .load_interval = random.draw_element<Duration>({20ms, 50ms, 200ms}),
        .max_moves_per_group = random.draw_element<std::uint32_t>({1, 2, 4})};
  }
  options.client_count = random.draw_between(2, 3);
  options.workload = {.key_count = random.draw_element({3, 8, 16, 32}),
                      .timeout = random.draw_element<Duration>({50ms, 300ms, 1500ms}),
                      .always_creates_id_first = false,
                      .has_global_writes = random.draw_bool(0.6)};
  options.client.default_timeout = std::max<Duration>(options.workload.timeout, 300ms);
  options.has_expiry_workload = random.draw_bool(0.25);
  const double clock_error = random.draw_element({0.0, 0.001, 0.2});
  options.max_clock_error = run_options.fault_classes.contains("clock") ? clock_error : 0;
  return options;
}

// The slowest workers are overloaded by a burst of requests, but not by the steady load.
void draw_service_times(Random& random, Cluster& cluster, bool is_saturated) {
  const Duration frame_time =
      is_saturated ? 50us : random.draw_element<Duration>({0us, 2us, 8us, 20us});
  for (const NodeId node : cluster.list_processes()) {
    const Duration time = frame_time * random.draw_between(2, 4) / 2;
    cluster.get_simulation().set_service_time(
        node, {.per_packet = time / 2, .per_frame = time, .per_byte = time / 2000});
  }
  spdlog::info("service time: {} to {} us for each frame", frame_time / 1us, 2 * frame_time / 1us);
}

template <typename Settings>
void log_changed_settings(Settings settings) {
  const auto format_fields = [](Settings& source) {
    std::set<std::string> fields;
    source.visit_fields([&](const char* key, const auto& value, auto...) {
      fields.insert(fmt::format("{}={}", key, value));
    });
    return fields;
  };
  Settings defaults;
  std::set<std::string> changed = format_fields(settings);
  for (const std::string& field : format_fields(defaults)) {
    changed.erase(field);
  }
  spdlog::info("settings: {}", fmt::join(changed, " "));
}

void log_config(const ClusterConfig& config) {
  spdlog::info("{} groups of {} nodes with {} workers; {} partitions", config.topology.group_count,
               config.topology.list_members({0}).size(), config.topology.get_worker_count({1}),
               config.topology.get_partition_count());
  log_changed_settings(config.replication);
  log_changed_settings(config.membership);
  log_changed_settings(config.durability);
  log_changed_settings(config.transaction);
}

MetricTotals collect_counters(Cluster& cluster) {
  constexpr std::array kCompletionNames = {"unknown", "succeeded", "rejected", "failed", "invalid"};
  std::array<std::int64_t, kCompletionNames.size()> completion_counts{};
  for (const history::Operation& operation : cluster.get_history().operations) {
    ++completion_counts[static_cast<std::size_t>(operation.completion)];
  }
  Simulation& simulation = cluster.get_simulation();
  MetricTotals counters = simulation.sum_counters();
  for (std::size_t index = 0; index < completion_counts.size(); ++index) {
    counters[fmt::format("sim_operations_total{{completion=\"{}\"}}", kCompletionNames[index])] =
        completion_counts[index];
  }
  counters["sim_events_total"] = simulation.get_scheduler().get_event_count();
  counters["sim_milliseconds_total"] = simulation.get_time().time_since_epoch() / 1ms;
  return counters;
}

Status start_consumer(StreamConsumer& consumer, Cluster& cluster) {
  const NodeId host = cluster.add_client({.hint_cache_bytes = 0});
  Status status = consumer.start_reading(
      [&]() -> AsyncClient& { return cluster.get_client(host).get_library(); });
  cluster.get_simulation().crash_process(host);
  return status;
}

// A copy lacks the earlier log, so a group can lose that with all of its earlier disks.
Status check_consumer(StreamConsumer& consumer, Cluster& cluster, const RunOptions& options,
                      MetricTotals& counters) {
  const Status status =
      consumer.check_changes(cluster.get_history(), cluster.get_monitor().get_view());
  counters["sim_stream_changes_total"] = static_cast<std::int64_t>(consumer.get_change_count());
  const bool can_lose_log =
      (options.fault_classes.contains("damage") || options.fault_classes.contains("disk")) &&
      counters["replication_copies_total"] + counters["damaged_files_total"] +
              counters["log_gaps_total"] >
          0;
  const bool is_expected = status.get_code() == ErrorCode::kExpired
                               ? can_lose_log
                               : status.get_code() == ErrorCode::kFailedPrecondition &&
                                     cluster.get_monitor().has_seen_declaration();
  if (is_expected) {
    counters["sim_stream_failures_total"] = 1;
  }
  return is_expected ? Status() : status;
}

}  // namespace

std::set<std::string> list_fault_classes() {
  std::set<std::string> names = FaultInjector::list_fault_classes();
  names.insert({"clock", "stream"});
  return names;
}

RunResult run_seed(std::uint64_t seed, const RunOptions& options) {
  Random random(seed);
  ClusterOptions cluster_options = draw_cluster_options(random, options);
  cluster_options.has_range_workload = seed % 4 == 0;
  cluster_options.has_slice_workload = options.runs_slices;
  if (seed % 7 == 3 && !options.runs_slices) {
    cluster_options.config.durability.max_mirror_bytes = 32 * kKiB;
  }
  Cluster cluster(cluster_options);
  WitnessedLogCheck witnessed_log_check(cluster.get_simulation(), cluster.get_monitor());
  cluster.get_simulation().set_keeps_shared_memory(seed % 3 != 0);
  log_config(cluster.get_simulation().get_config());
  if (const Status status = cluster.start(); !status.is_ok()) {
    return {make_error(status.get_code(), "the start failed: {}", status), {}};
  }
  StreamConsumer consumer(cluster.get_simulation().get_scheduler(), ~seed, [&]() -> AsyncClient& {
    return cluster.get_client(cluster.get_client_hosts().front()).get_library();
  });
  const bool has_consumer = options.fault_classes.contains("stream") &&
                            (seed % 5 == 2 || options.fault_classes != list_fault_classes());
  if (const Status status = has_consumer ? start_consumer(consumer, cluster) : Status();
      !status.is_ok()) {
    return {make_error(status.get_code(), "the start of the consumer failed: {}", status), {}};
  }
  draw_service_times(random, cluster, options.saturates_workers);
  cluster.set_load(random.draw_element({50, 100, 200, 400}));
  // The stopped nodes must keep their disks and their partitions, and the whole log must fit.
  const bool can_stop_survivors = cluster_options.config.replication.min_witness_log_bytes > kMiB;
  const bool has_all_faults = options.fault_classes == list_fault_classes();
  const bool checks_takeover = can_stop_survivors && !options.checks_restore_loss &&
                               (options.checks_takeover || (seed % 8 == 5 && has_all_faults));
  const bool checks_restore_loss =
      can_stop_survivors && !checks_takeover &&
      (options.checks_restore_loss || (seed % 16 == 7 && has_all_faults));
  const bool stops_survivors = checks_takeover || checks_restore_loss;
  std::set<std::string> fault_classes = options.fault_classes;
  std::erase_if(fault_classes, [&](const std::string& name) {
    return stops_survivors && (name == "damage" || name == "placement");
  });
  FaultInjector injector(cluster, witnessed_log_check, fault_classes);
  const std::vector<NodeId> survivors =
      stops_survivors ? injector.stop_survivors() : std::vector<NodeId>();
  // A short retention can expire the ID of a write that waits for a failover.
  if (random.draw_bool(0.3) && fault_classes == list_fault_classes() &&
      !cluster.has_short_outcome_retention()) {
    const Status status =
        random.draw_bool() ? injector.check_survival() : injector.check_availability();
    if (!status.is_ok()) {
      return {make_error(status.get_code(), "with a node of each group: {}", status.get_message()),
              {}};
    }
  }
  const auto mean_interval = random.draw_element<Duration>({20ms, 100ms, 200ms, 400ms});
  const int max_fault_count = random.draw_bool(0.03) ? 80 : 12;
  injector.inject_faults(mean_interval * random.draw_between(4, max_fault_count), mean_interval);
  injector.end_faults();
  if (const Status status = checks_takeover       ? injector.check_takeover(survivors)
                            : checks_restore_loss ? injector.check_loss_during_restore(survivors)
                                                  : Status();
      !status.is_ok()) {
    return {make_error(status.get_code(), "without the peers of the stopped nodes: {}",
                       status.get_message()),
            {}};
  }
  if (const Status status = seed % 8 == 2 && fault_classes == list_fault_classes()
                                ? injector.check_service_with_bad_disk()
                                : Status();
      !status.is_ok()) {
    return {make_error(status.get_code(), "with one bad disk: {}", status.get_message()), {}};
  }
  if (const Status status = seed % 16 == 6 && fault_classes == list_fault_classes() &&
                                    !cluster.has_short_outcome_retention()
                                ? injector.check_group_loss()
                                : Status();
      !status.is_ok()) {
    return {make_error(status.get_code(), "after the loss of a group: {}", status.get_message()),
            {}};
  }
  if (const Status status =
          options.checks_exits || (seed % 8 == 3 && fault_classes == list_fault_classes())
              ? injector.check_orderly_exits()
              : Status();
      !status.is_ok()) {
    return {make_error(status.get_code(), "with orderly exits: {}", status.get_message()), {}};
  }
  if (const Status status = options.checks_exits || (seed % 8 == 1 && has_all_faults)
                                ? injector.check_process_crashes()
                                : Status();
      !status.is_ok()) {
    return {
        make_error(status.get_code(), "with crashes on running hosts: {}", status.get_message()),
        {}};
  }
  consumer.stop_disturbances();
  RunResult result{cluster.finish(), collect_counters(cluster)};
  result.counters.insert(injector.get_counters().begin(), injector.get_counters().end());
  if (has_consumer && result.status.is_ok()) {
    result.status = check_consumer(consumer, cluster, options, result.counters);
  }
  return result;
}

std::string format_arguments(std::uint64_t seed, const RunOptions& options) {
  std::string arguments = fmt::format("--seed {}", seed);
  if (options.fault_classes != list_fault_classes()) {
    arguments += fmt::format(" --faults {}", fmt::join(options.fault_classes, ","));
  }
  for (const auto& [name, count] :
       {std::pair("nodes", options.node_count), std::pair("replicas", options.replica_count),
        std::pair("workers", options.worker_count)}) {
    if (count != 0) {
      arguments += fmt::format(" --{} {}", name, count);
    }
  }
  arguments += options.saturates_workers ? " --saturate" : "";
  arguments += options.runs_slices ? " --slices" : "";
  arguments += options.checks_exits ? " --exits" : "";
  arguments += options.checks_restore_loss ? " --restore-loss" : "";
  return options.checks_takeover ? arguments + " --takeover" : arguments;
}

}  // namespace tessdb::sim
