#include "testing/sim/fault_injector.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/messages.h"

namespace tessdb::sim {

const std::vector<FaultInjector::FaultType>& FaultInjector::list_fault_types() {
  static const std::vector<FaultType> types = {
      {"delay", "delay_packets", 2, &FaultInjector::delay_packets},
      {"delay", "lose_packets", 2, &FaultInjector::lose_packets},
      {"delay", "slow_down_link", 3, &FaultInjector::slow_down_link},
      {"delay", "delay_threads", 3, &FaultInjector::delay_threads},
      {"link", "break_connections", 4, &FaultInjector::break_connections},
      {"link", "delay_failure_reports", 3, &FaultInjector::delay_failure_reports},
      {"link", "delay_rare_frames", 3, &FaultInjector::delay_rare_frames},
      {"link", "duplicate_prepares", 2, &FaultInjector::duplicate_prepares},
      {"partition", "isolate_host", 3, &FaultInjector::isolate_host},
      {"partition", "split_network", 4, &FaultInjector::split_network},
      {"partition", "split_network_until_refusal", 1, &FaultInjector::split_network_until_refusal},
      {"partition", "split_network_until_grant", 2, &FaultInjector::split_network_until_grant},
      {"partition", "cut_links", 3, &FaultInjector::cut_links},
      {"partition", "block_one_direction", 3, &FaultInjector::block_one_direction},
      {"crash", "crash_processes", 12, &FaultInjector::crash_processes},
      {"crash", "crash_peers_of_suspended_node", 4, &FaultInjector::crash_peers_of_suspended_node},
      {"crash", "crash_peers_after_transient_fault", 3,
       &FaultInjector::crash_peers_after_transient_fault},
      {"crash", "crash_processes_during_rack_outage", 5,
       &FaultInjector::crash_processes_during_rack_outage},
      {"offline", "take_group_offline", 8, &FaultInjector::take_group_offline},
      {"pause", "pause_processes", 8, &FaultInjector::pause_processes},
      {"pause", "pause_thread", 6, &FaultInjector::pause_thread},
      {"pause", "pause_client", 1, &FaultInjector::pause_client},
      {"placement", "add_group", 3, &FaultInjector::add_group},
      {"placement", "retire_group", 3, &FaultInjector::retire_group},
      {"placement", "change_replicas", 3, &FaultInjector::change_replicas},
      {"placement", "cancel_retirements", 1, &FaultInjector::cancel_retirements},
      {"placement", "change_worker_count", 1, &FaultInjector::change_worker_count},
      {"drain", "drain_node", 3, &FaultInjector::drain_node},
      {"drain", "terminate_processes", 6, &FaultInjector::terminate_processes},
      {"stop", "stop_cluster", 1, &FaultInjector::stop_cluster},
      {"power", "cut_power", 10, &FaultInjector::cut_power},
      {"overload", "overload_cluster", 1, &FaultInjector::overload_cluster},
      {"disk", "stall_disk", 2, &FaultInjector::stall_disk},
      {"disk", "stall_voter_stores", 4, &FaultInjector::stall_voter_stores},
      {"disk", "slow_down_disk", 2, &FaultInjector::slow_down_disk},
      {"disk", "delay_syncs", 3, &FaultInjector::delay_syncs},
      {"disk", "shrink_disk", 2, &FaultInjector::shrink_disk},
      {"disk", "fill_disk", 1, &FaultInjector::fill_disk},
      {"disk", "fail_disk", 1, &FaultInjector::fail_disk},
      {"disk", "fill_shared_memory", 2, &FaultInjector::fill_shared_memory},
      {"disk", "remove_shared_memory_file", 1, &FaultInjector::remove_shared_memory_file},
      {"damage", "fail_sync", 2, &FaultInjector::fail_sync},
      {"damage", "erase_disk", 3, &FaultInjector::erase_disk},
      {"damage", "roll_back_disk", 3, &FaultInjector::roll_back_disk},
      {"damage", "roll_back_last_disk", 2, &FaultInjector::roll_back_last_disk},
      {"damage", "corrupt_file", 3, &FaultInjector::corrupt_file},
      {"damage", "corrupt_file_of_running_node", 2, &FaultInjector::corrupt_file_of_running_node},
      {"damage", "make_block_unreadable", 2, &FaultInjector::make_block_unreadable},
  };
  return types;
}

std::set<std::string> FaultInjector::list_fault_classes() {
  std::set<std::string> names;
  for (const FaultType& type : list_fault_types()) {
    names.insert(type.fault_class);
  }
  return names;
}

FaultInjector::FaultInjector(Cluster& cluster, WitnessedLogCheck& witnessed_log_check,
                             const std::set<std::string>& fault_classes)
    : cluster_(cluster),
      simulation_(cluster.get_simulation()),
      network_(simulation_.get_network()),
      monitor_(cluster.get_monitor()),
      random_(simulation_.get_random().draw_bits()),
      witnessed_log_check_(witnessed_log_check) {
  // Each run omits some faults and repeats others, because one fault can mask another.
  for (const FaultType& type : list_fault_types()) {
    const int factor = random_.draw_element({0, 1, 1, 1, 4});
    if (fault_classes.contains(type.fault_class)) {
      weighted_types_.insert(weighted_types_.end(), std::max(1, 8 * factor * type.weight), &type);
    }
  }
  simulation_.add_observer([this](const FrameEvent& event) { observe_frame(event); });
  simulation_.set_exit_handler(
      [this](NodeId node, const Status& status) { handle_exit(node, status); });
  for (const NodeId node : cluster.list_processes()) {
    simulation_.get_disk(node).set_observer([this, node](DiskOperation operation, const auto&) {
      schedule_last_disk_repair(node);
      const bool is_common =
          operation == DiskOperation::kWrite || operation == DiskOperation::kSync;
      if (awaits_trigger_ && random_.draw_bool(is_common ? 0.001 : 0.01)) {
        triggering_node_ = node;
      }
    });
  }
}

void FaultInjector::inject_faults(Duration duration, Duration mean_interval) {
  const TimePoint end_time = simulation_.get_time() + duration;
  while (simulation_.get_time() < end_time && monitor_.get_violation().is_ok()) {
    const NodeId target = wait_for_target(mean_interval);
    if (weighted_types_.empty()) {
      continue;
    }
    // After a further fault, a side may rightly take over again.
    cluster_.end_split();
    const FaultType& type = *random_.draw_element(weighted_types_);
    spdlog::info("fault {} at node {}", type.name, target);
    if (type.fault_class == std::string_view("disk") ||
        type.fault_class == std::string_view("damage")) {
      monitor_.record_disk_fault(target);
    }
    if ((this->*type.inject)(target)) {
      ++counters_[fmt::format("sim_faults_total{{fault=\"{}\"}}", type.name)];
    } else {
      spdlog::info("fault {} is not applicable", type.name);
    }
    const NodeId imaged_node = random_.draw_element(cluster_.list_processes());
    old_images_[imaged_node] = simulation_.get_disk(imaged_node).get_durable_image();
  }
}

void FaultInjector::end_faults() {
  has_ended_ = true;
  for (const NodeId node : cluster_.list_processes()) {
    simulation_.get_disk(node).get_shared_memory().get_conditions() = {};
  }
  cluster_.end_faults();
  cluster_.run_for(std::max<Duration>(last_stall_end_time_ - simulation_.get_time(), 50ms));
  restore_current_disk();
}

NodeId FaultInjector::wait_for_target(Duration mean_interval) {
  const Duration interval = random_.draw_duration({{}, 2 * mean_interval});
  triggering_node_.reset();
  if (random_.draw_bool()) {
    cluster_.run_for(random_.draw_bool() ? interval / 2 : Duration{});
    awaits_trigger_ = true;
    std::ignore = cluster_.run_until([this] { return triggering_node_.has_value(); }, 2 * interval);
    awaits_trigger_ = false;
    start_burst(random_.draw_below(8));
  } else {
    // The burst has transactions in every phase when the fault occurs, even at a low mean load.
    cluster_.run_for(interval);
    start_burst(random_.draw_below(24));
    cluster_.run_for(random_.draw_duration({{}, 1500us}));
  }
  const bool is_usable = triggering_node_ && cluster_.get_topology().has_process(*triggering_node_);
  return is_usable ? *triggering_node_ : random_.draw_element(cluster_.list_processes());
}

void FaultInjector::observe_frame(const FrameEvent& event) {
  if (damaged_node_) {
    unusable_log_check_.reset();
    witnessed_log_check_.disable();
  } else if (unusable_log_check_) {
    unusable_log_check_->observe_frame(event);
  }
  if (const auto read = event.decode_as<WitnessFilesRead>(); read && read->is_ok) {
    reading_witnesses_.erase(event.receiver.node);
  }
  if (const auto vote = event.decode_as<ViewVote>();
      vote && vote->kind == ViewVoteKind::kAccepted && event.sender.node == kArbitratorId) {
    granted_node_ = event.receiver.node;
  }
  if (event.sender.node == restoring_node_ && event.frame.type == WorkerReport::kType) {
    const WorkerReport report = event.decode_as<WorkerReport>().value();
    has_restore_progress_ |= report.has_inherited_logs || report.log_state != LogState::kRestoring;
  }
  if (simulation_.get_time() < duplication_end_time_) {
    schedule_duplicate_prepare(event);
  }
  const std::uint64_t count = ++frame_counts_[event.frame.type];
  if (awaits_trigger_ && random_.draw_below(count + 4) == 0) {
    const NodeId node = random_.draw_bool() ? event.sender.node : event.receiver.node;
    if (node < kFirstClientHost) {
      triggering_node_ = node;
    }
  }
}

void FaultInjector::start_burst(std::size_t operation_count) {
  for (; operation_count > 0; --operation_count) {
    cluster_.get_client(random_.draw_element(cluster_.get_client_hosts())).start_operations(1);
  }
}

Duration FaultInjector::draw_fault_duration() {
  const Duration limit = random_.draw_element<Duration>({5ms, 50ms, 200ms, 200ms, 600ms, 1500ms});
  return random_.draw_duration({limit / 10, limit});
}

void FaultInjector::schedule_action(Duration delay, std::function<void()> action) {
  simulation_.get_scheduler().schedule_after(delay, [this, action = std::move(action)] {
    if (!has_ended_) {
      action();
    }
  });
}

}  // namespace tessdb::sim
