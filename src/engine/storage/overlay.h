#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "engine/program/evaluator.h"
#include "engine/storage/row_locator.h"

namespace tessdb {

// A row as a transaction sees it.
struct RowState {
  static constexpr std::uint32_t kNotWritten = UINT32_MAX;

  [[nodiscard]] RowImage get_stored_image() const {
    return {&table->layout, stored != nullptr ? stored->get_body().data() : nullptr};
  }
  [[nodiscard]] RowImage get_image() const {
    const bool has_body = stored != nullptr && (overlay_index == kNotWritten || values != nullptr);
    return {&table->layout, has_body ? stored->get_body().data() : nullptr, values,
            assigned_columns};
  }

  const Table* table = nullptr;
  ByteView key;
  const Row* stored = nullptr;  // Null if the store has no such row.
  // Of a written row: its assigned columns, by column index, or null if it is erased.
  const ValueView* values = nullptr;
  std::uint32_t overlay_index = kNotWritten;
  std::uint32_t operation_index = 0;  // Of the last write.
  ColumnMask assigned_columns = 0;    // The other columns are those of `stored`.
  std::uint64_t key_hash = 0;         // Of a written row, as in OperationRoute.
  std::uint32_t previous_state = 0;   // 1 + an index into Overlay::earlier_states_, or 0 for none.
};

// The rows that one transaction has written, on top of the store. It owns no keys or values.
class Overlay {
 public:
  void clear() {
    rows_.clear();
    write_log_.clear();
    earlier_states_.clear();
    if (!sorted_index_.empty()) [[unlikely]] {
      clear_sorted_index();
    }
  }

  // `stored` is the row with `key` before the transaction, or nullptr.
  RowState find_row(const Table& table, ByteView key, const Row* stored) {
    const RowState* written = rows_.empty() ? nullptr : find_written_row(table.id, key);
    if (written != nullptr) {
      return *written;
    }
    return {&table, key, stored};
  }
  // Visits the existing rows of `range` in order until `visit` returns false. It also visits erased
  // rows, so that the caller can bound its work. `visit` may call write_row, but not find_row.
  void visit_range(const Table& table, const RowSource& source, const KeyRange& range,
                   absl::FunctionRef<bool(const RowState&)> visit);
  // `row` comes from find_row or visit_range. Null `values` erase it.
  void write_row(const RowState& row, const ValueView* values, ColumnMask assigned_columns,
                 std::uint32_t operation_index, std::uint64_t key_hash) {
    const auto index = std::min<std::uint32_t>(row.overlay_index, rows_.size());
    RowState& written = index < rows_.size() ? rows_[index] : rows_.emplace_back();
    std::uint32_t previous_state = 0;
    if (row.overlay_index != RowState::kNotWritten && !row.table->unique_keys.empty())
        [[unlikely]] {
      earlier_states_.push_back(written);
      previous_state = earlier_states_.size();
    }
    written = {row.table,
               row.key,
               row.stored,
               values,
               index,
               operation_index,
               written.assigned_columns | assigned_columns,
               key_hash,
               previous_state};
    write_log_.push_back(index);
  }
  // Returns the last operation that changed the value of `key` in the written `row`, even if it has
  // restored the stored value.
  [[nodiscard]] std::optional<std::uint32_t> find_key_change(const RowState& row,
                                                             const UniqueKey& key) const;

  // In the order of their first writes.
  [[nodiscard]] const std::vector<RowState>& get_written_rows() const { return rows_; }
  // Returns the overlay_index of each write, in order.
  [[nodiscard]] const std::vector<std::uint32_t>& get_write_log() const { return write_log_; }

 private:
  const RowState* find_written_row(TableId table, ByteView key);
  void update_sorted_index();
  void clear_sorted_index();

  std::vector<RowState> rows_;
  std::vector<std::uint32_t> write_log_;
  std::vector<RowState> earlier_states_;  // Of the rows with unique keys that were written again.
  // Covers a prefix of `rows_`. Small transactions never build it.
  absl::btree_map<std::pair<TableId, ByteView>, std::uint32_t> sorted_index_;
};

}  // namespace tessdb
