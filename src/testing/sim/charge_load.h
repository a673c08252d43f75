#pragma once

#include <map>

#include "testing/sim/cluster.h"

namespace tessdb::sim {

// Offers transactions like those of the charging workload at an open-loop rate, through the clients
// of a cluster. Each inserts a session and increments an account, so most are handoffs.
class ChargeLoad {
 public:
  struct Options {
    std::int64_t account_count = 1000;
    bool omits_sessions = false;  // Each transaction then writes one partition.
    Duration timeout = 5s;
  };

  struct Charge {
    GroupId session_group;
    GroupId account_group;
    Duration latency{};
    ErrorCode code{};
  };

  // The transactions that have ended during one call of offer_load.
  struct Tally {
    // Precondition: `charges` is not empty.
    [[nodiscard]] Duration get_latency_quantile(double quantile) const;
    [[nodiscard]] Duration get_max_latency() const { return get_latency_quantile(1); }

    std::vector<Charge> charges;
    std::map<ErrorCode, std::int64_t> error_counts;
    std::int64_t commit_count = 0;
  };

  // Creates the tables. `cluster` has started, and must not run after this object's destruction
  // while a transaction is pending.
  ChargeLoad(Cluster& cluster, const Options& options);

  Tally offer_load(double rate, Duration duration);
  [[nodiscard]] std::int64_t get_pending_count() const { return started_count_ - ended_count_; }
  [[nodiscard]] std::int64_t get_commit_count() const { return commit_count_; }
  // Returns the sum of all accounts, which is the number of commits.
  std::int64_t read_total_spent();

 private:
  AsyncClient& choose_client();
  [[nodiscard]] GroupId find_group(const Value& id) const;
  void start_charge();

  Cluster& cluster_;
  const Options options_;
  const PreparedTransaction charge_;
  Random random_{1};
  Tally tally_;
  std::int64_t started_count_ = 0;
  std::int64_t ended_count_ = 0;
  std::int64_t commit_count_ = 0;
};

}  // namespace tessdb::sim
