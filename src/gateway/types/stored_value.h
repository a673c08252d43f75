#pragma once

// Tests for the values of the types that the cluster knows only as an integer, bytes or text. The
// library of an earlier release could store any value of those. Precondition: `value` is not null.

#include "gateway/types/sql_type.h"

namespace tessdb::gateway {

// Returns true if `value` can be decoded and formatted.
bool has_valid_encoding(const SqlType& type, ValueView value);
// Throws SqlError unless SQL could have stored `value`, apart from the normal form of jsonb.
void check_stored_value(const SqlType& type, ValueView value);

}  // namespace tessdb::gateway
