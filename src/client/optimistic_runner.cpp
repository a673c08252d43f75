#include "client/optimistic_runner.h"

namespace tessdb {
namespace {

constexpr Duration kFirstConflictDelay = 100us;
constexpr Duration kMaxConflictDelay = 20ms;

}  // namespace

Status check_optimistic_options(const TransactionOptions& options) {
  return options.id ? Status(ErrorCode::kInvalidArgument,
                             "options.id is set, but each attempt needs its own ID")
                    : Status();
}

std::optional<TimePoint> ConflictRetries::schedule_retry(ErrorCode code, TimePoint now,
                                                         std::uint64_t random_value) {
  const TimePoint retry_time =
      now + compute_backoff(retry_count_++, kFirstConflictDelay, kMaxConflictDelay, random_value);
  return code == ErrorCode::kConflict && retry_time < deadline_ ? std::optional(retry_time)
                                                                : std::nullopt;
}

void OptimisticRunner::start(ClientComponents& components) {
  components_ = &components;
  retries_ = ConflictRetries(components.context.compute_deadline(options_.timeout));
  const Status status = check_optimistic_options(options_);
  status.is_ok() ? start_attempt() : callback_(TransactionResult(status));
}

void OptimisticRunner::start_attempt() {
  if (components_->context.is_closing()) {
    return callback_(TransactionResult(components_->context.closing_error));
  }
  transaction_ = std::make_unique<AsyncOptimisticTransaction>(client_, options_);
  transaction_->deadline_ = retries_.get_deadline();
  body_(*transaction_, std::bind_front(&OptimisticRunner::finish_body, shared_from_this()));
}

void OptimisticRunner::finish_body(const Status& status) {
  if (status.is_ok()) {
    return transaction_->commit_async(
        std::bind_front(&OptimisticRunner::finish_attempt, shared_from_this()));
  }
  client_.post([self = shared_from_this(), status](ClientComponents& /*components*/) {
    self->finish_attempt(TransactionResult(status));
  });
}

void OptimisticRunner::finish_attempt(const TransactionResult& result) {
  ClientContext& context = components_->context;
  if (const std::optional<TimePoint> retry_time =
          retries_.schedule_retry(result.get_code(), context.now, context.random())) {
    components_->delayed_tasks.emplace(
        *retry_time, std::bind_front(&OptimisticRunner::start_attempt, shared_from_this()));
  } else {
    callback_(result);
  }
}

}  // namespace tessdb
