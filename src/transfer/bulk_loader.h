#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/time.h"
#include "tessdb/client.h"
#include "transfer/import_log.h"
#include "transfer/link_window.h"
#include "transfer/load_window.h"
#include "transfer/row_list.h"
#include "transfer/topological_sorter.h"
#include "transfer/zone_conditions.h"

namespace tessdb::transfer {

// What happens to a row whose primary key exists. Every policy makes a repeated load harmless.
enum class ConflictPolicy : std::uint8_t {
  kError,  // It is rejected, unless the stored row has the same values.
  kSkip,
  kReplace,
};

struct LoadCounts {
  std::uint64_t written_count = 0;
  std::uint64_t skipped_count = 0;  // Rows that were present already.
};

// Writes rows to one table in concurrent, low-priority batches. Rows with the same primary key are
// written in order, and a rejected row does not affect the others. Not thread-safe.
class BulkLoader {
 public:
  // Receives the number of a rejected row and the reason. Returning an error ends the load.
  using RejectionHandler = std::function<Status(std::uint64_t number, const Status& reason)>;

  // Each row has values for `columns`, which include the primary key unless it has a computed
  // default. With such a key, every row is inserted and `policy` has no effect.
  // Precondition: `client` is caller-driven.
  BulkLoader(Client& client, TableSchema table, std::vector<std::string> columns,
             ConflictPolicy policy, RejectionHandler handle_rejection);
  // Each row has all columns of `table`. Existing rows stay, and a rejected row ends the load.
  // The rows were accepted before, so the checks that depend on the time zone do not apply.
  BulkLoader(Client& client, const TableSchema& table);
  BulkLoader(const BulkLoader&) = delete;
  BulkLoader& operator=(const BulkLoader&) = delete;
  // Waits for the batches that were sent.
  ~BulkLoader();

  // Makes the transaction of each batch record it in `log`, which must outlive the loader.
  // Precondition: has_generated_key(), and no row has been added.
  void set_log(ImportLog& log) { log_ = &log; }

  // Makes the checks that depend on the time zone apply in `zone`, instead of in any.
  // Precondition: no row has been added.
  void set_time_zone(absl::TimeZone zone) { time_zone_ = zone; }

  // If `sorter` has keys, makes the loader send one batch at a time, and parents first.
  // Precondition: no row has been added, and there is no log.
  void set_sorter(TopologicalSorter sorter) { sorter_ = std::move(sorter); }

  // Makes `loader_count` loaders of the table together send as many batches at a time as one does.
  // Precondition: no row has been added.
  void share_concurrency(std::size_t loader_count) {
    loader_count_ = loader_count;
    max_sent_batch_count_ = std::max<std::size_t>(queues_.size() / loader_count, 2);
  }

  // Sends at most `batch_count` batches at a time. Precondition: no row has been added.
  void limit_concurrency(std::size_t batch_count) {
    max_sent_batch_count_ = std::min(max_sent_batch_count_, batch_count);
  }

  // Returns true if a dry run rejects `row`, without the rows that are not written yet.
  [[nodiscard]] bool would_reject_row(ByteView row);
  // Waits while too many rows are unwritten. Returns the error that ended the load, if any.
  Status add_row(ByteView row, std::uint64_t number);
  // Like add_row, with the number 0. get_error and finish report an error.
  void add_values(const std::vector<Value>& row);
  // Waits until all rows are written.
  Status flush_rows();
  // Likewise, and until they are durable.
  Status finish();

  [[nodiscard]] const LoadCounts& get_counts() const { return counts_; }
  // Returns true if the rows have no key, so that each is new.
  [[nodiscard]] bool has_generated_key() const {
    return !has_stored_key() && added_key_ == nullptr;
  }
  [[nodiscard]] const Status& get_error() const { return error_; }

 private:
  // A sequence of batches for one partition, of which only the first is in flight.
  struct Queue {
    std::deque<RowList> sealed_batches;
    RowList open_batch;
    GroupId group;  // Selects the window. It is that of the last row, unless keys are generated.
    TimePoint first_refusal_time = kNever;
    bool tries_other_zones = false;  // The first batch is one row that has violated a check in UTC.
  };

