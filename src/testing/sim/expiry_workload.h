#pragma once

#include <set>

#include "testing/sim/background_workload.h"

namespace tessdb::sim {

// Inserts expired rows, and renews some of them while the cluster may be deleting them. The clocks
// of the processes differ by hours, so a row's expiry time precedes or follows all of them.
class ExpiryWorkload : public BackgroundWorkload {
 public:
  using BackgroundWorkload::BackgroundWorkload;

  static void create_table(AsyncClient& client, const StatusCallback& callback);

  // Precondition: the creation of the table is durable.
  void start_transactions();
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

  std::int64_t last_key_ = 0;
  std::set<std::int64_t> renewed_keys_;
};

}  // namespace tessdb::sim
