#pragma once

#include "gateway/expression/expression_evaluator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {

bool is_sqlstate(std::string_view text);
// Returns the SQLSTATE of a name such as "unique_violation". Throws 42704 for any other.
std::string_view resolve_condition_name(std::string_view name);
// `fields` has each ErrorField of a RAISE. Throws SqlError if one is invalid.
SqlError make_raised_error(RowView fields);
// Returns false for the errors that no handler may hide: those of the transaction as a whole, and
// those that PostgreSQL would not report.
bool is_catchable(const SqlError& error);

}  // namespace tessdb::gateway
