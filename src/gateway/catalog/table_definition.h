#pragma once

#include "gateway/parser/parse_tree.h"
#include "gateway/types/time_zone.h"
#include "program/catalog.h"

namespace tessdb::gateway {

// Translates CREATE TABLE, ALTER TABLE or DROP TABLE. Errors throw SqlError.
CatalogChange translate_definition(const ParseNode& statement, const TimeContext& time);

}  // namespace tessdb::gateway
