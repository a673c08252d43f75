#pragma once

#include <map>

#include "protocol/view.h"
#include "testing/history/history.h"
#include "testing/sim/load_client.h"
#include "testing/sim_kernel/scheduler.h"

namespace tessdb::sim {

// Keeps a copy of all tables from a subscription, and stores its position with that copy. It
// stalls, restarts and acknowledges at random times. It also loads and replaces a table of its own,
// as a SQL transaction does.
class StreamConsumer {
 public:
  using ClientGetter = std::function<AsyncClient&()>;

  // Must outlive every run of `scheduler` and the client's unfinished calls.
  StreamConsumer(Scheduler& scheduler, std::uint64_t seed, ClientGetter get_client)
      : scheduler_(scheduler), random_(seed), get_client_(std::move(get_client)) {}

  // Runs the scheduler until it has a subscription and a snapshot, after which it reads. The
  // setup client has the default timeouts.
  // Precondition: the workload is idle.
  Status start_reading(ClientGetter get_setup_client);
  // A stalled consumer has no cursor, so the cluster must retain its log.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  // Ends the random stalls, and the loads of its table.
  void stop_disturbances() { is_calm_ = true; }

  // Runs the scheduler until the copy has reached a snapshot, and compares the two.
  // Then compares the delivered transactions with `history`, whose ledger is complete.
  // Returns kExpired if the cluster no longer had the changes, but the earlier ones are right.
  Status check_changes(const history::History& history, const View& view);

  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] Epoch get_position() const { return position_.value_or(Epoch{}); }
  [[nodiscard]] std::size_t get_change_count() const { return change_count_; }

 private:
  using Row = std::vector<Value>;
  using Rows = std::map<std::string, Row>;  // By the text of the key.

  void open_cursor();
  void read_batch();
  void handle_failure(const Status& error);
  void drop_subscription();
  Status apply_batch(const ChangeBatch& batch);
  Status apply_change(const Change& change, Epoch epoch);
  Status record_ledger_entry(const Row& row, Epoch epoch);

  void run_load_step(int step, std::uint64_t staging_number);
  // Does what a gateway does for the tables that a recovery has brought back.
  void drop_staged_tables();

  Result<Epoch> scan_tables(std::map<std::string, Rows>& tables);
  Status compare_tables();
  [[nodiscard]] Status compare_history(const history::History& history, const View& view) const;

  Scheduler& scheduler_;
  Random random_;
  ClientGetter get_client_;
  bool is_stalled_ = false;
  bool is_calm_ = false;
  bool is_loading_ = false;
  std::optional<SubscriptionCursor> cursor_;
  Status error_;
  Status last_failure_;

  std::optional<Epoch> position_;  // Of the last batch that was not empty.
  Epoch snapshot_epoch_;
  Epoch read_epoch_;
  std::map<std::string, Rows> tables_;
  std::size_t change_count_ = 0;
  std::map<history::OperationId, Epoch> commit_epochs_;
  // For each key, the epoch of each sequence number from 1 on.
  std::map<history::Key, std::vector<Epoch>> sequence_epochs_;
  std::vector<history::LedgerEntry> ledger_;
};

}  // namespace tessdb::sim
