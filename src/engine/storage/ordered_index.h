#pragma once

#include <span>

#include "common/prefetch.h"
#include "engine/storage/row_allocator.h"
#include "engine/storage/tree_node.h"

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

// A B+ tree over all keys of a table, for prefix reads. A row's position is its key. Unlike the
// trees of libraries, it lets a batch of lookups descend together, so that their cache misses
// overlap. Even its const methods are not thread-safe.
class OrderedIndex final : public RowIndex {
 public:
  // A lookup in progress. It is valid until the next insertion or removal.
  struct Probe {
    const TreeNode* node;
    ByteView prefix;
  };

  explicit OrderedIndex(RowAllocator& allocator) : allocator_(allocator) {}
  OrderedIndex(const OrderedIndex&) = delete;
  ~OrderedIndex() override;

  [[nodiscard]] Row* find_row(ByteView key) const override;
  Row* put_row(Row* row) override;
  Row* remove_row(ByteView key) override;
  void visit_rows(TableCursor& cursor, RowVisitor visit) const override;
  [[nodiscard]] std::string get_position(ByteView key) const override { return std::string(key); }

  // Returns false if `visit` ended the iteration.
  bool visit_range(const KeyRange& range, RowVisitor visit) const;

  // Precondition: the index is not empty.
  [[nodiscard]] Probe make_probe(ByteView prefix) const { return {root_, prefix}; }
  // Moves `probe` down one level without reading the child. Returns false if it is at a leaf.
  static bool advance_probe(Probe& probe);
  static void prefetch_node(const Probe& probe) { prefetch_memory(probe.node, sizeof(TreeNode)); }
  // Returns up to `max_count` rows of the leaf of `probe` that may have its prefix.
  static std::span<Row* const> list_candidates(const Probe& probe, std::size_t max_count);

 private:
  // These require a root. An empty `upper` is no bound.
  bool visit_ascending(ByteView lower, ByteView upper, RowVisitor visit) const;
  bool visit_descending(ByteView lower, ByteView upper, RowVisitor visit) const;
  [[nodiscard]] TreeNode& find_leaf(ByteView key) const;
  // Splits each full node on the path of `key`, and returns the leaf.
  TreeNode& split_path(ByteView key);
  void split_child(InnerTreeNode& parent, std::size_t index, ByteView key);
  // Refills or merges the sparse nodes on the path of `key`, from the leaf up.
  void rebalance_path(InnerTreeNode& parent, ByteView key);
  // Moves entries between the children at `index` - 1 and `index`, until the first has
  // `left_count`. The second is removed if it becomes empty.
  void move_entries(InnerTreeNode& parent, std::size_t index, std::size_t left_count);

  TreeNode* create_node(bool is_leaf);
  void destroy_subtree(TreeNode* node);
  Row* create_separator(ByteView key);
  void destroy_separator(Row* separator);

  RowAllocator& allocator_;
  TreeNode* root_ = nullptr;
  // A transaction usually returns to the same leaf, to read or write a row or its neighbors.
  mutable TreeNode* last_leaf_ = nullptr;
  mutable Buffer last_prefix_;  // The bytes that the keys of `last_leaf_` share.
};

}  // namespace tessdb
