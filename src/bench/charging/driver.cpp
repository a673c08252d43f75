#include "bench/charging/driver.h"

namespace tessdb::bench::charging {
namespace {

using enum TransactionType;

// A cluster recovery may have discarded changes of the session that were not durable.
bool may_be_outdated(const Request& request, const TransactionResult& result) {
  return (request.type == kUpdateSession || request.type == kEndSession) &&
         result.get_epoch().generation > request.session.generation;
}

}  // namespace

ChargingDriver::ChargingDriver(const DriverContext& context, const RunOptions& options,
                               Population population, std::vector<Session> sessions,
                               const OptimisticTransactions& optimistic_transactions,
                               ThreadTotals& totals)
    : WorkloadDriver(context),
      population_(population),
      generator_(population, options.zipf_exponent.value_or(kDefaultZipfExponent),
                 std::move(sessions)),
      optimistic_transactions_(optimistic_transactions),
      totals_(totals),
      counts_by_group_(options.counts_by_group) {}

void ChargingDriver::start_transaction(TimePoint scheduled_time) {
  Request request = generator_.draw_request(scheduled_time, context_.random);
  if (counts_by_group_) {
    request.groups = find_touched_groups(request);
  }
  if (request.type == kEndSession) {
    payload_.expires_at = Timestamp(std::chrono::floor<std::chrono::microseconds>(
        scheduled_time.time_since_epoch() + wall_clock_offset_ + kUsageLifetime));
  } else if (request.has_session()) {
    context_.random.fill_bytes(payload_.state.characters);
  }
  optimistic_transactions_.execute_request(context_.clients.choose_client(), request, payload_,
                                           get_options(request), track_request(request));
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

Verdict ChargingDriver::check_commit(const Request& request, const TransactionResult& result) {
  result[result.size() - 1].read_values(answer_);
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
  }
  return verdict;
}

// The session stays in the table until a later run takes it over.
void ChargingDriver::record_unknown_outcome(const Request& request,
                                            const TransactionResult& result) {
  if (request.has_session()) {
    totals_.add_unknown_transaction(result.get_id(), [request](Client& /*client*/, Ledger& ledger) {
      apply_request(request, ledger);
      return Status();
    });
  }
}

}  // namespace tessdb::bench::charging
