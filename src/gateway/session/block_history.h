#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// The statements of a transaction block, with everything that the client has received from them.
// A function reads more than it returns. So after a conflict the session runs the statements again,
// and if each has the same outcome, the client cannot tell that from its first execution.
class BlockHistory {
 public:
  struct SequenceAllocation {
    std::string table;
    std::string column;
    std::size_t count = 0;
    std::int64_t first_value = 0;
  };

  struct Entry {
    std::shared_ptr<const Plan> plan;
    std::vector<Value> parameters{};
    std::string outcome{};  // Its rows, notices and row count.
    std::vector<SequenceAllocation> allocations{};
  };

  // Starts an attempt of a statement. It replaces an attempt that has not finished.
  void begin_attempt(std::shared_ptr<const Plan> plan);
  // Likewise for the repetition of get_entries()[index].
  void begin_repetition(std::size_t index);
  // These three have no effect without an attempt.
  void record_row(RowView row);
  void record_notice(const SqlError& notice);
  void record_allocation(SequenceAllocation allocation);
  // Returns values that the first execution of the repeated statement has allocated, each once.
  std::optional<std::int64_t> reuse_allocation(const std::string& table, const std::string& column,
                                               std::size_t count);
  void finish_attempt(std::span<const Value> parameters, std::uint64_t row_count);
  // Returns true if the outcome is that of the first execution.
  [[nodiscard]] bool finish_repetition(std::uint64_t row_count);
  // Call it when the block does something that a repetition would omit.
  void invalidate();
  // Likewise from within a statement, which may be a repetition that uses the entries.
  void invalidate_later() { is_complete_ = false; }

  // Returns true if the history is complete, and a statement may not have revealed all its reads.
  [[nodiscard]] bool is_worth_repeating() const;
  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  void add_bytes(std::size_t byte_count);

  std::vector<Entry> entries_;
  std::optional<Entry> attempt_;
  std::optional<std::size_t> repeated_index_;
  std::vector<SequenceAllocation> unused_allocations_;  // Of the repeated statement.
  std::size_t byte_count_ = 0;
  std::size_t attempt_byte_count_ = 0;
  bool is_complete_ = true;
};

}  // namespace tessdb::gateway
