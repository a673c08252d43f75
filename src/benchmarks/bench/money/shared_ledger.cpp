#include "benchmarks/bench/money/shared_ledger.h"

#include "benchmarks/bench/money/account_scan.h"

namespace tessdb::bench {
namespace {

struct Series {
  std::int64_t id = 0;
  std::int64_t generator_count = 0;
  Timestamp expiry_time;
  std::optional<std::uint64_t> checksum;  // Absent once a generator's ledger was incomplete.
  std::uint32_t read_generation = 0;      // Not stored: the cluster's generation at the read.
};

Timestamp get_wall_time() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
}

// `executor` is a Client or an OptimisticTransaction.
Result<Series> read_series(auto& executor, const std::string& table) {
  Program program;
  program.read(table, {0})
      .returning_columns({"series_id", "generator_count", "expiry_time", "checksum"});
  const TransactionResult result = executor.execute(program);
  TESSDB_RETURN_IF_ERROR(result.get_status());
  if (!result[0].has_row()) {
    return Series();
  }
  const ResultRow row = result[0].get_rows().front();
  Series series{row[0].get_int64(), row[1].get_int64(), row[2].get_timestamp()};
  if (!row[3].is_null()) {
    series.checksum = row[3].get_int64();
  }
  series.read_generation = result.get_epoch().generation;
  return series;
}

void write_series(OptimisticTransaction& transaction, const std::string& table,
                  const Series& series) {
  Program program;
  program.upsert(table, {0})
      .set("series_id", series.id)
      .set("generator_count", series.generator_count)
      .set("expiry_time", series.expiry_time)
      .set("checksum", series.checksum ? ValueView(*series.checksum) : ValueView());
  transaction.write(program);
}

}  // namespace

std::string_view to_string(LedgerCheck check) {
  constexpr std::string_view kNames[] = {"passed", "failed", "deferred", "skipped"};
  return kNames[static_cast<int>(check)];
}

TableSchema SharedLedger::make_schema(const std::string& table) {
  return {.name = table,
          .columns = {{"id", ValueType::kInt64, false},
                      {"series_id", ValueType::kInt64, false},
                      {"generator_count", ValueType::kInt64, false},
                      {"expiry_time", ValueType::kTimestamp, false},
                      {"checksum", ValueType::kInt64}},
          .primary_key = {"id"}};
}

Status SharedLedger::join_series(Client& client, Duration max_run_duration, bool is_checked) {
  // If another generator starts during the scan, the commit conflicts and this one joins it.
  const auto join = [&](OptimisticTransaction& transaction) -> Status {
    TESSDB_ASSIGN_OR_RETURN(series, read_series(transaction, tables_.ledger_table));
    has_started_series_ = series.generator_count == 0 || series.expiry_time < get_wall_time();
    if (has_started_series_) {
      series = {.id = generate_unique_number()};
      if (is_checked) {
        TESSDB_ASSIGN_OR_RETURN(database, scan_accounts<Ledger>(client, tables_));
        series.checksum = database.get_checksum();
      }
    }
    ++series.generator_count;
    series.expiry_time =
        std::max(series.expiry_time,
                 get_wall_time() + std::chrono::ceil<std::chrono::seconds>(max_run_duration));
    series_id_ = series.id;
    write_series(transaction, tables_.ledger_table, series);
    return {};
  };
  const TransactionResult result = client.run_optimistic(join, {.timeout = 10min});
  generation_ = result.get_epoch().generation;
  return result.get_status();
}

Result<LedgerCheck> SharedLedger::leave_series(Client& client,
                                               std::optional<std::uint64_t> checksum) const {
  Series series;
  const auto leave = [&](OptimisticTransaction& transaction) -> Status {
    TESSDB_ASSIGN_OR_RETURN(stored_series, read_series(transaction, tables_.ledger_table));
    series = stored_series;
    const bool is_member = series.id == series_id_;
    series.generator_count -= is_member;
    series.checksum =
        is_member && series.read_generation == generation_ && series.checksum && checksum
            ? std::optional(*series.checksum + *checksum)
            : std::nullopt;
    write_series(transaction, tables_.ledger_table, series);
    return {};
  };
  TESSDB_RETURN_IF_ERROR(client.run_optimistic(leave).get_status());
  if (!series.checksum) {
    return LedgerCheck::kSkipped;
  }
  if (series.generator_count > 0) {
    return LedgerCheck::kDeferred;
  }
  TESSDB_ASSIGN_OR_RETURN(database, scan_accounts<Ledger>(client, tables_));
  if (database.get_checksum() == series.checksum) {
    return LedgerCheck::kPassed;
  }
  // The scan may have seen the transactions of a new series.
  TESSDB_ASSIGN_OR_RETURN(current_series, read_series(client, tables_.ledger_table));
  return current_series.id == series_id_ ? LedgerCheck::kFailed : LedgerCheck::kSkipped;
}

}  // namespace tessdb::bench
