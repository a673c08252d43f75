#include "client/interactive/transaction_leases.h"

#include <random>

#include "client/client_components.h"
#include "engine/program/read_set.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr Duration kMaxLeaseDuration = kMaxLeaseMilliseconds * 1ms;
constexpr Duration kMinLeaseDuration = 20ms;
// Transactions on one row take turns under leases, which is slower than a few optimistic retries.
constexpr Duration kMaxAgeWithoutLeases = 50ms;
constexpr int kLeaseDurationFactor = 4;  // Relative to the previous attempt.
constexpr std::uint32_t kLeasingCountFactor = 4;
constexpr std::uint32_t kMaxLeasingCount = 1024;
constexpr std::size_t kMaxContendedTableCount = 64;

// Precondition: `start_time` is after 1970.
std::uint64_t create_lease_owner(Timestamp start_time) {
  constexpr unsigned kRandomBitCount = 20;
  thread_local std::mt19937_64 random(std::random_device{}());
  const std::uint64_t milliseconds = start_time.time_since_epoch() / 1ms;
  return (milliseconds << kRandomBitCount | (1 + random() % ((1U << kRandomBitCount) - 1))) &
         INT64_MAX;
}

}  // namespace

bool TransactionLeases::is_contended(const Table& table, TimePoint now) const {
  return duration_ > 0ns && contended_tables_.contains(get_table_conflict_key(table)) &&
         (remaining_count_ > 0 ||
          now - transaction_start_time_.value_or(now) > kMaxAgeWithoutLeases);
}

void TransactionLeases::begin_attempt(TimePoint now) {
  attempt_start_time_ = attempt_start_time_.value_or(now);
  transaction_start_time_ = transaction_start_time_.value_or(now);
}

void TransactionLeases::execute_async(const PreparedTransaction& transaction, Parameters parameters,
                                      const TransactionOptions& options, LeaseMode mode,
                                      TimePoint now, RequestExtension extension,
                                      TransactionCallback callback) {
  const auto age = std::chrono::duration_cast<std::chrono::milliseconds>(
      std::min<Duration>(now - transaction_start_time_.value_or(now), std::chrono::hours(1)));
  last_mode_ = mode;
  const bool is_first = owner_ == 0;
  const bool is_exclusive = LeaseClaim{.mode = mode}.is_exclusive();
  if (mode != LeaseMode::kNone) {
    owner_ = is_first ? create_lease_owner(client_.get_cluster_time() - age) : owner_;
    (is_exclusive ? has_exclusive_leases_ : has_shared_leases_) = true;
    ++unlocated_request_count_;
  }
  const Duration duration = is_exclusive ? kMaxLeaseDuration : duration_;
  extension.lease = {owner_,
                     static_cast<std::uint32_t>(age.count()),
                     static_cast<std::uint16_t>(duration / 1ms),
                     mode,
                     is_first,
                     written_table_};
  client_.submit({.transaction = transaction,
                  .parameters = parameters,
                  .options = options,
                  .extension = extension.is_set() ? encode_to_string(extension) : std::string()},
                 std::move(callback));
}

void TransactionLeases::record_result(const TransactionResult& result, TimePoint now) {
  const LeaseMode mode = std::exchange(last_mode_, LeaseMode::kNone);
  if (mode == LeaseMode::kExclusiveIfFree && result.get_code() == ErrorCode::kConflict) {
    --unlocated_request_count_;
    return;
  }
  if (mode != LeaseMode::kNone && !grant_time_) {
    grant_time_ = now;
  }
  // A failed execution has not read all the rows that were fetched for it.
  if (mode != LeaseMode::kNone && result.is_ok() && !result.read_set_.empty()) {
    --unlocated_request_count_;
    visit_encoded<ReadSetEntry>(
        result.read_set_, [&](const ReadSetEntry& entry) { partitions_.insert(entry.partition); });
  }
}

void TransactionLeases::record_conflict(const Table& table, bool is_written, TimePoint now) {
  has_conflict_ = true;
  if (contended_tables_.size() < kMaxContendedTableCount) {
    contended_tables_.insert(get_table_conflict_key(table));
  }
  if (is_written) {
    written_table_ = hash_table_name(table.schema.name);
  }
  update_duration(now);
}

void TransactionLeases::restart_attempt() {
  if (!has_exclusive_leases_) {
    release_leases();
    attempt_start_time_.reset();
    has_conflict_ = false;
  }
}

void TransactionLeases::end_transaction(bool has_committed, TimePoint now) {
  // Statements of one request may run between a conflict and its retry.
  if (!transaction_start_time_ || (!attempt_start_time_ && remaining_count_ > 0)) {
    return;
  }
  const bool has_failed = std::exchange(has_conflict_, false) && !has_committed;
  const bool has_starved = has_shared_leases_;
  if (remaining_count_ > 0) {
    remaining_count_ -= has_failed ? 0 : 1;
  } else if (has_failed || has_starved) {
    remaining_count_ =
        std::exchange(next_count_, std::min(kLeasingCountFactor * next_count_, kMaxLeasingCount));
  } else {
    next_count_ = std::max(next_count_ / 2, 1U);
  }
  if (remaining_count_ == 0) {
    contended_tables_.clear();
    written_table_ = 0;
  }
  if (!has_failed) {
    transaction_start_time_.reset();
    update_duration(now);
  }
  release_leases();
  attempt_start_time_.reset();
}

// An attempt that outlasts the longest lease would delay the writers in vain.
void TransactionLeases::update_duration(TimePoint now) {
  const Duration elapsed = now - attempt_start_time_.value_or(now);
  const bool is_too_long = grant_time_ ? now - *grant_time_ > kMaxLeaseDuration
                                       : duration_ == 0ns && elapsed > kMaxLeaseDuration;
  duration_ = is_too_long ? 0ns
                          : std::clamp(kLeaseDurationFactor * elapsed, kMinLeaseDuration,
                                       kMaxLeaseDuration);
}

void TransactionLeases::release_leases() {
  if (owner_ == 0) {
    return;
  }
  has_shared_leases_ = has_exclusive_leases_ = false;
  grant_time_.reset();
  client_.post([owner = std::exchange(owner_, 0), partitions = std::exchange(partitions_, {}),
                includes_all =
                    std::exchange(unlocated_request_count_, 0) > 0](ClientComponents& components) {
    for (PartitionId partition; partition.value < components.router.get_partition_count();
         ++partition.value) {
      if (!includes_all && !partitions.contains(partition)) {
        continue;
      }
      if (const WorkerLink* link = components.router.get_route(partition).link) {
        components.context.transport.send(link->endpoint, ReleaseLeases{partition, owner},
                                          Urgency::kImmediate);
      }
    }
  });
}

}  // namespace tessdb
