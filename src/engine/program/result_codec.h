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
  // Appends a result, and returns the address at which the caller stores its encoded values.
  [[gnu::always_inline]] static char* begin_result(Buffer& output, const ResultHeader& header,
                                                   std::size_t values_size) {
    const std::size_t fingerprint_size = get_fingerprint_size(header, values_size);
    char* end = output.extend(get_varint_size(header.operation_index) + 1 +
                              (header.version ? sizeof(*header.version) : 0) +
                              get_counted_size(fingerprint_size));
    end = store_varint(end, header.operation_index);
    *end++ = static_cast<char>((header.is_skipped ? kSkippedFlag : 0) |
                               (header.is_return ? kReturnFlag : 0) |
                               (header.version ? kVersionFlag : 0));
    if (header.version) {
      store_unaligned(end, *header.version);
      end += sizeof(*header.version);
    }
    end = store_varint(end, fingerprint_size);
    return store_varint(store_varint(end, header.row_count), header.value_count);
  }
  static void append_result(Buffer& output, const ResultHeader& header, ByteView values) {
    store_bytes(begin_result(output, header, values.size()), values);
  }
  // A result ends with its fingerprint.
  static std::size_t get_fingerprint_size(const ResultHeader& header, std::size_t values_size) {
    return get_varint_size(header.row_count) + get_varint_size(header.value_count) + values_size;
  }

  // Reads the part of a result after its operation index. Returns false if it is malformed.
  static bool parse_result(Decoder& decoder, OperationResult& result);
  // Stores each result of `encoded` at its operation index, extending `results` if necessary.
  // Returns false if `encoded` is malformed.
  static bool parse_results(ByteView encoded, std::vector<OperationResult>& results);
  // Returns the well-formed results `encoded`, with each operation index i replaced by
  // new_indexes[i].
  static Buffer renumber_results(ByteView encoded, std::span<const std::uint32_t> new_indexes);
  // Reads the first values.size() values of `result`. Those that it lacks are null.
  static void read_values(const OperationResult& result, std::span<ValueView> values);

 private:
  static constexpr std::uint8_t kSkippedFlag = 1;
  static constexpr std::uint8_t kVersionFlag = 2;
  static constexpr std::uint8_t kReturnFlag = 4;

  static bool parse_fingerprint(OperationResult& result);
};

}  // namespace tessdb
