#pragma once

#include "engine/transaction/coordinator/decision_service.h"

namespace tessdb {

// Returns the epoch `count` surviving epochs before `epoch`, or the zero epoch if there is none.
Epoch subtract_epochs(Epoch epoch, std::uint64_t count, const View& view);

// Logs a primary's epoch advances and closes, and the expiry of what is retained for a time.
// Retention is counted in epochs, so it survives failovers and excludes the cluster's downtime.
class EpochLogger {
 public:
  // Advances the partition into the view's generation, and to the resume epoch of its group.
  explicit EpochLogger(PrimaryPartition& primary);

  void advance_to_announced_epoch();
  // Closes the highest epoch that the partition has passed and that no unresolved prepare voted.
  void close_epochs(DecisionService& decisions);

 private:
  // Makes the admission stricter while the durable epoch is late.
  void report_durable_lag() const;
  void append_close_record(Epoch closed_epoch, std::size_t decision_bytes);
  // Adds the last outage of the group to those of the partition, and drops the expired ones.
  void update_outages();
  // Logs a change of the leader's epoch_interval. Returns the history, which is not empty.
  std::vector<EpochInterval> update_epoch_intervals();
  void expire_outcomes();

  PrimaryPartition& primary_;
  Barrier advance_barrier_ = 0;  // Of the last advance to an announced epoch.
  Epoch first_epoch_;            // This primary logs nothing in an earlier epoch, and closes none.
  Epoch last_expiry_check_;
  Epoch next_expiry_check_;
  // Of the last close record that has repeated the undelivered decisions.
  std::optional<Term> repetition_term_;
  std::uint64_t repetition_offset_ = 0;  // PrimaryPartition::appended_bytes after it.
};

}  // namespace tessdb
