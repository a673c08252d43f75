#include "engine/storage/overlay.h"

namespace tessdb {
namespace {

constexpr std::size_t kLinearSearchLimit = 16;

}  // namespace

void Overlay::clear_sorted_index() { sorted_index_.clear(); }

// A compiled program and each partition of a worker have their own Table objects.
const RowState* Overlay::find_written_row(TableId table, ByteView key) {
  if (rows_.size() > kLinearSearchLimit) [[unlikely]] {
    update_sorted_index();
    const auto entry = sorted_index_.find({table, key});
    return entry != sorted_index_.end() ? &rows_[entry->second] : nullptr;
  }
  for (const RowState& row : rows_) {
    if (row.table->id == table && are_keys_equal(row.key, key)) {
      return &row;
    }
  }
  return nullptr;
}

void Overlay::visit_range(const Table& table, const RowSource& source, const KeyRange& range,
                          absl::FunctionRef<bool(const RowState&)> visit) {
  const TableId id = table.id;
  if (rows_.size() <= kLinearSearchLimit &&
      std::ranges::none_of(rows_, [&](const RowState& row) { return row.table->id == id; })) {
    source.visit_range(range, [&](const Row& row) { return visit({&table, row.get_key(), &row}); });
    return;
  }
  update_sorted_index();
  const auto merge_rows = [&](auto written, auto end) {
    const auto has_written_row = [&] {
      return written != end && written->first.first == id && range.contains(written->first.second);
    };
    const auto visit_written_row = [&] { return visit(RowState(rows_[(written++)->second])); };
    bool is_running = source.visit_range(range, [&](const Row& row) {
      while (has_written_row()) {
        const int order = written->first.second.compare(row.get_key());
        if (order == 0) {
          return visit_written_row();
        }
        if ((order > 0) != range.is_descending) {
          break;
        }
        if (!visit_written_row()) {
          return false;
        }
      }
      return visit({&table, row.get_key(), &row});
    });
    while (is_running && has_written_row()) {
      is_running = visit_written_row();
    }
  };
  if (range.is_descending) {
    const auto end = range.upper.empty() ? sorted_index_.lower_bound({TableId{id.value + 1}, {}})
                                         : sorted_index_.lower_bound({id, range.upper});
    merge_rows(std::make_reverse_iterator(end), sorted_index_.rend());
  } else {
    merge_rows(sorted_index_.lower_bound({id, range.lower}), sorted_index_.end());
  }
}

std::uint32_t Overlay::find_key_operation(const RowState& row, const UniqueKey& key) const {
  std::uint32_t operation_index = row.key_operation_index;
  for (std::uint32_t number = row.last_key_write; number != 0;) {
    const KeyWrite& write = key_writes_[number - 1];
    if (std::ranges::any_of(key.columns, [&](std::uint16_t column_index) {
          return (write.columns & get_column_bit(column_index)) != 0;
        })) {
      break;
    }
    operation_index = write.previous_operation_index;
    number = write.previous_key_write;
  }
  return operation_index;
}

void Overlay::update_sorted_index() {
  for (std::size_t index = sorted_index_.size(); index < rows_.size(); ++index) {
    sorted_index_.emplace(std::pair(rows_[index].table->id, rows_[index].key), index);
  }
}

}  // namespace tessdb
