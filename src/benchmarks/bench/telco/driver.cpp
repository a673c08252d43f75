#include "benchmarks/bench/telco/driver.h"

#include "benchmarks/bench/telco/answer_check.h"
#include "benchmarks/bench/telco/transactions.h"
#include "common/errors.h"

namespace tessdb::bench::telco {
namespace {

using enum TransactionType;

constexpr double kDefaultZipfExponent = 0.9;

bool is_debit(TransactionType type) {
  return type == kReserveCredit || type == kTransferCredit || type >= kHotDebit;
}

// Returns the amount that add_transaction needs for the committed `request`.
Result<std::int64_t> find_amount(Client& client, const Request& request) {
  if (request.type != TransactionType::kReserveCredit || request.subscriber.is_funded()) {
    return request.amount;
  }
  Program program;
  program.read("call_session", {request.subscriber.get_imsi(), request.row_id})
      .returning_columns({"granted"});
  const TransactionResult result = client.execute(program);
  TESSDB_RETURN_IF_ERROR(result.get_status());
  // If the session is missing, any positive amount makes the ledger check fail.
  return result[0].has_row() ? result[0].get_value(0).get_int64() : request.amount;
}

}  // namespace

TelcoDriver::TelcoDriver(const DriverContext& context, const RunOptions& options,
                         Population population, ThreadTotals& totals)
    : WorkloadDriver(context),
      generator_(population, options.zipf_exponent.value_or(kDefaultZipfExponent),
                 options.second_zipf_exponent, options.rank_offset),
      totals_(totals),
      hot_subscriber_(population.get_by_rank(0)),
      counts_by_group_(options.counts_by_group),
      wall_clock_offset_(get_wall_clock_offset()) {
  for (const std::string_view name : kTransactionNames) {
    const auto type = static_cast<TransactionType>(transactions_.size());
    transactions_.emplace_back(make_program(type));
    if (name == options.workload) {
      hot_row_type_ = type;
    }
  }
}

void TelcoDriver::start_transaction(TimePoint scheduled_time) {
  Request request = hot_row_type_
                        ? draw_hot_row_request(scheduled_time)
                        : generator_.draw_request(scheduled_time, context_.random, get_only_type());
  if (counts_by_group_) {
    request.groups = find_touched_groups(request);
  }
  send_request(request);
}

Request TelcoDriver::draw_hot_row_request(TimePoint scheduled_time) {
  Request request{.scheduled_time = scheduled_time,
                  .subscriber = hot_subscriber_,
                  .amount = static_cast<std::int32_t>(context_.random.generate_between(1, 10)),
                  .type = *hot_row_type_};
  if (request.type == kHotDebitInsert) {
    // The limit ends the search for an ID in another group if the cluster has only one.
    constexpr int kMaxAttemptCount = 24;
    const GroupId hot_group = find_group(hot_subscriber_.get_imsi());
    int attempt_count = 0;
    do {
      request.row_id = generator_.allocate_row_id();
    } while (find_group(request.row_id) == hot_group && ++attempt_count < kMaxAttemptCount);
  }
  return request;
}

GroupId TelcoDriver::find_group(ValueView key) const { return context_.clients.find_group(key); }

TouchedGroups TelcoDriver::find_touched_groups(const Request& request) const {
  const GroupId first = find_group(request.subscriber.get_imsi());
  GroupId second = first;
  if (request.type == kRouteCall) {
    second = find_group(request.subscriber.get_msisdn().get_view());
  } else if (request.type == kHotDebitInsert) {
    second = find_group(request.row_id);
  } else if (request.has_second_subscriber()) {
    second = find_group(request.second_subscriber.get_imsi());
  }
  return {first.value, first.value, second.value, second.value};
}

void TelcoDriver::send_request(const Request& request) {
  const auto send = [&](Parameters parameters) {
    execute(request, transactions_[static_cast<int>(request.type)], parameters);
  };
  const Subscriber subscriber = request.subscriber;
  const std::int64_t imsi = subscriber.get_imsi();
  switch (request.type) {
    case kRouteCall:
      return send({subscriber.get_msisdn().get_view()});
    case kGetProfile:
      return send({imsi});
    case kUpdateLocation: {
      const std::int64_t location = context_.random.generate_below(UINT32_MAX);
      return send({imsi, location, subscriber.get_serving_node(location).get_view()});
    }
    case kReserveCredit: {
      const Timestamp started_at(std::chrono::floor<std::chrono::microseconds>(
          request.scheduled_time.time_since_epoch() + wall_clock_offset_));
      return send({imsi, request.amount, request.row_id, started_at});
    }
    case kSettleCall:
    case kHotDebitInsert:
      return send({imsi, request.amount, request.row_id});
    case kTransferCredit:
      return send({imsi, request.amount, request.second_subscriber.get_imsi()});
    case kUpdateProfile:
      return send({imsi, Bytes{subscriber.generate_profile(context_.random).get_view()}});
    case kReadBalances:
      return send({imsi, request.second_subscriber.get_imsi()});
    case kHotDebit:
      return send({imsi, request.amount});
  }
}

std::optional<Verdict> TelcoDriver::check_result(const Request& request,
                                                 const TransactionResult& result) {
  totals_.debit_count += is_debit(request.type);
  return result.is_ok() ? check_commit(request, result) : check_error(request, result);
}

Verdict TelcoDriver::check_commit(const Request& request, const TransactionResult& result) {
  // Every program has one or two operations, each on one row.
  const OperationResult& last_operation = result[result.size() - 1];
  result[0].read_values(values_);
  for (std::size_t index = 0; result.size() > 1 && index < last_operation.get_value_count();
       ++index) {
    values_.push_back(last_operation.get_value(index));
  }
  if (!result[0].has_row() || !last_operation.has_row() || !is_answer_right(request, values_)) {
    return Verdict::kWrongAnswer;
  }
  std::int32_t amount = request.amount;
  if (request.type == kReserveCredit) {
    amount = values_[0].get_int64();
    generator_.open_session(request, amount, result.get_epoch().generation);
  }
  add_transaction(totals_.ledger, request, amount);
  return Verdict::kRightAnswer;
}

Verdict TelcoDriver::check_error(const Request& request, const TransactionResult& result) {
  if (is_debit(request.type) && result.get_code() == ErrorCode::kConditionFailed) {
    ++totals_.insufficient_balance_count;
    return judge_answer(!request.subscriber.is_funded());
  }
  if (request.type == kSettleCall && result.get_code() == ErrorCode::kConditionFailed &&
      result.get_epoch().generation > request.generation) {
    return Verdict::kError;  // A cluster recovery discarded the session before it was durable.
  }
  const Verdict verdict = judge_error(result.get_code());
  if (verdict == Verdict::kError && request.type == kSettleCall) {
    generator_.open_session(request, request.granted, request.generation);
  }
  return verdict;
}

void TelcoDriver::record_unknown_outcome(const Request& request, const TransactionResult& result) {
  totals_.add_unknown_transaction(result.get_id(),
                                  [request](Client& client, Ledger& ledger) -> Status {
                                    TESSDB_ASSIGN_OR_RETURN(amount, find_amount(client, request));
                                    add_transaction(ledger, request, amount);
                                    return {};
                                  });
}

}  // namespace tessdb::bench::telco
