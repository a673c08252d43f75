#pragma once

#include "engine/partition/partition_state.h"
#include "engine/transaction/participant/lease_table.h"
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
    scratch.record.clear();
    encode(scratch.record, record);
    appended_bytes += scratch.record.size();
    return log.append_record(Record::kType, scratch.record.get_view());
  }

  // Does nothing if the partition has reached `epoch`.
  void advance_epoch(Epoch epoch) {
    if (epoch > state.get_epoch()) [[unlikely]] {
      const Timestamp time = environment.get_cluster_time().value_or(Timestamp());
      append_record(EpochAdvanceRecord{epoch, time.time_since_epoch() / 1us});
    }
  }

  // For a return from being offline. The partition's last writes are much older, so the present
  // time must not count as the end of their epoch.
  void advance_epoch_without_time(Epoch epoch) {
    if (epoch > state.get_epoch()) {
      append_record(EpochAdvanceRecord{epoch});
    }
  }

  // Returns true if its reply and its records would leave capacity for small requests.
  [[nodiscard]] bool can_start_large_request(bool is_write) const {
    return replies.get_queued_bytes() <= environment.settings.pending_reply_bytes / 2 &&
           !(is_write && (log.has_backlog() ||
                          !environment.write_admission.admit_large_write(environment.now)));
  }

  // Small writes are not refused for the large records in the log, so those need their own check.
  [[nodiscard]] bool can_log_write(std::size_t byte_count) const {
    return byte_count <= kMaxSmallMessageSize || !environment.write_admission.is_log_full();
  }

  [[nodiscard]] LeaseTable::Requester make_lease_requester(const LeaseClaim& claim,
                                                           const TransactionAge& age,
                                                           bool blocks_others) const {
    const Duration total_age =
        environment.now.time_since_epoch() +
        (environment.age_clock_offset_microseconds - age.start_microseconds) * 1us;
    return {claim, age, blocks_others, total_age - claim.get_lease_age()};
  }

  WorkerEnvironment& environment;
  const PartitionId id;
  PartitionState& state;
  PrimaryLog& log;
  ReplyQueue replies;
  LockWaiters waiters;
  LeaseTable leases{state.get_store(), waiters};
  ScratchSpace& scratch = environment.scratch;
  std::uint64_t appended_bytes = 0;  // Of the payloads that append_record has logged.
};

}  // namespace tessdb
