#pragma once

#include <vector>

#include "protocol/codec.h"

namespace tessdb {

// A set of integers below kLimit. It is a sorted array while that is smaller than a bitmap, and a
// bitmap otherwise. The size alone selects the form, so equal sets have equal encodings.
class OffsetSet {
 public:
  static constexpr std::uint32_t kLimit = 1U << 14;

  [[nodiscard]] std::uint32_t size() const { return size_; }
  [[nodiscard]] bool contains(std::uint16_t offset) const;
  // Returns true if every member is below `limit`.
  [[nodiscard]] bool is_below(std::uint64_t limit) const;
  [[nodiscard]] bool intersects(const OffsetSet& other) const;

  // Precondition: `offset` < kLimit is not in the set.
  void insert(std::uint16_t offset);
  // Does nothing if `offset` is not in the set.
  void erase(std::uint16_t offset);

  friend bool operator==(const OffsetSet&, const OffsetSet&) = default;

 private:
  friend struct Codec<OffsetSet>;

  static constexpr std::uint32_t kBitsPerWord = 16;
  static constexpr std::uint32_t kBitmapWordCount = kLimit / kBitsPerWord;

  [[nodiscard]] bool is_bitmap() const { return size_ >= kBitmapWordCount; }
  [[nodiscard]] std::vector<std::uint16_t> list_offsets() const;
  void flip_bit(std::uint16_t offset) {
    words_[offset / kBitsPerWord] ^= 1U << offset % kBitsPerWord;
  }

  std::uint32_t size_ = 0;
  std::vector<std::uint16_t> words_;
};

// The size as a varint, then the 16-bit words of the array or the bitmap.
template <>
struct Codec<OffsetSet> {
  static void write(Buffer& output, const OffsetSet& set);
  static void read(Decoder& input, OffsetSet& set);
};

}  // namespace tessdb
