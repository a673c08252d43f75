#include "client/catalog_cache.h"

#include "common/errors.h"
#include "engine/program/change_request.h"
#include "engine/program/staged_table_name.h"

namespace tessdb {

Result<std::shared_ptr<const CompiledProgram>> CatalogCache::compile_program(
    ByteView encoded_program) const {
  TESSDB_ASSIGN_OR_RETURN(program, tessdb::compile_program(encoded_program, catalog_));
  for (const auto& operation : program->operations) {
    if (!allows_staged_tables_ && operation.table != nullptr &&
        is_staged_table_name(operation.table->schema.name)) {
      return make_error(ErrorCode::kUnknownTable,
                        "table '{}' is staged, and only its SQL transaction can use it",
                        operation.table->schema.name);
    }
  }
  return std::move(program);
}

void CatalogCache::fetch_catalog(TargetPartition partition, StatusCallback callback,
                                 Duration timeout) {
  submit_fetch({partition, context_.compute_deadline(timeout), Admission::kUnlimited},
               std::move(callback));
}

void CatalogCache::submit_fetch(const RequestTarget& target, StatusCallback callback) {
  dispatcher_.submit_query<CatalogReply>(
      target, CatalogRequest{},
      [this, callback = std::move(callback)](const Result<CatalogReply>& reply) {
        callback(reply.is_ok() ? install_catalog(*reply) : reply.get_status());
      });
}

Status CatalogCache::install_catalog(const CatalogReply& reply) {
  context_.observe_epoch(reply.epoch);
  // After a schema change, every partition sends the same catalog.
  if (revision_ != 0 &&
      std::pair(reply.epoch.generation, peek_catalog_version(reply.catalog.bytes)) <=
          std::pair(fetch_epoch_.generation, catalog_.get_version())) {
    return {};
  }
  std::optional<Catalog> catalog = decode<Catalog>(reply.catalog.bytes);
  if (!catalog) {
    return {ErrorCode::kCorruption, "the server sent a malformed catalog"};
  }
  catalog_ = std::move(*catalog);
  fetch_epoch_ = reply.epoch;
  ++revision_;
  return {};
}

void CatalogCache::wait_for_refresh(Request& request) {
  const TargetPartition partition = request.target.partition;
  const RequestId id = dispatcher_.hold(request);
  if (!dispatcher_.is_pending(id)) {
    return;
  }
  const bool is_fetching = next_waiters_.contains(partition);
  next_waiters_[partition].push_back(id);
  if (!is_fetching) {
    fetch_for_waiters(partition);
  }
}

// A worker that refuses a request for its schema version delays the next change by that request's
// age, and a change needs every worker.
void CatalogCache::delay_schema_changes(Duration age) {
  constexpr Duration kMinAge = 10ms;
  age = std::min(age, kMaxSchemaChangeDelay);
  if (age < kMinAge || context_.now + age * 3 / 4 < change_delay_end_) {
    return;
  }
  change_delay_end_ = context_.now + age;
  ExecuteRequest request{.mode = ExecuteMode::kRead};
  request.flags.age_milliseconds = age / 1ms;
  dispatcher_.submit_query<ExecuteReply>(
      {kAnyPartition, context_.now + kMaxSchemaChangeDelay, Admission::kUrgent}, request,
      [](const Result<ExecuteReply>& /*refusal*/) {});
}

void CatalogCache::fetch_for_waiters(TargetPartition partition) {
  std::vector<RequestId> waiters = std::exchange(next_waiters_[partition], {});
  std::erase_if(waiters, [this](RequestId id) { return !dispatcher_.is_pending(id); });
  if (waiters.empty()) {
    next_waiters_.erase(partition);
    return;
  }
  const RequestTarget target{partition, context_.compute_deadline(), Admission::kUrgent};
  submit_fetch(target, [this, partition, waiters = std::move(waiters)](const Status& status) {
    resume_waiters(partition, waiters, status);
    fetch_for_waiters(partition);
  });
}

void CatalogCache::resume_waiters(TargetPartition partition, const std::vector<RequestId>& waiters,
                                  const Status& status) {
  for (const RequestId id : waiters) {
    if (status.get_code() == ErrorCode::kDeadlineExceeded) {
      next_waiters_[partition].push_back(id);  // It has a deadline of its own.
    } else if (Request* request = dispatcher_.end_hold(id)) {
      status.is_ok() ? request->handle_catalog_refresh() : request->handle_failure(status);
    }
  }
}

}  // namespace tessdb