  [[nodiscard]] bool has_stored_key() const {
    return std::ranges::count(key_indexes_, columns_.size()) == 0;
  }
  [[nodiscard]] std::size_t get_column_index(const std::string& name) const {
    return std::ranges::find(columns_, name) - columns_.begin();
  }
  void enqueue_row(ByteView row, std::uint64_t number);
  void enqueue_unsorted_rows();
  Queue& choose_queue(ByteView row);
  void seal_batch(Queue& queue);
  void schedule_first_batch(Queue& queue);
  void send_ready_batches();
  // Halves the first batch until it fits. Returns false if it must wait.
  bool try_add_to_window(Queue& queue, LoadWindow& window);
  // Measures the latency for a batch whose values are in `values_`.
  void send_probe(LoadWindow& window, std::size_t batch_size);
  // Sends the submitted batches, and a probe after them.
  void probe_links();
  void send_first_batch(Queue& queue, LoadWindow& window);
  [[nodiscard]] bool is_retryable(ErrorCode code) const;
  void handle_result(Queue& queue, const TransactionResult& result);
  void record_commit(std::size_t row_count, const TransactionResult& result);
  void schedule_retry(Queue& queue, const Status& refusal);
  void isolate_rejected_row(Queue& queue, const RowList& batch, const Status& reason);
  RowList take_first_batch(Queue& queue);
  void prepend_halves(Queue& queue, const RowList& batch);
  void poll_client(Duration max_wait);
  [[nodiscard]] Status explain_rejection(const RowList& batch, const Status& reason);
  ZoneConditions& get_zone_conditions();
  // `values` start with those of `row_count` rows. With `has_shifts`, this appends the parameters
  // of their ZoneConditions.
  const PreparedTransaction& prepare_transaction(std::size_t row_count, bool has_shifts,
                                                 bool has_log, std::vector<ValueView>& values);
  void add_operations(Program& program, std::size_t row_index) const;

  Client& client_;
  const TableSchema table_;
  const std::vector<std::string> columns_;
  const ConflictPolicy policy_;
  const RejectionHandler handle_rejection_;
  std::vector<std::size_t> key_indexes_;  // In `columns_`, of the primary key; its size if absent.
  // The primary key from ALTER TABLE, which is a unique key beside a generated one. May be null.
  const UniqueKeySchema* added_key_ = nullptr;
  std::optional<absl::TimeZone> time_zone_;
  ImportLog* log_ = nullptr;
  TopologicalSorter sorter_;
  RowList unsorted_rows_;  // Only if it has keys.
  std::vector<Queue> queues_;
  std::size_t max_sent_batch_count_ = queues_.size();
  std::size_t loader_count_ = 1;
  std::map<GroupId, LoadWindow> windows_;
  // The answer to a probe can arrive after the load.
  std::shared_ptr<std::map<GroupId, LinkWindow>> link_windows_ =
      std::make_shared<std::map<GroupId, LinkWindow>>();
  TimePoint link_ready_time_ = kNever;  // When a LinkWindow next lets a ready queue send.
  std::deque<Queue*> ready_queues_;     // They wait for max_sent_batch_count_ or for their window.
  std::deque<std::pair<TimePoint, Queue*>> retries_;
  // By the first three arguments of prepare_transaction.
  std::map<std::tuple<std::size_t, bool, bool>, PreparedTransaction> transactions_;
  std::optional<ZoneConditions> zone_conditions_;
  // Reads one key. Without it, the latency of the batch itself is the sample.
  std::optional<PreparedTransaction> probe_;
  std::size_t sent_probe_count_ = 0;
  bool skips_time_zone_checks_ = false;
  std::size_t sealed_batch_count_ = 0;
  std::size_t sent_batch_count_ = 0;
  std::uint64_t added_row_count_ = 0;
  LoadCounts counts_;
  // A cluster recovery during the load can lose the last epochs of a generation.
  std::map<std::uint32_t, Epoch> last_epoch_by_generation_;
  Status error_;
  std::vector<ValueView> values_;  // Scratch space, like the next three.
  std::vector<ValueView> key_values_;
  Buffer key_bytes_;
  Buffer row_bytes_;
};

}  // namespace tessdb::transfer
