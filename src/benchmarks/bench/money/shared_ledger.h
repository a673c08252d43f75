#pragma once

#include "benchmarks/bench/money/ledger.h"
#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb::bench {

enum class LedgerCheck : std::uint8_t {
  kPassed,
  kFailed,
  kDeferred,  // Another generator is running. The last one to finish checks for all.
  kSkipped,   // An outcome stayed unknown, or a cluster recovery may have discarded commits.
};

std::string_view to_string(LedgerCheck check);

// Checks that the ledgers of the generators equal the change in the database. Generators whose runs
// overlap, on any hosts, form a series through the only row of the ledger table: the first
// stores the database's checksum, each adds its ledger, and the last compares the sum.
class SharedLedger {
 public:
  explicit SharedLedger(MoneyTables tables) : tables_(std::move(tables)) {}

  static TableSchema make_schema(const std::string& table);

  // Call before the first transaction. If this generator is killed, its series is abandoned after
  // `max_run_duration`. Without `is_checked`, a new series needs no scan and ends in kSkipped.
  Status join_series(Client& client, Duration max_run_duration, bool is_checked);

  // Call after the last transaction, with this generator's Ledger checksum if it is complete.
  Result<LedgerCheck> leave_series(Client& client, std::optional<std::uint64_t> checksum) const;

  // Returns true if no other generator was running when this one joined.
  [[nodiscard]] bool has_started_series() const { return has_started_series_; }

 private:
  MoneyTables tables_;
  bool has_started_series_ = false;
  std::int64_t series_id_ = 0;
  std::uint32_t generation_ = 0;
};

}  // namespace tessdb::bench
