#include "benchmarks/bench/telco/dataset.h"

#include "benchmarks/bench/money/account_scan.h"
#include "benchmarks/bench/money/money_audit.h"
#include "benchmarks/bench/telco/driver.h"
#include "benchmarks/bench/telco/transactions.h"

namespace tessdb::bench::telco {
namespace {

const MoneyTables kMoneyTables{"subscriber", "call_session", "imsi", "telco_ledger"};

class TelcoRun final : public LedgerRun {
 public:
  TelcoRun(const RunOptions& options, Population population)
      : LedgerRun(options, kMoneyTables), population_(population) {}

  [[nodiscard]] std::span<const std::string_view> get_type_names() const override {
    return kTransactionNames;
  }
  std::unique_ptr<Driver> create_driver(const DriverContext& context) override {
    return std::make_unique<TelcoDriver>(context, options_, population_,
                                         thread_totals_[context.thread_index]);
  }

 private:
  const Population population_;
};

class TelcoDataset final : public Dataset {
 public:
  explicit TelcoDataset(std::uint32_t subscriber_count) : population_(subscriber_count) {}

  [[nodiscard]] std::vector<TableSchema> get_schemas() const override {
    std::vector<TableSchema> schemas = make_schemas();
    schemas.push_back(SharedLedger::make_schema(kMoneyTables.ledger_table));
    return schemas;
  }

  void insert_subscriber(std::uint32_t subscriber_index, Random& random,
                         TableLoaders& loaders) const override {
    loaders.front().add_values(
        make_initial_row(population_.get_by_index(subscriber_index), random));
  }

  [[nodiscard]] std::unique_ptr<WorkloadRun> create_run(const RunOptions& options) const override {
    return std::make_unique<TelcoRun>(options, population_);
  }

  Result<CheckResults> verify_tables(Client& client) const override {
    MoneyAudit::Totals expected;
    for (std::uint32_t rank = 0; rank < population_.get_subscriber_count(); ++rank) {
      expected.add_owner(population_.get_by_rank(rank).get_initial_balance());
    }
    TESSDB_ASSIGN_OR_RETURN(audit, scan_accounts<MoneyAudit>(client, kMoneyTables));
    CheckResults checks = audit.check_invariants(kMoneyTables, expected);
    checks.emplace_back("unique_index_matches", transfer::retry_interrupted_scan([&] {
                          return check_unique_index(client, "subscriber", "imsi", "msisdn");
                        }));
    return checks;
  }

 private:
  const Population population_;
};

}  // namespace

std::unique_ptr<Dataset> create_dataset(std::uint32_t subscriber_count) {
  return std::make_unique<TelcoDataset>(subscriber_count);
}

}  // namespace tessdb::bench::telco
