#include "benchmarks/bench/charging/driver.h"

#include "benchmarks/bench/charging/programs.h"

namespace tessdb::bench::charging {
namespace {

using enum TransactionType;

constexpr Duration kMoveInterval = 10ms;

const OperationResult& find_answer(const TransactionResult& result) {
  std::size_t index = 0;
  while (index + 1 < result.size() && !result[index].is_return()) {
    ++index;
  }
  return result[index];
}

// A cluster recovery may have discarded changes of the session that were not durable.
bool may_be_outdated(const Request& request, const TransactionResult& result) {
  return (request.type == kUpdateSession || request.type == kEndSession) &&
         result.get_epoch().generation > request.session.generation;
}

}  // namespace

ChargingDriver::ChargingDriver(const DriverContext& context, const RunOptions& options, Mix mix,
                               Population population, std::vector<Session> sessions,
                               const OptimisticTransactions* optimistic_transactions,
                               ThreadTotals& totals)
    : WorkloadDriver(context),
      mix_(mix),
      population_(population),
      generator_(mix, population, options.zipf_exponent.value_or(kDefaultZipfExponent),
                 std::move(sessions)),
      optimistic_transactions_(optimistic_transactions),
      totals_(totals),
      counts_by_group_(options.counts_by_group),
      next_move_time_(mix == Mix::kMovingFleet && context.thread_index == 0 ? TimePoint()
                                                                            : kNever) {
  while (programs_.size() < std::size(kTransactionNames)) {
    programs_.emplace_back(make_program(static_cast<TransactionType>(programs_.size())));
  }
}

void ChargingDriver::start_transaction(TimePoint scheduled_time) {
  Request request = generator_.draw_request(scheduled_time, context_.random, get_only_type());
  if (counts_by_group_) {
    request.groups = find_touched_groups(request);
  }
  if (request.type == kEndSession) {
    payload_.expires_at = Timestamp(std::chrono::floor<std::chrono::microseconds>(
        scheduled_time.time_since_epoch() + wall_clock_offset_ + kUsageLifetime));
  } else if (request.has_session()) {
    context_.random.fill_bytes(payload_.state.characters);
  }
  if (optimistic_transactions_ != nullptr) {
    optimistic_transactions_->execute_request(context_.clients.choose_client(), request, payload_,
                                              get_options(request), track_request(request));
  } else {
    send_request(request);
  }
  // A move races with the update of its session, which was just sent.
  if (scheduled_time >= next_move_time_ && request.type == kUpdateSession) [[unlikely]] {
    next_move_time_ = scheduled_time + kMoveInterval;
    request.type = kMoveSession;
    send_request(request);
  }
}

void ChargingDriver::send_request(const Request& request) {
  const auto send = [&](Parameters parameters) {
    execute(request, programs_[static_cast<int>(request.type)], parameters);
  };
  const std::string_view session_key = request.session.key.get_view();
  const Bytes state{payload_.state.get_view()};
  switch (request.type) {
    case kStartSession:
      return send(
          {session_key, request.device.get_imsi(), request.zone, request.requested_units, state});
    case kUpdateSession:
      return send(
          {session_key, request.sequence, request.used_units, request.requested_units, state});
    case kEndSession:
      return send({session_key, request.used_units, payload_.expires_at});
    case kGetBalance:
    case kRouteForwardedCall:
      return send({request.device.get_msisdn().get_view()});
    case kMoveSession:
      return send({session_key, get_fleet_account_id(0), get_fleet_account_id(1)});
  }
}

// A call that is forwarded more than once also touches groups that are not listed.
TouchedGroups ChargingDriver::find_touched_groups(const Request& request) const {
  const auto find_group = [&](ValueView key) { return context_.clients.find_group(key).value; };
  const Device device = request.device;
  if (request.has_session()) {
    const std::uint16_t session = find_group(request.session.key.get_view());
    return {session, session, find_group(request.session.account_id),
            request.type == kStartSession ? find_group(device.get_imsi()) : session};
  }
  const std::uint16_t index = find_group(device.get_msisdn().get_view());
  if (request.type == kGetBalance) {
    return {index, index, find_group(device.get_imsi()), find_group(device.get_account_id())};
  }
  const Device target = population_.find_forwarding_target(device).value_or(device);
  return {index, find_group(device.get_imsi()), find_group(target.get_msisdn().get_view()),
          find_group(target.get_imsi())};
}

std::optional<Verdict> ChargingDriver::check_result(const Request& request,
                                                    const TransactionResult& result) {
  totals_.debit_count += request.type == kStartSession || request.type == kUpdateSession;
  return result.is_ok() ? check_commit(request, result) : check_error(request, result);
}

Verdict ChargingDriver::check_commit(Request request, const TransactionResult& result) {
  find_answer(result).read_values(answer_);
  if (request.type == kMoveSession) [[unlikely]] {
    return check_move(request);
  }
  // The ledger check shows whether the answers named the accounts that were charged.
  if (mix_ == Mix::kMovingFleet && !answer_.empty() && is_moving_fleet_account(answer_[0])) {
    request.session.account_id = answer_[0].get_int64();
  }
  Session session = request.has_session() ? apply_request(request, totals_.ledger) : Session();
  if (!is_answer_right(population_, request, session, answer_)) {
    return may_be_outdated(request, result) ? Verdict::kError : Verdict::kWrongAnswer;
  }
  if (request.type == kStartSession) {
    session.generation = result.get_epoch().generation;
  }
  if (request.type == kStartSession || request.type == kUpdateSession) {
    generator_.add_idle_session(session);
  }
  return Verdict::kRightAnswer;
}

Verdict ChargingDriver::check_move(const Request& request) {
  if (!is_answer_right(population_, request, {}, answer_)) {
    return Verdict::kWrongAnswer;
  }
  totals_.ledger.add_grant(answer_[0].get_int64(), -answer_[1].get_int64());
  totals_.ledger.add_grant(answer_[2].get_int64(), answer_[1].get_int64());
  return Verdict::kRightAnswer;
}

Verdict ChargingDriver::check_error(const Request& request, const TransactionResult& result) {
  const Verdict verdict = judge_error(result.get_code());
  if (request.type == kStartSession) {
    generator_.record_lost_session();
    if (result.get_code() == ErrorCode::kConditionFailed) {
      ++totals_.insufficient_balance_count;
      return judge_answer(!request.device.is_funded());
    }
  } else if (verdict == Verdict::kWrongAnswer && may_be_outdated(request, result)) {
    return Verdict::kError;
  } else if (verdict == Verdict::kError && request.has_session()) {
    generator_.add_idle_session(request.session);
    if (request.type == kEndSession) {
      generator_.record_retained_session();
    }
  }
  return verdict;
}

// The session stays in the table until a later run takes it over.
void ChargingDriver::record_unknown_outcome(const Request& request,
                                            const TransactionResult& result) {
  if (mix_ == Mix::kMovingFleet) {
    totals_.is_complete = false;  // Only the answer would have named the account.
  } else if (request.has_session()) {
    totals_.add_unknown_transaction(result.get_id(), [request](Client& /*client*/, Ledger& ledger) {
      apply_request(request, ledger);
      return Status();
    });
  }
}

}  // namespace tessdb::bench::charging
