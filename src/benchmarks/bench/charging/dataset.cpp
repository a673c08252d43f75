#include "benchmarks/bench/charging/dataset.h"

#include "benchmarks/bench/charging/driver.h"
#include "benchmarks/bench/charging/tables.h"
#include "benchmarks/bench/money/account_scan.h"
#include "benchmarks/bench/money/money_audit.h"

namespace tessdb::bench::charging {
namespace {

class ChargingRun final : public LedgerRun {
 public:
  ChargingRun(const RunOptions& options, Population population)
      : LedgerRun(options, kMoneyTables),
        mix_(
            static_cast<Mix>(std::ranges::find(kWorkloadNames, options.workload) - kWorkloadNames)),
        population_(population),
        sessions_by_thread_(options.load.thread_count) {}

  [[nodiscard]] std::span<const std::string_view> get_type_names() const override {
    return kTransactionNames;
  }

  // The open sessions belong to the first of concurrent generators. The others start their own.
  Status begin_run(Client& client) override {
    if (mix_ != Mix::kCharging && population_.get_device_count() < kMinFleetDeviceCount) {
      return make_error(ErrorCode::kFailedPrecondition, "{} devices are loaded; {} needs {}",
                        population_.get_device_count(), options_.workload, kMinFleetDeviceCount);
    }
    TESSDB_RETURN_IF_ERROR(LedgerRun::begin_run(client));
    if (is_only_generator()) {
      TESSDB_ASSIGN_OR_RETURN(sessions, scan_sessions(client));
      if (mix_ != Mix::kCharging) {
        select_fleet_sessions(sessions);
      }
      for (std::vector<Session>& share : sessions_by_thread_) {
        share.reserve(2 * sessions.size() / sessions_by_thread_.size());
      }
      for (std::size_t index = 0; index < sessions.size(); ++index) {
        sessions_by_thread_[index % sessions_by_thread_.size()].push_back(sessions[index]);
      }
    }
    return {};
  }

  std::unique_ptr<Driver> create_driver(const DriverContext& context) override {
    return std::make_unique<ChargingDriver>(
        context, options_, mix_, population_, std::move(sessions_by_thread_[context.thread_index]),
        options_.is_optimistic ? &optimistic_transactions_ : nullptr,
        thread_totals_[context.thread_index]);
  }

 private:
  void select_fleet_sessions(std::vector<Session>& sessions) const {
    std::erase_if(sessions, [&](const Session& session) {
      return mix_ == Mix::kFleet ? session.account_id != get_fleet_account_id(0)
                                 : !is_moving_fleet_account(session.account_id);
    });
  }

  const Mix mix_;
  const Population population_;
  const OptimisticTransactions optimistic_transactions_;
  std::vector<std::vector<Session>> sessions_by_thread_;
};

class ChargingDataset final : public Dataset {
 public:
  explicit ChargingDataset(std::uint32_t device_count) : population_(device_count) {}

  [[nodiscard]] std::vector<TableSchema> get_schemas() const override { return make_schemas(); }

  void insert_subscriber(std::uint32_t subscriber_index, Random& random,
                         TableLoaders& loaders) const override {
    insert_device(population_, subscriber_index, random, loaders);
  }

  [[nodiscard]] std::unique_ptr<WorkloadRun> create_run(const RunOptions& options) const override {
    return std::make_unique<ChargingRun>(options, population_);
  }

  Result<CheckResults> verify_tables(Client& client) const override {
    MoneyAudit::Totals expected;
    for (std::uint32_t index = 0; index < population_.get_device_count(); ++index) {
      if (const Device device = population_.get_by_index(index); device.is_account_holder()) {
        expected.add_owner(device.get_initial_balance());
      }
    }
    TESSDB_ASSIGN_OR_RETURN(audit, scan_accounts<MoneyAudit>(client, kMoneyTables));
    CheckResults checks = audit.check_invariants(kMoneyTables, expected);
    checks.emplace_back("unique_index_matches", transfer::retry_interrupted_scan([&] {
                          return check_unique_index(client, "device", "imsi", "msisdn");
                        }));
    return checks;
  }

 private:
  const Population population_;
};

}  // namespace

std::unique_ptr<Dataset> create_dataset(std::uint32_t device_count) {
  return std::make_unique<ChargingDataset>(device_count);
}

}  // namespace tessdb::bench::charging
