#pragma once

#include "testing/sim/background_workload.h"

namespace tessdb::sim {

// Runs transactions whose invariants hold only if ranges are strictly serializable:
// - Coins move between keys and owners, and their number and total amount stay the same.
// - A guest enters a room only if a range read finds a free seat, so no room is ever overfull.
// - A range read includes each write that was acknowledged before it, unless a recovery lost that.
// - A sequence gives no value to two rows, even across a recovery.
// Meanwhile it builds and drops an index and a unique key of the coins.
class RangeWorkload : public BackgroundWorkload {
 public:
  using BackgroundWorkload::BackgroundWorkload;

  static void create_tables(AsyncClient& client, const StatusCallback& callback);

  // Precondition: the creation of the tables is durable.
  void start_transactions();
  // Runs the scheduler for the final reads. Returns the first violation of the whole run.
  Status check_invariants();

 private:
  void execute_program(const Program& program, TransactionCallback callback = nullptr);
  void report_violation(std::string message);

  void start_transaction();
  void transfer_amount();
  void move_coin();
  void change_owners();
  void read_coins(const std::string& index, const StatusCallback& callback = nullptr);
  void admit_guest();
  void admit_guest_optimistically();
  void dismiss_guest();
  void read_room();
  void check_room(const OperationResult& guests);
  void insert_ticket();
  void change_schema();
  void check_unique_key(const StatusCallback& callback);

  bool is_changing_schema_ = false;
  std::int64_t last_id_ = 1000;
  // The generation and the value of the highest acknowledged sum of the coins' transfer counts.
  std::pair<std::uint32_t, std::int64_t> acknowledged_transfers_;
  Status violation_;
};

}  // namespace tessdb::sim
