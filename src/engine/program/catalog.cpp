#include "engine/program/catalog.h"

#include <algorithm>
#include <set>

#include "common/errors.h"
#include "engine/program/catalog_editor.h"
#include "engine/program/computed_defaults.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// The first field of StoredCatalog.
struct CatalogPrefix {
  static constexpr bool kIsExtensible = true;
  SchemaVersion version;
};

// Returns true if all IDs of `table` are new and below `next_table_id`.
bool reserve_table_ids(const Table& table, TableId next_table_id, std::set<TableId>& used_ids) {
  const auto reserve_id = [&](TableId id) {
    return id < next_table_id && used_ids.insert(id).second;
  };
  const TableIds ids = table.list_ids();
  return reserve_id(ids.table) && std::ranges::all_of(ids.unique_keys, reserve_id) &&
         std::ranges::all_of(ids.indexes, reserve_id) &&
         (table.sequences == nullptr || reserve_id(ids.sequences));
}

// A restored table keeps whatever defaults an earlier version allowed.
Status check_new_defaults(const CatalogChange& change) {
  if (const auto* create = std::get_if<CreateTable>(&change);
      create != nullptr && create->schema.restore_id == 0) {
    for (const ColumnSchema& column : create->schema.columns) {
      TESSDB_RETURN_IF_ERROR(check_default(column));
    }
  }
  const auto* addition = std::get_if<AddColumn>(&change);
  return addition != nullptr ? check_default(addition->column) : Status();
}

}  // namespace

Status make_unknown_table_error(std::string_view name) {
  return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist",
                    name.substr(0, kMaxNameSize));
}

const Catalog::TableMap& Catalog::get_tables() const {
  static const TableMap kNoTables;
  return tables_ ? *tables_ : kNoTables;
}

Result<const Table*> Catalog::find_table(std::string_view name) const {
  const auto entry = get_tables().find(name);
  if (entry == get_tables().end()) {
    return make_unknown_table_error(name);
  }
  return entry->second.get();
}

Result<const Table*> Catalog::resolve_table(std::string_view name) const {
  const std::string_view suffix = name.substr(std::min(name.find('.'), name.size()));
  TESSDB_ASSIGN_OR_RETURN(table, find_table(name.substr(0, name.size() - suffix.size())));
  const bool is_restoring = table->schema.restore_id != 0;
  if (suffix == kSequencesSuffix && table->sequences != nullptr) {
    return table->sequences.get();
  }
  if (suffix == (is_restoring ? kRestoringSuffix : "")) {
    return table;
  }
  if (suffix.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "table '{}' is being restored; if the restore was interrupted, run `tessdb "
                      "restore --resume` or drop the table",
                      name);
  }
  return make_unknown_table_error(name);
}

Result<Catalog> Catalog::apply_change(const CatalogChange& change) const {
  TESSDB_ASSIGN_OR_RETURN(next, replay_change(change));
  TESSDB_RETURN_IF_ERROR(check_new_defaults(change));
  if (const std::size_t size = encode_to_string(next).size();
      size > kMaxCatalogSize && size > encode_to_string(*this).size()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the catalog would have {} bytes; expected at most {}", size,
                      kMaxCatalogSize);
  }
  return std::move(next);
}

Result<Catalog> Catalog::replay_change(const CatalogChange& change) const {
  Catalog next = *this;
  TableMap tables = get_tables();
  TESSDB_RETURN_IF_ERROR(edit_tables(change, tables, next.next_table_id_));
  ++next.version_.value;
  next.tables_ = std::make_shared<const TableMap>(std::move(tables));
  next.update_fingerprint();
  return next;
}

void Catalog::update_fingerprint() {
  fingerprint_ = version_.value == 0 ? 0 : std::hash<std::string>()(encode_to_string(*this));
}

SchemaVersion peek_catalog_version(ByteView encoded) {
  return Decoder(encoded).read<CatalogPrefix>().version;
}

void Codec<Catalog>::write(Buffer& output, const Catalog& catalog) {
  StoredCatalog stored{catalog.version_, catalog.next_table_id_};
  for (const auto& [name, table] : catalog.get_tables()) {
    stored.tables.emplace_back(table->list_ids(), table->schema);
  }
  encode(output, stored);
}

void Codec<Catalog>::read(Decoder& input, Catalog& catalog) {
  auto stored = input.read<StoredCatalog>();
  Catalog::TableMap tables;
  std::set<TableId> used_ids;
  for (auto& [ids, schema] : stored.tables) {
    const auto table = intern_table(ids, std::move(schema));
    if (!table.is_ok() || !reserve_table_ids(**table, stored.next_table_id, used_ids) ||
        !tables.emplace((*table)->schema.name, *table).second) {
      input.set_failed();
      break;
    }
  }
  catalog.version_ = stored.version;
  catalog.next_table_id_ = stored.next_table_id;
  catalog.tables_ = std::make_shared<const Catalog::TableMap>(std::move(tables));
  catalog.update_fingerprint();
}

}  // namespace tessdb
