#include "gateway/catalog/char_padding.h"

#include "engine/program/padded_keys.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

CharPadding::CharPadding(const Table& table, std::uint64_t table_id) : table_id(table_id) {
  for (const std::size_t column_index : list_char_columns(table.schema)) {
    const auto is_member = [&](const std::vector<std::uint16_t>& columns) {
      return std::ranges::count(columns, column_index) > 0;
    };
    if (is_member(table.key_columns) ||
        std::ranges::any_of(table.unique_keys, is_member, &UniqueKey::columns) ||
        std::ranges::any_of(table.indexes,
                            [&](const Index& index) { return index.used_columns[column_index]; })) {
      lengths.try_emplace(column_index);
      max_lengths[column_index] = std::min<std::size_t>(
          table.schema.columns[column_index].modifier.precision.value_or(kMaxKeySize), kMaxKeySize);
    }
  }
  is_known = lengths.empty();
}

void CharPadding::assume_all_lengths() {
  for (const auto& [column_index, max_length] : max_lengths) {
    for (std::size_t length = 1; length <= max_length; ++length) {
      lengths[column_index].insert(length);
    }
  }
}

}  // namespace tessdb::gateway
