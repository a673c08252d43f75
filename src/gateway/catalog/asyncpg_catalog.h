#pragma once

// asyncpg asks the system catalog for the element type of each array parameter. The gateway
// recognizes that query by its text.

#include "gateway/catalog/psql_catalog.h"

namespace tessdb::gateway {

// The type of the query's parameter, oid[]. The gateway reads it as bytea.
inline constexpr std::uint32_t kOidArrayOid = 1028;

bool is_asyncpg_type_query(std::string_view sql);
std::vector<OutputColumn> list_type_query_columns();
// `oids` is an oid[] in the binary format. Errors throw SqlError.
std::vector<std::vector<Value>> describe_array_types(ByteView oids);

}  // namespace tessdb::gateway
