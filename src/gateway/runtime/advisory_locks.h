#pragma once

#include <set>

#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

// The locks of pg_advisory_xact_lock that one transaction holds among all gateways. Each is a row
// of kStagingLeaseTable with a random number for its holder. Another transaction takes it only if
// the holder's gateway has stopped renewing it. Errors throw SqlError.
class AdvisoryLocks {
 public:
  AdvisoryLocks(ClusterContext& cluster, SessionTask& task);
  AdvisoryLocks(const AdvisoryLocks&) = delete;
  // Releases the locks in the background.
  ~AdvisoryLocks();

  // Waits until the timeout of the statement or else of the gateway, which also ends a deadlock.
  // Returns false if the transaction has the lock already.
  bool acquire_lock(std::uint64_t key);
  // Waits likewise until the lock is free, but does not keep it, so no limit applies.
  void wait_until_free(std::uint64_t key);
  [[nodiscard]] bool is_at_lock_limit() const;
  void release_lock(std::uint64_t key);
  // Returns false if another transaction has taken one of the locks.
  bool are_locks_held();

 private:
  void wait_for_lock(std::uint64_t key);
  bool try_acquire_lock(std::uint64_t key, bool may_take_over);
  void renew_locks();
  void erase_lock_row(std::uint64_t key);
  void execute_in_background(const Program& program, const std::vector<Value>& parameters);
  // Returns the key of its row, and the holder.
  [[nodiscard]] std::vector<Value> list_lock_parameters(std::uint64_t key) const;
  TransactionResult execute_program(const Program& program, const std::vector<Value>& parameters);

  ClusterContext& cluster_;
  SessionTask& task_;
  std::int64_t holder_;
  std::set<std::uint64_t> keys_;
  // It orders the sessions of this gateway, so that few of them poll the cluster.
  RowLockSet queue_locks_{cluster_.row_locks, RowLockTable::Mode::kExclusive, task_};
  StagingLeases::Renewal renewal_{cluster_.staging_leases, [this] { renew_locks(); }};
};

}  // namespace tessdb::gateway
