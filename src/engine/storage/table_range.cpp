#include "engine/storage/table_range.h"

#include <algorithm>

#include "engine/program/key_encoding.h"
#include "engine/program/program_errors.h"
#include "engine/storage/tree_node.h"

namespace tessdb {

TableRange::TableRange(const TableStore& table, ByteView encoded_range) : table_(table) {
  if (const std::optional<RangeRead> range = decode<RangeRead>(encoded_range)) {
    index_ = table.get_table().find_index(range->index);
    entries_ = table.get_indexes().find_complete_index(range->index);
    is_unordered_ = range->index == kUnorderedIndexId;
    is_valid_ = range->index == TableId() || is_unordered_ || entries_ != nullptr;
    bounds_ = {std::string(range->lower), std::string(range->upper), range->is_descending};
    row_limit_ = std::min<std::size_t>(range->row_limit, kMaxExaminedRowCount + 1);
  }
}

Status TableRange::check_range() const {
  const Table& table = table_.get_table();
  if (!is_valid_ && index_ == nullptr) {
    return {ErrorCode::kInvalidArgument, "the range is malformed or has no index"};
  }
  if (!is_valid_) {
    const std::string& name = table.schema.indexes[index_ - table.indexes.data()].name;
    return table_.get_indexes().is_out_of_memory()
               ? make_error(ErrorCode::kOutOfMemory,
                            "index '{}' does not fit within a node's memory limit", name)
               : make_error(ErrorCode::kFailedPrecondition, "index '{}' is being built", name);
  }
  if (needs_sorting() && table_.get_row_count() > kMaxExaminedRowCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a partition has {} rows of table '{}'; a key range examines at most {} "
                      "unless the primary key has an index",
                      table_.get_row_count(), table.schema.name, kMaxExaminedRowCount);
  }
  return {};
}

RowVersion TableRange::visit_rows(RowVisitor visit) const {
  if (row_limit_ == 0 || !check_range().is_ok()) {
    return get_table_version();
  }
  std::uint32_t row_count = 0;
  bool needs_row = true;
  const auto visit_row = [&](const Row& row) {
    return needs_row = needs_row && visit(row) && ++row_count < row_limit_;
  };
  if (entries_ != nullptr) {
    RowVersion version = table_.get_untracked_version();
    const RowVersion removal_version = entries_->visit_range(bounds_, [&](ByteView entry) {
      const Row* row = table_.find_row(get_entry_primary_key(index_, entry));
      TESSDB_CHECK(row != nullptr, "an entry of index {} has no row", index_->id);
      version = std::max(version, row->version);
      return visit_row(*row);
    });
    return std::max(version, removal_version);
  }
  if (is_unordered_) {
    TableCursor cursor;
    table_.get_index().visit_rows(cursor, visit_row);
  } else if (needs_sorting()) {
    visit_sorted_rows(visit_row);
  } else {
    table_.visit_range(bounds_, visit_row);
  }
  return get_table_version();
}

std::size_t TableRange::count_search_steps() const {
  constexpr std::size_t kStepsPerSortedRow = 4;
  return needs_sorting() && row_limit_ > 0 ? kStepsPerSortedRow * table_.get_row_count() : 0;
}

void TableRange::visit_sorted_rows(RowVisitor visit) const {
  struct SortEntry {
    __uint128_t key_prefix = 0;  // Decides most comparisons without a cache miss for the row.
    const Row* row = nullptr;
  };
  std::vector<SortEntry> entries;
  TableCursor cursor;
  table_.get_index().visit_rows(cursor, [&](const Row& row) {
    if (const ByteView key = row.get_key(); bounds_.contains(key)) {
      entries.push_back({AbbreviatedKey(key).get_number(), &row});
    }
    return true;
  });
  const auto is_less = [](const SortEntry& left, const SortEntry& right) {
    return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                               : left.row->get_key() < right.row->get_key();
  };
  const auto precedes = [&](const SortEntry& first, const SortEntry& second) {
    return bounds_.is_descending ? is_less(second, first) : is_less(first, second);
  };
  const auto end = entries.begin() + std::min<std::ptrdiff_t>(std::ssize(entries), row_limit_);
  std::nth_element(entries.begin(), end, entries.end(), precedes);
  std::sort(entries.begin(), end, precedes);
  std::for_each(entries.begin(), end, [&](const SortEntry& entry) { visit(*entry.row); });
}

RowVersion TableRange::compute_version(std::int64_t& row_budget) const {
  return --row_budget >= 0 && entries_ != nullptr
             ? visit_rows([&](const Row& /*row*/) { return --row_budget >= 0; })
             : get_table_version();
}

RowVersion TableRange::get_table_version() const {
  return !is_valid_ ? UINT64_MAX : row_limit_ == 0 ? 0 : table_.get_last_write_version();
}

bool TableRange::ends_before(ByteView entry) const {
  if (entries_ == nullptr) {
    return false;
  }
  std::uint32_t earlier_count = 0;
  entries_->visit_range(bounds_, [&](ByteView stored) {
    return (bounds_.is_descending ? entry < stored : stored < entry) &&
           ++earlier_count < row_limit_;
  });
  return earlier_count >= row_limit_;
}

}  // namespace tessdb
