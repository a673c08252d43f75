#include "engine/partition/offset_set.h"

#include <functional>
#include <numeric>

#include "common/errors.h"

namespace tessdb {

bool OffsetSet::contains(std::uint16_t offset) const {
  return is_bitmap() ? (words_[offset / kBitsPerWord] >> offset % kBitsPerWord & 1) != 0
                     : std::ranges::binary_search(words_, offset);
}

bool OffsetSet::is_below(std::uint64_t limit) const {
  return size_ == 0 || limit >= kLimit || list_offsets().back() < limit;
}

bool OffsetSet::intersects(const OffsetSet& other) const {
  if (is_bitmap() && other.is_bitmap()) {
    return !std::ranges::equal(words_, other.words_, [](std::uint16_t left, std::uint16_t right) {
      return (left & right) == 0;
    });
  }
  const auto [array, set] = is_bitmap() ? std::pair(&other, this) : std::pair(this, &other);
  return std::ranges::any_of(array->words_, std::bind_front(&OffsetSet::contains, set));
}

std::vector<std::uint16_t> OffsetSet::list_offsets() const {
  if (!is_bitmap()) {
    return words_;
  }
  std::vector<std::uint16_t> offsets;
  offsets.reserve(size_);
  for (std::uint32_t index = 0; index < kBitmapWordCount; ++index) {
    for (std::uint16_t word = words_[index]; word != 0; word &= word - 1) {
      offsets.push_back(index * kBitsPerWord + std::countr_zero(word));
    }
  }
  return offsets;
}

void OffsetSet::insert(std::uint16_t offset) {
  TESSDB_CHECK(offset < kLimit && !contains(offset));
  if (size_ + 1 == kBitmapWordCount) {
    const auto offsets = std::exchange(words_, std::vector<std::uint16_t>(kBitmapWordCount));
    for (const std::uint16_t member : offsets) {
      flip_bit(member);
    }
  }
  ++size_;
  if (is_bitmap()) {
    flip_bit(offset);
  } else {
    words_.insert(std::ranges::lower_bound(words_, offset), offset);
  }
}

void OffsetSet::erase(std::uint16_t offset) {
  if (!contains(offset)) {
    return;
  }
  if (size_ == kBitmapWordCount) {
    words_ = list_offsets();
  }
  --size_;
  if (is_bitmap()) {
    flip_bit(offset);
  } else {
    words_.erase(std::ranges::lower_bound(words_, offset));
  }
}

void Codec<OffsetSet>::write(Buffer& output, const OffsetSet& set) {
  encode_varint(output, set.size_);
  output.append({reinterpret_cast<const char*>(set.words_.data()),
                 set.words_.size() * sizeof(std::uint16_t)});
}

void Codec<OffsetSet>::read(Decoder& input, OffsetSet& set) {
  const std::uint64_t size = input.read_varint();
  std::vector<std::uint16_t> words(std::min<std::uint64_t>(size, OffsetSet::kBitmapWordCount));
  const ByteView bytes = input.read_bytes(words.size() * sizeof(std::uint16_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(words.data()));
  const auto count_bits = [](std::uint16_t word) { return std::popcount(word); };
  const bool is_valid =
      size >= OffsetSet::kBitmapWordCount
          ? std::transform_reduce(words.begin(), words.end(), std::uint64_t{0}, std::plus(),
                                  count_bits) == size
          : std::ranges::adjacent_find(words, std::greater_equal()) == words.end() &&
                (words.empty() || words.back() < OffsetSet::kLimit);
  set = {};
  if (!is_valid) {
    input.set_failed();
  } else if (input.is_ok()) {
    set.size_ = size;
    set.words_ = std::move(words);
  }
}

}  // namespace tessdb
