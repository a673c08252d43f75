#pragma once

#include <vector>

#include "benchmarks/bench/charging/request.h"
#include "benchmarks/load_generator/zipf_distribution.h"

namespace tessdb::bench::charging {

// Draws the requests of one thread, and holds those of its open sessions that have no unanswered
// request.
class RequestGenerator {
 public:
  RequestGenerator(Mix mix, Population population, double zipf_exponent,
                   std::vector<Session> sessions);

  // Draws start_session in place of a request that needs a session while none is idle.
  Request draw_request(TimePoint scheduled_time, Random& random,
                       std::optional<TransactionType> type = {});

  void add_idle_session(const Session& session) { idle_sessions_.push_back(session); }
  // Replaces one later end_session with start_session, so that the number of sessions is steady.
  void record_lost_session() { ++missing_session_count_; }
  // An end_session that failed makes up for a lost session.
  void record_retained_session() { --missing_session_count_; }

 private:
  Session take_idle_session(Random& random);

  Mix mix_;
  Population population_;
  ZipfDistribution ranks_;
  std::vector<Session> idle_sessions_;
  std::vector<std::size_t> next_session_indexes_;
  std::int64_t missing_session_count_ = 0;
  // Does not depend on the seed, so that equally seeded runs insert distinct rows.
  Random key_random_{static_cast<std::uint64_t>(generate_unique_number())};
};

}  // namespace tessdb::bench::charging
