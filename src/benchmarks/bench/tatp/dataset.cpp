#include "benchmarks/bench/tatp/dataset.h"

#include "benchmarks/bench/table_checks.h"
#include "benchmarks/bench/tatp/driver.h"

namespace tessdb::bench::tatp {
namespace {

class TatpRun final : public WorkloadRun {
 public:
  explicit TatpRun(std::uint32_t subscriber_count) : subscriber_count_(subscriber_count) {}

  [[nodiscard]] std::span<const std::string_view> get_type_names() const override {
    return kTransactionNames;
  }
  std::unique_ptr<Driver> create_driver(const DriverContext& context) override {
    return std::make_unique<TatpDriver>(context, subscriber_count_);
  }

 private:
  const std::uint32_t subscriber_count_;
};

void insert_subscriber_row(Subscriber subscriber, Random& random, transfer::BulkLoader& loader) {
  const auto number = subscriber.get_number();
  const auto attributes = subscriber.get_attributes();
  std::vector<Value> row = {subscriber.id, number.get_view()};
  row.insert(row.end(), attributes.begin(), attributes.end());
  row.insert(row.end(),
             {random.generate_between(1, UINT32_MAX), random.generate_between(1, UINT32_MAX)});
  loader.add_values(row);
}

void insert_facility_rows(Subscriber subscriber, int sf_type, Random& random,
                          TableLoaders& loaders) {
  loaders[kSpecialFacility].add_values({subscriber.id, sf_type,
                                        subscriber.is_facility_active(sf_type) ? 1 : 0,
                                        random.generate_below(256), random.generate_below(256),
                                        generate_letters<5>(random).get_view()});
  const int forwarding_count = random.generate_between(0, kStartTimeCount);
  unsigned mask = select_bits(forwarding_count, kStartTimeCount, random);
  for (int start_time = 0; mask != 0; mask >>= 1, start_time += kStartTimeStep) {
    if ((mask & 1) != 0) {
      loaders[kCallForwarding].add_values(
          {subscriber.id, sf_type, start_time,
           start_time + random.generate_between(1, kStartTimeStep),
           subscriber.get_forwarding_number(sf_type, start_time).get_view()});
    }
  }
}

class TatpDataset final : public Dataset {
 public:
  explicit TatpDataset(std::uint32_t subscriber_count) : subscriber_count_(subscriber_count) {}

  [[nodiscard]] std::vector<TableSchema> get_schemas() const override { return make_schemas(); }

  void insert_subscriber(std::uint32_t subscriber_index, Random& random,
                         TableLoaders& loaders) const override {
    const Subscriber subscriber{subscriber_index + 1};
    insert_subscriber_row(subscriber, random, loaders[kSubscriber]);
    for (int type = 1; type <= kTypeCount; ++type) {
      if (subscriber.has_access_info(type)) {
        const AccessInfo info = subscriber.get_access_info(type);
        loaders[kAccessInfo].add_values({subscriber.id, type, info.data1, info.data2,
                                         info.data3.get_view(), info.data4.get_view()});
      }
      if (subscriber.has_facility(type)) {
        insert_facility_rows(subscriber, type, random, loaders);
      }
    }
  }

  [[nodiscard]] std::unique_ptr<WorkloadRun> create_run(const RunOptions&) const override {
    return std::make_unique<TatpRun>(subscriber_count_);
  }

  Result<CheckResults> verify_tables(Client& client) const override {
    return CheckResults{
        {"rows_match", transfer::retry_interrupted_scan([&] { return check_rows(client); })},
        {"unique_index_matches", transfer::retry_interrupted_scan([&] {
           return check_unique_index(client, "tatp_subscriber", "s_id", "sub_nbr");
         })}};
  }

 private:
  // Checks the number of loaded rows, and that each call forwarding has its facility.
  Status check_rows(Client& client) const {
    std::int64_t missing_count = 0;
    for (Subscriber subscriber{1}; subscriber.id <= subscriber_count_; ++subscriber.id) {
      ++missing_count;
      for (int type = 1; type <= kTypeCount; ++type) {
        missing_count += subscriber.has_access_info(type) + subscriber.has_facility(type);
      }
    }
    std::int64_t orphan_count = 0;
    const auto has_facility = [](auto row) {
      return Subscriber{row[0].get_int64()}.has_facility(row[1].get_int64());
    };
    const auto count_row = [&](auto) { --missing_count; };
    const auto count_orphan = [&](auto row) { orphan_count += !has_facility(row); };
    TESSDB_RETURN_IF_ERROR(
        scan_rows(client, {{"tatp_subscriber", {"s_id"}, count_row},
                           {"tatp_access_info", {"s_id"}, count_row},
                           {"tatp_special_facility", {"s_id"}, count_row},
                           {"tatp_call_forwarding", {"s_id", "sf_type"}, count_orphan}}));
    return check_invariant(missing_count == 0 && orphan_count == 0,
                           "{} rows are missing and {} call forwardings have no special facility",
                           missing_count, orphan_count);
  }

  const std::uint32_t subscriber_count_;
};

}  // namespace

std::unique_ptr<Dataset> create_dataset(std::uint32_t subscriber_count) {
  return std::make_unique<TatpDataset>(subscriber_count);
}

}  // namespace tessdb::bench::tatp
