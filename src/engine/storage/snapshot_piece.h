#pragma once

// A snapshot piece is a PieceHeader followed by PieceRows of that table.

#include "engine/storage/table_store.h"

namespace tessdb {

struct PieceHeader {
  TableId table;
  // Lets the reader decode rows that have columns which its catalog does not have yet.
  std::vector<ValueType> column_types;
  TableStore::StripeVersions stripe_versions;  // In the first piece of the table.
};

struct PieceRow {
  RowVersion version = 0;
  ByteView key;
  ByteView body;
};

// Appends a piece of about `target_bytes` and advances `cursor`.
void append_piece(const TableStore& table, TableCursor& cursor, std::size_t target_bytes,
                  Buffer& output);

// Returns true if install_piece_rows accepts `rows`.
bool verify_piece_rows(const PieceHeader& header, ByteView rows, const TableStore& table);

// Installs the header's stripe versions and all of `rows`. Returns false if one is malformed.
bool install_piece_rows(const PieceHeader& header, Decoder& rows, TableStore& table);

}  // namespace tessdb
