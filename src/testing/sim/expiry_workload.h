#pragma once

#include <functional>
#include <set>

#include "testing/sim/load_client.h"
#include "testing/sim_kernel/scheduler.h"

namespace tessdb::sim {

// Inserts expired rows, and renews some of them while the cluster may be deleting them. The clocks
// of the processes differ by hours, so a row's expiry time precedes or follows all of them.
class ExpiryWorkload {
 public:
  using ClientSelector = std::function<LoadClient&(Random&)>;

  // Must outlive every run of `scheduler` and the clients' unfinished calls.
  ExpiryWorkload(Scheduler& scheduler, std::uint64_t seed, ClientSelector draw_client)
      : scheduler_(scheduler), random_(seed), draw_client_(std::move(draw_client)) {}

  static void create_table(AsyncClient& client, const StatusCallback& callback);

  // Precondition: the creation of the table is durable.
  void start_writes();
  void stop_writes() { is_stopped_ = true; }
  // Runs the scheduler until a snapshot has no expired row. Fails after a timeout, or if a snapshot
  // lacks a durably renewed row or has different numbers of rows and unique-key entries.
  Status check_rows();

 private:
  struct Snapshot {
    std::set<std::int64_t> unexpired_keys;
    std::size_t row_count = 0;
    std::size_t entry_count = 0;
  };

  void insert_row(std::int64_t key);
  void renew_row(std::int64_t key);
  Result<Snapshot> read_snapshot();
  static Status check_snapshot(const Snapshot& snapshot,
                               const std::set<std::int64_t>& expected_keys);

  Scheduler& scheduler_;
  Random random_;
  ClientSelector draw_client_;
  bool is_stopped_ = false;
  std::int64_t last_key_ = 0;
  std::set<std::int64_t> renewed_keys_;
};

}  // namespace tessdb::sim
