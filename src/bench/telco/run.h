#pragma once

#include "bench/dataset.h"
#include "bench/telco/driver.h"
#include "bench/telco/shared_ledger.h"

namespace tessdb::bench::telco {

// Surrounds the drivers' transactions with the ledger check.
class TelcoRun final : public WorkloadRun {
 public:
  TelcoRun(const RunOptions& options, Population population)
      : options_(options), population_(population), thread_totals_(options.load.thread_count) {}

  [[nodiscard]] std::span<const std::string_view> get_type_names() const override {
    return kTransactionNames;
  }
  Status begin_run(Client& client) override;
  std::unique_ptr<Driver> create_driver(const DriverContext& context) override;
  void finish_run(Client& client, Report& report) override;

 private:
  // Returns the checksum of all threads' committed transactions.
  Result<std::uint64_t> complete_ledger(Client& client);

  const RunOptions& options_;
  const Population population_;
  std::vector<ThreadTotals> thread_totals_;
  SharedLedger shared_ledger_;
};

}  // namespace tessdb::bench::telco
