#include "program/catalog.h"

#include <set>

#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// Applies a CatalogChange to a copy of the tables.
struct CatalogEditor {
  Status operator()(const CreateTable& change) {
    if (tables.contains(change.schema.name)) {
      return make_error(ErrorCode::kAlreadyExists, "table '{}' already exists", change.schema.name);
    }
    if (tables.size() >= kMaxTableCount) {
      return make_error(ErrorCode::kLimitExceeded, "the catalog has the maximum of {} tables",
                        kMaxTableCount);
    }
    const TableId id = next_table_id;
    next_table_id.value += 1 + change.schema.unique_keys.size();
    return put_table(id, change.schema);
  }

  Status operator()(const DropTable& change) {
    tables.erase(change.table);
    return catalog.find_table(change.table).get_status();
  }

  Status operator()(const AddColumn& change) {
    TESSDB_ASSIGN_OR_RETURN(table, catalog.find_table(change.table));
    TableSchema schema = table->schema;
    schema.columns.push_back(change.column);
    TESSDB_RETURN_IF_ERROR(put_table(table->id, std::move(schema)));
    if (!change.column.is_nullable && change.column.default_value.is_null()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "added column '{}' is not nullable, so it requires a default",
                        change.column.name);
    }
    return {};
  }

  Status put_table(TableId id, TableSchema schema) {
    TESSDB_ASSIGN_OR_RETURN(table, build_table(id, std::move(schema)));
    tables[table->schema.name] = table;
    return {};
  }

  const Catalog& catalog;
  Catalog::TableMap tables;
  TableId next_table_id;
};

// Returns true if the IDs of `table` and its hidden tables are new and below `next_table_id`.
bool reserve_table_ids(const Table& table, TableId next_table_id, std::set<TableId>& used_ids) {
  const auto reserve_id = [&](TableId id) {
    return id < next_table_id && used_ids.insert(id).second;
  };
  return reserve_id(table.id) &&
         std::all_of(table.unique_keys.begin(), table.unique_keys.end(),
                     [&](const UniqueKey& key) { return reserve_id(key.index->id); });
}

}  // namespace

const Catalog::TableMap& Catalog::get_tables() const {
  static const TableMap kNoTables;
  return tables_ ? *tables_ : kNoTables;
}

Result<const Table*> Catalog::find_table(std::string_view name) const {
  const auto entry = get_tables().find(name);
  if (entry == get_tables().end()) {
    return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist",
                      name.substr(0, kMaxNameSize));
  }
  return entry->second.get();
}

Result<Catalog> Catalog::apply_change(const CatalogChange& change) const {
  CatalogEditor editor{*this, get_tables(), next_table_id_};
  TESSDB_RETURN_IF_ERROR(std::visit(editor, change));
  Catalog next;
  next.version_.value = version_.value + 1;
  next.next_table_id_ = editor.next_table_id;
  next.tables_ = std::make_shared<const TableMap>(std::move(editor.tables));
  if (const std::size_t size = encode_to_string(next).size(); size > kMaxCatalogSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the catalog would have {} bytes; expected at most {}", size,
                      kMaxCatalogSize);
  }
  next.update_fingerprint();
  return next;
}

void Catalog::update_fingerprint() {
  fingerprint_ = version_.value == 0 ? 0 : std::hash<std::string>()(encode_to_string(*this));
}

void Codec<Catalog>::write(Buffer& output, const Catalog& catalog) {
  encode(output, catalog.version_, catalog.next_table_id_);
  encode_varint(output, catalog.get_tables().size());
  for (const auto& [name, table] : catalog.get_tables()) {
    encode(output, table->id, table->schema);
  }
}

void Codec<Catalog>::read(Decoder& input, Catalog& catalog) {
  input.read_into(catalog.version_, catalog.next_table_id_);
  Catalog::TableMap tables;
  std::set<TableId> used_ids;
  for (std::uint64_t count = input.read_varint(); count > 0 && input.is_ok(); --count) {
    const auto id = input.read<TableId>();
    const auto table = build_table(id, input.read<TableSchema>());
    if (!table.is_ok() || !reserve_table_ids(**table, catalog.next_table_id_, used_ids) ||
        !tables.emplace((*table)->schema.name, *table).second) {
      input.set_failed();
    }
  }
  catalog.tables_ = std::make_shared<const Catalog::TableMap>(std::move(tables));
  catalog.update_fingerprint();
}

}  // namespace tessdb
