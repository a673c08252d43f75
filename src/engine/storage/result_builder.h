#pragma once

#include "engine/program/evaluator.h"
#include "engine/program/result_codec.h"

namespace tessdb {

// Collects the values that one operation returns. Those of its first rows stay decoded, so they are
// copied only into the output, and later operations use them as they are.
class ResultBuilder {
 public:
  void clear() {
    values_ = {};
    value_count_ = encoded_size_ = 0;
    later_values_.clear();
  }

  // Evaluates the returned values. All encoded values of the result must fit in `size_limit`.
  void add_row(const CompiledOperation& operation, Evaluator& evaluator, std::size_t size_limit);
  // Returns the buffer to which an operation that does not call add_row appends encoded values.
  Buffer& get_encoded_values() { return later_values_; }

  // Appends the result to `output`, and returns its fingerprint there.
  ByteView append_result(const ResultHeader& header, Buffer& output) const;
  // Returns the values for later operations, valid until the arena of `evaluator` is cleared.
  ResultValues keep_values(const CompiledOperation& operation, std::uint32_t row_count,
                           Evaluator& evaluator) const;

 private:
  [[gnu::noinline]] const ValueView* decode_values(std::size_t count, ScratchArena& arena) const;

  std::span<ValueView> values_;  // In the arena if the result is used, and otherwise `scratch_`.
  std::size_t value_count_ = 0;
  std::size_t encoded_size_ = 0;  // Of the first `value_count_` of `values_`.
  Buffer later_values_;           // The encoded values of the rows that do not fit in `values_`.
  std::array<ValueView, 64> scratch_;
};

}  // namespace tessdb
