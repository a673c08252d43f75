#pragma once

#include "engine/storage/row_validator.h"

namespace tessdb::gateway {

// The RowValidatorFactory of a node. It evaluates checks in UTC, at the time of the host's clock.
std::unique_ptr<RowValidator> make_sql_row_validator(const Catalog& catalog, const Table& table);

}  // namespace tessdb::gateway
