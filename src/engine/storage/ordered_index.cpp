#include "engine/storage/ordered_index.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// A removal that leaves a node with fewer entries refills it from a sibling, or merges the two.
constexpr std::size_t kMinNodeEntryCount = 14;
constexpr std::size_t kMaxMergedEntryCount = 29;

InnerTreeNode& as_inner_node(TreeNode& node) { return static_cast<InnerTreeNode&>(node); }

// Calls `visit` with each pair of corresponding arrays of two nodes of one level.
template <typename Visitor>
void visit_arrays(TreeNode& first, TreeNode& second, Visitor visit) {
  visit(first.keys.data(), second.keys.data());
  if (first.is_leaf) {
    visit(first.rows.data(), second.rows.data());
  } else {
    visit(first.children.data(), second.children.data());
    visit(as_inner_node(first).separators.data(), as_inner_node(second).separators.data());
  }
}

// The caller sets the new entry.
void insert_entry(TreeNode& node, std::size_t index) {
  TESSDB_CHECK(node.count < TreeNode::kCapacity);
  visit_arrays(node, node, [&](auto* elements, auto* /*same*/) {
    std::copy_backward(elements + index, elements + node.count, elements + node.count + 1);
  });
  ++node.count;
}

void remove_entry(TreeNode& node, std::size_t index) {
  visit_arrays(node, node, [&](auto* elements, auto* /*same*/) {
    std::copy(elements + index + 1, elements + node.count, elements + index);
  });
  node.keys[--node.count] = {};
}

// Keeps the order of all entries, and gives the first `left_count` to `left`.
void redistribute_entries(TreeNode& left, TreeNode& right, std::size_t left_count) {
  const std::size_t right_count = left.count + right.count - left_count;
  TESSDB_CHECK(left_count <= TreeNode::kCapacity && right_count <= TreeNode::kCapacity);
  visit_arrays(left, right, [&](auto* first, auto* second) {
    if (left_count < left.count) {
      std::copy_backward(second, second + right.count, second + right_count);
      std::copy(first + left_count, first + left.count, second);
    } else if (const std::size_t moved_count = left_count - left.count; moved_count > 0) {
      std::copy_n(second, moved_count, first + left.count);
      std::copy_n(second + moved_count, right_count, second);
    }
  });
  left.count = left_count;
  right.count = right_count;
  for (TreeNode* node : {&left, &right}) {
    std::fill(node->keys.begin() + node->count, node->keys.end(), AbbreviatedKey());
  }
}

void link_nodes(TreeNode& left, TreeNode* right) {
  left.next = right;
  if (right != nullptr) {
    right->previous = &left;
  }
}

// `key` need not be within the bounds of `leaf`.
bool is_row_below(const TreeNode& leaf, std::size_t index, ByteView key) {
  const __uint128_t stored = leaf.keys[index].get_number();
  const __uint128_t other = AbbreviatedKey(key).get_number();
  return leaf.prefix_size == 0 && stored != other ? stored < other
                                                  : leaf.rows[index]->get_key() < key;
}

std::size_t count_common_bytes(const Row& left, const Row& right) {
  return std::ranges::mismatch(left.get_key(), right.get_key()).in1 - left.get_key().begin();
}

// Whole words keep the result stable, because each change reads all keys of the child.
std::size_t compute_prefix_size(const InnerTreeNode& parent, std::size_t child_index) {
  if (child_index == 0 || child_index + 1 == parent.count) {
    return parent.prefix_size;
  }
  const std::size_t size =
      count_common_bytes(*parent.separators[child_index], *parent.separators[child_index + 1]);
  return std::min<std::size_t>(size, UINT16_MAX) / 8 * 8;
}

// For a child whose bounds have changed. With `has_mixed_keys`, some abbreviations are another
// node's.
void update_prefix(const InnerTreeNode& parent, std::size_t child_index, bool has_mixed_keys) {
  TreeNode& node = *parent.children[child_index];
  const std::size_t size = compute_prefix_size(parent, child_index);
  if (std::exchange(node.prefix_size, size) == size && !has_mixed_keys) {
    return;
  }
  const auto& rows = node.is_leaf ? node.rows : as_inner_node(node).separators;
  for (std::size_t index = node.is_leaf ? 0 : 1; index < node.count; ++index) {
    node.keys[index] = node.abbreviate_key(rows[index]->get_key());
  }
}

}  // namespace

OrderedIndex::~OrderedIndex() {
  if (root_ != nullptr) {
    destroy_subtree(root_);
  }
}

inline TreeNode& OrderedIndex::find_leaf(ByteView key) const {
  if (last_leaf_ != nullptr && key.starts_with(last_prefix_.get_view())) {
    const __uint128_t abbreviation = last_leaf_->abbreviate_key(key).get_number();
    if (last_leaf_->keys[0].get_number() < abbreviation &&
        abbreviation < last_leaf_->keys[last_leaf_->count - 1].get_number()) {
      return *last_leaf_;
    }
  }
  TreeNode* node = root_;
  while (!node->is_leaf) {
    node = node->children[as_inner_node(*node).find_child_index(key)];
    prefetch_memory(node, sizeof(TreeNode));
  }
  last_prefix_.clear();
  last_prefix_.append(key.substr(0, node->prefix_size));
  return *(last_leaf_ = node);
}

