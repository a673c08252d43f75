#include "engine/storage/written_key_index.h"

#include "engine/program/key_encoding.h"

namespace tessdb {

bool encode_index_key(const UniqueKey& unique_key, const RowImage& row, Buffer& key) {
  key.clear();
  for (const std::uint16_t column_index : unique_key.columns) {
    const ValueView value = row.get_column(column_index);
    if (value.is_null()) {
      return false;
    }
    append_key_value(key, value);
  }
  return true;
}

std::optional<ByteView> WrittenKeyIndex::find_primary_key(const Overlay& overlay, TableId table,
                                                          const UniqueKey& unique_key,
                                                          ByteView index_key,
                                                          Evaluator& evaluator) {
  const std::vector<RowState>& rows = overlay.get_written_rows();
  const auto encode_entry = [&](const RowState& row) {
    // The steps bound the memory of the index.
    return evaluator.consume_steps(1) && row.table->id == table &&
           encode_index_key(unique_key, row.get_image(), entry_) &&
           evaluator.consume_steps(entry_.size() / 4);
  };
  KeyIndex& index = indexes_[unique_key.index->id];
  while (index.write_count < overlay.get_write_log().size()) {
    const std::uint32_t row_index = overlay.get_write_log()[index.write_count++];
    if (encode_entry(rows[row_index])) {
      index.rows_by_entry[std::string(entry_.get_view())].push_back(row_index);
    }
  }
  const auto entry = index.rows_by_entry.find(std::string(index_key));
  if (entry == index.rows_by_entry.end()) {
    return std::nullopt;
  }
  for (std::vector<std::uint32_t>& candidates = entry->second; !candidates.empty();
       candidates.pop_back()) {
    if (const RowState& row = rows[candidates.back()];
        encode_entry(row) && entry_.get_view() == index_key) {
      return row.key;
    }
  }
  return std::nullopt;
}

}  // namespace tessdb
