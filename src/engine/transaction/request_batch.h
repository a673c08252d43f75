#pragma once

#include <array>
#include <vector>

#include "engine/storage/row_prefetcher.h"
#include "engine/transaction/coordinator/coordinator.h"

namespace tessdb {

// The views and `program` are valid until the end of the next poll.
struct QueuedRequest {
  Requester requester;
  ExecuteRequest request;
  ByteView payload;  // The encoding of `request`.
  InternedProgram* program = nullptr;
};

// The ExecuteRequests that one primary has received since the last poll, and the fast path: a
// request that needs neither another partition nor a locked key runs here, without allocating.
// All others go to the Coordinator.
class RequestBatch {
 public:
  RequestBatch(PrimaryPartition& primary, OutcomeService& outcomes, Coordinator& coordinator)
      : primary_(primary), outcomes_(outcomes), coordinator_(coordinator) {}

  // Refuses the request if the batch is full.
  void add_request(const QueuedRequest& queued);
  // Leaves the batch empty.
  void refuse_all(RefusalReason reason, const Status& status);

 private:
  friend class RequestPrefetchBatch;

  // What a RequestPrefetchBatch knows about a request before it executes.
  struct BoundRequest {
    RequestBatch* batch = nullptr;
    const QueuedRequest* queued = nullptr;
    TransactionKind kind{};
    bool is_local = false;
    BoundProgram program;
  };

  void bind_request(BoundRequest& bound, RowPrefetcher& prefetcher);
  void execute_request(const BoundRequest& bound);
  // Returns false if the request is not valid or not simple.
  bool bind_simple_request(const QueuedRequest& queued, BoundProgram& program);
  // Refuses the request and returns false if the partition has too much unconfirmed work.
  bool check_backlog(const QueuedRequest& queued);
  // Likewise for a write, while slow replication delays the durable epoch.
  bool check_replication_window(const QueuedRequest& queued);
  // Returns false if the request must wait for a lock, has a stale hint or exceeds the budget of
  // `request_class`, which it then raises.
  bool execute_local_request(const QueuedRequest& queued, const BoundProgram& program,
                             RequestClass& request_class);

  PrimaryPartition& primary_;
  OutcomeService& outcomes_;
  Coordinator& coordinator_;
  std::array<std::vector<QueuedRequest>, 2> queues_;  // Normal priority, then low priority.
};

// Executes the batches of all primaries of a worker, a few requests at a time, so that their cache
// misses overlap even if each batch is short.
class RequestPrefetchBatch {
 public:
  // Leaves `batches` empty. Low-priority requests execute last.
  void execute_batches(std::span<RequestBatch* const> batches);

 private:
  static constexpr std::size_t kCapacity = 16;

  void execute_requests();

  std::array<RequestBatch::BoundRequest, kCapacity> requests_;
  std::size_t request_count_ = 0;
  RowPrefetcher prefetcher_;
};

}  // namespace tessdb
