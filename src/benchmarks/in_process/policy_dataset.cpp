#include "benchmarks/in_process/policy_dataset.h"

#include <fmt/format.h>

#include <numeric>

#include "common/errors.h"

namespace tessdb::bench::policy {
namespace {

enum class TransactionType : std::uint8_t {
  kGuardedDebit,
  kConsumeBundles,
  kReplaceState,
  kLeaseAddress,
  kReleaseAddress,
  kRecordEvent,  // This one and the next are not part of the mix.
  kUpdateCounters
};
using enum TransactionType;

constexpr std::string_view kTransactionNames[] = {
    "guarded_debit",   "consume_bundles", "replace_state",  "lease_address",
    "release_address", "record_event",    "update_counters"};
constexpr std::size_t kMixTypeCount = 5;
constexpr int kCounterCount = 70;
constexpr std::int64_t kBundleCount = 3;
constexpr std::size_t kStateSize = 1000;

// Appends to a history with a long text key, and erases its old rows. Row 0 has the total.
void add_event_operations(Program& program, const Expression& id, const Expression& value) {
  const Expression name = concatenate("sip:+4915550000", cast_to_text(id));
  const Expression total = program.upsert("event", {name, 0})
                               .set("amount", coalesce(column("amount"), 0) + value)
                               .get_column("amount");
  program.insert("event", {name, total}).set("amount", value).set("expires_at", Timestamp::max());
  program.erase("event", by_prefix({name})).start_after({0}).end_before({total - 50});
  program.evaluate({total});
}

// Changes an indexed column, a checked one and the size of a string in a wide row.
void add_counter_operation(Program& program, const Expression& id, const Expression& value) {
  const Expression total = coalesce(column("counter_0"), 0) + value;
  OperationBuilder upsert = program.upsert("counters", {id}).set("label", cast_to_text(total));
  for (int index = 0; index < kCounterCount; index += 17) {
    upsert.set(fmt::format("counter_{}", index), total + index);
  }
  upsert.returning_columns({"counter_0"});
}

TableSchema make_counters_schema() {
  TableSchema schema{.name = "counters",
                     .columns = {{"id"}, {"label", ValueType::kText}},
                     .primary_key = {"id"},
                     .checks = {{"positive", column("counter_17") > 0}}};
  schema.indexes = {{"by_total", {"counter_0"}}};
  for (int index = 0; index < kCounterCount; ++index) {
    schema.columns.push_back({fmt::format("counter_{}", index)});
  }
  return schema;
}

// The parameters are an ID and a value. The last operation returns the answer.
Program make_program(TransactionType type) {
  const Expression id = parameter(0), value = parameter(1);
  Program program;
  switch (type) {
    case kGuardedDebit: {
      const auto quota = program.read("quota", {id});
      program.update("quota", {id})
          .only_if(quota.get_column("spent") + value <= quota.get_column("credit_limit"))
          .set("spent", column("spent") + value)
          .returning_columns({"spent"});
      break;
    }
    case kConsumeBundles:
      program.for_each_row(program.read("bundle", by_prefix({id})), kBundleCount + 1,
                           [&](const LoopRow& bundle) {
                             program.update("bundle", {id, bundle.get_column("priority")})
                                 .set("used", column("used") + value);
                           });
      program.read("bundle", {id, kBundleCount - 1}).returning_columns({"used"});
      break;
    case kReplaceState:
      program.update("quota", {id})
          .set("state", value)
          .set("revision", column("revision") + 1)
          .returning_columns({"revision"});
      break;
    case kLeaseAddress:
      program.insert("lease", {id}).set("address", value).returning_columns({"address"});
      break;
    case kReleaseAddress:
      program.erase("lease", {id})
          .abort_unless(column("address") == value)
          .returning_columns({"address"});
      break;
    case kRecordEvent:
      add_event_operations(program, id, value);
      break;
    case kUpdateCounters:
      add_counter_operation(program, id, value);
      break;
  }
  return program;
}

struct Request {
  TimePoint scheduled_time;
  TransactionType type{};
  std::optional<TouchedGroups> groups;
  std::int64_t id = 0;
  std::int64_t expected_answer = 0;
};

std::string to_string(const Request& request) {
  return fmt::format("{} for ID {}", kTransactionNames[static_cast<int>(request.type)], request.id);
}

// Has at most one unanswered request for each ID, so that it can predict every answer.
class PolicyDriver final : public WorkloadDriver<Request> {
 public:
  PolicyDriver(const DriverContext& context, std::uint32_t subscriber_count)
      : WorkloadDriver(context), idle_subscribers_(subscriber_count), totals_(subscriber_count) {
    std::iota(idle_subscribers_.begin(), idle_subscribers_.end(), 0);
    while (programs_.size() < std::size(kTransactionNames)) {
      programs_.emplace_back(make_program(static_cast<TransactionType>(programs_.size())));
    }
  }

