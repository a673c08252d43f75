#pragma once

// The requests of the charging workload and their expected effects, independent of the database.

#include <span>
#include <string>

#include "benchmarks/bench/charging/population.h"
#include "benchmarks/bench/money/ledger.h"
#include "benchmarks/load_generator/recorder.h"
#include "tessdb/value.h"

namespace tessdb::bench::charging {

inline constexpr double kDefaultZipfExponent = 0.8;
inline constexpr Duration kUsageLifetime = 30s;

enum class TransactionType : std::uint8_t {
  kStartSession,
  kUpdateSession,
  kEndSession,
  kGetBalance,
  kRouteForwardedCall,
  kMoveSession,  // Moves a session and its grant to another account. Not part of the mix.
};

inline constexpr std::string_view kTransactionNames[] = {"start_session",        "update_session",
                                                         "end_session",          "get_balance",
                                                         "route_forwarded_call", "move_session"};

enum class Mix : std::uint8_t {
  kCharging,
  kFleet,        // Only update_session, for the sessions of one fleet account.
  kMovingFleet,  // Likewise, while 100 sessions a second move between two fleet accounts.
};

// Indexed by Mix.
inline constexpr std::string_view kWorkloadNames[] = {"charging", "hot_fleet", "hot_fleet_moves"};

// The generator's copy of a data_session row. Only the key is ever sent.
struct Session {
  SessionKey key{};
  std::int64_t account_id = 0;
  std::int64_t used = 0;
  std::int32_t unit_price = 0;
  std::int32_t sequence = 0;
  std::int32_t granted = 0;
  std::uint32_t generation = 0;  // Of the epoch of its last change.
};

struct Request {
  TimePoint scheduled_time;
  Session session;  // Before the request. That of start_session has no grant.
  Device device;
  std::int32_t zone = 0;
  std::int32_t sequence = 0;  // That of `session` if the update is a repetition.
  std::int32_t used_units = 0;
  std::int32_t requested_units = 0;
  TransactionType type{};
  std::optional<TouchedGroups> groups{};

  [[nodiscard]] bool has_session() const { return type <= TransactionType::kEndSession; }
};

std::string to_string(const Request& request);

// Returns true for the two accounts between which move_session alternates.
bool is_moving_fleet_account(ValueView account_id);

// Returns the session after a committed `request` that has one, and adds its changes to `ledger`.
// An ended session has no grant. Precondition: the account is funded.
Session apply_request(const Request& request, Ledger& ledger);

// The answers are:
//   start_session, update_session   account_id, granted
//   end_session                     account_id, the amount of the usage
//   get_balance                     account_id, balance
//   route_forwarded_call            the msisdn of the final target
//   move_session                    the old account_id, granted, the new account_id
// `updated_session` is the result of apply_request. `answer` may have further values.
bool is_answer_right(const Population& population, const Request& request,
                     const Session& updated_session, std::span<const ValueView> answer);

}  // namespace tessdb::bench::charging
