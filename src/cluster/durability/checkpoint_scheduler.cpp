#include "cluster/durability/checkpoint_scheduler.h"

namespace tessdb {
namespace {

constexpr double kProgressStep = 0.002;
// A sync that closes more epochs shows that the disk is overloaded.
constexpr std::uint64_t kMaxEpochsPerSync = 2;
constexpr Duration kLogDelayDuration = 1s;

std::uint64_t sum_data_bytes(const DataDirectory& directory) {
  std::uint64_t data_bytes = 0;
  for (const auto& [partition, images] : directory.get_partitions()) {
    data_bytes += images.get_data_bytes();
  }
  return data_bytes;
}

// Returns what two checkpoints of the largest partition leave of twice the node's data.
std::uint64_t compute_spare_bytes(const DataDirectory& directory) {
  std::uint64_t max_bytes = 0;
  for (const auto& [partition, images] : directory.get_partitions()) {
    max_bytes = std::max(max_bytes, images.get_data_bytes());
  }
  return sum_data_bytes(directory) - max_bytes;
}

// A superseded checkpoint stays on disk until its successor's epoch is durable. The disk has space
// for a second copy of the largest partition, so only far smaller ones need not wait for that.
bool has_space_for_checkpoint(const DataDirectory& directory, const PartitionImages& candidate) {
  std::uint64_t superseded_bytes = 0;
  for (const auto& [partition, images] : directory.get_partitions()) {
    superseded_bytes += images.count_current_checkpoints() > 1 ? images.get_data_bytes() : 0;
  }
  const std::uint64_t max_bytes = sum_data_bytes(directory) - compute_spare_bytes(directory);
  return superseded_bytes == 0 ||
         (candidate.count_current_checkpoints() <= 1 &&
          superseded_bytes + candidate.get_data_bytes() <= max_bytes + max_bytes / 256);
}

}  // namespace

void CheckpointScheduler::record_end(PartitionId partition, bool is_written,
                                     const DataDirectory& directory, TimePoint now) {
  Origin origin{directory.get_appended_bytes(), now};
  if (running_ && running_->partition == partition) {
    origin = running_->origin;
    running_.reset();
  }
  PartitionSchedule& state = states_[partition];
  if (is_written) {
    state.origin = origin;
    state.due_log_bytes.reset();
  } else {
    state.due_log_bytes = state.due_log_bytes.value_or(origin.log_bytes);
    state.has_writes = true;
    state.retry_time = now + context_.config.durability.disk_retry_interval;
  }
}

void CheckpointScheduler::poll(const DataDirectory& directory, TimePoint now) {
  const Epoch previous_epoch = std::exchange(synced_epoch_, directory.get_closed_epoch());
  if (synced_epoch_.generation == previous_epoch.generation &&
      synced_epoch_.number > previous_epoch.number + kMaxEpochsPerSync) {
    log_delay_end_time_ = now + kLogDelayDuration;
  }
  if (running_) {
    require_progress(*running_, directory, now < log_delay_end_time_);
  } else {
    start_due_checkpoint(directory, now);
  }
}

void CheckpointScheduler::start_due_checkpoint(const DataDirectory& directory, TimePoint now) {
  const DurabilitySettings& settings = context_.config.durability;
  const std::uint64_t data_bytes = sum_data_bytes(directory);
  const std::uint64_t spare_bytes = compute_spare_bytes(directory);
  std::optional<PartitionId> chosen;
  std::pair<bool, std::uint64_t> max_priority;
  for (const auto& [partition, images] : directory.get_partitions()) {
    if (!directory.is_stored(partition) || !workers_.has_worker(partition)) {
      continue;
    }
    PartitionSchedule& state = states_[partition];
    const Origin origin = state.origin.value_or(Origin{0, now});
    state.origin = origin;
    const std::uint64_t log_bytes = directory.get_appended_bytes() - origin.log_bytes;
    // The epoch records of an idle node also fill the log.
    const bool is_outdated =
        state.has_writes || log_bytes > data_bytes + settings.log_segment_bytes;
    const bool is_due = log_bytes > settings.checkpoint_log_bytes + spare_bytes / 8 ||
                        (is_outdated && now - origin.time >= settings.checkpoint_interval);
    const std::pair priority(images.lacks_base(), log_bytes);
    if ((images.lacks_base() || is_due) && now >= state.retry_time && log_bytes > 0 &&
        priority > max_priority) {
      chosen = partition;
      max_priority = priority;
    }
  }
  if (chosen && (max_priority.first ||
                 has_space_for_checkpoint(directory, directory.get_partitions().at(*chosen)))) {
    states_[*chosen].has_writes = false;
    running_ = RunningCheckpoint{*chosen, {directory.get_appended_bytes(), now}};
    workers_.send(
        StartCheckpoint{*chosen, static_cast<std::uint32_t>(directory.get_partitions().size())});
  }
}

void CheckpointScheduler::require_progress(RunningCheckpoint& running,
                                           const DataDirectory& directory, bool is_log_delayed) {
  const std::uint64_t round_log_bytes =
      context_.config.durability.checkpoint_log_bytes + compute_spare_bytes(directory) / 4;
  // A repeated checkpoint makes up for the log of the cancelled attempts.
  const std::uint64_t log_bytes =
      directory.get_appended_bytes() -
      states_[running.partition].due_log_bytes.value_or(running.origin.log_bytes);
  // Without a base the disk restores nothing, so that checkpoint runs at the highest rate.
  const auto images = directory.get_partitions().find(running.partition);
  const bool lacks_base = images != directory.get_partitions().end() && images->second.lacks_base();
  const double fraction =
      lacks_base ? 1
                 : static_cast<double>(log_bytes * directory.get_partitions().size()) /
                       static_cast<double>(std::max<std::uint64_t>(round_log_bytes, 1));
  // Witnesses stop acknowledging before they have this much unsynced log.
  const ReplicationSettings& replication = context_.config.replication;
  const bool is_urgent =
      log_bytes > context_.get_worker_count() *
                      std::max(replication.catch_up_log_bytes, replication.uncommitted_log_bytes) ||
      std::ranges::any_of(directory.get_partitions(),
                          [](const auto& entry) { return entry.second.lacks_base(); });
  if (is_urgent != running.is_urgent || fraction >= running.required_fraction + kProgressStep ||
      is_log_delayed != running.is_log_delayed) {
    running.is_log_delayed = is_log_delayed;
    running.is_urgent = is_urgent;
    running.required_fraction = fraction;
    RequireProgress progress{running.partition, fraction, is_log_delayed, is_urgent};
    if (images != directory.get_partitions().end()) {
      // The bound on disk use holds up to a log rate of a quarter of the highest checkpoint rate.
      // A dominant partition needs more than that rate to be written within half of a round, which
      // leaves the other half to its read-back and to the other partitions.
      const double scan_log_bytes = static_cast<double>(round_log_bytes + 1) / 2;
      progress.overdue_fraction = static_cast<double>(log_bytes) / scan_log_bytes;
      progress.rate_factor =
          std::max(1.0, static_cast<double>(images->second.get_data_bytes()) / 4 / scan_log_bytes);
    }
    workers_.send(progress);
  }
}

}  // namespace tessdb
