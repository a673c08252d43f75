#pragma once

// The nodes of an OrderedIndex, and the search within one.

#include <array>

#include "engine/storage/row_index.h"

namespace tessdb {

// The first 16 bytes of a key or of its remainder, padded with zeros. They decide most comparisons
// without a row.
struct AbbreviatedKey {
  static constexpr std::size_t kSize = 16;

  // The highest value.
  AbbreviatedKey() = default;
  explicit AbbreviatedKey(ByteView key) : high(0), low(0) {
    const auto load_word = [&](std::size_t offset) {
      return __builtin_bswap64(load_unaligned<std::uint64_t>(key.data() + offset));
    };
    const std::size_t size = std::min(key.size(), kSize);
    if (size >= sizeof(high)) [[likely]] {
      high = load_word(0);
      low = size == sizeof(high) ? 0 : load_word(size - sizeof(low)) << 8 * (kSize - size);
      return;
    }
    for (std::size_t index = 0; index < size; ++index) {
      high |= std::uint64_t{static_cast<std::uint8_t>(key[index])} << (56 - 8 * index);
    }
  }

  [[nodiscard]] __uint128_t get_number() const { return __uint128_t{high} << 64 | low; }

  std::uint64_t high = UINT64_MAX;
  std::uint64_t low = UINT64_MAX;
};

// A leaf, or the part of an inner node that a search usually reads.
struct TreeNode {
  static constexpr std::size_t kCapacity = 32;

  // Precondition: `key` is within the bounds of this node.
  [[nodiscard]] AbbreviatedKey abbreviate_key(ByteView key) const {
    key.remove_prefix(prefix_size);
    return AbbreviatedKey(key);
  }

  // Returns the number of keys whose abbreviation is lower. It has no data-dependent branch.
  [[nodiscard]] std::size_t count_lower_keys(__uint128_t abbreviation) const {
    const auto is_lower = [&](std::size_t index) -> std::size_t {
      return keys[index].get_number() < abbreviation;
    };
    static_assert(kCapacity == 32);
    std::size_t index = 8 * (is_lower(7) + is_lower(15) + is_lower(23));
    index += 2 * (is_lower(index + 1) + is_lower(index + 3) + is_lower(index + 5));
    return index + is_lower(index) + is_lower(index + 1);
  }

  // Like count_lower_keys, plus the leading keys with the same abbreviation whose elements of
  // `key_rows` satisfy `is_counted`.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_keys(ByteView key, Row* const* key_rows,
                                       Predicate is_counted) const {
    const __uint128_t abbreviation = abbreviate_key(key).get_number();
    const std::size_t first = count_lower_keys(abbreviation);
    std::size_t end = first;
    while (end < count && keys[end].get_number() == abbreviation) {
      ++end;
    }
    return std::partition_point(key_rows + first, key_rows + end, is_counted) - key_rows;
  }

  // Returns the index of the first row of a leaf whose key is at least `key`, or `count`.
  [[nodiscard]] std::size_t find_lower_bound(ByteView key) const {
    return count_keys(key, rows.data(), [&](const Row* row) {
      return !are_keys_equal(row->get_key(), key) && row->get_key() < key;
    });
  }
  [[nodiscard]] bool has_key_at(std::size_t index, ByteView key) const {
    return index < count && keys[index].get_number() == abbreviate_key(key).get_number() &&
           are_keys_equal(rows[index]->get_key(), key);
  }

  std::uint32_t count = 0;
  // All keys within the bounds of the node share this many bytes, which abbreviations omit.
  std::uint16_t prefix_size = 0;
  bool is_leaf = true;
  TreeNode* previous = nullptr;  // These two link the nodes of a level in key order.
  TreeNode* next = nullptr;
  std::array<AbbreviatedKey, kCapacity> keys;  // Those from `count` on are the highest value.
  union {
    std::array<Row*, kCapacity> rows{};
    std::array<TreeNode*, kCapacity> children;
  };
};

// keys[i] and separators[i] are the lower bound of children[i]. That of the first child is the
// empty key.
struct InnerTreeNode : TreeNode {
  [[nodiscard]] std::size_t find_child_index(ByteView key) const {
    const auto is_at_most_key = [&](const Row* separator) {
      return separator == nullptr || separator->get_key() <= key;
    };
    return count_keys(key, separators.data(), is_at_most_key) - 1;
  }

  // Rows without a body, which the node owns. Only the first one is null.
  std::array<Row*, kCapacity> separators{};
};

}  // namespace tessdb
