#include <spdlog/spdlog.h>

#include "cluster/durability/witness_file.h"
#include "common/errors.h"
#include "testing/sim/fault_injector.h"

namespace tessdb::sim {

bool FaultInjector::reserve_disk_damage(NodeId target) {
  if (damaged_node_ && !damaged_file_ &&
      (cluster_.is_retired(*damaged_node_) ||
       (simulation_.get_disk(*damaged_node_).get_conditions().failing_sync_count == 0 &&
        cluster_.is_complete(*damaged_node_)))) {
    damaged_node_.reset();
  }
  if (damaged_node_) {
    return false;
  }
  if (target != kArbitratorId) {
    const std::vector<NodeId> peers = cluster_.list_peers(target);
    if (std::none_of(peers.begin(), peers.end(),
                     [&](NodeId peer) { return cluster_.is_complete(peer); })) {
      return false;
    }
  }
  damaged_node_ = target;
  return true;
}

void FaultInjector::replace_disk(NodeId target, const DiskImage& image) {
  simulation_.crash_process(target);
  simulation_.get_disk(target).set_image(image);
  schedule_restart(target);
}

void FaultInjector::set_disk_flag(NodeId target, bool DiskConditions::*flag) {
  DiskConditions& conditions = simulation_.get_disk(target).get_conditions();
  conditions.*flag = true;
  schedule_action(draw_fault_duration(), [&conditions, target, flag] {
    spdlog::info("repair the disk of node {}", target);
    conditions.*flag = false;
  });
}

bool FaultInjector::stall_disk(NodeId target) {
  const Duration duration = draw_fault_duration();
  spdlog::info("stall the disk of node {} for {} ms", target, duration / 1ms);
  const TimePoint end_time = simulation_.get_time() + duration;
  simulation_.get_disk(target).get_conditions().stalled_until = end_time;
  last_stall_end_time_ = std::max(last_stall_end_time_, end_time);
  return true;
}

bool FaultInjector::stall_voter_stores(NodeId target) {
  const Duration duration = 100ms + draw_fault_duration();
  const double probability = random_.draw_element({0.5, 1.0});
  for (const NodeId node : cluster_.list_processes()) {
    if (simulation_.is_running(node) && random_.draw_bool(probability)) {
      spdlog::info("stall the voter store of node {} for {} ms", node, duration / 1ms);
      simulation_.pause_thread({node, kVoterStoreActor}, duration);
    }
  }
  simulation_.pause_process(target, random_.draw_duration({40ms, duration}));
  return true;
}

bool FaultInjector::slow_down_disk(NodeId target) {
  DurationRange& latency = simulation_.get_disk(target).get_conditions().sync_latency;
  latency = {DiskConditions{}.sync_latency.minimum, random_.draw_element<Duration>({10ms, 50ms})};
  schedule_action(2 * draw_fault_duration(),
                  [&latency] { latency = DiskConditions{}.sync_latency; });
  return true;
}

bool FaultInjector::delay_syncs(NodeId target) {
  const Duration delay = simulation_.get_config().durability.disk_timeout *
                         random_.draw_element({1, 2, 3, 5, 10}) / 10;
  spdlog::info("delay the syncs of node {} by up to {} ms", target, delay / 1ms);
  DurationRange& latency = simulation_.get_disk(target).get_conditions().sync_latency;
  latency = {delay / random_.draw_between(1, 3), delay};
  schedule_action(4 * draw_fault_duration(),
                  [&latency] { latency = DiskConditions{}.sync_latency; });
  return true;
}

bool FaultInjector::shrink_disk(NodeId target) {
  // The checks of the other runs require that no witness drops a record.
  if (simulation_.get_config().replication.min_witness_log_bytes > kMiB) {
    return false;
  }
  Disk& disk = simulation_.get_disk(target);
  disk.get_conditions().total_bytes =
      disk.count_used_bytes() + random_.draw_element<std::uint64_t>({32 * kKiB, 256 * kKiB, kMiB});
  schedule_action(8 * draw_fault_duration(),
                  [&disk] { disk.get_conditions().total_bytes.reset(); });
  return true;
}

bool FaultInjector::fill_disk(NodeId target) {
  set_disk_flag(target, &DiskConditions::is_full);
  return true;
}

bool FaultInjector::fill_shared_memory(NodeId target) {
  Disk& memory = simulation_.get_disk(target).get_shared_memory();
  memory.get_conditions().total_bytes =
      random_.draw_bool() ? 0 : memory.count_used_bytes() + random_.draw_below(16 * kKiB);
  schedule_action(2 * draw_fault_duration(), [&memory] { memory.get_conditions() = {}; });
  return true;
}

bool FaultInjector::remove_shared_memory_file(NodeId target) {
  Disk& memory = simulation_.get_disk(target).get_shared_memory();
  const DiskImage image = memory.get_image();
  if (image.empty()) {
    return false;
  }
  const std::string name = random_.draw_element(image).first;
  spdlog::info("remove {} from shared memory", name);
  memory.remove_file(name);
  return true;
}

bool FaultInjector::fail_disk(NodeId target) {
  set_disk_flag(target, &DiskConditions::is_failing);
  return true;
}

bool FaultInjector::fail_sync(NodeId target) {
  if (!reserve_disk_damage(target)) {
    return false;
  }
  simulation_.get_disk(target).get_conditions().failing_sync_count = 1;
  return true;
}

bool FaultInjector::erase_disk(NodeId target) {
  if (!reserve_disk_damage(target)) {
    return false;
  }
  replace_disk(target, {});
  return true;
}

bool FaultInjector::roll_back_disk(NodeId target) {
  if (!old_images_.contains(target) || !reserve_disk_damage(target)) {
    return false;
  }
  replace_disk(target, old_images_.at(target));
  return true;
}

bool FaultInjector::roll_back_last_disk(NodeId target) {
  if (damaged_node_ || target == kArbitratorId || !monitor_.is_live(target)) {
    return false;
  }
  const std::vector<NodeId> peers = cluster_.list_peers(target);
  for (const NodeId peer : peers) {
    simulation_.crash_process(peer);
  }
  Disk& disk = simulation_.get_disk(target);
  const DiskImage old_image = disk.get_durable_image();
  cluster_.run_for(draw_fault_duration());
  simulation_.crash_process(target);
  damaged_node_ = target;
  removed_disk_ = {target, monitor_.get_view().number, disk.get_image()};
  replace_disk(target, old_image);
  for (const NodeId peer : peers) {
    schedule_restart(peer);
  }
  return true;
}

void FaultInjector::restore_current_disk() {
  if (!removed_disk_ || cluster_.wait_until_healthy(3s).is_ok()) {
    return;
  }
  const NodeId node = removed_disk_->node;
  const View& view = monitor_.get_view();
  // Until its return is durable, a group may have no other disk that restores the durable epoch.
  if (view.get_group(node).seal ||
      (view.get_generation() == monitor_.get_views().at(removed_disk_->view).get_generation() &&
       (view.live_since[node.value] <= removed_disk_->view || view.get_group(node).is_promoting))) {
    spdlog::info("put the current disk of node {} back", node);
    simulation_.crash_process(node);
    simulation_.get_disk(node).set_image(removed_disk_->image);
    cluster_.start_process(node);
    ++counters_["sim_restored_disks_total"];
  }
}

bool FaultInjector::make_block_unreadable(NodeId target) {
  if (!reserve_disk_damage(target)) {
    return false;
  }
  simulation_.crash_process(target);
  Disk& disk = simulation_.get_disk(target);
  const auto [name, content] = random_.draw_element(disk.get_image());
  const std::size_t offset = random_.draw_below(content.size() + 1);
  spdlog::info("make byte {} of {} unreadable", offset, name);
  disk.make_byte_unreadable(name, offset);
  schedule_restart(target);
  return true;
}

bool FaultInjector::corrupt_file(NodeId target) {
  if (!reserve_disk_damage(target)) {
    return false;
  }
  DiskImage image = simulation_.get_disk(target).get_image();
  const std::string name = random_.draw_element(image).first;
  std::string& content = image.at(name);
  const std::size_t offset = random_.draw_below(content.size() + 1);
  if (offset == content.size() || random_.draw_bool(0.2)) {
    spdlog::info("remove {}", name);
    image.erase(name);
  } else if (random_.draw_bool(0.3)) {
    spdlog::info("truncate {} from {} to {} bytes", name, content.size(), offset);
    content.resize(offset);
  } else {
    // Padding is zero, and changing it is harmless.
    const std::size_t position = std::min(offset, content.find_last_not_of('\0', offset));
    spdlog::info("flip a bit of byte {} of {}, which has {} bytes", position, name, content.size());
    content[position] ^= 1 << random_.draw_below(8);
  }
  replace_disk(target, image);
  return true;
}

bool FaultInjector::corrupt_file_of_running_node(NodeId target) {
  // The reservation queries the cluster, and the process may end meanwhile.
  if (!simulation_.is_running(target) || !reserve_disk_damage(target) ||
      !simulation_.is_running(target)) {
    return false;
  }
  Disk& disk = simulation_.get_disk(target);
  DiskImage witness_files = disk.get_image();
  std::erase_if(witness_files,
                [](const auto& file) { return !file.first.starts_with(kWitnessFilePrefix); });
  const auto [name, content] = random_.draw_element(
      !witness_files.empty() && random_.draw_bool() ? witness_files : disk.get_image());
  const std::size_t offset = content.find_last_not_of('\0', random_.draw_below(content.size() + 1));
  DamagedFile& file = damaged_file_.emplace(
      DamagedFile{target, monitor_.get_view().number, simulation_.get_incarnation(target),
                  simulation_.sum_counters()["damaged_files_total"], name, content});
  if (offset == std::string::npos || random_.draw_bool(0.3)) {
    spdlog::info("remove {}", name);
    disk.remove_file(name);
  } else {
    spdlog::info("flip a bit of byte {} of {}", offset, name);
    disk.overwrite_file(name, offset, std::string(1, static_cast<char>(content[offset] ^ 1)));
    file.flipped_offset = offset;
  }
  return true;
}

void FaultInjector::schedule_last_disk_repair(NodeId node) {
  if (!damaged_file_ || damaged_file_->node != node || !simulation_.is_running(node) ||
      std::exchange(damaged_file_->incarnation, simulation_.get_incarnation(node)) ==
          simulation_.get_incarnation(node)) {
    return;
  }
  const DamagedFile& file = *damaged_file_;
  const auto counts_only_that_disk = [&](const auto& entry) {
    const std::vector<Member> disks = entry.second.get_group(node).list_counted_disks();
    return disks.size() == 1 && disks.front().node == node;
  };
  const auto& views = monitor_.get_views();
  damaged_file_->is_repairable |=
      std::any_of(views.find(file.view), views.end(), counts_only_that_disk) &&
      simulation_.sum_counters()["damaged_files_total"] <= file.detection_count;
  if (file.is_repairable) {
    simulation_.get_scheduler().schedule_after(
        1s, [this, process = Member{node, file.incarnation}] { repair_last_disk(process); });
  }
}

void FaultInjector::repair_last_disk(Member process) {
  const NodeId node = process.node;
  const DamagedFile& file = damaged_file_.value();
  if (!simulation_.is_running(node) || simulation_.get_incarnation(node) != process.incarnation ||
      cluster_.is_retired(node) || exiting_incarnations_.contains(process.incarnation)) {
    return;
  }
  if (const GroupView& group = monitor_.get_view().get_group(node);
      monitor_.is_live(node) && !group.is_promoting && !group.is_offline()) {
    return;
  }
  spdlog::info("repair {} of node {}", file.name, node);
  simulation_.crash_process(node);
  Disk& disk = simulation_.get_disk(node);
  const DiskImage image = disk.get_image();
  const auto current = image.find(file.name);
  if (const std::optional<std::size_t> offset = file.flipped_offset; !offset) {
    disk.add_file(file.name, file.content);
  } else if (current != image.end() && *offset < current->second.size() &&
             (current->second[*offset] ^ 1) == file.content[*offset]) {
    disk.overwrite_file(file.name, *offset, file.content.substr(*offset, 1));
  }
  damaged_file_->detection_count = -1;  // Repairs it only once.
  damaged_file_->is_repairable = false;
  cluster_.start_process(node);
  ++counters_["sim_repaired_files_total"];
}

Status FaultInjector::check_service_with_bad_disk() {
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  const NodeId node = random_.draw_element(cluster_.list_processes());
  if (cluster_.has_short_outcome_retention() || !reserve_disk_damage(node)) {
    return {};
  }
  DiskConditions& conditions = simulation_.get_disk(node).get_conditions();
  (random_.draw_bool() ? conditions.is_failing : conditions.is_full) = true;
  spdlog::info("the disk of node {} stays {}", node, conditions.is_full ? "full" : "failed");
  ++counters_["sim_bad_disk_checks_total"];
  TESSDB_RETURN_IF_ERROR(cluster_.write_all_keys());
  if (random_.draw_bool()) {
    return {};
  }
  spdlog::info("cut the power of all processes");
  for (const NodeId process : cluster_.list_processes()) {
    simulation_.cut_power(process);
  }
  for (const NodeId process : cluster_.list_processes()) {
    cluster_.start_process(process);
  }
  ++counters_["sim_bad_disk_recoveries_total"];
  return cluster_.write_all_keys(/*unavailable_timeout=*/10s);
}

}  // namespace tessdb::sim
