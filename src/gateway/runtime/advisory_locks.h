#pragma once

#include <set>

#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

// The locks of pg_advisory_xact_lock that one transaction holds among all gateways. Each is a row
// of kStagingLeaseTable with a random number for its holder. Like any lock of the gateway, it can
// be taken from a holder for which another has waited for RowLockTable::kLockLease. Errors throw
// SqlError.
class AdvisoryLocks {
 public:
  AdvisoryLocks(ClusterContext& cluster, SessionTask& task);
  AdvisoryLocks(const AdvisoryLocks&) = delete;
  // Releases the locks in the background.
  ~AdvisoryLocks();

  [[nodiscard]] bool has_lock(std::uint64_t key) const { return keys_.contains(key); }
  // The transaction has waited for the lock since `start_time`.
  void acquire_lock(std::uint64_t key, TimePoint start_time);
  // Returns false if another transaction has taken one of the locks.
  bool are_locks_held();

 private:
  bool try_acquire_lock(std::uint64_t key, bool may_take_over);
  void release_lock(std::uint64_t key);
  // Returns the key of its row, and the holder.
  [[nodiscard]] std::vector<Value> list_lock_parameters(std::uint64_t key) const;
  TransactionResult execute_program(const Program& program, const std::vector<Value>& parameters);

  ClusterContext& cluster_;
  SessionTask& task_;
  std::int64_t holder_;
  std::set<std::uint64_t> keys_;
};

}  // namespace tessdb::gateway