[[gnu::flatten]] Row* OrderedIndex::find_row(ByteView key) const {
  if (root_ == nullptr) {
    return nullptr;
  }
  const TreeNode& leaf = find_leaf(key);
  const std::size_t index = leaf.find_lower_bound(key);
  return leaf.has_key_at(index, key) ? leaf.rows[index] : nullptr;
}

Row* OrderedIndex::put_row(Row* row) {
  if (root_ == nullptr) {
    root_ = create_node(true);
  }
  const ByteView key = row->get_key();
  TreeNode* leaf = &find_leaf(key);
  std::size_t index = leaf->find_lower_bound(key);
  if (leaf->has_key_at(index, key)) {
    return std::exchange(leaf->rows[index], row);
  }
  if (leaf->count == TreeNode::kCapacity) {
    leaf = &split_path(key);
    index = leaf->find_lower_bound(key);
  }
  insert_entry(*leaf, index);
  leaf->keys[index] = leaf->abbreviate_key(key);
  leaf->rows[index] = row;
  return nullptr;
}

Row* OrderedIndex::remove_row(ByteView key) {
  if (root_ == nullptr) {
    return nullptr;
  }
  TreeNode& leaf = find_leaf(key);
  const std::size_t index = leaf.find_lower_bound(key);
  if (!leaf.has_key_at(index, key)) {
    return nullptr;
  }
  Row* row = leaf.rows[index];
  remove_entry(leaf, index);
  if (leaf.count < kMinNodeEntryCount && !root_->is_leaf) {
    rebalance_path(as_inner_node(*root_), key);
    if (root_->count == 1) {
      allocator_.deallocate(std::exchange(root_, root_->children[0]));
    }
  }
  return row;
}

TreeNode& OrderedIndex::split_path(ByteView key) {
  if (root_->count == TreeNode::kCapacity) {
    TreeNode* child = std::exchange(root_, create_node(false));
    root_->count = 1;
    root_->keys[0] = AbbreviatedKey(ByteView());
    root_->children[0] = child;
  }
  TreeNode* node = root_;
  while (!node->is_leaf) {
    InnerTreeNode& parent = as_inner_node(*node);
    if (const std::size_t index = parent.find_child_index(key);
        parent.children[index]->count == TreeNode::kCapacity) {
      split_child(parent, index, key);
    }
    node = parent.children[parent.find_child_index(key)];
  }
  return *node;
}

void OrderedIndex::split_child(InnerTreeNode& parent, std::size_t index, ByteView key) {
  TreeNode& left = *parent.children[index];
  TreeNode* right = create_node(left.is_leaf);
  // Ascending keys would leave every node half empty. An inner node needs two children.
  const bool is_appending =
      left.next == nullptr && left.keys.back().get_number() < left.abbreviate_key(key).get_number();
  right->prefix_size = left.prefix_size;
  link_nodes(*right, left.next);
  link_nodes(left, right);
  insert_entry(parent, index + 1);
  parent.children[index + 1] = right;
  parent.separators[index + 1] = nullptr;
  move_entries(parent, index + 1, is_appending ? left.count - 2 : left.count / 2);
}

void OrderedIndex::rebalance_path(InnerTreeNode& parent, ByteView key) {
  const std::size_t child_index = parent.find_child_index(key);
  TreeNode& child = *parent.children[child_index];
  if (!child.is_leaf) {
    rebalance_path(as_inner_node(child), key);
  }
  if (child.count < kMinNodeEntryCount) {
    TESSDB_CHECK(parent.count >= 2);
    const std::size_t index = std::max<std::size_t>(child_index, 1);
    const std::size_t count = parent.children[index - 1]->count + parent.children[index]->count;
    move_entries(parent, index, count <= kMaxMergedEntryCount ? count : count / 2);
  }
}

void OrderedIndex::move_entries(InnerTreeNode& parent, std::size_t index, std::size_t left_count) {
  TreeNode& left = *parent.children[index - 1];
  TreeNode& right = *parent.children[index];
  Row*& separator = parent.separators[index];
  last_leaf_ = nullptr;
  if (right.is_leaf) {
    destroy_separator(separator);
  } else {
    as_inner_node(right).separators[0] = separator;
  }
  const bool has_mixed_keys = !right.is_leaf || left.prefix_size != right.prefix_size;
  redistribute_entries(left, right, left_count);
  if (right.count == 0) {
    link_nodes(left, right.next);
    allocator_.deallocate(&right);
    remove_entry(parent, index);
    return update_prefix(parent, index - 1, has_mixed_keys);
  }
  if (right.is_leaf) {
    const Row& first = *right.rows[0];
    separator = create_separator(
        first.get_key().substr(0, count_common_bytes(*left.rows[left.count - 1], first) + 1));
  } else {
    right.keys[0] = AbbreviatedKey(ByteView());
    separator = std::exchange(as_inner_node(right).separators[0], nullptr);
  }
  parent.keys[index] = parent.abbreviate_key(separator->get_key());
  update_prefix(parent, index - 1, has_mixed_keys);
  update_prefix(parent, index, has_mixed_keys);
}

