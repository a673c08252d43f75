#pragma once

#include <set>

#include "client/interactive/conflict_keys.h"
#include "common/time.h"
#include "protocol/client_messages.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Decides which reads of a session's interactive transactions take leases in the cluster, and
// releases them. After a conflict, the next attempts lease what they read together with its table.
// They keep the age of the first one, so each transaction becomes the oldest and then commits.
//
// Only the thread that runs the client's callbacks may use it.
class TransactionLeases {
 public:
  explicit TransactionLeases(AsyncClient& client) : client_(client) {}
  TransactionLeases(const TransactionLeases&) = delete;

  // Returns true if a dry run that involves `table` needs shared leases.
  [[nodiscard]] bool is_contended(const Table& table, TimePoint now) const;
  [[nodiscard]] bool has_leases() const { return owner_ != 0; }
  [[nodiscard]] bool has_shared_leases() const { return has_shared_leases_; }

  // Call it before each dry run. It has an effect only for the first one of an attempt.
  void begin_attempt(TimePoint now);
  // Like AsyncClient::execute_async. It adds the lease claim to `extension`. The caller passes the
  // result to record_result.
  void execute_async(const PreparedTransaction& transaction, Parameters parameters,
                     const TransactionOptions& options, LeaseMode mode, TimePoint now,
                     RequestExtension extension, TransactionCallback callback);
  void record_result(const TransactionResult& result, TimePoint now);
  // `is_written` says that the attempt has written to `table`.
  void record_conflict(const Table& table, bool is_written, TimePoint now);
  // For a retry that the application does not see. It releases the leases unless one is exclusive.
  void restart_attempt();
  // Releases the leases. After a recorded conflict, the next transaction counts as a retry.
  void end_transaction(bool has_committed, TimePoint now);

 private:
  void update_duration(TimePoint now);
  void release_leases();

  AsyncClient& client_;

  // Of the current attempt.
  std::optional<TimePoint> attempt_start_time_;
  std::uint64_t owner_ = 0;              // As in LeaseClaim; 0 until the first lease.
  std::optional<TimePoint> grant_time_;  // Of the first lease.
  std::set<PartitionId> partitions_;
  // Of the leasing requests whose partitions are unknown. The last one may still get a result.
  std::size_t unlocated_request_count_ = 0;
  LeaseMode last_mode_ = LeaseMode::kNone;  // Until that request has a result.
  bool has_shared_leases_ = false;
  bool has_exclusive_leases_ = false;
  bool has_conflict_ = false;

  std::optional<TimePoint> transaction_start_time_;
  Duration duration_ =
      kMaxLeaseMilliseconds * 1ms;  // Of shared leases. 0 while the attempts outlast any lease.
  std::set<ConflictKey> contended_tables_;
  std::uint32_t written_table_ = 0;  // As in LeaseClaim.
  // This many more transactions take shared leases from their start. It grows while the application
  // sees another conflict soon after.
  std::uint32_t remaining_count_ = 0;
  std::uint32_t next_count_ = 1;
};

}  // namespace tessdb
