#pragma once

// The transaction mix of the telco workload, independent of the database.

#include <deque>
#include <optional>
#include <string>

#include "benchmarks/bench/telco/population.h"
#include "benchmarks/load_generator/recorder.h"
#include "benchmarks/load_generator/zipf_distribution.h"
#include "common/time.h"

namespace tessdb::bench::telco {

enum class TransactionType : std::uint8_t {
  kRouteCall,
  kGetProfile,
  kUpdateLocation,
  kReserveCredit,
  kSettleCall,
  kTransferCredit,
  kUpdateProfile,
  kReadBalances,
  // Each of these two is a workload by itself, and not part of the mix.
  kHotDebit,
  kHotDebitInsert,
};

inline constexpr std::string_view kTransactionNames[] = {
    "route_call",      "get_profile",    "update_location", "reserve_credit", "settle_call",
    "transfer_credit", "update_profile", "read_balances",   "hot_debit",      "hot_debit_insert"};

struct Request {
  TimePoint scheduled_time;
  Subscriber subscriber;
  Subscriber second_subscriber;  // Differs from `subscriber`.
  std::int64_t row_id = 0;       // Of the call session or the charge record.
  std::int32_t amount = 0;       // To reserve, use or transfer.
  std::int32_t granted = 0;      // To the session that is settled.
  std::uint32_t generation = 0;  // Of the commit epoch of that session.
  TransactionType type{};
  std::optional<TouchedGroups> groups{};

  [[nodiscard]] bool has_second_subscriber() const {
    return type == TransactionType::kTransferCredit || type == TransactionType::kReadBalances;
  }
};

std::string to_string(const Request& request);

// Draws the requests of one thread, and tracks its open call sessions.
class RequestGenerator {
 public:
  RequestGenerator(Population population, double zipf_exponent, double second_zipf_exponent,
                   std::uint32_t rank_offset = 0);

  // Draws reserve_credit in place of settle_call while no session is open.
  Request draw_request(TimePoint scheduled_time, Random& random,
                       std::optional<TransactionType> type = {});

  // Makes the session of `request` available to settle_call.
  void open_session(const Request& request, std::int32_t granted, std::uint32_t generation) {
    open_sessions_.push_back({request.subscriber, request.row_id, granted, generation});
  }

  // Does not depend on the seed, so that equally seeded runs insert distinct rows.
  std::int64_t allocate_row_id() { return next_row_id_++; }

 private:
  struct Session {
    Subscriber subscriber;
    std::int64_t id;
    std::int32_t granted;
    std::uint32_t generation;
  };

  Population population_;
  std::uint32_t rank_offset_;
  ZipfDistribution ranks_;
  ZipfDistribution second_ranks_;
  std::deque<Session> open_sessions_;
  std::int64_t next_row_id_ = generate_unique_number();
};

}  // namespace tessdb::bench::telco
