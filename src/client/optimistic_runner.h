#pragma once

#include "client/client_components.h"
#include "tessdb/optimistic_transaction.h"

namespace tessdb {

Status check_optimistic_options(const TransactionOptions& options);

// Decides when an optimistic transaction runs again.
class ConflictRetries {
 public:
  explicit ConflictRetries(TimePoint deadline) : deadline_(deadline) {}

  // Returns the time of the next attempt, or std::nullopt if the one that ended with `code` is the
  // last.
  std::optional<TimePoint> schedule_retry(ErrorCode code, TimePoint now,
                                          std::uint64_t random_value);
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint deadline_;
  std::uint32_t retry_count_ = 0;
};

// One call of AsyncClient::run_optimistic_async. Its pending callbacks own it.
class OptimisticRunner : public std::enable_shared_from_this<OptimisticRunner> {
 public:
  OptimisticRunner(AsyncClient& client, OptimisticBody body, const TransactionOptions& options,
                   TransactionCallback callback)
      : client_(client),
        body_(std::move(body)),
        options_(options),
        callback_(std::move(callback)) {}

  void start(ClientComponents& components);

 private:
  void start_attempt();
  // It may be called on any thread.
  void finish_body(const Status& status);
  void finish_attempt(const TransactionResult& result);

  AsyncClient& client_;
  OptimisticBody body_;
  TransactionOptions options_;
  TransactionCallback callback_;
  ClientComponents* components_ = nullptr;
  ConflictRetries retries_{kNever};
  std::unique_ptr<AsyncOptimisticTransaction> transaction_;
};

}  // namespace tessdb
