#pragma once

#include <absl/container/btree_set.h>

#include "engine/storage/row_allocator.h"
#include "engine/storage/row_index.h"

namespace tessdb {

// The keys from `lower` on and below `upper`. An empty `upper` is no bound.
struct KeyRange {
  [[nodiscard]] bool contains(ByteView key) const {
    return key >= lower && (upper.empty() || key < upper);
  }
  // Removes `key` and the keys that precede it in the order of the range.
  void advance_past(ByteView key) { is_descending ? upper = key : lower = std::string(key) + '\0'; }

  std::string lower;
  std::string upper;
  bool is_descending = false;
};

// A B-tree over all keys of a table, for prefix reads. A row's position is its key.
class OrderedIndex final : public RowIndex {
 public:
  explicit OrderedIndex(RowAllocator& allocator)
      : entries_(KeyOrder(), ContainerAllocator<Entry>(allocator)) {}

  [[nodiscard]] Row** find_slot(ByteView key) const override;
  Row* put_row(Row* row) override;
  Row* remove_row(ByteView key) override;
  void visit_rows(TableCursor& cursor, RowVisitor visit) const override;
  [[nodiscard]] std::string get_position(ByteView key) const override { return std::string(key); }

  // Returns false if `visit` ended the iteration.
  bool visit_range(const KeyRange& range, RowVisitor visit) const;

 private:
  // The first 16 bytes of a key, as big-endian words. They decide most comparisons without a row.
  struct AbbreviatedKey {
    explicit AbbreviatedKey(ByteView key);

    std::uint64_t high;
    std::uint64_t low;
  };

  struct Entry {
    [[nodiscard]] ByteView get_key() const { return row->get_key(); }

    AbbreviatedKey abbreviation;
    mutable Row* row;
  };

  struct SearchKey {
    explicit SearchKey(ByteView key) : abbreviation(key), key(key) {}
    [[nodiscard]] ByteView get_key() const { return key; }

    AbbreviatedKey abbreviation;
    ByteView key;
  };

  struct KeyOrder {
    using is_transparent = void;
    // A node has ten entries, for which a linear search mispredicts fewer branches.
    using absl_btree_prefer_linear_node_search = std::true_type;

    template <typename Left, typename Right>
    absl::weak_ordering operator()(const Left& left, const Right& right) const {
      const AbbreviatedKey& first = left.abbreviation;
      const AbbreviatedKey& second = right.abbreviation;
      bool is_less = first.high < second.high;
      if (first.high == second.high) [[unlikely]] {
        is_less = first.low < second.low;
        if (first.low == second.low) {
          const int order = left.get_key().compare(right.get_key());
          if (order == 0) {
            return absl::weak_ordering::equivalent;
          }
          is_less = order < 0;
        }
      }
      return is_less ? absl::weak_ordering::less : absl::weak_ordering::greater;
    }
  };

  absl::btree_set<Entry, KeyOrder, ContainerAllocator<Entry>> entries_;
};

}  // namespace tessdb
