#pragma once

#include "gateway/routine/routine_runner.h"

namespace tessdb::gateway {

// Runs the statements of `body` one by one, as those of the transaction of `context`. It does not
// commit. Errors throw SqlError.
void interpret_routine(const RoutineBody& body, RowView arguments, RoutineRunner& runner,
                       const ExecutionContext& context, RowSink sink);

// Returns the error, if there is one, of a query that yields `row_count` rows.
std::optional<SqlError> find_row_count_error(const RoutineQuery& query, const Plan& plan,
                                             const Routine& routine, std::uint64_t row_count);

}  // namespace tessdb::gateway
