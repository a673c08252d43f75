#pragma once

#include <chrono>
#include <memory>

#include "tessdb/async_client.h"

namespace tessdb {

// A serializable transaction of several round trips that holds no lock between them. Writes are
// buffered until the commit. Each read and the commit revalidate all earlier reads, and fail with
// kConflict if one has changed; the application then starts a new transaction.
//
// Not thread-safe, and each call must complete before the next. Destroying the object before
// commit_async discards the transaction. It may be destroyed while a call is unfinished.
class AsyncOptimisticTransaction {
 public:
  // `client` must outlive the transaction. The timeout of `options` applies to each call.
  explicit AsyncOptimisticTransaction(AsyncClient& client, const TransactionOptions& options = {});

  // Changes apply to later calls. The ID and waits_for_durability concern only the commit.
  TransactionOptions& get_options() { return options_; }

  // Buffers `statement` without a round trip. Its conditions and expressions are evaluated at the
  // commit, so it conflicts with nothing unless this transaction later reads the same rows.
  void write(const PreparedTransaction& statement, Parameters parameters = {});

  // Evaluates `statement` now, after the buffered writes. If it succeeds, its own writes are
  // buffered. An error without a failed operation may be that of a buffered write.
  void execute_async(const PreparedTransaction& statement, Parameters parameters,
                     TransactionCallback callback);

  // The result has the operations of all buffered statements, in order. Without any, it needs no
  // round trip. Afterwards the object is a new, empty transaction without an ID.
  void commit_async(TransactionCallback callback);

 private:
  friend class Client;
  friend class OptimisticRunner;
  class State;

  AsyncClient* client_;
  TransactionOptions options_;
  // Of run_optimistic. It replaces the timeout of `options_`.
  std::optional<std::chrono::steady_clock::time_point> deadline_;
  std::shared_ptr<State> state_;
};

class Client;

// Adds blocking calls. Client::run_optimistic also retries conflicts.
class OptimisticTransaction : public AsyncOptimisticTransaction {
 public:
  explicit OptimisticTransaction(Client& client, const TransactionOptions& options = {});

  TransactionResult execute(const PreparedTransaction& statement, Parameters parameters = {});
  TransactionResult commit();

 private:
  Client* blocking_client_;
};

}  // namespace tessdb
