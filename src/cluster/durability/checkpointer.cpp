#include "cluster/durability/checkpointer.h"

#include "cluster/durability/damage_report.h"

namespace tessdb {

Checkpointer::Checkpointer(DiskChannel& channel, ReplicatedState& state)
    : channel_(channel),
      state_(state),
      active_count_(channel.get_context().metrics.get_gauge("checkpoints_active",
                                                            "Checkpoints that are being written")),
      completed_count_(channel.get_context().metrics.get_counter(
          "checkpoints_total", "Completed checkpoints of a partition, copies included")) {}

void Checkpointer::start_scan(const CheckpointHeader& header, TimePoint now) {
  create_file(header, Phase::kScanning);
  cursor_ = state_.start_snapshot();
  initial_bytes_ = state_.estimate_snapshot_bytes();
  scanned_bytes_ = 0;
  required_bytes_ = 0;
  is_log_delayed_ = false;
  next_piece_time_ = now;
}

void Checkpointer::start_copy(const CheckpointHeader& header) {
  create_file(header, Phase::kCopying);
}

void Checkpointer::create_file(const CheckpointHeader& header, Phase phase) {
  TESSDB_CHECK(!is_active());
  header_ = header;
  phase_ = phase;
  is_urgent_ = phase == Phase::kCopying;
  active_count_.add();
  channel_.send_to_checkpoint_actor(CreateCheckpoint{header.partition, header.id});
}

void Checkpointer::end_pieces(Lsn applied_lsn) {
  cursor_.reset();
  header_.end_lsn = applied_lsn;
  header_.epoch = std::max(header_.epoch, state_.get_epoch());
  phase_ = Phase::kAwaitingCommit;
}

void Checkpointer::cancel() {
  channel_.send_to_checkpoint_actor(CancelDiskWork{channel_.get_partition()});
  if (is_active()) {
    MetricRegistry& metrics = channel_.get_context().metrics;
    metrics.get_counter("checkpoints_cancelled_total", "Checkpoints abandoned at a role change")
        .add();
    report_end(std::nullopt);
  }
}

void Checkpointer::handle_revocation() {
  if (phase_ == Phase::kScanning || phase_ == Phase::kAwaitingCommit) {
    cancel();
  }
}

void Checkpointer::handle_message(const Message& message) {
  dispatch_message<StartCheckpoint>(
      message, [&](const StartCheckpoint& request) { partition_count_ = request.partition_count; });
  dispatch_message<CheckpointWritten>(message,
                                      [&](const auto& written) { handle_written(written); });
  dispatch_message<RequireProgress>(message,
                                    [&](const auto& progress) { handle_requirement(progress); });
}

// The log grows in batches. A burst after each one would delay the worker's requests, so the scan
// spreads what it lacks over two epochs.
void Checkpointer::handle_requirement(const RequireProgress& progress) {
  const DurabilitySettings& settings = channel_.get_settings();
  is_urgent_ |= progress.is_urgent;
  is_log_delayed_ = progress.is_log_delayed;
  const double max_rate =
      progress.rate_factor * static_cast<double>(settings.checkpoint_max_bytes_per_second);
  const double required_bytes =
      progress.fraction * static_cast<double>(state_.estimate_snapshot_bytes());
  const double rate = std::clamp<double>(
      (required_bytes - static_cast<double>(scanned_bytes_)) / (2 * settings.epoch_interval / 1.0s),
      0.0, max_rate);
  const bool is_overdue = progress.fraction >= 1;
  required_bytes_ = is_overdue ? std::numeric_limits<std::uint64_t>::max()
                               : static_cast<std::uint64_t>(required_bytes);
  catch_up_bytes_per_second_ = static_cast<std::uint64_t>(is_overdue ? max_rate : rate);
}

TimePoint Checkpointer::poll(Lsn applied_lsn, Lsn commit_lsn, TimePoint now) {
  const auto can_scan = [&] { return phase_ == Phase::kScanning && !channel_.is_backlogged(); };
  if (can_scan() && now >= next_piece_time_) {
    scan_piece(applied_lsn, now);
  }
  if (phase_ == Phase::kAwaitingCommit && commit_lsn >= header_.end_lsn &&
      (is_urgent_ || header_.start.lsn <= start_limit_)) {
    phase_ = Phase::kAwaitingDisk;
    channel_.send_to_checkpoint_actor(FinishCheckpoint{header_});
  }
  return can_scan() ? next_piece_time_ : kNever;
}

void Checkpointer::scan_piece(Lsn applied_lsn, TimePoint now) {
  const DurabilitySettings& settings = channel_.get_settings();
  piece_.clear();
  if (!cursor_->read_piece(piece_, settings.checkpoint_piece_bytes)) {
    end_pieces(applied_lsn);
    return;
  }
  // A complete checkpoint makes the older files obsolete, so it must be one that a restore accepts.
  if (const Status status = state_.verify_piece(piece_.get_view()); !status.is_ok()) {
    report_checkpoint_error(channel_.get_context(), header_.partition, status);
    channel_.send_to_checkpoint_actor(CancelDiskWork{header_.partition});
    report_end(std::nullopt);
    return;
  }
  channel_.send_piece(piece_.get_view(), Urgency::kDeferred);
  scanned_bytes_ += piece_.size();
  Duration delay(std::nano::den * piece_.size() / get_bytes_per_second());
  if (is_log_delayed_ && scanned_bytes_ >= required_bytes_) {
    constexpr int kSlowdownFactor = 8;
    delay *= kSlowdownFactor;
  }
  // A late poll shortens the next delay, but no credit accumulates for a burst.
  next_piece_time_ = std::max(next_piece_time_ + delay, now);
}

std::uint64_t Checkpointer::get_bytes_per_second() const {
  const DurabilitySettings& settings = channel_.get_settings();
  // A scan that far exceeds the initial size follows inserts, and ends only by overtaking them.
  const bool follows_inserts =
      scanned_bytes_ > initial_bytes_ + initial_bytes_ / 8 + settings.disk_io_bytes;
  const std::uint64_t node_bytes = state_.estimate_snapshot_bytes() * partition_count_;
  const auto duration_rate = static_cast<std::uint64_t>(static_cast<double>(node_bytes) /
                                                        (settings.checkpoint_max_duration / 1.0s));
  const std::uint64_t rate =
      follows_inserts ? settings.checkpoint_max_bytes_per_second
                      : std::min(std::max(settings.checkpoint_bytes_per_second, duration_rate),
                                 settings.checkpoint_max_bytes_per_second);
  return std::max(rate, scanned_bytes_ < required_bytes_ ? catch_up_bytes_per_second_ : 0);
}

void Checkpointer::handle_written(const CheckpointWritten& written) {
  if (is_active() && written.checkpoint.id == header_.id) {
    report_end(written.status.is_ok() ? std::optional(written.checkpoint) : std::nullopt);
  } else if (written.status.is_ok()) {
    // The cancellation reached the checkpoint actor too late.
    channel_.send_to_checkpoint_actor(
        RemoveFiles{{format_checkpoint_name(written.partition, written.checkpoint.id)}});
  }
}

void Checkpointer::report_end(const std::optional<CheckpointHeader>& checkpoint) {
  cursor_.reset();
  phase_ = Phase::kIdle;
  active_count_.add(-1);
  completed_count_.add(checkpoint ? 1 : 0);
  channel_.send_to_log_actor(CheckpointEnded{header_.partition, checkpoint});
}

}  // namespace tessdb
