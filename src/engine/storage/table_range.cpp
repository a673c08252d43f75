#include "engine/storage/table_range.h"

#include <algorithm>

#include "engine/program/key_encoding.h"
#include "engine/program/program_errors.h"

namespace tessdb {

TableRange::TableRange(const TableStore& table, ByteView encoded_range) : table_(table) {
  if (const std::optional<RangeRead> range = decode<RangeRead>(encoded_range)) {
    index_ = table.get_table().find_index(range->index);
    entries_ = table.get_indexes().find_complete_index(range->index);
    is_valid_ = range->index == TableId() || entries_ != nullptr;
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
  if (entries_ == nullptr && !table.is_ordered() && table_.get_row_count() > kMaxExaminedRowCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a partition has {} rows of table '{}'; a key range examines at most {} "
                      "unless the primary key has an index",
                      table_.get_row_count(), table.schema.name, kMaxExaminedRowCount);
  }
  return {};
}

RowVersion TableRange::visit_rows(absl::FunctionRef<void(const Row&)> visit) const {
  if (row_limit_ == 0 || !check_range().is_ok()) {
    return get_table_version();
  }
  std::uint32_t row_count = 0;
  const auto visit_row = [&](const Row& row) {
    visit(row);
    return ++row_count < row_limit_;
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
  if (table_.get_table().is_ordered()) {
    table_.visit_range(bounds_, visit_row);
  } else {
    visit_unindexed_rows(visit);
  }
  return get_table_version();
}

void TableRange::visit_unindexed_rows(absl::FunctionRef<void(const Row&)> visit) const {
  std::vector<const Row*> rows;
  TableCursor cursor;
  table_.get_index().visit_rows(cursor, [&](const Row& row) {
    if (bounds_.contains(row.get_key())) {
      rows.push_back(&row);
    }
    return true;
  });
  const auto end = rows.begin() + std::min<std::ptrdiff_t>(std::ssize(rows), row_limit_);
  std::partial_sort(rows.begin(), end, rows.end(), [&](const Row* left, const Row* right) {
    return bounds_.is_descending ? right->get_key() < left->get_key()
                                 : left->get_key() < right->get_key();
  });
  std::for_each(rows.begin(), end, [&](const Row* row) { visit(*row); });
}

RowVersion TableRange::get_version() const {
  return entries_ != nullptr ? visit_rows([](const Row& /*row*/) {}) : get_table_version();
}

RowVersion TableRange::get_table_version() const {
  return !is_valid_ ? UINT64_MAX : row_limit_ == 0 ? 0 : table_.get_last_write_version();
}

bool TableRange::is_changed_by(const RowWrite& write) const {
  if (!is_valid_ || is_key_order(index_)) {
    return !is_valid_ || contains_entry(write.key);
  }
  const RowLayout& layout = table_.get_table().layout;
  const RowImage old_row = find_stored_image(write.key);
  if (contains_row(old_row, write.key)) {
    return true;
  }
  switch (write.kind) {
    case WriteKind::kPut:
      return contains_row({&layout, write.payload.data()}, write.key);
    case WriteKind::kUpdate: {
      std::vector<ValueView> values(layout.get_column_count());
      for (std::size_t index = 0; index < values.size(); ++index) {
        values[index] = old_row.get_column(index);
      }
      for (Decoder decoder(write.payload); !decoder.get_remainder().empty();) {
        const auto column = decoder.read<ColumnWrite>();
        values.at(column.column_index) = column.value;
      }
      return contains_row({.values = values.data()}, write.key);
    }
    case WriteKind::kErase:
      break;
  }
  return false;
}

bool TableRange::can_be_changed_by(const OpenWrite& write) const {
  if (!is_valid_) {
    return true;
  }
  if (is_key_order(index_)) {
    return contains_entry(write.key) ||
           (write.is_prefix && get_limited_bounds().lower.starts_with(write.key));
  }
  const std::size_t position = index_ - table_.get_table().indexes.data();
  return write.is_prefix || (write.moved_indexes >> position & 1) != 0 ||
         contains_row(find_stored_image(write.key), write.key);
}

const KeyRange& TableRange::get_limited_bounds() const {
  if (limited_bounds_) {
    return *limited_bounds_;
  }
  KeyRange& limited = limited_bounds_.emplace(bounds_);
  if (entries_ != nullptr) {
    std::uint32_t entry_count = 0;
    entries_->visit_range(bounds_, [&](ByteView entry) {
      if (++entry_count < row_limit_) {
        return true;
      }
      bounds_.is_descending ? limited.lower = entry : limited.upper = std::string(entry) + '\0';
      return false;
    });
  }
  return limited;
}

bool TableRange::contains_entry(ByteView entry) const {
  return bounds_.contains(entry) && get_limited_bounds().contains(entry);
}

bool TableRange::contains_row(const RowImage& row, ByteView key) const {
  Buffer entry;
  return encode_index_entry(table_.get_table(), index_, row, key, entry) &&
         contains_entry(entry.get_view());
}

RowImage TableRange::find_stored_image(ByteView key) const {
  const Row* row = table_.find_row(key);
  return {&table_.get_table().layout, row != nullptr ? row->get_body().data() : nullptr};
}

}  // namespace tessdb
