#pragma once

#include "benchmarks/bench/tatp/subscriber.h"
#include "benchmarks/bench/tatp/transactions.h"
#include "benchmarks/bench/workload_driver.h"

namespace tessdb::bench::tatp {

enum class TransactionType : std::uint8_t {
  kGetSubscriberData,
  kGetNewDestination,
  kGetAccessData,
  kUpdateSubscriberData,
  kUpdateLocation,
  kInsertCallForwarding,
  kDeleteCallForwarding,
};

inline constexpr std::string_view kTransactionNames[] = {
    "get_subscriber_data",    "get_new_destination", "get_access_data",
    "update_subscriber_data", "update_location",     "insert_call_forwarding",
    "delete_call_forwarding"};

struct Request {
  TimePoint scheduled_time;
  Subscriber subscriber;
  TransactionType type{};
  std::uint8_t row_type = 0;  // ai_type or sf_type.
  std::uint8_t start_time = 0;
  bool is_lookup = false;  // The first round trip of a call forwarding change.
  std::optional<TouchedGroups> groups{};
};

std::string to_string(const Request& request);

// Runs the tatp workload on one thread.
class TatpDriver final : public WorkloadDriver<Request> {
 public:
  TatpDriver(const DriverContext& context, std::uint32_t subscriber_count)
      : WorkloadDriver(context), subscriber_count_(subscriber_count) {}

  void start_transaction(TimePoint scheduled_time) override;

 private:
  void change_call_forwarding(Request request);
  std::optional<Verdict> check_result(const Request& request,
                                      const TransactionResult& result) override;
  bool is_answer_right(const Request& request, const TransactionResult& result);

  const std::uint32_t subscriber_count_;
  const Transactions transactions_;
  std::vector<ValueView> values_;
};

}  // namespace tessdb::bench::tatp
