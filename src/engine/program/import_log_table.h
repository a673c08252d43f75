#pragma once

// The table in which unfinished imports record the rows that they have stored with generated keys.
// Lists of tables omit it, and every user who may write rows may create it.

#include "common/buffer.h"
#include "tessdb/schema.h"

namespace tessdb {

inline constexpr const char* kImportLogTable = "$import_log";

TableSchema make_import_log_schema();

// Returns true if `encoded_change`, a CatalogChange, creates exactly that table.
bool creates_import_log(ByteView encoded_change);

}  // namespace tessdb
