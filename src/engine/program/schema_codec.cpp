// The stored forms of the public schema types, in the catalog, the log and backups. A later version
// may only append fields to them.

#include "engine/program/codecs.h"

namespace tessdb {
namespace {

struct StoredColumn {
  static constexpr bool kIsExtensible = true;
  std::string name;
  ValueType type{};
  TypeVariant variant{};
  std::optional<std::uint32_t> precision;
  std::uint32_t scale = 0;
  bool is_nullable = true;
  Value default_value;
  Expression computed_default;
  std::string annotation;
};

struct StoredUniqueKey {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::vector<std::string> columns;
  bool is_primary = false;
  bool is_ready = true;
  std::string annotation;
};

struct StoredIndex {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::vector<std::string> columns;
  Expression predicate;
  bool is_ready = true;
};

struct StoredCheck {
  static constexpr bool kIsExtensible = true;
  std::string name;
  Expression condition;
};

struct StoredTable {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::vector<ColumnSchema> columns;
  std::vector<std::string> primary_key;
  std::vector<std::string> partition_key;
  std::vector<UniqueKeySchema> unique_keys;
  std::vector<CheckSchema> checks;
  bool is_reference = false;
  std::string expiry_column;
  std::string annotation;
  std::vector<IndexSchema> indexes;
  std::uint64_t restore_id = 0;
};

}  // namespace

void Codec<ColumnSchema>::write(Buffer& output, const ColumnSchema& value) {
  encode(output, StoredColumn{value.name, value.type, value.modifier.variant,
                              value.modifier.precision, value.modifier.scale, value.is_nullable,
                              value.default_value, value.computed_default, value.annotation});
}

void Codec<ColumnSchema>::read(Decoder& input, ColumnSchema& value) {
  const auto stored = input.read<StoredColumn>();
  value = {.name = stored.name,
           .type = stored.type,
           .is_nullable = stored.is_nullable,
           .default_value = stored.default_value,
           .annotation = stored.annotation,
           .modifier = {stored.variant, stored.precision, stored.scale},
           .computed_default = stored.computed_default};
}

void Codec<UniqueKeySchema>::write(Buffer& output, const UniqueKeySchema& value) {
  encode(output, StoredUniqueKey{value.name, value.columns, value.is_primary, value.is_ready,
                                 value.annotation});
}

void Codec<UniqueKeySchema>::read(Decoder& input, UniqueKeySchema& value) {
  const auto stored = input.read<StoredUniqueKey>();
  value = {stored.name, stored.columns, stored.is_primary, stored.is_ready, stored.annotation};
}

void Codec<IndexSchema>::write(Buffer& output, const IndexSchema& value) {
  encode(output, StoredIndex{value.name, value.columns, value.predicate, value.is_ready});
}

void Codec<IndexSchema>::read(Decoder& input, IndexSchema& value) {
  const auto stored = input.read<StoredIndex>();
  value = {stored.name, stored.columns, stored.predicate, stored.is_ready};
}

void Codec<CheckSchema>::write(Buffer& output, const CheckSchema& value) {
  encode(output, StoredCheck{value.name, value.condition});
}

void Codec<CheckSchema>::read(Decoder& input, CheckSchema& value) {
  const auto stored = input.read<StoredCheck>();
  value = {stored.name, stored.condition};
}

void Codec<TableSchema>::write(Buffer& output, const TableSchema& value) {
  encode(output,
         StoredTable{value.name, value.columns, value.primary_key, value.partition_key,
                     value.unique_keys, value.checks, value.is_reference, value.expiry_column,
                     value.annotation, value.indexes, value.restore_id});
}

void Codec<TableSchema>::read(Decoder& input, TableSchema& value) {
  auto stored = input.read<StoredTable>();
  value = {.name = std::move(stored.name),
           .columns = std::move(stored.columns),
           .primary_key = std::move(stored.primary_key),
           .partition_key = std::move(stored.partition_key),
           .unique_keys = std::move(stored.unique_keys),
           .checks = std::move(stored.checks),
           .is_reference = stored.is_reference,
           .expiry_column = std::move(stored.expiry_column),
           .annotation = std::move(stored.annotation),
           .indexes = std::move(stored.indexes),
           .restore_id = stored.restore_id};
}

}  // namespace tessdb
