#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "testing/sim/fault_injector.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {

void FaultInjector::handle_exit(NodeId node, const Status& status) {
  spdlog::info("node {} exited: {}", node, status);
  // A disk or a thread that stalls makes an orderly exit fail.
  if (!status.is_ok() && (status.get_code() != ErrorCode::kIoError || is_checking_exits_)) {
    monitor_.report_violation(fmt::format("node {} exited with {}", node, status));
  }
  if (status.is_ok()) {
    monitor_.record_exit(node);
  }
  if (random_.draw_bool(0.3)) {
    simulation_.cut_power(node);
  }
  exited_nodes_.insert(node);
  if (!is_checking_exits_) {
    schedule_restart(node);
  }
}

std::vector<NodeId> FaultInjector::draw_exiting_processes(NodeId target) {
  std::vector<NodeId> nodes =
      random_.draw_bool() ? draw_targets(target) : cluster_.list_processes();
  random_.shuffle_elements(nodes);
  if (random_.draw_bool(0.3)) {
    nodes.resize(random_.draw_between(1, std::ssize(nodes)));
  }
  return nodes;
}

void FaultInjector::send_exit_signals(const std::vector<NodeId>& nodes) {
  const Duration max_gap = random_.draw_element<Duration>({0ms, 0ms, 2ms, 30ms, 300ms, 1500ms});
  for (const NodeId node : nodes) {
    start_burst(random_.draw_below(6));
    cluster_.run_for(random_.draw_duration({{}, max_gap}));
    // The second signal to a process makes it exit without a wait.
    const bool is_repeated = random_.draw_bool(0.3);
    spdlog::info("terminate node {}{}", node, is_repeated ? " twice" : "");
    cluster_.get_operator().send_exit_signal(node, is_repeated);
  }
}

bool FaultInjector::terminate_processes(NodeId target) {
  send_exit_signals(draw_exiting_processes(target));
  return true;
}

// A crash after the successor has reported its logs is one of a live node, so it comes before that.
void FaultInjector::restart_after_exit(NodeId node) {
  while (random_.draw_bool(0.3)) {
    cluster_.start_process(node);
    if (random_.draw_bool()) {
      send_exit_signals({node});
      std::ignore = cluster_.run_until([&] { return !simulation_.is_running(node); }, 1min);
      continue;
    }
    has_restore_progress_ = false;
    restoring_node_ = node;
    std::ignore = cluster_.run_until([&] { return has_restore_progress_; },
                                     random_.draw_duration({{}, 20ms}));
    spdlog::info("crash node {} during its restore", node);
    random_.draw_bool() ? simulation_.crash_process(node) : simulation_.cut_power(node);
  }
  cluster_.start_process(node);
}

Status FaultInjector::check_orderly_exits() {
  cluster_.end_faults();  // Those of an earlier check.
  cluster_.run_for(2s);   // The restarts that the faults have scheduled must not interfere.
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  const std::uint32_t generation = monitor_.get_view().get_generation();
  const NodeId target = random_.draw_element(cluster_.get_topology().list_members());
  std::vector<NodeId> absent_nodes;
  if (const std::uint64_t percentile = random_.draw_below(100); percentile < 45) {
    absent_nodes = percentile < 20   ? list_rack(cluster_, target)
                   : percentile < 30 ? cluster_.list_peers(target)
                   : percentile < 38 ? std::vector{target}
                                     : std::vector{kArbitratorId};
    spdlog::info("crash {} before the exits", fmt::join(absent_nodes, ","));
    for (const NodeId node : absent_nodes) {
      simulation_.crash_process(node);
    }
    cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({5ms, 1s})}));
  }
  is_checking_exits_ = true;
  for (std::int64_t count = random_.draw_between(1, 3); count > 0; --count) {
    std::vector<NodeId> nodes = draw_exiting_processes(target);
    std::erase_if(nodes, [&](NodeId node) { return !simulation_.is_running(node); });
    exited_nodes_.clear();
    for (const NodeId node : nodes) {
      exiting_incarnations_.insert(simulation_.get_incarnation(node));
    }
    send_exit_signals(nodes);
    const TimePoint signal_time = simulation_.get_time();
    if (!cluster_.run_until([&] { return exited_nodes_.size() >= nodes.size(); }, 25s)) {
      TESSDB_RETURN_IF_ERROR(monitor_.get_violation());
      return {ErrorCode::kDeadlineExceeded, "a process has not exited"};
    }
    counters_["sim_slow_exits_total"] += simulation_.get_time() - signal_time > 5s ? 1 : 0;
    random_.shuffle_elements(nodes);
    const Duration max_gap = random_.draw_element<Duration>({0ms, 30ms, 1s});
    for (const NodeId node : nodes) {
      cluster_.run_for(random_.draw_duration({{}, max_gap}));
      restart_after_exit(node);
    }
    cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({30ms, 3s})}));
  }
  is_checking_exits_ = false;
  ++counters_["sim_exit_checks_total"];
  cluster_.end_faults();
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  return monitor_.get_view().get_generation() == generation
             ? Status()
             : Status(ErrorCode::kFailedPrecondition, "a cluster recovery has discarded commits");
}

