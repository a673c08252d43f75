#include "benchmarks/bench/telco/answer_check.h"

#include <variant>

#include "benchmarks/bench/telco/transactions.h"

namespace tessdb::bench::telco {
namespace {

using Values = std::span<const ValueView>;

bool has_right_routing_columns(Subscriber subscriber, Values row) {
  return row.size() > kForwardingNumber && row[kImsi].get_int64() == subscriber.get_imsi() &&
         row[kMsisdn].get_string() == subscriber.get_msisdn().get_view() &&
         row[kStatus].get_int64() == subscriber.get_status() &&
         row[kServingNode].get_string() ==
             subscriber.get_serving_node(row[kLocation].get_int64()).get_view() &&
         row[kForwardingNumber].get_string() == subscriber.get_forwarding_number().get_view();
}

bool is_balance_possible(Subscriber subscriber, ValueView balance) {
  return balance.get_int64() >= (subscriber.is_funded() ? 1 : 0);
}

// `amounts` starts with balance, reserved and spent.
bool are_amounts_possible(Subscriber subscriber, Values amounts) {
  return is_balance_possible(subscriber, amounts[0]) && amounts[1].get_int64() >= 0 &&
         amounts[2].get_int64() >= 0;
}

bool is_balance_row_right(Subscriber subscriber, Values row) {
  return row[0].get_int64() == subscriber.get_imsi() &&
         are_amounts_possible(subscriber, row.subspan(1));
}

bool is_debit_right(const Request& request, Values values) {
  if (values.size() < 2 || !is_balance_possible(request.subscriber, values[1])) {
    return false;
  }
  const std::int64_t debited = values[0].get_int64();
  const bool is_partial_grant = request.type == TransactionType::kReserveCredit && debited > 0 &&
                                debited < request.amount && values[1].get_int64() == 0;
  return debited == request.amount || is_partial_grant;
}

bool are_values_right(const Request& request, Values values) {
  using enum TransactionType;
  const Subscriber subscriber = request.subscriber;
  switch (request.type) {
    case kRouteCall:
      return has_right_routing_columns(subscriber, values);
    case kGetProfile:
      return values.size() > kProfile && has_right_routing_columns(subscriber, values) &&
             are_amounts_possible(subscriber, values.subspan(kBalance)) &&
             subscriber.is_profile_intact(values[kProfile].get_string());
    case kUpdateLocation:
    case kUpdateProfile:
      return values.empty();
    case kReserveCredit:
    case kHotDebit:
    case kHotDebitInsert:
      return is_debit_right(request, values);
    case kSettleCall:
      return values.size() == 2 && values[0].get_int64() == request.granted &&
             values[1].get_int64() >= 0;
    case kTransferCredit:
      return values.size() == 3 && is_debit_right(request, values) &&
             values[2].get_int64() >= request.amount;
    case kReadBalances:
      return values.size() == 8 && is_balance_row_right(subscriber, values) &&
             is_balance_row_right(request.second_subscriber, values.subspan(4));
  }
  return false;
}

}  // namespace

bool is_answer_right(const Request& request, std::span<const ValueView> values) {
  try {
    return are_values_right(request, values);
  } catch (const std::bad_variant_access&) {
    return false;  // A value is null or has another type than its column.
  }
}

}  // namespace tessdb::bench::telco
