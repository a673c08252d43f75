#include "benchmarks/bench/charging/request_generator.h"

#include "benchmarks/load_generator/transaction_mix.h"
#include "common/prefetch.h"

namespace tessdb::bench::charging {
namespace {

using enum TransactionType;

constexpr TransactionMix<TransactionType> kMix = {{kStartSession, 18},
                                                  {kUpdateSession, 44},
                                                  {kEndSession, 18},
                                                  {kGetBalance, 10},
                                                  {kRouteForwardedCall, 10}};
constexpr std::int32_t kMaxUnitCount = 100;
constexpr std::uint64_t kUpdatesPerRepetition = 50;
constexpr std::size_t kSessionBatchSize = 16;

}  // namespace

RequestGenerator::RequestGenerator(Mix mix, Population population, double zipf_exponent,
                                   std::vector<Session> sessions)
    : mix_(mix),
      population_(population),
      ranks_(population.get_device_count(), zipf_exponent),
      idle_sessions_(std::move(sessions)) {}

Request RequestGenerator::draw_request(TimePoint scheduled_time, Random& random,
                                       std::optional<TransactionType> type) {
  Request request{
      .scheduled_time = scheduled_time,
      .type = type.value_or(mix_ == Mix::kCharging ? kMix.draw_type(random) : kUpdateSession)};
  if (request.type == kEndSession && missing_session_count_ >= 2) {
    missing_session_count_ -= 2;
    request.type = kStartSession;
  } else if (request.has_session() && idle_sessions_.empty()) {
    missing_session_count_ -=
        (request.type != kStartSession ? 1 : 0) + (request.type == kEndSession ? 1 : 0);
    request.type = kStartSession;
  }
  request.requested_units = static_cast<std::int32_t>(random.generate_between(1, kMaxUnitCount));
  if (request.type == kUpdateSession || request.type == kEndSession) {
    request.session = take_idle_session(random);
    const bool is_repetition = random.generate_below(kUpdatesPerRepetition) == 0;
    request.sequence = request.session.sequence + (is_repetition ? 0 : 1);
    request.used_units = static_cast<std::int32_t>(random.generate_between(0, kMaxUnitCount));
    return request;
  }
  request.device = mix_ == Mix::kCharging ? population_.get_by_rank(ranks_.draw_rank(random))
                                          : population_.draw_fleet_device(0, random);
  if (request.type == kStartSession) {
    request.zone = static_cast<std::int32_t>(random.generate_below(kZoneCount));
    request.session = {.key = generate_session_key(key_random_),
                       .account_id = request.device.get_account_id(),
                       .unit_price = get_unit_price(request.device.get_plan_id(), request.zone)};
  }
  return request;
}

// The indexes are drawn in batches, so that the cache misses of their sessions overlap.
Session RequestGenerator::take_idle_session(Random& random) {
  if (next_session_indexes_.empty() || next_session_indexes_.back() >= idle_sessions_.size()) {
    next_session_indexes_.resize(kSessionBatchSize);
    for (std::size_t& index : next_session_indexes_) {
      index = random.generate_below(idle_sessions_.size());
      prefetch_memory(&idle_sessions_[index], sizeof(Session));
    }
  }
  const Session session =
      std::exchange(idle_sessions_[next_session_indexes_.back()], idle_sessions_.back());
  idle_sessions_.pop_back();
  next_session_indexes_.pop_back();
  return session;
}

}  // namespace tessdb::bench::charging
