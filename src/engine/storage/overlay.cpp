#include "engine/storage/overlay.h"

namespace tessdb {
namespace {

constexpr std::size_t kLinearSearchLimit = 16;

}  // namespace

void Overlay::clear() {
  rows_.clear();
  write_log_.clear();
  if (!sorted_index_.empty()) {
    sorted_index_.clear();
  }
}

RowState Overlay::find_row(const Table& table, ByteView key, const Row* stored) {
  if (rows_.size() <= kLinearSearchLimit) {
    for (const RowState& row : rows_) {
      // A compiled program and each partition of a worker have their own Table objects.
      if (row.table->id == table.id && row.key == key) {
        return row;
      }
    }
  } else {
    update_sorted_index();
    if (const auto entry = sorted_index_.find({table.id, key}); entry != sorted_index_.end()) {
      return rows_[entry->second];
    }
  }
  return {&table, key, stored};
}

void Overlay::visit_range(const Table& table, const RowSource& source, const KeyRange& range,
                          absl::FunctionRef<bool(const RowState&)> visit) {
  update_sorted_index();
  const TableId id = table.id;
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

void Overlay::write_row(const RowState& row, const ValueView* values, ColumnMask assigned_columns,
                        std::uint32_t operation_index) {
  const auto index = std::min<std::uint32_t>(row.overlay_index, rows_.size());
  RowState& written = index < rows_.size() ? rows_[index] : rows_.emplace_back(row);
  written.values = values;
  written.overlay_index = index;
  written.operation_index = operation_index;
  written.assigned_columns |= assigned_columns;
  write_log_.push_back(index);
}

void Overlay::update_sorted_index() {
  for (std::size_t index = sorted_index_.size(); index < rows_.size(); ++index) {
    sorted_index_.emplace(std::pair(rows_[index].table->id, rows_[index].key), index);
  }
}

}  // namespace tessdb
