#pragma once

// Readers of a transaction's results. None of them owns the encoded bytes.

#include <cstdint>
#include <string_view>
#include <vector>

#include "tessdb/status.h"
#include "tessdb/value.h"

namespace tessdb {

// The returned values of one row, in the order in which the operation requested them.
using ResultRow = std::vector<ValueView>;

class OperationResult {
 public:
  // Returns the number of rows read or written. Absent and skipped rows do not count.
  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] bool has_row() const { return row_count_ > 0; }
  // Returns true if a condition or a return skipped the operation or one of its rows.
  [[nodiscard]] bool is_skipped() const { return is_skipped_; }
  // Returns true for the return_values or return_if that ended the program.
  [[nodiscard]] bool is_return() const { return is_return_; }
  // Returns the number of values in each row.
  [[nodiscard]] std::size_t get_value_count() const { return value_count_; }

  // Returns a value of the first row, without allocating; null if there is no such row or value.
  [[nodiscard]] ValueView get_value(std::size_t value_index) const;
  [[nodiscard]] std::vector<ResultRow> get_rows() const;
  // Replaces `values` with the values of all rows, row after row.
  void read_values(std::vector<ValueView>& values) const;

  // Returns 0 unless the operation has returning_version.
  [[nodiscard]] std::int64_t get_version() const { return version_; }
  // Returns the exact encoding of the row count and all values, for expect_result.
  [[nodiscard]] Bytes get_fingerprint() const { return {fingerprint_}; }

 private:
  friend class ResultCodec;

  std::string_view fingerprint_;
  std::int64_t version_ = 0;
  std::uint32_t row_count_ = 0;
  std::uint16_t value_count_ = 0;
  bool is_skipped_ = false;
  bool is_return_ = false;
};

// One OperationResult for each operation of a program. A page of a scan has one.
class ResultSet {
 public:
  // Validates `encoded` and refers to it, reusing this object's memory. After an error
  // (kCorruption) the set is empty.
  Status parse(std::string_view encoded);

  // Throws std::out_of_range if `operation_index` >= size().
  const OperationResult& operator[](std::size_t operation_index) const {
    return results_.at(operation_index);
  }
  [[nodiscard]] std::size_t size() const { return results_.size(); }
  [[nodiscard]] auto begin() const { return results_.begin(); }
  [[nodiscard]] auto end() const { return results_.end(); }

 private:
  std::vector<OperationResult> results_;
};

}  // namespace tessdb
