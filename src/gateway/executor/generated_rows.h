#pragma once

#include "gateway/expression/expression_evaluator.h"
#include "gateway/expression/row_function.h"

namespace tessdb::gateway {

// Runs VALUES, unnest or generate_series. Errors throw SqlError.
void generate_rows(const RowFunction& function, RowView arguments, RowSink sink);

}  // namespace tessdb::gateway
