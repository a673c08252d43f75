#pragma once

// Release 0.1.0 stored the char values of a key as they were given. So in a table that may have its
// rows, a key also matches in the form that the operation gives, and padded to the full length.

#include "engine/program/evaluator.h"

namespace tessdb {

// Returns the distinct encodings of the key of `operation`, in the order in which to try them:
// as given, trimmed and padded. Empty after a null value or an error.
// Precondition: operation.matches_padded_keys.
std::vector<std::string> list_key_forms(const CompiledOperation& operation, Evaluator& evaluator);

// Returns the indexes of the char columns of `schema`. Each is part of a key, or may become one.
std::vector<std::size_t> list_char_columns(const TableSchema& schema);

}  // namespace tessdb
