#pragma once

#include <functional>

#include "client/slices/sliced_transaction.h"
#include "testing/sim/background_workload.h"

namespace tessdb::sim {

// Runs sliced transactions beside small ones on the same rows. Each sliced one increments the round
// and the unique serial number of every share, and the round in another table. Small ones transfer
// amounts, and move shares to new keys. So every read and scan must find:
// - all shares, with the same round, the initial total amount, and consecutive serial numbers;
// - each round that was acknowledged before it, unless a recovery lost that.
class SliceWorkload : public BackgroundWorkload {
 public:
  using BackgroundWorkload::BackgroundWorkload;

  static void create_tables(AsyncClient& client, const StatusCallback& callback);

  // Precondition: the creation of the tables is durable.
  void start_transactions();
  // Runs the scheduler for a last sliced transaction and read. Returns the first violation.
  Status check_invariants();

 private:
  using Transaction = std::shared_ptr<SlicedTransaction>;
  using Stage = std::function<void(const Transaction&, const StatusCallback&)>;
  struct Share {
    std::int64_t round = 0;
    std::int64_t serial = 0;
    std::int64_t amount = 0;
  };

  void report_violation(std::string message);
  void check_status(const Status& status);
  void check_shares(std::string_view source, const std::vector<Share>& shares,
                    std::optional<std::int64_t> round);

  void start_transaction();
  void transfer_amount();
  void move_share();
  void read_shares(const StatusCallback& callback = nullptr);
  void read_pair();
  void read_scan_pages(AsyncClient& client, const ScanCursor& cursor, std::vector<Share> shares);

  void advance_round(bool may_abort, const StatusCallback& callback);
  void run_stages(const Transaction& transaction, std::vector<Stage> stages,
                  const StatusCallback& callback);
  // Runs `program` once for each list of parameters, and passes the batch to `check`.
  Stage make_batch_stage(const Program& program,
                         const std::vector<std::vector<ValueView>>& parameter_lists,
                         const std::function<void(const SliceBatch&)>& check = nullptr);
  void commit_round(AsyncClient& client, const Transaction& transaction,
                    const StatusCallback& callback);

  std::size_t running_count_ = 0;  // Of sliced transactions.
  std::int64_t last_id_ = 1000;
  std::pair<std::uint32_t, std::int64_t> acknowledged_round_;  // With its generation.
  Status violation_;
};

}  // namespace tessdb::sim
