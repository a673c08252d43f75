#include "engine/transaction/participant/prepare_budget.h"

#include "common/errors.h"
#include "engine/program/program_errors.h"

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

Status PrepareBudget::check_attempt(const Entry& entry, std::size_t preferred_primary_count) const {
  std::size_t byte_count = 0;
  std::size_t row_count = entry.broadcast_row_count.value_or(0);
  std::size_t partition_count = 1;
  for (const Entry& other : entries_) {
    if (other.attempt == entry.attempt) {
      byte_count += other.byte_count;
      row_count += other.broadcast_row_count.value_or(0);
      partition_count += other.broadcast_row_count ? 1 : 0;
    }
  }
  if (const std::size_t max_row_count = kMaxExaminedRowCount *
                                        std::max(partition_count, preferred_primary_count) /
                                        preferred_primary_count;
      entry.broadcast_row_count && row_count > max_row_count) {
    return make_limit_error("number of rows that ranges write in the partitions of one worker",
                            row_count, max_row_count);
  }
  return byte_count == 0 || entry.byte_count == 0 ? Status()
                                                  : check_size(byte_count + entry.byte_count);
}

bool PrepareBudget::has_capacity(const Entry& entry) const {
  std::size_t byte_count = entry.byte_count;
  std::size_t reserved_bytes = entry.reserved_log_bytes;
  for (const Entry& other : entries_) {
    const std::size_t divisor = other.age <= entry.age ? 1 : 2;
    byte_count += other.byte_count / divisor;
    reserved_bytes += other.reserved_log_bytes / divisor;
  }
  return (byte_count == entry.byte_count || byte_count <= limit_bytes_ || entry.byte_count == 0) &&
         (reserved_bytes <= std::max(limit_bytes_, kMaxWriteSetSize) ||
          entry.reserved_log_bytes == 0);
}

void PrepareBudget::remove_partition(PartitionId partition) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.partition == partition; });
}

}  // namespace tessdb
