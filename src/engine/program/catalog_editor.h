#pragma once

#include "engine/program/catalog.h"

namespace tessdb {

// Applies `change` to `tables`, taking new IDs from `next_table_id`. After an error both are
// unspecified. Deterministic. A later version must accept every change that an earlier one did,
// because the log is replayed through this function.
Status edit_tables(const CatalogChange& change, Catalog::TableMap& tables, TableId& next_table_id,
                   bool is_of_earlier_release);
// Call it after edit_tables has turned `previous` into `tables`. It makes the row versions of the
// tables that `change` has truncated continue.
Status continue_row_versions(const CatalogChange& change, const Catalog::TableMap& previous,
                             Catalog::TableMap& tables);
// Like edit_tables, for the SQL objects, which stay in name order.
Status edit_sql_objects(const ChangeSqlObjects& change, std::vector<SqlObject>& objects);

}  // namespace tessdb
