#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/topology.h"
#include "engine/program/compiled_expression.h"
#include "engine/program/key_encoding.h"
#include "engine/program/row_format.h"
#include "protocol/codec.h"
#include "tessdb/limits.h"
#include "tessdb/schema.h"

namespace tessdb {

struct Table;

// A unique key is a hidden table. Its key is the encoded values of `columns`, and its only column
// is the encoded primary key of the base row.
struct UniqueKey {
  std::vector<std::uint16_t> columns;
  std::shared_ptr<const Table> index;
  bool is_ready = true;  // Otherwise rows that are older than the key may lack their entries.
};

// An IndexSchema with its names resolved. Each partition indexes its own rows.
struct Index {
  TableId id;
  std::vector<std::uint16_t> columns;
  std::vector<ValueType> types;               // Of `columns`.
  ExpressionId predicate = kNoExpression;     // In Table::expressions.
  std::bitset<kMaxColumnCount> used_columns;  // By `columns` and `predicate`.
  bool is_key_order = false;  // It has all rows, and its columns are the primary key.
  bool is_ready = true;
};

// As the last field, 0 takes no space, so that all releases encode such a struct alike.
struct TrailingTableId {
  TableId id;
};

template <>
struct Codec<TrailingTableId> {
  static void write(Buffer& output, TrailingTableId field) {
    if (field.id != TableId()) {
      encode(output, field.id);
    }
  }
  static void read(Decoder& input, TrailingTableId& field) { input.read_into(field.id); }
};

// The IDs of a table and of its parts, all from one counter.
struct TableIds {
  static constexpr bool kIsExtensible = true;
  TableId table;
  std::vector<TableId> unique_keys;      // Parallel to TableSchema::unique_keys.
  std::vector<TableId> indexes;          // Parallel to TableSchema::indexes.
  TableId sequences;                     // 0 if no column has a sequence.
  std::uint64_t sequence_hash_seed = 0;  // The Table::hash_seed of `sequences`.
  bool has_trimmed_chars = false;        // As in Table.
  TrailingTableId origin{};              // As in Table.
};

// The hidden table of a table's sequences has a row for each one that was used.
inline constexpr std::string_view kSequenceNameColumn = "column";
inline constexpr std::string_view kSequenceValueColumn = "last_value";
inline constexpr std::string_view kSequenceDurableValueColumn = "durable_value";
inline constexpr std::string_view kSequenceGenerationColumn = "generation";

// Every partition has all rows of a reference table, with its own versions. Scans, and programs
// that use those versions, read this one.
inline constexpr PartitionId kReferencePartition{0};

// A validated TableSchema with its names resolved. Immutable. A ColumnId is the column's index.
struct Table {
  [[nodiscard]] std::optional<std::uint16_t> find_column(std::string_view name) const;
  // Like find_column, with a kUnknownColumn error.
  [[nodiscard]] Result<std::uint16_t> resolve_column(std::string_view name) const;
  // Returns the hash that selects the partition of the encoded `partition_key`.
  [[nodiscard]] std::uint64_t hash_routing_key(ByteView partition_key) const {
    return hash_partition_key(partition_key) ^ hash_seed;
  }
  // Likewise for the partition key with which the encoded `key` starts.
  [[nodiscard]] std::uint64_t hash_key(ByteView key) const {
    return hash_routing_key(
        is_ordered() ? get_key_prefix(key, std::span(key_types).first(partition_key_length)) : key);
  }
  // Returns true if several rows can have the same partition key.
  [[nodiscard]] bool is_ordered() const { return partition_key_length < key_types.size(); }
  // Returns null if the table has no such index.
  [[nodiscard]] const Index* find_index(TableId index_id) const;
  [[nodiscard]] TableIds list_ids() const;
  [[nodiscard]] TableId get_original_id() const { return origin != TableId() ? origin : id; }
  // Returns true if a char value may have the trailing spaces that release 0.1.0 stored.
  [[nodiscard]] bool needs_char_migration() const;

  TableId id;
  // The ID before the truncations since which row versions have kept rising, or else 0.
  TableId origin;
  TableSchema schema;  // For a hidden table, schema.name is "TABLE.UNIQUE_KEY".
  std::map<std::string, std::uint16_t, std::less<>> column_indexes;  // By name.
  RowLayout layout;
  std::vector<std::uint16_t> key_columns;  // Empty for the hidden table of a unique key.
  std::vector<ValueType> key_types;
  std::size_t partition_key_length = 0;  // 0 for a reference table.
  std::uint64_t hash_seed = 0;  // Spreads the sequences of equally named columns; otherwise 0.
  std::vector<UniqueKey> unique_keys;  // Parallel to schema.unique_keys.
  ExpressionPool expressions;
  std::vector<ExpressionId> checks;             // Parallel to schema.checks.
  std::optional<std::uint16_t> expiry_column;   // No row expires while the table is being restored.
  std::vector<Index> indexes;                   // Parallel to schema.indexes.
  std::shared_ptr<const Table> sequences;       // Null if no column has a sequence.
  std::vector<std::uint16_t> computed_columns;  // Those with a computed default.
  std::vector<std::uint16_t> required_columns;  // Those that cannot be null.
  // The columns whose values need fit_value. None while the table is being restored or is closed.
  std::bitset<kMaxColumnCount> fitted_columns;
  // No char value has trailing spaces. It is unknown, and so false, for a table of an earlier
  // release.
  bool has_trimmed_chars = false;
  // It needs the char migration, and a key or an index has a char column. Servers then run only
  // scans and the programs of the migration on it.
  bool is_closed_for_migration = false;
  std::string encoding;  // Of list_ids() and `schema`. Empty for a hidden table.
  std::uint64_t encoding_hash = 0;
};

bool has_sequence(const ColumnSchema& column);
std::vector<std::size_t> list_char_columns(const TableSchema& schema);
// Returns true if the primary key, a unique key or an index of `table` uses a char column.
bool has_char_key(const Table& table);
// Returns the kUnavailable of a request that must wait for the char migration of `table`.
Status make_migration_error(const Table& table);

// Validates `schema`. IDs that `ids` lacks are 0.
Result<std::shared_ptr<const Table>> build_table(TableIds ids, TableSchema schema);
// Like build_table, but returns an equal table of this thread if one is still in use. Each
// partition has its own catalog, and a decoded schema is about ten times as large as its encoding.
Result<std::shared_ptr<const Table>> intern_table(TableIds ids, TableSchema schema);
// Likewise for an untrusted Table::encoding, which it decodes only if the table is new.
Result<std::shared_ptr<const Table>> intern_encoded_table(ByteView encoding);

}  // namespace tessdb
