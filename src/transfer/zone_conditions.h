#pragma once

#include <vector>

#include "tessdb/expression.h"

namespace tessdb::transfer {

// Returns `check` as a condition on the new row, once for each UTC offset of a time zone and each
// choice of the columns whose times are in daylight saving time.
std::vector<Expression> list_zone_conditions(const Expression& check);

}  // namespace tessdb::transfer
