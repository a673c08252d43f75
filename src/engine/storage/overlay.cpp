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

std::optional<std::uint32_t> Overlay::find_key_change(const RowState& row,
                                                      const UniqueKey& key) const {
  const RowImage final_image = row.get_image();
  for (const RowState* state = &row; state != nullptr;) {
    const RowState* previous =
        state->previous_state == 0 ? nullptr : &earlier_states_[state->previous_state - 1];
    const RowImage image = previous != nullptr ? previous->get_image() : row.get_stored_image();
    if (std::ranges::any_of(key.columns, [&](std::uint16_t index) {
          return image.get_column(index) != final_image.get_column(index);
        })) {
      return state->operation_index;
    }
    state = previous;
  }
  return std::nullopt;
}

void Overlay::update_sorted_index() {
  for (std::size_t index = sorted_index_.size(); index < rows_.size(); ++index) {
    sorted_index_.emplace(std::pair(rows_[index].table->id, rows_[index].key), index);
  }
}

}  // namespace tessdb
