#include "benchmarks/bench/tatp/driver.h"

#include <fmt/core.h>

#include "benchmarks/load_generator/transaction_mix.h"

namespace tessdb::bench::tatp {
namespace {

using enum TransactionType;

constexpr TransactionMix<TransactionType> kMix = {
    {kGetSubscriberData, 35},   {kGetNewDestination, 10}, {kGetAccessData, 35},
    {kUpdateSubscriberData, 2}, {kUpdateLocation, 14},    {kInsertCallForwarding, 2},
    {kDeleteCallForwarding, 2}};

bool is_subscriber_row_right(Subscriber subscriber, std::span<const ValueView> row) {
  const auto attributes = subscriber.get_attributes();
  return row.size() >= 2 + attributes.size() && row[0] == subscriber.id &&
         row[1] == subscriber.get_number().get_view() && (row[2] == 0 || row[2] == 1) &&
         std::equal(attributes.begin() + 1, attributes.end(), row.begin() + 3);
}

// `numbers` must be those of some of the call forwardings that start in time, in key order.
bool are_destinations_possible(const Request& request, std::span<const ValueView> numbers) {
  for (int time = 0; time <= request.start_time && !numbers.empty(); time += kStartTimeStep) {
    if (numbers[0] == request.subscriber.get_forwarding_number(request.row_type, time).get_view()) {
      numbers = numbers.subspan(1);
    }
  }
  return numbers.empty();
}

bool is_access_data_right(const Request& request, std::span<const ValueView> row) {
  if (!request.subscriber.has_access_info(request.row_type)) {
    return row.empty();
  }
  const AccessInfo expected = request.subscriber.get_access_info(request.row_type);
  return row.size() == 4 && row[0] == expected.data1 && row[1] == expected.data2 &&
         row[2] == expected.data3.get_view() && row[3] == expected.data4.get_view();
}

}  // namespace

std::string to_string(const Request& request) {
  return fmt::format("{} for s_id {}", kTransactionNames[static_cast<int>(request.type)],
                     request.subscriber.id);
}

void TatpDriver::start_transaction(TimePoint scheduled_time) {
  Random& random = context_.random;
  const Subscriber subscriber = Subscriber::draw(subscriber_count_, random);
  Request request{scheduled_time, subscriber, kMix.draw_type(random)};
  request.row_type = random.generate_between(1, kTypeCount);
  request.start_time = random.generate_below(kStartTimeCount) * kStartTimeStep;
  switch (request.type) {
    case kGetSubscriberData:
      return execute(request, transactions_.get_subscriber_data, {subscriber.id});
    case kGetNewDestination:
      return execute(
          request, transactions_.get_new_destination,
          {subscriber.id, request.row_type, request.start_time, random.generate_between(1, 24)});
    case kGetAccessData:
      return execute(request, transactions_.get_access_data, {subscriber.id, request.row_type});
    case kUpdateSubscriberData:
      return execute(
          request, transactions_.update_subscriber_data,
          {subscriber.id, request.row_type, random.generate_below(2), random.generate_below(256)});
    case kUpdateLocation:
      return execute(request, transactions_.update_location,
                     {subscriber.get_number().get_view(), random.generate_between(1, UINT32_MAX)});
    case kInsertCallForwarding:
    case kDeleteCallForwarding:
      request.is_lookup = true;
      return execute(request, transactions_.find_subscriber_id,
                     {subscriber.get_number().get_view()});
  }
}

void TatpDriver::change_call_forwarding(Request request) {
  request.is_lookup = false;
  const Subscriber subscriber = request.subscriber;
  const auto number = subscriber.get_number();
  if (request.type == kDeleteCallForwarding) {
    execute(request, transactions_.delete_call_forwarding,
            {subscriber.id, number.get_view(), request.row_type, request.start_time});
  } else {
    execute(request, transactions_.insert_call_forwarding,
            {subscriber.id, number.get_view(), request.row_type, request.start_time,
             request.start_time + context_.random.generate_between(1, kStartTimeStep),
             subscriber.get_forwarding_number(request.row_type, request.start_time).get_view()});
  }
}

std::optional<Verdict> TatpDriver::check_result(const Request& request,
                                                const TransactionResult& result) {
  const ErrorCode code = result.get_code();
  if (request.type == kInsertCallForwarding &&
      (code == ErrorCode::kDuplicateKey || code == ErrorCode::kConditionFailed)) {
    return judge_answer(request.subscriber.has_facility(request.row_type) ==
                        (code == ErrorCode::kDuplicateKey));
  }
  if (!result.is_ok()) {
    return judge_error(code);
  }
  if (!request.is_lookup) {
    return judge_answer(is_answer_right(request, result));
  }
  if (result[0].get_value(0) != request.subscriber.id) {
    return Verdict::kWrongAnswer;
  }
  change_call_forwarding(request);
  return std::nullopt;
}

bool TatpDriver::is_answer_right(const Request& request, const TransactionResult& result) {
  const Subscriber subscriber = request.subscriber;
  const OperationResult& last_operation = result[result.size() - 1];
  last_operation.read_values(values_);
  switch (request.type) {
    case kGetSubscriberData:
      return is_subscriber_row_right(subscriber, values_);
    case kGetNewDestination:
      return subscriber.has_facility(request.row_type) &&
                     subscriber.is_facility_active(request.row_type)
                 ? result[0].has_row() && are_destinations_possible(request, values_)
                 : !result[0].has_row() && values_.empty();
    case kGetAccessData:
      return is_access_data_right(request, values_);
    case kUpdateSubscriberData:
      return result[0].has_row() &&
             last_operation.has_row() == subscriber.has_facility(request.row_type);
    case kUpdateLocation:
      return last_operation.get_value(0) == subscriber.id;
    case kInsertCallForwarding:
      return last_operation.has_row() && subscriber.has_facility(request.row_type);
    case kDeleteCallForwarding:
      return !last_operation.has_row() || subscriber.has_facility(request.row_type);
  }
  return false;
}

}  // namespace tessdb::bench::tatp
