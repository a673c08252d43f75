#pragma once

#include "common/buffer.h"
#include "common/settings/zero_allowed.h"
#include "common/time.h"

namespace tessdb {

// The [durability] table of the configuration file.
struct DurabilitySettings {
  Duration epoch_interval = 40ms;
  Duration disk_timeout = 2s;
  Duration disk_retry_interval = 500ms;
  Duration max_durable_lag = 5s;
  Duration stop_linger = 200ms;
  std::size_t log_segment_bytes = 32 * kMiB;
  std::size_t log_entry_bytes = 64 * kKiB;
  std::size_t worker_compression_bytes = 96 * kKiB;
  std::size_t log_batch_bytes = 4 * kMiB;
  Duration checkpoint_interval = 30s;
  Duration checkpoint_max_duration = 300s;
  std::size_t checkpoint_log_bytes = 1 * kGiB;
  std::size_t checkpoint_piece_bytes = 64 * kKiB;
  std::size_t checkpoint_bytes_per_second = 6 * kMiB;
  std::size_t checkpoint_max_bytes_per_second = 256 * kMiB;
  std::size_t disk_io_bytes = 1 * kMiB;
  std::size_t disk_backlog_bytes = 32 * kMiB;
  std::size_t restore_window_bytes = 4 * kMiB;
  std::size_t max_retained_log_bytes = 8 * kGiB;
  std::size_t max_mirror_bytes = 64 * kMiB;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("epoch_interval", epoch_interval,
          "Length of an epoch, doubled while idle; a commit is durable within about three");
    visit("disk_timeout", disk_timeout,
          "Time for which a disk may stall, or lag behind a peer's, before it is unhealthy");
    visit("disk_retry_interval", disk_retry_interval, "Time between attempts after a disk error");
    visit("max_durable_lag", max_durable_lag,
          "Age of the durable epoch above which new writes are refused");
    visit("stop_linger", stop_linger,
          "Time for which a node stays up after a clean stop, so that its peers learn of the stop");
    visit("log_segment_bytes", log_segment_bytes, "Size at which the redo log starts a new file");
    visit("log_entry_bytes", log_entry_bytes,
          "Records that a partition buffers, at most, before it passes them to the redo log");
    visit(
        "worker_compression_bytes", worker_compression_bytes,
        "Records that a worker compresses without serving requests; the log thread does the rest");
    visit("log_batch_bytes", log_batch_bytes,
          "Redo log data that starts a sync; one sync writes at most this much for each worker");
    visit("checkpoint_interval", checkpoint_interval,
          "Time between the checkpoints of a partition that takes writes");
    visit("checkpoint_max_duration", checkpoint_max_duration,
          "Time for the checkpoints of all partitions above which a large node raises its rate");
    visit("checkpoint_log_bytes", checkpoint_log_bytes,
          "Half of the redo log that a node keeps beyond about the size of its data");
    visit("checkpoint_piece_bytes", checkpoint_piece_bytes,
          "Checkpoint data that a worker reads without serving requests");
    visit("checkpoint_bytes_per_second", checkpoint_bytes_per_second,
          "Normal checkpoint write rate of a node");
    visit("checkpoint_max_bytes_per_second", checkpoint_max_bytes_per_second,
          "Checkpoint write rate while the redo log grows faster than the checkpoint advances");
    visit("disk_io_bytes", disk_io_bytes, "Size of a checkpoint write and of a restore read");
    visit("disk_backlog_bytes", disk_backlog_bytes,
          "Unwritten data of a partition above which its copy or checkpoint pauses");
    visit("restore_window_bytes", restore_window_bytes,
          "Data of a partition that is read ahead of the worker during a restore");
    visit("max_retained_log_bytes", max_retained_log_bytes,
          "Redo log of a node up to which it keeps what a standby or a subscription needs");
    visit(
        "max_mirror_bytes", max_mirror_bytes,
        "Log of a worker that is not durable, and that /dev/shm keeps through a crash; 0 for none",
        ZeroAllowed::kYes);
  }
};

}  // namespace tessdb
