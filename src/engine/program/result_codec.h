#pragma once

// The result of one operation: its index (varint), flags (1 byte), the version (8 bytes, optional)
// and the counted fingerprint, which is the row count and the value count (varints) and the values.

#include <optional>
#include <span>

#include "protocol/codec.h"
#include "tessdb/result_set.h"

namespace tessdb {

struct ResultHeader {
  std::uint32_t operation_index = 0;
  std::uint32_t value_count = 0;
  std::uint32_t row_count = 0;
  bool is_skipped = false;
  bool is_return = false;
  std::optional<std::uint64_t> version;
};

class ResultCodec {
 public:
  // Returns the fingerprint, which points into `output`.
  static ByteView append_result(Buffer& output, const ResultHeader& header, ByteView values);

  // Stores each result of `encoded` at its operation index, extending `results` if necessary.
  // Returns false if `encoded` is malformed.
  static bool parse_results(ByteView encoded, std::vector<OperationResult>& results);
  // Returns the well-formed results `encoded`, with each operation index i replaced by
  // new_indexes[i].
  static Buffer renumber_results(ByteView encoded, std::span<const std::uint32_t> new_indexes);
  // Reads the first values.size() values of `result`. Those that it lacks are null.
  static void read_values(const OperationResult& result, std::span<ValueView> values);

 private:
  static bool parse_fingerprint(OperationResult& result);
};

}  // namespace tessdb
