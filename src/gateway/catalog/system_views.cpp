#include "gateway/catalog/system_views.h"

#include <fmt/ranges.h>

#include <vector>

#include "gateway/catalog/column_annotations.h"
#include "gateway/routine/body_builder.h"

namespace tessdb::gateway {
namespace {

constexpr int kCatalogNamespace = 11;
constexpr int kPublicNamespace = 2200;

// `kind` is that of pg_class.
struct RelationEntry {
  std::string quoted_name;
  char kind = 'r';
};

std::vector<RelationEntry> list_relations(const SchemaCache& schema) {
  std::vector<RelationEntry> relations;
  for (const auto& [name, table] : schema.get_tables()) {
    if (!table->is_staged() && !name.starts_with('$')) {
      relations.push_back({quote_sql_string(name), is_sequence(table->get_schema()) ? 'S' : 'r'});
    }
  }
  const std::string prefix = get_view_object_name("");
  for (const auto& [name, definition] : schema.get_objects()) {
    if (name.starts_with(prefix)) {
      relations.push_back({quote_sql_string(name.substr(prefix.size())), 'v'});
    }
  }
  return relations;
}

// bytea stands for the type "char", whose binary format it has.
std::vector<std::string> list_type_rows() {
  std::vector<std::string> rows;
  for (int id = 0; id <= static_cast<int>(SqlTypeId::kRecord); ++id) {
    const SqlTypeInfo& info = SqlType(static_cast<SqlTypeId>(id)).get_info();
    rows.push_back(fmt::format("{0}, '{1}', {2}, {3}, 0, '{4}'::bytea, '{1}in'", info.oid,
                               info.internal_name, kCatalogNamespace, info.array_oid,
                               info.array_oid == 0 ? 'p' : 'b'));
    if (info.array_oid != 0) {
      rows.push_back(fmt::format("{}, '_{}', {}, 0, {}, 'b'::bytea, 'array_in'", info.array_oid,
                                 info.internal_name, kCatalogNamespace, info.oid));
    }
  }
  return rows;
}

// `sample` has the types of a row, which a view without rows needs too.
std::string define_view(std::string_view columns, std::string_view sample,
                        std::vector<std::string> rows) {
  rows.emplace(rows.begin(), sample);
  return fmt::format("CREATE VIEW v ({}) AS VALUES ({}) OFFSET 1", columns,
                     fmt::join(rows, "), ("));
}

}  // namespace

std::optional<std::string> define_system_view(const ParseNode& relation,
                                              const SchemaCache& schema) {
  const std::string_view name = relation.get_text("relname");
  const std::string_view schema_name = relation.get_text("schemaname");
  const bool is_standard = schema_name == "information_schema" && name == "tables";
  if (!is_standard &&
      (!name.starts_with("pg_") || (schema_name.empty() ? schema.get_tables().contains(name) ||
                                                              schema.find_view(name) != nullptr
                                                        : schema_name != "pg_catalog"))) {
    return std::nullopt;
  }
  if (name == "pg_namespace") {
    return define_view("oid, nspname", "0, ''",
                       {fmt::format("{}, 'pg_catalog'", kCatalogNamespace),
                        fmt::format("{}, 'public'", kPublicNamespace)});
  }
  if (name == "pg_type") {
    return define_view("oid, typname, typnamespace, typarray, typelem, typtype, typinput",
                       "0, '', 0, 0, 0, ''::bytea, ''", list_type_rows());
  }
  std::vector<std::string> rows;
  for (const auto& [quoted_name, kind] : list_relations(schema)) {
    if (name == "pg_class") {
      constexpr std::size_t kFirstOid = 16'384;
      rows.push_back(fmt::format("{}, {}, {}, '{}', false", kFirstOid + rows.size(), quoted_name,
                                 kPublicNamespace, kind));
    } else if (kind == 'r' || (is_standard && kind == 'v')) {
      rows.push_back(fmt::format("'public', {}{}", quoted_name,
                                 !is_standard  ? ""
                                 : kind == 'v' ? ", 'VIEW'"
                                               : ", 'BASE TABLE'"));
    }
  }
  if (name == "pg_class") {
    return define_view("oid, relname, relnamespace, relkind, relispartition", "0, '', 0, '', false",
                       std::move(rows));
  }
  if (name == "pg_tables") {
    return define_view("schemaname, tablename", "'', ''", std::move(rows));
  }
  return is_standard ? std::optional(define_view("table_schema, table_name, table_type",
                                                 "'', '', ''", std::move(rows)))
                     : std::nullopt;
}

}  // namespace tessdb::gateway
