#pragma once

#include "client/slices/slice_batch.h"
#include "common/time.h"
#include "tessdb/async_client.h"

namespace tessdb {

// The client's side of a transaction that is too large for one request
// (docs/design/sliced_transactions.md). It locks what it accesses, and sees its own writes. An
// ordinary write with its owner in the RequestExtension commits it, after `prepare_commit`.
//
// It runs one call at a time, and only `end` unless `can_continue`. Only the thread that runs the
// client's callbacks may use it.
class SlicedTransaction : public std::enable_shared_from_this<SlicedTransaction> {
 public:
  struct Options {
    SliceOwner owner = 0;
    // For a retry after a conflict: the writers of a table wait from the end of its range on.
    bool freezes_tables = false;
    std::size_t max_batch_bytes = SIZE_MAX;  // A batch with its results.
  };

  // The client must have fetched the catalog before.
  static void open(AsyncClient& client, const Options& options,
                   ResultCallback<std::shared_ptr<SlicedTransaction>> callback);
  // Use `open`.
  SlicedTransaction(AsyncClient& client, ClientComponents& components, const Options& options);

  [[nodiscard]] SliceOwner get_owner() const { return options_.owner; }
  // Returns the client's, which may be newer than the caller's.
  [[nodiscard]] const Catalog& get_catalog() const;
  [[nodiscard]] std::shared_ptr<SliceBatch> create_batch() const;

  // Returns false during a call, and after any error except one that a read has met in a row. That
  // row stays locked.
  [[nodiscard]] bool can_continue() const { return failure_.is_ok() && !round_; }

  // For each later slice, including its waits. Zero is the default of the client.
  void set_timeout(Duration timeout) { timeout_ = timeout; }

  void execute_batch(const std::shared_ptr<SliceBatch>& batch, StatusCallback callback);
  // Fails with kConflict if a result would now be different.
  void validate_results(StatusCallback callback) { validate(false, std::move(callback)); }
  void prepare_commit(StatusCallback callback) { validate(true, std::move(callback)); }
  // Like AsyncClient::execute_async. `options` must name an ID.
  void commit(const PreparedTransaction& transaction, Parameters parameters,
              const TransactionOptions& options, TransactionCallback callback);
  // Calls back once the writes have been applied, or else discarded. It also interrupts a call.
  // Without it, the locks expire after the destruction.
  void end(StatusCallback callback);

 private:
  // Sends requests to all partitions at once, but one at a time to each.
  struct Round {
    // Fills in the next request. Returns false if the partition needs none for now.
    std::function<bool(PartitionId, SliceRequest&)> describe;
    // Returns false if the reply is malformed.
    std::function<bool(PartitionId, const SliceReply&)> record;
    StatusCallback finish;
    std::shared_ptr<SliceBatch> batch{};
  };

  struct Partition {
    std::uint32_t next_index = 0;
    std::uint64_t token = 0;
    std::optional<TimePoint> deadline;  // Of a slice that waits for other transactions.
    bool is_busy = false;
    bool is_done = false;  // With the current round, if that has one goal for each partition.
    std::uint32_t round_reply_count = 0;
  };

  void start_round(Round round);
  void continue_round();
  void send_slice(PartitionId partition, SliceRequest request);
  void handle_reply(PartitionId partition, const Result<SliceReply>& reply);
  // Returns an error after which the transaction cannot continue.
  Status record_reply(PartitionId partition, const SliceReply& reply);
  // Runs the ranges from `first_index` on, and then the index changes.
  void run_ranges(const std::shared_ptr<SliceBatch>& batch, std::size_t first_index,
                  const StatusCallback& callback);
  void sweep_range(const std::shared_ptr<SliceBatch>& batch, SliceBatch::Range& range,
                   bool is_finishing, StatusCallback callback);
  void validate(bool is_last, StatusCallback callback);
  void send_end(PartitionId partition, const std::shared_ptr<struct EndProgress>& progress);
  void schedule_renewal();

  AsyncClient& client_;
  ClientComponents& components_;
  const Options options_;
  std::vector<Partition> partitions_;
  std::optional<Round> round_;
  std::size_t busy_count_ = 0;
  Duration timeout_{};
  Status failure_;
  Status read_error_;           // Of the current batch.
  bool has_late_rows_ = false;  // Of the current range.
  bool has_ended_ = false;
};

// A lower owner wins conflicts with other sliced transactions.
SliceOwner make_slice_owner(Timestamp start_time, std::uint64_t random);

}  // namespace tessdb
