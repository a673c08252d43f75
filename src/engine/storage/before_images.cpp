#include "engine/storage/before_images.h"

#include <bitset>

#include "engine/program/codecs.h"

namespace tessdb {
namespace {

// Its slot in a B-tree node that is half full, the Row header, and the allocator's overhead.
constexpr std::size_t kBeforeImageOverhead = 80;

template <typename Visitor>
void visit_column_writes(ByteView payload, const Visitor& visit) {
  for (Decoder decoder(payload); !decoder.get_remainder().empty();) {
    visit(decoder.read<ColumnWrite>());
  }
}

}  // namespace

std::uint64_t get_position_prefix(ByteView position) {
  std::uint64_t prefix = 0;
  position.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  return __builtin_bswap64(prefix);
}

BeforeImage::BeforeImage(std::uint64_t position_prefix, ByteView key, const Row* row)
    : position_prefix_(position_prefix), is_partial_(row != nullptr) {
  store_row(row != nullptr ? row->version : 0, key, {});
}

std::size_t BeforeImage::get_size() const {
  return kBeforeImageOverhead + get_row().key_size + get_row().body_size;
}

void BeforeImage::store_row(RowVersion version, ByteView key, ByteView body) const {
  auto bytes = std::make_unique_for_overwrite<char[]>(sizeof(Row) + key.size() + body.size());
  Row* row = new (bytes.get())
      Row{version, static_cast<std::uint32_t>(key.size()), static_cast<std::uint32_t>(body.size())};
  key.copy(bytes.get() + sizeof(Row), key.size());
  body.copy(row->get_mutable_body(), body.size());
  row_ = std::move(bytes);
}

std::string BeforeImage::build_body(const TableStore& table) const {
  if (!is_partial_) {
    return std::string(get_row().get_body());
  }
  const Row* row = table.find_row(get_key());
  if (row == nullptr) {  // A write of the snapshot has erased it.
    return {};
  }
  const RowLayout& layout = table.get_table().layout;
  std::vector<ValueView> values(layout.get_column_count());
  layout.read_columns(row->get_body().data(), values);
  visit_column_writes(get_row().get_body(), [&](const ColumnWrite& saved) {
    if (saved.column_index < values.size()) {
      values[saved.column_index] = saved.value;
    }
  });
  std::string body(layout.compute_body_size(values), '\0');
  layout.write_body(values, body.data());
  return body;
}

void BeforeImage::record_write(const TableStore& table, const RowWrite& write) const {
  if (!is_partial_) {
    return;
  }
  const Row* row = table.find_row(write.key);
  if (write.kind != WriteKind::kUpdate || row == nullptr) {
    store_row(get_version(), get_key(), build_body(table));
    is_partial_ = false;
    return;
  }
  const RowLayout& layout = table.get_table().layout;
  std::bitset<UINT8_MAX + 1> saved_columns;
  visit_column_writes(get_row().get_body(),
                      [&](const ColumnWrite& saved) { saved_columns.set(saved.column_index); });
  Buffer added;
  visit_column_writes(write.payload, [&](const ColumnWrite& column) {
    if (const std::uint8_t index = column.column_index;
        !saved_columns[index] && index < layout.get_column_count()) {
      encode(added, ColumnWrite{index, layout.read_column(row->get_body().data(), index)});
    }
  });
  if (!added.empty()) {
    added.append(get_row().get_body());
    store_row(get_version(), get_key(), added.get_view());
  }
}

}  // namespace tessdb
