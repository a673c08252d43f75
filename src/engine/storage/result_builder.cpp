#include "engine/storage/result_builder.h"

namespace tessdb {

void ResultBuilder::add_row(const CompiledOperation& operation, Evaluator& evaluator,
                            std::size_t size_limit) {
  constexpr std::size_t kLoopValueCount = 32;
  const std::size_t count = operation.returned_values.size();
  if (values_.empty()) {
    values_ = !operation.is_result_used
                  ? scratch_
                  : evaluator.get_arena().allocate_array<ValueView>(
                        operation.are_later_rows_used ? kLoopValueCount : count);
  }
  if (value_count_ + count > values_.size()) {
    evaluator.append_returned_values(operation, later_values_,
                                     size_limit - std::min(size_limit, encoded_size_));
    return;
  }
  ValueView* next_value = values_.data() + value_count_;
  std::size_t size = encoded_size_;
  for (const ExpressionId root : operation.returned_values) {
    const ValueView value = evaluator.evaluate_expression(root);
    *next_value++ = value;
    size += get_encoded_size(value);
  }
  value_count_ += count;
  encoded_size_ = size;
  if (size > size_limit) [[unlikely]] {
    evaluator.fail_results_size();
  }
}

ByteView ResultBuilder::append_result(const ResultHeader& header, Buffer& output) const {
  const std::size_t values_size = encoded_size_ + later_values_.size();
  const std::size_t fingerprint_size = ResultCodec::get_fingerprint_size(header, values_size);
  char* end = ResultCodec::begin_result(output, header, values_size);
  for (const ValueView value : values_.first(value_count_)) {
    end = store_encoded_value(end, value);
  }
  return {store_bytes(end, later_values_.get_view()) - fingerprint_size, fingerprint_size};
}

ResultValues ResultBuilder::keep_values(const CompiledOperation& operation, std::uint32_t row_count,
                                        Evaluator& evaluator) const {
  const std::size_t used_row_count =
      operation.are_later_rows_used ? row_count : std::min(row_count, 1U);
  const std::size_t count = used_row_count * operation.value_count;
  if (operation.are_later_rows_used && !evaluator.consume_steps(count)) {
    return {};
  }
  return {true, static_cast<std::uint16_t>(operation.value_count), row_count,
          count <= value_count_ ? values_.data() : decode_values(count, evaluator.get_arena())};
}

const ValueView* ResultBuilder::decode_values(std::size_t count, ScratchArena& arena) const {
  const std::span<ValueView> values = arena.allocate_array<ValueView>(count);
  // Later rows may point to these values, so they need an address that does not change.
  Decoder decoder(arena.copy_bytes(later_values_.get_view()));
  std::generate(std::copy_n(values_.begin(), value_count_, values.begin()), values.end(),
                [&] { return decoder.read<ValueView>(); });
  return values.data();
}

}  // namespace tessdb
