#include "benchmarks/bench/charging/request.h"

#include <fmt/core.h>

namespace tessdb::bench::charging {

using enum TransactionType;

std::string to_string(const Request& request) {
  const std::string_view name = kTransactionNames[static_cast<int>(request.type)];
  return request.has_session() || request.type == kMoveSession
             ? fmt::format("{} for session_key {}", name, request.session.key.get_view())
             : fmt::format("{} for msisdn {}", name, request.device.get_msisdn().get_view());
}

bool is_moving_fleet_account(ValueView account_id) {
  return account_id == get_fleet_account_id(0) || account_id == get_fleet_account_id(1);
}

Session apply_request(const Request& request, Ledger& ledger) {
  Session session = request.session;
  if (request.type == kUpdateSession && request.sequence <= session.sequence) {
    return session;
  }
  const std::int32_t cost = std::min(request.used_units * session.unit_price, session.granted);
  session.used += cost;
  session.sequence = request.sequence;
  session.granted = request.type == kEndSession ? 0 : request.requested_units * session.unit_price;
  ledger.add_charge(session.account_id, cost);
  ledger.add_grant(session.account_id, session.granted - request.session.granted);
  return session;
}

bool is_answer_right(const Population& population, const Request& request,
                     const Session& updated_session, std::span<const ValueView> answer) {
  const Device device = request.device;
  const auto starts_with = [&](ValueView first, ValueView second) {
    return answer.size() >= 2 && answer[0] == first && answer[1] == second;
  };
  switch (request.type) {
    case kStartSession:
      return device.is_funded() && starts_with(updated_session.account_id, updated_session.granted);
    case kUpdateSession:
      return starts_with(updated_session.account_id, updated_session.granted);
    case kEndSession:
      return starts_with(updated_session.account_id, updated_session.used);
    case kGetBalance: {
      if (answer.size() < 2 || answer[1].is_null() || answer[1].get_type() != ValueType::kInt64) {
        return false;
      }
      const std::int64_t balance = answer[1].get_int64();
      return answer[0] == device.get_account_id() && balance <= device.get_initial_balance() &&
             balance >= device.get_initial_balance() / 2;
    }
    case kRouteForwardedCall:
      return !answer.empty() &&
             answer[0] == population.find_final_target(device).get_msisdn().get_view();
    case kMoveSession:
      return answer.size() == 3 && is_moving_fleet_account(answer[0]) && !answer[1].is_null() &&
             is_moving_fleet_account(answer[2]) && answer[0] != answer[2];
  }
  return false;
}

}  // namespace tessdb::bench::charging
