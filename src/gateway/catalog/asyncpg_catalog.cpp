#include "gateway/catalog/asyncpg_catalog.h"

#include <set>

#include "gateway/protocol/wire.h"

namespace tessdb::gateway {

bool is_asyncpg_type_query(std::string_view sql) {
  return sql.starts_with("WITH RECURSIVE typeinfo_tree(\n    oid, ns, name, kind, basetype,");
}

std::vector<OutputColumn> list_type_query_columns() {
  using enum SqlTypeId;
  return {{"oid", kInt8},
          {"ns"},
          {"name"},
          {"kind", kBytea},
          {"elemtype", kInt8},
          {"elemdelim", kBytea},
          {"elemtype_name"},
          {"depth", kInt4},
          {"basetype"},
          {"basetype_name"},
          {"range_subtype"},
          {"range_subtype_name"},
          {"attrtypoids"},
          {"attrnames"}};
}

std::vector<std::vector<Value>> describe_array_types(ByteView oids) {
  constexpr std::size_t kArrayHeaderSize = 20;
  WireReader reader(oids);
  reader.read_bytes(kArrayHeaderSize);
  std::set<std::uint32_t> described_oids;
  std::vector<std::vector<Value>> rows;
  while (!reader.get_remainder().empty()) {
    const auto oid = WireReader(reader.read_bytes(reader.read_integer<std::uint32_t>()))
                         .read_integer<std::uint32_t>();
    if (const std::optional<SqlType> type = find_type_by_oid(oid);
        type && type->is_array && described_oids.insert(oid).second) {
      const SqlTypeInfo& element = type->get_info();
      rows.push_back({std::int64_t{oid}, "pg_catalog", fmt::format("_{}", element.internal_name),
                      Bytes{"b"}, std::int64_t{element.oid}, Bytes{","}, element.display_name, 0});
      rows.back().resize(list_type_query_columns().size());
    }
  }
  return rows;
}

}  // namespace tessdb::gateway
