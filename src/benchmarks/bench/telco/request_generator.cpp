#include "benchmarks/bench/telco/request_generator.h"

#include <fmt/core.h>

#include "benchmarks/load_generator/transaction_mix.h"

namespace tessdb::bench::telco {
namespace {

using enum TransactionType;

constexpr TransactionMix<TransactionType> kMix = {
    {kRouteCall, 30},  {kGetProfile, 14},    {kUpdateLocation, 10}, {kReserveCredit, 20},
    {kSettleCall, 20}, {kTransferCredit, 4}, {kUpdateProfile, 1},   {kReadBalances, 1}};

// Transfers are smaller than calls, so a subscriber without funds uses a received credit at once.
constexpr std::int32_t kMaxCallAmount = 100;
constexpr std::int32_t kMaxTransferAmount = 20;

}  // namespace

std::string to_string(const Request& request) {
  return fmt::format("{} for imsi {}", kTransactionNames[static_cast<int>(request.type)],
                     request.subscriber.get_imsi());
}

RequestGenerator::RequestGenerator(Population population, double zipf_exponent,
                                   double second_zipf_exponent, std::uint32_t rank_offset)
    : population_(population),
      rank_offset_(rank_offset),
      ranks_(population.get_subscriber_count(), zipf_exponent),
      second_ranks_(population.get_subscriber_count(), second_zipf_exponent) {}

Request RequestGenerator::draw_request(TimePoint scheduled_time, Random& random,
                                       std::optional<TransactionType> type) {
  Request request{.scheduled_time = scheduled_time, .type = type.value_or(kMix.draw_type(random))};
  request.amount = random.generate_between(
      1, request.type == kTransferCredit ? kMaxTransferAmount : kMaxCallAmount);
  if (request.type == kSettleCall && !open_sessions_.empty()) {
    const Session& session = open_sessions_.front();
    request.subscriber = session.subscriber;
    request.row_id = session.id;
    request.granted = session.granted;
    request.generation = session.generation;
    open_sessions_.pop_front();
    return request;
  }
  request.subscriber =
      population_.get_by_rank((std::uint64_t{ranks_.draw_rank(random)} + rank_offset_) %
                              population_.get_subscriber_count());
  if (request.type == kReserveCredit || request.type == kSettleCall) {
    request.type = kReserveCredit;
    request.row_id = allocate_row_id();
  } else if (request.has_second_subscriber()) {
    do {
      request.second_subscriber = population_.get_by_rank(second_ranks_.draw_rank(random));
    } while (request.second_subscriber.index == request.subscriber.index);
  }
  return request;
}

}  // namespace tessdb::bench::telco
