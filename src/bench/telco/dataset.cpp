#include "bench/telco/dataset.h"

#include "bench/telco/account_scan.h"
#include "bench/telco/money_audit.h"
#include "bench/telco/run.h"
#include "bench/telco/transactions.h"

namespace tessdb::bench::telco {
namespace {

class TelcoDataset final : public Dataset {
 public:
  explicit TelcoDataset(std::uint32_t subscriber_count) : population_(subscriber_count) {}

  [[nodiscard]] std::vector<TableSchema> get_schemas() const override {
    std::vector<TableSchema> schemas = make_schemas();
    schemas.push_back(SharedLedger::make_schema());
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
    TESSDB_ASSIGN_OR_RETURN(audit, scan_accounts<MoneyAudit>(client));
    CheckResults checks = audit.check_invariants(population_);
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