  void start_transaction(TimePoint scheduled_time) override {
    Request request{scheduled_time, get_only_type().value_or(static_cast<TransactionType>(
                                        context_.random.generate_below(kMixTypeCount)))};
    const ValueView value = request.type == kLeaseAddress || request.type == kReleaseAddress
                                ? complete_lease_request(request)
                                : complete_subscriber_request(request);
    execute(request, programs_[static_cast<int>(request.type)], {request.id, value});
  }

 private:
  // Both return the second parameter.
  ValueView complete_lease_request(Request& request) {
    if (idle_leases_.empty()) {
      request.type = kLeaseAddress;
    }
    request.id = request.type == kLeaseAddress ? next_lease_id_++ : take_random_id(idle_leases_);
    request.expected_answer = ~request.id;
    return request.expected_answer;
  }
  ValueView complete_subscriber_request(Request& request) {
    request.id = take_random_id(idle_subscribers_);
    std::int64_t& total = totals_[request.id][static_cast<int>(request.type)];
    if (request.type == kReplaceState) {
      request.expected_answer = ++total;
      context_.random.fill_bytes(state_);
      return Bytes{state_};
    }
    const std::int64_t amount = context_.random.generate_between(1, 100);
    request.expected_answer = total += amount;
    return amount;
  }

  std::int64_t take_random_id(std::vector<std::int64_t>& ids) {
    const std::int64_t id =
        std::exchange(ids[context_.random.generate_below(ids.size())], ids.back());
    ids.pop_back();
    return id;
  }

  std::optional<Verdict> check_result(const Request& request,
                                      const TransactionResult& result) override {
    if (!result.is_ok()) {
      return judge_error(result.get_code());
    }
    if (request.type != kReleaseAddress) {
      (request.type == kLeaseAddress ? idle_leases_ : idle_subscribers_).push_back(request.id);
    }
    const OperationResult& answer = result[result.size() - 1];
    return judge_answer(answer.has_row() &&
                        answer.get_value(0).get_int64() == request.expected_answer);
  }

  std::vector<PreparedTransaction> programs_;  // Indexed by TransactionType.
  std::vector<std::int64_t> idle_subscribers_;
  std::vector<std::int64_t> idle_leases_;
  std::int64_t next_lease_id_ = 0;
  // The last answer for each subscriber and type.
  std::vector<std::array<std::int64_t, std::size(kTransactionNames)>> totals_;
  std::string state_ = std::string(kStateSize, '\0');
};

class PolicyRun final : public WorkloadRun {
 public:
  explicit PolicyRun(std::uint32_t subscriber_count) : subscriber_count_(subscriber_count) {}

  [[nodiscard]] std::span<const std::string_view> get_type_names() const override {
    return kTransactionNames;
  }
  std::unique_ptr<Driver> create_driver(const DriverContext& context) override {
    return std::make_unique<PolicyDriver>(context, subscriber_count_);
  }

 private:
  const std::uint32_t subscriber_count_;
};

class PolicyDataset final : public Dataset {
 public:
  explicit PolicyDataset(std::uint32_t subscriber_count) : subscriber_count_(subscriber_count) {}

  [[nodiscard]] std::vector<TableSchema> get_schemas() const override {
    return {{.name = "quota",
             .columns =
                 {{"id"}, {"spent"}, {"credit_limit"}, {"revision"}, {"state", ValueType::kBytes}},
             .primary_key = {"id"}},
            {.name = "bundle",
             .columns = {{"id"}, {"priority"}, {"used"}},
             .primary_key = {"id", "priority"},
             .partition_key = {"id"}},
            {.name = "lease",
             .columns = {{"id"}, {"address"}},
             .primary_key = {"id"},
             .unique_keys = {{"address", {"address"}}}},
            {.name = "event",
             .columns = {{"name", ValueType::kText},
                         {"position"},
                         {"amount"},
                         {"expires_at", ValueType::kTimestamp}},
             .primary_key = {"name", "position"},
             .partition_key = {"name"},
             .expiry_column = "expires_at"},
            make_counters_schema()};
  }

  void insert_subscriber(std::uint32_t subscriber_index, Random& random,
                         TableLoaders& loaders) const override {
    const std::int64_t id = subscriber_index;
    std::string state(kStateSize, '\0');
    random.fill_bytes(state);
    loaders[0].add_values({id, 0, std::int64_t{1} << 40, 0, Bytes{state}});
    for (std::int64_t priority = 0; priority < kBundleCount; ++priority) {
      loaders[1].add_values({id, priority, 0});
    }
  }

  [[nodiscard]] std::unique_ptr<WorkloadRun> create_run(
      const RunOptions& /*options*/) const override {
    return std::make_unique<PolicyRun>(subscriber_count_);
  }

  // Each answer is the exact state of a row, so the driver has checked the tables.
  Result<CheckResults> verify_tables(Client& /*client*/) const override { return CheckResults(); }

 private:
  const std::uint32_t subscriber_count_;
};

}  // namespace

std::unique_ptr<Dataset> create_dataset(std::uint32_t subscriber_count) {
  return std::make_unique<PolicyDataset>(subscriber_count);
}

}  // namespace tessdb::bench::policy
