#include "engine/transaction/participant/prepare_budget.h"

#include "common/errors.h"

namespace tessdb {

Status PrepareBudget::check_size(std::size_t byte_count) const {
  return byte_count <= limit_bytes_
             ? Status()
             : make_error(
                   ErrorCode::kLimitExceeded,
                   "the transaction writes {} bytes or more in the partitions of one worker; "
                   "expected at most {} (a part of replication.catch_up_log_bytes)",
                   byte_count, limit_bytes_);
}

Status PrepareBudget::check_attempt(const Entry& entry) const {
  std::size_t byte_count = 0;
  for (const Entry& other : entries_) {
    byte_count += other.attempt == entry.attempt ? other.byte_count : 0;
  }
  return byte_count == 0 ? Status() : check_size(byte_count + entry.byte_count);
}

bool PrepareBudget::has_capacity(const Entry& entry) const {
  std::size_t byte_count = entry.byte_count;
  for (const Entry& other : entries_) {
    byte_count += other.age <= entry.age ? other.byte_count : other.byte_count / 2;
  }
  return entries_.empty() || byte_count <= limit_bytes_;
}

void PrepareBudget::remove_partition(PartitionId partition) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.partition == partition; });
}

}  // namespace tessdb
