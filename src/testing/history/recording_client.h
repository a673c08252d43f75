#pragma once

#include <functional>
#include <memory>

#include "common/time.h"
#include "tessdb/optimistic_transaction.h"
#include "testing/history/statement.h"

namespace tessdb::history {

using OperationCallback = std::function<void(const Operation&)>;

struct RequestOptions {
  Duration timeout{};  // Zero selects the client's default.
  Priority priority = Priority::kNormal;
  bool is_durable = false;
  // Otherwise the library assigns the ID, which is recorded only when the write completes.
  bool creates_id_first = true;
  // IDs that a write creates before its own and never uses, as rolled-back SQL transactions do.
  std::uint32_t unused_id_count = 0;
};

// Makes calls on a client and records each as an Operation. Not thread-safe: use it on the thread
// that runs the client's callbacks. It must outlive its unfinished calls.
class RecordingClient {
 public:
  using PageVisitor = std::function<void(const ScanPage&)>;

  // `record` receives each completed operation, and each write also before it is sent.
  RecordingClient(AsyncClient& client, std::int64_t client_number,
                  std::function<Timestamp()> read_clock, OperationCallback record);

  [[nodiscard]] Timestamp read_clock() const { return read_clock_(); }

  OperationId execute_steps(std::string name, std::vector<Step> steps,
                            const RequestOptions& options, const OperationCallback& callback);
  // Runs each statement in a round trip of its own. Only the last one writes; `previews_write`
  // evaluates it before the commit. `callback` receives the last recorded operation.
  void run_optimistic(std::vector<std::vector<Step>> statements, bool previews_write,
                      const RequestOptions& options, const OperationCallback& callback);
  void read_snapshot(Key key_count, const OperationCallback& callback);
  void read_ledger(const ResultCallback<std::vector<LedgerEntry>>& callback);
  // Reads one snapshot, without recording an operation.
  void scan_tables(std::vector<ScanQuery> queries, const PageVisitor& visit_page,
                   const ResultCallback<Epoch>& callback);

  void query_outcome(const Operation& write, const OperationCallback& callback);
  void query_durable_epoch(const OperationCallback& callback);
  void query_epoch_status(Epoch epoch, const OperationCallback& callback);
  void wait_for_epoch(Epoch epoch, const OperationCallback& callback);

  void add_column(const std::string& table, const OperationCallback& callback);
  void create_and_drop_table(const OperationCallback& callback);

 private:
  struct Call;
  struct OptimisticRun;

  Operation begin_operation(OperationKind kind, std::string name);
  void finish_operation(Operation& operation, const OperationCallback& callback);
  // Sets the completion from `status` first.
  void finish_operation(Operation& operation, const Status& status,
                        const OperationCallback& callback);

  std::shared_ptr<Call> begin_call(std::string name, std::vector<Step> steps,
                                   const OperationCallback& callback);
  // Creates the ID of a write and records it, and then calls `send`.
  void prepare_call(const std::shared_ptr<Call>& call, const RequestOptions& options,
                    const std::function<void(const TransactionOptions&)>& send);
  TransactionCallback make_result_handler(const std::shared_ptr<Call>& call);
  void continue_optimistic(const std::shared_ptr<OptimisticRun>& run, const Operation& previous);
  void commit_optimistic(const std::shared_ptr<OptimisticRun>& run,
                         const std::shared_ptr<Call>& call);

  void read_pages(const ScanCursor& cursor, const PageVisitor& visit_page,
                  const ResultCallback<Epoch>& callback);

  AsyncClient& client_;
  OperationId last_id_;
  std::function<Timestamp()> read_clock_;
  OperationCallback record_;
};

}  // namespace tessdb::history