TreeNode* OrderedIndex::create_node(bool is_leaf) {
  if (is_leaf) {
    return new (allocator_.allocate(sizeof(TreeNode))) TreeNode();
  }
  auto* node = new (allocator_.allocate(sizeof(InnerTreeNode))) InnerTreeNode();
  node->is_leaf = false;
  node->children = {};
  return node;
}

void OrderedIndex::destroy_subtree(TreeNode* node) {
  for (std::size_t index = 0; !node->is_leaf && index < node->count; ++index) {
    destroy_separator(as_inner_node(*node).separators[index]);
    destroy_subtree(node->children[index]);
  }
  allocator_.deallocate(node);
}

Row* OrderedIndex::create_separator(ByteView key) {
  Row* separator = new (allocator_.allocate(sizeof(Row) + key.size()))
      Row{0, static_cast<std::uint32_t>(key.size()), 0};
  store_bytes(reinterpret_cast<char*>(separator + 1), key);
  return separator;
}

void OrderedIndex::destroy_separator(Row* separator) {
  if (separator != nullptr) {
    allocator_.deallocate(separator);
  }
}

bool OrderedIndex::advance_probe(Probe& probe) {
  const TreeNode& node = *probe.node;
  if (node.is_leaf) {
    return false;
  }
  probe.node =
      node.children[static_cast<const InnerTreeNode&>(node).find_child_index(probe.prefix)];
  return true;
}

std::span<Row* const> OrderedIndex::list_candidates(const Probe& probe, std::size_t max_count) {
  const TreeNode& leaf = *probe.node;
  const __uint128_t lowest = leaf.abbreviate_key(probe.prefix).get_number();
  const std::size_t known_size = probe.prefix.size() - leaf.prefix_size;
  const __uint128_t highest =
      known_size < AbbreviatedKey::kSize ? lowest | ~__uint128_t{0} >> 8 * known_size : lowest;
  const std::size_t first = leaf.count_lower_keys(lowest);
  const std::size_t max_end = std::min<std::size_t>(first + max_count, leaf.count);
  std::size_t end = first;
  while (end < max_end && leaf.keys[end].get_number() <= highest) {
    ++end;
  }
  return {leaf.rows.data() + first, end - first};
}

void OrderedIndex::visit_rows(TableCursor& cursor, RowVisitor visit) const {
  if (cursor.is_finished) {
    return;
  }
  if (cursor.end_position.empty()) {
    visit_range({.is_descending = true}, [&](const Row& last_row) {
      cursor.end_position.assign(last_row.get_key()).push_back('\0');
      return false;
    });
  }
  ByteView last_key;
  cursor.is_finished =
      visit_range({cursor.next_position, cursor.end_position}, [&](const Row& row) {
        last_key = row.get_key();
        return visit(row);
      });
  cursor.next_position.assign(last_key).push_back('\0');
}

bool OrderedIndex::visit_range(const KeyRange& range, RowVisitor visit) const {
  if (root_ == nullptr) {
    return true;
  }
  return range.is_descending ? visit_descending(range.lower, range.upper, visit)
                             : visit_ascending(range.lower, range.upper, visit);
}

bool OrderedIndex::visit_ascending(ByteView lower, ByteView upper, RowVisitor visit) const {
  const TreeNode* leaf = &find_leaf(lower);
  for (std::size_t index = leaf->find_lower_bound(lower); leaf != nullptr; index = 0) {
    for (; index < leaf->count; ++index) {
      if (!upper.empty() && !is_row_below(*leaf, index, upper)) {
        return true;
      }
      if (!visit(*leaf->rows[index])) {
        return false;
      }
    }
    leaf = leaf->next;
  }
  return true;
}

bool OrderedIndex::visit_descending(ByteView lower, ByteView upper, RowVisitor visit) const {
  const TreeNode* leaf = upper.empty() ? root_ : &find_leaf(upper);
  while (!leaf->is_leaf) {
    leaf = leaf->children[leaf->count - 1];
  }
  for (std::size_t end = upper.empty() ? SIZE_MAX : leaf->find_lower_bound(upper); leaf != nullptr;
       end = SIZE_MAX) {
    for (std::size_t index = std::min<std::size_t>(end, leaf->count); index-- > 0;) {
      if (is_row_below(*leaf, index, lower)) {
        return true;
      }
      if (!visit(*leaf->rows[index])) {
        return false;
      }
    }
    leaf = leaf->previous;
  }
  return true;
}

}  // namespace tessdb
