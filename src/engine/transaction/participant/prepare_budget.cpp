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

Status PrepareBudget::check_attempt(const Entry& entry) const {
  std::size_t byte_count = 0;
  std::size_t row_count = entry.broadcast_row_count;
  for (const Entry& other : entries_) {
    if (other.attempt == entry.attempt) {
      byte_count += other.byte_count;
      row_count += other.broadcast_row_count;
    }
  }
  if (row_count > kMaxExaminedRowCount) {
    return make_limit_error("number of rows that ranges write in the partitions of one worker",
                            row_count, kMaxExaminedRowCount);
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
