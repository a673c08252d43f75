#pragma once

#include "engine/partition/partition_state.h"
#include "engine/transaction/participant/lock_waiters.h"
#include "engine/transaction/reply_queue.h"
#include "engine/transaction/worker_memory.h"

namespace tessdb {

// What the components of one partition's primary share. It exists while the worker is the primary.
struct PrimaryPartition {
  PrimaryPartition(WorkerEnvironment& worker_environment, PartitionId partition_id,
                   PartitionState& partition_state, PrimaryLog& primary_log)
      : environment(worker_environment),
        id(partition_id),
        state(partition_state),
        log(primary_log),
        replies(environment, log),
        waiters(state.get_prepare_table(), environment.settings.max_lock_waiters) {
    state.set_prepare_table_enabled(true);
  }
  PrimaryPartition(const PrimaryPartition&) = delete;
  PrimaryPartition& operator=(const PrimaryPartition&) = delete;
  ~PrimaryPartition() { state.set_prepare_table_enabled(false); }

  // Appends `record` to the log, which applies it to `state`.
  template <typename Record>
  LogPosition append_record(const Record& record) {
    record_buffer.clear();
    encode(record_buffer, record);
    return log.append_record(Record::kType, record_buffer.get_view());
  }

  // Does nothing if the partition has reached `epoch`.
  void advance_epoch(Epoch epoch) {
    if (epoch > state.get_epoch()) [[unlikely]] {
      append_record(EpochAdvanceRecord{epoch});
    }
  }

  // Returns true if its reply and its records would leave capacity for small requests.
  [[nodiscard]] bool can_start_large_request(bool is_write) const {
    return replies.get_queued_bytes() <= environment.settings.pending_reply_bytes / 2 &&
           !(is_write && (log.has_backlog() ||
                          !environment.write_turn.admit_large_write(
                              environment.epochs, environment.has_log_backlog(), environment.now)));
  }

  // Small writes are not refused for the large records in the log, so those need their own check.
  [[nodiscard]] bool can_log_write(std::size_t byte_count) const {
    return byte_count <= kMaxSmallMessageSize || !environment.is_log_full();
  }

  WorkerEnvironment& environment;
  const PartitionId id;
  PartitionState& state;
  PrimaryLog& log;
  ReplyQueue replies;
  LockWaiters waiters;
  Buffer& record_buffer = environment.record_buffer;
};

}  // namespace tessdb
