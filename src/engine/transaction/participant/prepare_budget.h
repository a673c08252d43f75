#pragma once

#include <vector>

#include "engine/records/state_records.h"

namespace tessdb {

// Bounds the large prepares of one worker's primaries. A prepare keeps its epoch open, so its log
// stays in memory until it is resolved. A transaction that filled that log would make the worker
// refuse all writes, and also its own further prepares.
class PrepareBudget {
 public:
  struct Entry {
    PartitionId partition;
    AttemptId attempt;
    TransactionAge age;
    std::size_t byte_count = 0;
    std::optional<std::size_t>
        broadcast_row_count{};           // The written rows, if it has broadcast operations.
    std::size_t reserved_log_bytes = 0;  // As in ParticipantRequest.
  };

  void set_limit(std::size_t limit_bytes) { limit_bytes_ = limit_bytes; }
  [[nodiscard]] std::size_t get_limit() const { return limit_bytes_; }

  // Fails with kLimitExceeded if `byte_count` exceeds the limit.
  [[nodiscard]] Status check_size(std::size_t byte_count) const;
  // Likewise for `entry` together with the other entries of its attempt, if there are any. It also
  // bounds the broadcast rows, because the worker applies those of all partitions at once.
  // That limit is for `preferred_primary_count` partitions, and grows for a worker that has taken
  // over further ones.
  [[nodiscard]] Status check_attempt(const Entry& entry, std::size_t preferred_primary_count) const;
  // Returns false while other attempts use the budget. Younger ones count half, so that they rarely
  // delay an older one, and the total stays within twice the limit. Reserved bytes have a limit of
  // their own, which admits the largest dependent write.
  [[nodiscard]] bool has_capacity(const Entry& entry) const;

  void add_entry(const Entry& entry) { entries_.push_back(entry); }
  void remove_attempt(PartitionId partition, const AttemptId& attempt) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.partition == partition && entry.attempt == attempt;
    });
  }
  void remove_partition(PartitionId partition);

 private:
  std::size_t limit_bytes_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace tessdb
