#include "engine/storage/table_indexes.h"

#include <algorithm>

#include "engine/program/index_key.h"

namespace tessdb {

void TableIndexes::set_table(const Table& table, bool has_rows) {
  table_ = &table;
  is_out_of_memory_ = false;
  std::vector<IndexState> kept;
  for (const Index& definition : table.indexes) {
    const auto old = std::ranges::find(indexes_, definition.id, &IndexState::id);
    IndexState& index = kept.emplace_back(
        old != indexes_.end() ? std::exchange(*old, {})
                              : IndexState{.id = definition.id,
                                           .entries = std::make_unique<SecondaryIndex>(blocks_)});
    index.definition = &definition;
    // A replica that is behind its primary catches up here, so a ready index never fails a read.
    while ((definition.is_ready || !has_rows) && index.is_incomplete()) {
      build_entries(index, SIZE_MAX);
    }
  }
  drop_all();
  indexes_ = std::move(kept);
}

void TableIndexes::drop_all() {
  for (IndexState& index : std::exchange(indexes_, {})) {
    if (index.entries != nullptr && !index.entries->empty()) {
      dropped_indexes_.push_back(std::move(index.entries));
    }
  }
}

const SecondaryIndex* TableIndexes::find_complete_index(TableId id) const {
  const auto index = std::ranges::find(indexes_, id, &IndexState::id);
  return index != indexes_.end() && index->build_cursor.is_finished ? index->entries.get()
                                                                    : nullptr;
}

bool TableIndexes::begin_write(const RowWrite& write) {
  std::bitset<kMaxColumnCount> written_columns;
  if (write.kind == WriteKind::kUpdate) {
    for (Decoder decoder(write.payload); !decoder.get_remainder().empty();) {
      written_columns[decoder.read<ColumnWrite>().column_index] = true;
    }
  } else {
    written_columns.set();
  }
  bool is_any_affected = false;
  for (IndexState& index : indexes_) {
    index.is_affected = (index.definition->used_columns & written_columns).any();
    is_any_affected |= index.is_affected;
  }
  if (!is_any_affected) {
    return false;
  }
  const Row* row = rows_.find_row(write.key);
  for (IndexState& index : indexes_) {
    encode_entry(index, row, index.old_entry);
  }
  return true;
}

void TableIndexes::finish_write(ByteView key, RowVersion version) {
  const Row* row = rows_.find_row(key);
  for (IndexState& index : indexes_) {
    encode_entry(index, row, entry_);
    if (entry_.get_view() == index.old_entry.get_view()) {
      continue;
    }
    total_bytes_ -= index.entries->get_bytes();
    if (!index.old_entry.empty()) {
      index.entries->remove_entry(index.old_entry.get_view(), version);
    }
    if (!entry_.empty()) {
      index.entries->add_entry(entry_.get_view());
    }
    total_bytes_ += index.entries->get_bytes();
  }
}

bool TableIndexes::has_background_work() const {
  return !dropped_indexes_.empty() || std::ranges::any_of(indexes_, &IndexState::is_incomplete);
}

bool TableIndexes::continue_build(std::size_t row_limit, bool has_memory) {
  const auto index = std::ranges::find_if(indexes_, &IndexState::is_incomplete);
  is_out_of_memory_ = index != indexes_.end() && !has_memory;
  if (index == indexes_.end() || is_out_of_memory_) {
    return false;
  }
  build_entries(*index, row_limit);
  return true;
}

bool TableIndexes::free_entries(std::size_t row_limit) {
  if (dropped_indexes_.empty()) {
    return false;
  }
  total_bytes_ -= dropped_indexes_.back()->get_bytes();
  dropped_indexes_.back()->free_entries(row_limit);
  total_bytes_ += dropped_indexes_.back()->get_bytes();
  if (dropped_indexes_.back()->empty()) {
    dropped_indexes_.pop_back();
  }
  return true;
}

void TableIndexes::encode_entry(const IndexState& index, const Row* row, Buffer& entry) const {
  entry.clear();
  if (index.is_affected && row != nullptr) {
    encode_index_entry(*table_, index.definition, {&table_->layout, row->get_body().data()},
                       row->get_key(), entry);
  }
}

void TableIndexes::build_entries(IndexState& index, std::size_t row_limit) {
  total_bytes_ -= index.entries->get_bytes();
  // The caller checks the memory limit between two calls.
  const std::uint64_t max_bytes = index.entries->get_bytes() + 256 * kKiB;
  constexpr std::size_t kMaxStepCount = 16 << 10;
  std::size_t row_count = 0;
  std::size_t step_count = 0;
  rows_.visit_rows(index.build_cursor, [&](const Row& row) {
    if (encode_index_entry(*table_, index.definition, {&table_->layout, row.get_body().data()},
                           row.get_key(), entry_, &step_count)) {
      index.entries->add_entry(entry_.get_view());
    }
    return ++row_count < row_limit && step_count < kMaxStepCount &&
           index.entries->get_bytes() < max_bytes;
  });
  total_bytes_ += index.entries->get_bytes();
}

}  // namespace tessdb
