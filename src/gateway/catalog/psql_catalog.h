#pragma once

// The gateway has no system catalog. It recognizes the queries behind psql's \dt, \d and \d TABLE
// by their text, and answers them from the schema.

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

struct CatalogAnswer {
  std::vector<OutputColumn> columns;  // All are text.
  std::vector<std::vector<Value>> rows;
};

bool is_psql_catalog_query(std::string_view sql);
// Precondition: is_psql_catalog_query(sql). Errors throw SqlError.
CatalogAnswer answer_psql_catalog_query(std::string_view sql, const SchemaCache& schema);

}  // namespace tessdb::gateway
