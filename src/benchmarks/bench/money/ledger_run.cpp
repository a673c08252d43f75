#include "benchmarks/bench/money/ledger_run.h"

#include <thread>

#include "benchmarks/bench/call_window.h"
#include "benchmarks/bench/table_checks.h"

namespace tessdb::bench {
namespace {

using UnknownTransactions = std::vector<ThreadTotals::UnknownTransaction>;

// Appends those of `transactions` that committed to `commits`. Returns those whose query
// was refused for overload.
Result<UnknownTransactions> query_outcomes(Client& client, const UnknownTransactions& transactions,
                                           UnknownTransactions& commits) {
  UnknownTransactions refused_transactions;
  CallWindow window(client, 4096);
  for (const ThreadTotals::UnknownTransaction& transaction : transactions) {
    if (window.has_failed()) {
      break;
    }
    window.begin_call();
    client.get_outcome_async(transaction.id, [&](const Result<Outcome>& outcome) {
      Status status;
      if (outcome.get_code() == ErrorCode::kOverloaded) {
        refused_transactions.push_back(transaction);
      } else if (!outcome.is_ok()) {
        status = outcome.get_status();
      } else if (*outcome == Outcome::kExpired) {
        status = Status(ErrorCode::kExpired, to_string(transaction.id));
      } else if (*outcome == Outcome::kCommitted) {
        commits.push_back(transaction);
      }
      window.end_call(status);
    });
  }
  TESSDB_RETURN_IF_ERROR(window.wait_for_calls());
  return refused_transactions;
}

// Returns those of `transactions` that committed.
Result<UnknownTransactions> find_commits(Client& client, UnknownTransactions transactions) {
  constexpr int kMaxRoundCount = 100;
  UnknownTransactions commits;
  for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
    TESSDB_ASSIGN_OR_RETURN(refused, query_outcomes(client, transactions, commits));
    if (refused.empty()) {
      return commits;
    }
    transactions = std::move(refused);
    std::this_thread::sleep_for(100ms);
  }
  return make_error(ErrorCode::kOverloaded, "the cluster refuses {} outcome queries",
                    transactions.size());
}

}  // namespace

void ThreadTotals::add_unknown_transaction(const std::optional<TransactionId>& id,
                                           CommitRecorder record_commit) {
  constexpr std::size_t kMaxUnknownCount = 1 << 17;
  if (unknown_transactions.size() == kMaxUnknownCount) {
    is_complete = false;
  } else if (id) {
    unknown_transactions.push_back({*id, std::move(record_commit)});
  }
}

Status LedgerRun::begin_run(Client& client) {
  const LoadOptions& load = options_.load;
  return shared_ledger_.join_series(client, load.warm_up + load.duration + load.timeout + 1min,
                                    options_.checks_ledger);
}

void LedgerRun::finish_run(Client& client, Report& report) {
  std::uint64_t debit_count = 0;
  std::uint64_t insufficient_balance_count = 0;
  for (const ThreadTotals& totals : thread_totals_) {
    debit_count += totals.debit_count;
    insufficient_balance_count += totals.insufficient_balance_count;
  }
  report.fields["debit_count"] = debit_count;
  report.fields["insufficient_balance_count"] = insufficient_balance_count;

  const Result<std::uint64_t> checksum = complete_ledger(client);
  if (!checksum.is_ok()) {
    fmt::print(stderr, "the ledger is incomplete: {}\n", to_string(checksum.get_status()));
  }
  const Result<LedgerCheck> check = shared_ledger_.leave_series(
      client, checksum.is_ok() ? std::optional(*checksum) : std::nullopt);
  report.fields["ledger_check"] = to_string(check.is_ok() ? *check : LedgerCheck::kSkipped);
  if (report.check_status.is_ok()) {
    report.check_status =
        check.is_ok() ? check_invariant(*check != LedgerCheck::kFailed,
                                        "the change in the database differs from the ledger of "
                                        "acknowledged transactions")
                      : check.get_status();
  }
}

Result<std::uint64_t> LedgerRun::complete_ledger(Client& client) {
  std::uint64_t checksum = 0;
  for (ThreadTotals& totals : thread_totals_) {
    if (!totals.is_complete) {
      return make_error(ErrorCode::kLimitExceeded,
                        "a thread could track only {} of its unknown outcomes",
                        totals.unknown_transactions.size());
    }
    TESSDB_ASSIGN_OR_RETURN(commits, find_commits(client, totals.unknown_transactions));
    for (const ThreadTotals::UnknownTransaction& commit : commits) {
      TESSDB_RETURN_IF_ERROR(commit.record_commit(client, totals.ledger));
    }
    checksum += totals.ledger.get_checksum();
  }
  return checksum;
}

}  // namespace tessdb::bench
