#include "cluster/migration/format_1.h"
#include "cluster/migration/format_1_schema.h"
#include "engine/program/catalog.h"

namespace tessdb::format_1 {
namespace {

struct StoredCatalog {
  SchemaVersion version;
  TableId next_table_id;
  std::vector<std::pair<TableId, TableSchema>> tables;  // Unique keys have the following IDs.
};

struct CreateTable {
  TableSchema schema;
};
struct DropTable {
  std::string table;
};
struct AddColumn {
  std::string table;
  ColumnSchema column;
};
using CatalogChange = std::variant<CreateTable, DropTable, AddColumn>;

struct ChangeUpgrader {
  tessdb::CatalogChange operator()(const CreateTable& change) const {
    return tessdb::CreateTable{upgrade_table(change.schema)};
  }
  tessdb::CatalogChange operator()(const DropTable& change) const {
    return tessdb::DropTable{change.table};
  }
  // An added column could not have a computed default.
  tessdb::CatalogChange operator()(const AddColumn& change) const {
    tessdb::AddColumn upgraded{change.table, upgrade_column(change.column)};
    upgraded.column.computed_default = {};
    return upgraded;
  }
};

}  // namespace

Result<std::string> upgrade_catalog(Decoder& input) {
  const auto catalog = input.read<StoredCatalog>();
  tessdb::StoredCatalog upgraded{catalog.version, catalog.next_table_id};
  for (auto [id, schema] : catalog.tables) {
    TableIds ids{id};
    while (ids.unique_keys.size() < schema.unique_keys.size()) {
      ids.unique_keys.push_back({++id.value});
    }
    upgraded.tables.emplace_back(ids, upgrade_table(schema));
  }
  return encode_to_string(upgraded);
}

Result<std::string> upgrade_catalog_change(ByteView bytes) {
  TESSDB_ASSIGN_OR_RETURN(change, decode_stored<CatalogChange>("schema change", bytes));
  return encode_to_string(std::visit(ChangeUpgrader(), change));
}

}  // namespace tessdb::format_1
