#include "cluster/migration/format_1_bitmap.h"

#include "protocol/codec.h"

namespace tessdb::format_1 {
namespace {

constexpr std::uint32_t kCookieWithoutRuns = 12346;
constexpr std::uint32_t kCookieWithRuns = 12347;
constexpr std::uint32_t kMinContainerCountWithOffsets = 4;
constexpr std::uint32_t kMaxArrayCardinality = 4096;
constexpr std::uint32_t kContainerRange = 1U << 16;

using Values = std::vector<std::uint32_t>;

Values read_runs(Decoder& input) {
  Values values;
  for (auto count = input.read<std::uint16_t>(); count > 0 && values.size() <= kContainerRange;
       --count) {
    const auto [first, extra_count] = input.read<std::pair<std::uint16_t, std::uint16_t>>();
    for (std::uint32_t index = 0; index <= extra_count; ++index) {
      values.push_back(first + index);
    }
  }
  return values;
}

Values read_array(Decoder& input, std::uint32_t cardinality) {
  Values values(cardinality);
  std::ranges::generate(values, [&] { return input.read<std::uint16_t>(); });
  return values;
}

Values read_bitset(Decoder& input) {
  Values values;
  for (std::uint32_t first = 0; first < kContainerRange; first += 64) {
    for (auto word = input.read<std::uint64_t>(); word != 0; word &= word - 1) {
      values.push_back(first + std::countr_zero(word));
    }
  }
  return values;
}

bool is_ascending(const Values& values) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
}

// A bitset of at most 4,096 values came from at least 2,048 runs. It cannot pass for an array,
// because 2,048 distinct 16-bit words have more than 4,096 set bits.
Values read_array_or_bitset(Decoder& input, std::uint32_t cardinality) {
  if (cardinality <= kMaxArrayCardinality) {
    Decoder array_input = input;
    if (Values values = read_array(array_input, cardinality);
        array_input.is_ok() && is_ascending(values)) {
      input = array_input;
      return values;
    }
  }
  return read_bitset(input);
}

}  // namespace

std::optional<std::vector<std::uint32_t>> decode_bitmap(ByteView bytes, std::uint32_t max_value) {
  Decoder input(bytes);
  const auto cookie = input.read<std::uint32_t>();
  const bool has_runs = cookie % kContainerRange == kCookieWithRuns;
  if (!has_runs && cookie != kCookieWithoutRuns) {
    return std::nullopt;
  }
  const std::size_t container_count =
      has_runs ? cookie / kContainerRange + 1 : input.read<std::uint32_t>();
  const ByteView run_flags = input.read_bytes(has_runs ? (container_count + 7) / 8 : 0);
  Decoder headers(input.read_bytes(4 * container_count));
  if (!has_runs || container_count >= kMinContainerCountWithOffsets) {
    input.read_bytes(4 * container_count);
  }
  Values values;
  for (std::size_t index = 0; index < container_count && input.is_ok(); ++index) {
    const std::uint32_t base = headers.read<std::uint16_t>() * kContainerRange;
    const std::uint32_t cardinality = headers.read<std::uint16_t>() + 1;
    const Values offsets = has_runs && (run_flags[index / 8] >> index % 8 & 1) != 0
                               ? read_runs(input)
                               : read_array_or_bitset(input, cardinality);
    if (offsets.size() != cardinality || !is_ascending(offsets) ||
        offsets.back() >= kContainerRange || base + offsets.back() > max_value ||
        (!values.empty() && base <= values.back())) {
      return std::nullopt;
    }
    for (const std::uint32_t offset : offsets) {
      values.push_back(base + offset);
    }
  }
  return input.is_complete() ? std::optional(std::move(values)) : std::nullopt;
}

}  // namespace tessdb::format_1
