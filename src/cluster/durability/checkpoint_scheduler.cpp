#include "cluster/durability/checkpoint_scheduler.h"

namespace tessdb {
namespace {

constexpr double kProgressStep = 0.002;
// A sync that closes more epochs shows that the disk is overloaded.
constexpr std::uint64_t kMaxEpochsPerSync = 2;
constexpr Duration kLogDelayDuration = 1s;

bool lacks_any_base(const DataDirectory& directory) {
  return std::ranges::any_of(directory.get_partitions(),
                             [](const auto& entry) { return entry.second.lacks_base(); });
}

}  // namespace

void CheckpointScheduler::record_entry(PartitionId partition, const EntryAttributes& attributes) {
  PartitionSchedule& state = states_[partition];
  state.has_writes |= attributes.has_state_records;
  state.data_bytes = attributes.data_bytes;
}

void CheckpointScheduler::record_progress(const CheckpointProgress& progress, TimePoint now) {
  if (running_ && running_->partition == progress.partition) {
    running_->processed_bytes += progress.byte_count;
    running_->progress_time = now;
  }
}

void CheckpointScheduler::record_end(PartitionId partition, bool is_written, TimePoint now) {
  Origin origin{clock_.get_counted_bytes(), now};
  if (running_ && running_->partition == partition) {
    origin = running_->origin;
    running_.reset();
  }
  PartitionSchedule& state = states_[partition];
  if (is_written) {
    state.superseded_origin = std::exchange(state.origin, origin);
    state.first_attempt_log_bytes.reset();
    state.failure_count = 0;
  } else {
    ++state.failure_count;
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
  clock_.advance(directory.get_appended_bytes(), now);
  const CheckpointRound round = make_round(directory, now);
  if (!running_) {
    start_due_checkpoint(directory, round, now);
  }
  if (running_) {
    require_progress(*running_, directory, now < log_delay_end_time_);
  }
  update_log_allowance(round, can_limit_writes(directory, now));
}

CheckpointRound CheckpointScheduler::make_round(const DataDirectory& directory, TimePoint now) {
  std::erase_if(states_, [&](const auto& entry) { return !directory.is_stored(entry.first); });
  std::vector<CheckpointRound::Item> items;
  for (const auto& [partition, images] : directory.get_partitions()) {
    if (!is_scheduled(directory, partition)) {
      continue;
    }
    PartitionSchedule& state = states_[partition];
    if (!state.origin || images.is_empty()) {
      state.origin = {images.is_empty() ? clock_.get_counted_bytes() : 0, now};
    }
    Origin& origin = *state.origin;
    origin.base_bytes = images.get_data_bytes();
    state.data_bytes = std::max(state.data_bytes, origin.base_bytes);
    if (images.count_current_checkpoints() <= 1 && pending_removal_count_ == 0) {
      state.superseded_origin.reset();
    }
    const auto make_item = [&](const Origin& base, double remaining_fraction) {
      return CheckpointRound::Item{count_log_bytes(base), base.base_bytes, state.data_bytes,
                                   remaining_fraction};
    };
    std::optional<Origin> next_base;
    if (running_ && running_->partition == partition) {
      // Each byte is written and then read back.
      const double done_fraction = static_cast<double>(running_->processed_bytes) /
                                   static_cast<double>(2 * state.data_bytes + 1);
      items.push_back(make_item(origin, std::max(1 - done_fraction, 0.0)));
      next_base = running_->origin;
    } else if (state.superseded_origin) {
      items.push_back(make_item(*state.superseded_origin, 0));
      next_base = origin;
    } else {
      items.push_back(make_item(origin, 1));
    }
    if (next_base) {
      items.emplace_back(make_item(*next_base, 1)).is_in_next_round = true;
    }
  }
  return {std::move(items), context_.config.durability.checkpoint_log_bytes};
}

// A superseded checkpoint stays on disk until its successor's epoch is durable. The disk has space
// for a second copy of the largest partition, and for the round's overlap.
bool CheckpointScheduler::has_space_for_checkpoint(PartitionId candidate,
                                                   const CheckpointRound& round) const {
  std::uint64_t superseded_bytes = 0;
  std::uint64_t max_bytes = 0;
  for (const auto& [partition, state] : states_) {
    superseded_bytes += state.superseded_origin ? state.superseded_origin->base_bytes : 0;
    max_bytes = std::max(max_bytes, state.data_bytes);
  }
  const PartitionSchedule& state = states_.at(candidate);
  return superseded_bytes == 0 ||
         (!state.superseded_origin &&
          superseded_bytes + state.origin.value().base_bytes <=
              max_bytes + max_bytes / 256 + static_cast<std::uint64_t>(round.get_overlap_bytes()));
}

void CheckpointScheduler::start_due_checkpoint(const DataDirectory& directory,
                                               const CheckpointRound& round, TimePoint now) {
  const DurabilitySettings& settings = context_.config.durability;
  const bool is_round_due = round.is_due();
  std::optional<PartitionId> chosen;
  std::pair<bool, std::uint64_t> max_priority;
  for (const auto& [partition, images] : directory.get_partitions()) {
    if (!is_scheduled(directory, partition)) {
      continue;
    }
    const PartitionSchedule& state = states_.at(partition);
    const Origin& origin = state.origin.value();
    const std::uint64_t log_bytes = count_log_bytes(origin);
    // The epoch records of an idle node also fill the log.
    const bool is_outdated =
        state.has_writes ||
        log_bytes > static_cast<std::uint64_t>(round.get_data_bytes()) + settings.log_segment_bytes;
    const bool is_due =
        is_round_due || (is_outdated && now - origin.time >= settings.checkpoint_interval);
    const std::pair priority(images.lacks_base(), log_bytes);
    if ((images.lacks_base() || is_due) && now >= state.retry_time && log_bytes > 0 &&
        priority > max_priority) {
      chosen = partition;
      max_priority = priority;
    }
  }
  if (!chosen || !(max_priority.first || has_space_for_checkpoint(*chosen, round))) {
    return;
  }
  PartitionSchedule& state = states_.at(*chosen);
  state.has_writes = false;
  state.first_attempt_log_bytes =
      state.first_attempt_log_bytes.value_or(clock_.get_appended_bytes());
  // The bound on disk use needs no refusal up to a log rate of a quarter of the highest checkpoint
  // rate. At that log rate, a dominant partition must be scanned within a quarter of the limit.
  running_ = RunningCheckpoint{
      .partition = *chosen,
      .origin = {clock_.get_counted_bytes(), now, state.data_bytes},
      .scan_log_bytes = round.compute_scan_log_bytes(state.data_bytes),
      .rate_factor = std::max(1.0, static_cast<double>(state.data_bytes) / round.get_log_limit()),
      .progress_time = now};
  workers_.send(
      StartCheckpoint{*chosen, static_cast<std::uint32_t>(directory.get_partitions().size())});
}

void CheckpointScheduler::require_progress(RunningCheckpoint& running,
                                           const DataDirectory& directory, bool is_log_delayed) {
  // Without a base the disk restores nothing, and writes that wait add no log. Both need the
  // highest rate.
  const auto images = directory.get_partitions().find(running.partition);
  const bool lacks_base = images != directory.get_partitions().end() && images->second.lacks_base();
  const double fraction =
      lacks_base || log_allowance_
          ? 1
          : std::min(static_cast<double>(count_log_bytes(running.origin)) / running.scan_log_bytes,
                     1.0);
  // Witnesses stop acknowledging before they have this much unsynced log.
  const ReplicationSettings& replication = context_.config.replication;
  const std::uint64_t appended_bytes = clock_.get_appended_bytes();
  const bool is_urgent =
      appended_bytes - states_[running.partition].first_attempt_log_bytes.value_or(appended_bytes) >
          context_.get_worker_count() *
              std::max(replication.catch_up_log_bytes, replication.uncommitted_log_bytes) ||
      lacks_any_base(directory);
  if (is_urgent != running.is_urgent || is_log_delayed != running.is_log_delayed ||
      (running.required_fraction < 1 &&
       fraction >= std::min(running.required_fraction + kProgressStep, 1.0))) {
    running.is_log_delayed = is_log_delayed;
    running.is_urgent = is_urgent;
    running.required_fraction = std::max(running.required_fraction, fraction);
    workers_.send(RequireProgress{running.partition, running.required_fraction, is_log_delayed,
                                  is_urgent, lacks_base ? 1 : running.rate_factor});
  }
}

// Writes wait for slow checkpoints, but not for failing or stalled ones, and not for a copy.
bool CheckpointScheduler::can_limit_writes(const DataDirectory& directory, TimePoint now) const {
  constexpr int kMaxFailureCount = 2;
  constexpr int kStallTimeoutCount = 5;
  return can_limit_writes_ && !lacks_any_base(directory) &&
         std::ranges::all_of(
             states_,
             [](const auto& entry) { return entry.second.failure_count <= kMaxFailureCount; }) &&
         (!running_ || now - running_->progress_time <
                           kStallTimeoutCount * context_.config.durability.disk_timeout);
}

void CheckpointScheduler::update_log_allowance(const CheckpointRound& round, bool can_limit) {
  // An allowance takes effect after about three epochs.
  constexpr double kAllowanceEpochCount = 4;
  // The bound on disk use includes four epochs for each partition, which take a block each.
  const auto epoch_bytes = static_cast<double>(4 * (states_.size() + 1) * kDiskBlockSize);
  const double available_bytes = round.compute_available_bytes() + epoch_bytes;
  const double freed_bytes = data_bytes_ - round.get_data_bytes();
  data_bytes_ = round.get_data_bytes();
  // A log that grew without a limit, or whose data has shrunk, must not stop writes for a round.
  const double missing_bytes = std::max(round.get_log_limit() / 8 - available_bytes, 0.0);
  tolerated_bytes_ =
      can_limit ? std::clamp(tolerated_bytes_ + freed_bytes, 0.0, missing_bytes) : missing_bytes;
  const double remaining_bytes = std::max(available_bytes + tolerated_bytes_, 0.0);
  log_allowance_.reset();
  if (remaining_bytes < round.get_log_limit() / 16) {
    log_allowance_ = static_cast<std::uint64_t>(remaining_bytes / kAllowanceEpochCount);
  }
  limit_gauge_.set(log_allowance_ ? 1 : 0);
}

}  // namespace tessdb
