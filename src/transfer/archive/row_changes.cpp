#include "transfer/archive/row_changes.h"

#include "common/errors.h"
#include "engine/program/codecs.h"

namespace tessdb::transfer {
namespace {

// Removes the first ColumnWrite from `writes`, and returns its encoding, or nothing if it has none.
ByteView consume_column_write(ByteView& writes) {
  Decoder decoder(writes);
  decoder.read<ColumnWrite>();
  const ByteView write = writes.substr(0, writes.size() - decoder.get_remainder().size());
  writes = decoder.get_remainder();
  return decoder.is_ok() ? write : ByteView();
}

// Both lists are in ascending column order.
void merge_column_writes(ByteView earlier, ByteView later, Buffer& output) {
  const auto get_column = [](ByteView writes) {
    return writes.empty() ? kMaxColumnCount : static_cast<std::uint8_t>(writes.front());
  };
  while (!earlier.empty()) {
    if (const std::size_t column = get_column(earlier); column < get_column(later)) {
      output.append(consume_column_write(earlier));
    } else {
      if (column == get_column(later)) {
        consume_column_write(earlier);
      }
      output.append(consume_column_write(later));
    }
  }
  output.append(later);
}

Status make_mismatch_error(const Table& table, std::string_view problem) {
  return make_error(ErrorCode::kCorruption, "the changes of table '{}' {}", table.schema.name,
                    problem);
}

}  // namespace

bool RowChanges::apply_write(const RowWrite& write) {
  auto entry = rows_.find(write.key);
  if (entry == rows_.end()) {
    entry = rows_.emplace(write.key, RowChange{write.kind != WriteKind::kPut}).first;
  }
  RowChange& change = entry->second;
  if (write.kind == WriteKind::kUpdate) {
    scratch_.clear();
    merge_column_writes(ByteView(change.bytes).substr(change.body_size), write.payload, scratch_);
    change.bytes.resize(change.body_size);
    change.bytes.append(scratch_.get_view());
  } else if (write.kind == WriteKind::kErase && !change.has_earlier_row) {
    rows_.erase(entry);
  } else {
    change.is_erased = true;
    change.bytes = std::string(write.payload);
    change.body_size = write.payload.size();
  }
  return write.kind != WriteKind::kPut || !write.payload.empty();
}

Status RowChanges::read_values(const Table& table, const RowChange& change,
                               std::span<ValueView> values) {
  const ByteView bytes = change.bytes;
  if (change.body_size > 0) {
    if (!table.layout.is_valid_body(bytes.substr(0, change.body_size))) {
      return make_mismatch_error(table, "have a malformed row");
    }
    table.layout.read_columns(bytes.data(), values);
  }
  for (Decoder decoder(bytes.substr(change.body_size)); !decoder.get_remainder().empty();) {
    const auto write = decoder.read<ColumnWrite>();
    if (!decoder.is_ok() || write.column_index >= values.size()) {
      return make_mismatch_error(table, "have a malformed update");
    }
    values[write.column_index] = write.value;
  }
  return {};
}

Result<bool> RowChanges::update_row(const Table& table, std::span<ValueView> values) {
  if (rows_.empty()) {
    return true;
  }
  scratch_.clear();
  for (const std::uint16_t index : table.key_columns) {
    if (values[index].is_null()) {
      return make_mismatch_error(table, "belong to a backup with another key");
    }
    append_key_value(scratch_, values[index]);
  }
  const auto entry = rows_.find(scratch_.get_view());
  if (entry == rows_.end()) {
    return true;
  }
  RowChange& change = entry->second;
  change.is_visited = true;
  if (change.is_erased) {
    return false;
  }
  TESSDB_RETURN_IF_ERROR(read_values(table, change, values));
  return true;
}

Status RowChanges::visit_inserted_rows(const Table& table, const RowVisitor& visit) const {
  std::vector<ValueView> values(table.layout.get_column_count());
  for (const auto& [key, change] : rows_) {
    if (change.has_earlier_row && !change.is_visited) {
      return make_mismatch_error(table, "concern a row that its backup lacks");
    }
    if (change.body_size > 0) {
      TESSDB_RETURN_IF_ERROR(read_values(table, change, values));
      TESSDB_RETURN_IF_ERROR(visit(values));
    }
  }
  return {};
}

std::optional<ValueView> RowChanges::find_value(const Table& table, ByteView key,
                                                std::size_t column_index) const {
  const auto entry = rows_.find(key);
  std::vector<ValueView> values(table.layout.get_column_count());
  return entry != rows_.end() && read_values(table, entry->second, values).is_ok() &&
                 !values[column_index].is_null()
             ? std::optional(values[column_index])
             : std::nullopt;
}

}  // namespace tessdb::transfer
