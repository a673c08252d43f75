#include "gateway/runtime/advisory_locks.h"

#include <absl/cleanup/cleanup.h>

#include "gateway/expression/advisory_key.h"
#include "io/poller.h"
#include "security/crypto.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxAdvisoryLockCount = 4096;
constexpr Duration kMaxAdvisoryRetryDelay = 32ms;
constexpr Duration kAdvisoryLockExpiry = 5s;                    // Ten renewals.
constexpr std::uint64_t kQueueKeyMask = 0x9E37'79B9'7F4A'7C15;  // The lowest keys are in use.
constexpr const char* kHolderColumn = "renewal_count";
constexpr const char* kRenewalTimeColumn =
    "period_count";  // In milliseconds of the cluster's clock.

KeySelector select_lock_row() { return {parameter(0), parameter(1)}; }

Program make_release_program() {
  Program release;
  release.erase(kStagingLeaseTable, select_lock_row())
      .skip_unless(column(kHolderColumn) == parameter(2));
  return release;
}

std::int64_t read_cluster_milliseconds(AsyncClient& client) {
  return client.get_cluster_time().time_since_epoch() / 1ms;
}

}  // namespace

AdvisoryLocks::AdvisoryLocks(ClusterContext& cluster, SessionTask& task)
    : cluster_(cluster),
      task_(task),
      holder_(load_unaligned<std::int64_t>(generate_random_bytes(sizeof(holder_)).data())) {}

AdvisoryLocks::~AdvisoryLocks() {
  for (const std::uint64_t key : keys_) {
    erase_lock_row(key);
  }
}

void AdvisoryLocks::renew_locks() {
  Program renewal;
  renewal.update(kStagingLeaseTable, select_lock_row())
      .skip_unless(column(kHolderColumn) == parameter(2))
      .set(kRenewalTimeColumn, parameter(3));
  for (const std::uint64_t key : keys_) {
    std::vector<Value> parameters = list_lock_parameters(key);
    parameters.emplace_back(read_cluster_milliseconds(cluster_.client));
    execute_in_background(renewal, parameters);
  }
}

void AdvisoryLocks::erase_lock_row(std::uint64_t key) {
  execute_in_background(make_release_program(), list_lock_parameters(key));
}

void AdvisoryLocks::execute_in_background(const Program& program,
                                          const std::vector<Value>& parameters) {
  cluster_.client.execute_async(program,
                                std::vector<ValueView>(parameters.begin(), parameters.end()), {},
                                [](const TransactionResult& /*result*/) {});
}

void AdvisoryLocks::release_lock(std::uint64_t key) {
  keys_.erase(key);
  queue_locks_.release_lock(key ^ kQueueKeyMask);
  // A background request could erase the row of a later acquisition.
  std::ignore = execute_program(make_release_program(), list_lock_parameters(key));
}

bool AdvisoryLocks::acquire_lock(std::uint64_t key) {
  if (keys_.contains(key)) {
    return false;
  }
  if (is_at_lock_limit()) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the transaction has {} advisory locks",
                   kMaxAdvisoryLockCount);
  }
  wait_for_lock(key);
  return true;
}

bool AdvisoryLocks::is_at_lock_limit() const { return keys_.size() >= kMaxAdvisoryLockCount; }

void AdvisoryLocks::wait_until_free(std::uint64_t key) {
  if (keys_.contains(key)) {
    return;
  }
  Program read;
  read.read(kStagingLeaseTable, select_lock_row());
  const TransactionResult result = execute_program(read, make_advisory_row_key(key));
  throw_if_error(result.get_status());
  if (result[0].has_row()) {
    wait_for_lock(key);
    release_lock(key);
  }
}

void AdvisoryLocks::wait_for_lock(std::uint64_t key) {
  const TimePoint start_time = read_clock();
  queue_locks_.acquire_locks({key ^ kQueueKeyMask});
  // After an outage, the wait gives the holder time for a renewal.
  const TimePoint takeover_time = start_time + 1s;
  // An interrupted request may have taken it.
  absl::Cleanup release = [&] { erase_lock_row(key); };
  for (Duration delay = 1ms; !try_acquire_lock(key, read_clock() >= takeover_time);
       delay = std::min(2 * delay, kMaxAdvisoryRetryDelay)) {
    task_.check_lock_timeout(start_time);
    if (task_.get_remaining_time() == Duration::zero() &&
        read_clock() >= start_time + cluster_.staging_leases.get_lease_duration()) {
      throw SqlError(sqlstate::kQueryCanceled,
                     "canceling statement after its wait for the advisory lock {}",
                     static_cast<std::int64_t>(key))
          .with_hint("Set statement_timeout to wait longer.");
    }
    task_.sleep_for(delay);
  }
  std::move(release).Cancel();
  keys_.insert(key);
}

bool AdvisoryLocks::try_acquire_lock(std::uint64_t key, bool may_take_over) {
  const Expression is_free = !row_exists() || column(kRenewalTimeColumn) <= parameter(4);
  Program acquisition;
  acquisition.upsert(kStagingLeaseTable, select_lock_row())
      .set(kHolderColumn, if_else(is_free, parameter(2), column(kHolderColumn)))
      .set(kRenewalTimeColumn, if_else(is_free, parameter(3), column(kRenewalTimeColumn)))
      .returning({new_column(kHolderColumn)});
  std::vector<Value> parameters = list_lock_parameters(key);
  const std::int64_t now = read_cluster_milliseconds(cluster_.client);
  parameters.emplace_back(now);
  parameters.emplace_back(may_take_over ? now - kAdvisoryLockExpiry / 1ms : 0);
  TransactionResult result = execute_program(acquisition, parameters);
  if (result.get_code() == ErrorCode::kUnknownTable) {
    cluster_.staging_leases.create_lease_table(task_);
    result = execute_program(acquisition, parameters);
  }
  // The transaction itself has written nothing, so this is no 08007.
  if (result.get_code() == ErrorCode::kOutcomeUnknown) {
    throw SqlError(sqlstate::kSerializationFailure, "the advisory lock {} was interrupted: {}", key,
                   result.get_status().get_message());
  }
  throw_if_error(result.get_status());
  return result.has_results() && result[0].get_value(0) == ValueView(holder_);
}

bool AdvisoryLocks::are_locks_held() {
  Program read;
  read.read(kStagingLeaseTable, select_lock_row())
      .skip_unless(column(kHolderColumn) == parameter(2));
  return std::ranges::all_of(keys_, [&](std::uint64_t key) {
    const TransactionResult result = execute_program(read, list_lock_parameters(key));
    throw_if_error(result.get_status());
    return result[0].has_row();
  });
}

std::vector<Value> AdvisoryLocks::list_lock_parameters(std::uint64_t key) const {
  std::vector<Value> parameters = make_advisory_row_key(key);
  parameters.emplace_back(holder_);
  return parameters;
}

TransactionResult AdvisoryLocks::execute_program(const Program& program,
                                                 const std::vector<Value>& parameters) {
  const std::vector<ValueView> views(parameters.begin(), parameters.end());
  return task_.wait_for_callback<TransactionResult>([&](auto callback) {
    cluster_.client.execute_async(program, views, {.timeout = task_.get_remaining_time()},
                                  std::move(callback));
  });
}

}  // namespace tessdb::gateway
