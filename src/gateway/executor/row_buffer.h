#pragma once

#include "gateway/expression/expression_evaluator.h"
#include "gateway/memory_growth.h"
#include "gateway/process_memory.h"
#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

// The memory for each intermediate result, and for the rows that wait in the portals of a session.
inline constexpr std::size_t kMaxBufferedRowBytes = 64 * kMiB;

inline constexpr std::size_t kMaxWithQueryBytes = 4 * kMaxBufferedRowBytes;  // Of one statement.
inline constexpr std::size_t kMaxFormattedRowBytes = 2 * kMaxBufferedRowBytes;

// `subject`, such as "ORDER BY", names what needs the memory.
inline void check_buffer_size(std::size_t byte_count, std::string_view subject,
                              std::size_t limit = kMaxBufferedRowBytes) {
  if (byte_count > limit && has_free_memory_checks()) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "{} needs more than {} bytes of memory",
                   subject, limit);
  }
  check_free_memory(byte_count);
}

// Rows of one width, which own their values.
class RowBuffer {
 public:
  explicit RowBuffer(std::size_t width) : width_(width) {}

  void add_row(RowView row) {
    for (const ValueView value : row) {
      values_.push_back(is_string_type(value.get_type())
                            ? ValueView(value.get_type(), strings_.copy_bytes(value.get_string()))
                            : value);
      byte_count_ += sizeof(value) + value.get_string_size();
      if (value.get_string_size() > kMaxRowSize) {
        check_memory_growth();
      }
    }
    ++size_;
  }
  void add_null_row() { values_.resize(++size_ * width_); }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_ + size_; }
  // Valid until the next row is added.
  RowView operator[](std::size_t index) const { return {values_.data() + index * width_, width_}; }

 private:
  std::size_t width_;
  std::size_t size_ = 0;
  std::size_t byte_count_ = 0;
  std::vector<ValueView> values_;
  ScratchArena strings_;
};

}  // namespace tessdb::gateway
