#include "engine/storage/snapshot_piece.h"

#include "engine/storage/row_prefetcher.h"
#include "protocol/encoded_sequence.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// A row costs at least a cache miss, so a piece of small rows must be shorter to take the same
// time.
constexpr std::size_t kMinRowCostBytes = 256;

// Returns std::nullopt unless `types` and `known_layout` agree on the columns that both have.
std::optional<RowLayout> build_piece_layout(const std::vector<ValueType>& types,
                                            const RowLayout& known_layout) {
  RowLayout layout;
  for (std::size_t index = 0; index < types.size(); ++index) {
    const bool is_valid = index < known_layout.get_column_count()
                              ? types[index] == known_layout.get_type(index)
                              : index < kMaxColumnCount;
    if (!is_valid) {
      return std::nullopt;
    }
    layout.add_column(types[index], Value());
  }
  return layout;
}

ByteView truncate_body(ByteView body, const RowLayout& layout, std::size_t column_count,
                       Buffer& storage) {
  if (RowLayout::get_stored_column_count(body.data()) <= column_count) {
    return body;
  }
  std::vector<ValueView> values(column_count);
  layout.read_columns(body.data(), values);
  storage.clear();
  layout.write_body(values, storage.extend(layout.compute_body_size(values)));
  return storage.get_view();
}

void prefetch_index_entries(Decoder rows, const TableStore& table) {
  RowPrefetcher prefetcher;
  while (!rows.get_remainder().empty()) {
    prefetcher.add_row(table, rows.read<PieceRow>().key);
  }
  prefetcher.prefetch_all();
}

}  // namespace

void append_piece(const TableStore& table, TableCursor& cursor, std::size_t target_bytes,
                  Buffer& output) {
  const std::size_t initial_size = output.size();
  PieceHeader header{table.get_id()};
  for (const ColumnSchema& column : table.get_table().schema.columns) {
    header.column_types.push_back(column.type);
  }
  if (cursor.next_position.empty()) {
    header.stripe_versions = table.list_stripe_versions();
  }
  encode(output, header);
  std::size_t row_count = 0;
  table.get_index().visit_rows(cursor, [&](const Row& row) {
    encode(output, PieceRow{row.version, row.get_key(), row.get_body()});
    return std::max(output.size() - initial_size, ++row_count * kMinRowCostBytes) < target_bytes;
  });
}

bool verify_piece_rows(const PieceHeader& header, ByteView rows, const TableStore& table) {
  const std::optional<RowLayout> layout =
      build_piece_layout(header.column_types, table.get_table().layout);
  bool are_bodies_valid = true;
  return layout &&
         visit_encoded<PieceRow>(
             rows,
             [&](const PieceRow& row) { are_bodies_valid &= layout->is_valid_body(row.body); }) &&
         are_bodies_valid;
}

bool install_piece_rows(const PieceHeader& header, Decoder& rows, TableStore& table) {
  const RowLayout& known_layout = table.get_table().layout;
  const std::optional<RowLayout> layout = build_piece_layout(header.column_types, known_layout);
  if (!layout || !table.install_stripe_versions(header.stripe_versions)) {
    return false;
  }
  prefetch_index_entries(rows, table);
  Buffer storage;
  while (!rows.get_remainder().empty()) {
    const auto row = rows.read<PieceRow>();
    if (!layout->is_valid_body(row.body)) {
      return false;
    }
    const ByteView body =
        truncate_body(row.body, *layout, known_layout.get_column_count(), storage);
    if (!table.install_row(row.key, body, row.version)) {
      return false;
    }
  }
  return true;
}

}  // namespace tessdb
