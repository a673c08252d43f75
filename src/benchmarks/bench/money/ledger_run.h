#pragma once

#include "benchmarks/bench/dataset.h"
#include "benchmarks/bench/money/shared_ledger.h"

namespace tessdb::bench {

// What one thread's transactions did to the money.
struct alignas(64) ThreadTotals {
  // Adds the changes of a transaction that turns out to have committed.
  using CommitRecorder = std::function<Status(Client&, Ledger&)>;

  struct UnknownTransaction {
    TransactionId id;
    CommitRecorder record_commit;
  };

  // Does nothing for a read, which has no ID.
  void add_unknown_transaction(const std::optional<TransactionId>& id,
                               CommitRecorder record_commit);

  Ledger ledger;
  std::vector<UnknownTransaction> unknown_transactions;  // Not in `ledger` yet.
  bool is_complete = true;  // False if an unknown outcome is not in `unknown_transactions`.
  std::uint64_t debit_count = 0;
  std::uint64_t insufficient_balance_count = 0;
};

// Surrounds the drivers' transactions with the ledger check.
class LedgerRun : public WorkloadRun {
 public:
  LedgerRun(const RunOptions& options, MoneyTables tables)
      : options_(options),
        thread_totals_(options.load.thread_count),
        shared_ledger_(std::move(tables)) {}

  Status begin_run(Client& client) override;
  void finish_run(Client& client, Report& report) final;

 protected:
  // Valid after begin_run.
  [[nodiscard]] bool is_only_generator() const { return shared_ledger_.has_started_series(); }

  const RunOptions& options_;
  std::vector<ThreadTotals> thread_totals_;

 private:
  // Returns the checksum of all threads' committed transactions.
  Result<std::uint64_t> complete_ledger(Client& client);

  SharedLedger shared_ledger_;
};

}  // namespace tessdb::bench