void FaultInjector::disturb_shared_memory(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    spdlog::info("fill the shared memory of node {}", node);
    simulation_.get_disk(node).get_shared_memory().get_conditions().is_full = true;
    while (random_.draw_bool() && remove_shared_memory_file(node)) {
    }
  }
  cluster_.run_for(random_.draw_duration({{}, 1s}));
  for (const NodeId node : nodes) {
    simulation_.get_disk(node).get_shared_memory().get_conditions() = {};
  }
  cluster_.run_for(1s);
}

bool FaultInjector::fail_exits(const std::vector<NodeId>& nodes) {
  simulation_.set_exit_handler([this](NodeId node, const Status& status) {
    spdlog::info("node {} exited: {}", node, status);
    if (status.is_ok()) {
      simulation_.cut_power(node);
    }
  });
  const auto terminate_nodes = [&](const std::vector<NodeId>& targets) {
    send_exit_signals(targets);
    return cluster_.run_until(
        [&] {
          return std::ranges::none_of(targets,
                                      [&](NodeId node) { return simulation_.is_running(node); });
        },
        1min);
  };
  for (const NodeId node : nodes) {
    monitor_.record_disk_fault(node);
    simulation_.get_disk(node).get_conditions().is_full = true;
  }
  bool has_exited = terminate_nodes(nodes);
  for (const NodeId node : nodes) {
    simulation_.get_disk(node).get_conditions() = {};
    cluster_.start_process(node);
    if (random_.draw_bool()) {
      has_exited &= terminate_nodes({node});
      cluster_.start_process(node);
    }
  }
  simulation_.set_exit_handler(
      [this](NodeId node, const Status& status) { handle_exit(node, status); });
  return has_exited;
}

Status FaultInjector::check_process_crashes() {
  cluster_.end_faults();  // Those of an earlier check.
  cluster_.run_for(2s);
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  simulation_.set_keeps_shared_memory(true);
  const std::uint32_t generation = monitor_.get_view().get_generation();
  const NodeId target = random_.draw_element(cluster_.get_topology().list_members());
  std::vector<NodeId> nodes = cluster_.list_peers(target);
  nodes.push_back(target);
  if (random_.draw_bool(0.4)) {
    nodes =
        random_.draw_bool() ? cluster_.list_processes() : cluster_.get_topology().list_members();
  }
  if (random_.draw_bool(0.3)) {
    disturb_shared_memory(nodes);
  } else if (random_.draw_bool(0.3) && !fail_exits(nodes)) {
    return {ErrorCode::kDeadlineExceeded, "a process has not exited"};
  }
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  // Then only the mirrors of the witnesses have the last commits that `target` lacks.
  const bool pauses_target = nodes.size() >= cluster_.get_topology().list_members().size() &&
                             simulation_.get_config().replication.min_witness_log_bytes > kMiB &&
                             random_.draw_bool(0.6);
  std::vector<NodeId> power_loss_nodes;
  if (pauses_target) {
    spdlog::info("pause node {} during the crashes", target);
    std::erase(nodes, target);
    power_loss_nodes = cluster_.list_peers(target);
    simulation_.pause_process(target, 1h);
    cluster_.run_for(1s);
  }
  const auto visit_nodes = [&](std::initializer_list<Duration> max_gaps, auto visit) {
    random_.shuffle_elements(nodes);
    const Duration max_gap = random_.draw_element<Duration>(max_gaps);
    for (const NodeId node : nodes) {
      start_burst(random_.draw_below(6));
      cluster_.run_for(random_.draw_duration({{}, max_gap}));
      visit(node);
    }
  };
  for (std::int64_t count = random_.draw_between(1, 3); count > 0; --count) {
    visit_nodes({0ms, 1ms, 5ms, 40ms}, [&](NodeId node) {
      const bool loses_power = std::erase(power_loss_nodes, node) > 0;
      spdlog::info("crash node {} {}", node,
                   loses_power ? "with its host" : "on a host that keeps running");
      loses_power ? simulation_.cut_power(node) : simulation_.crash_process(node);
    });
    // Longer gaps between many nodes would add minutes of simulated time.
    const Duration longest_gap = nodes.size() > 50 ? 100ms : 1s;
    visit_nodes({0ms, 30ms, longest_gap}, [&](NodeId node) { cluster_.start_process(node); });
    cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({30ms, 3s})}));
  }
  simulation_.pause_process(target, {});
  ++counters_["sim_crash_checks_total"];
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  return monitor_.get_view().get_generation() == generation
             ? Status()
             : Status(ErrorCode::kFailedPrecondition, "a cluster recovery has discarded commits");
}

}  // namespace tessdb::sim
