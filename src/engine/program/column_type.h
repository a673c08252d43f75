#pragma once

// Which types and values are valid. tessdb/value.h declares the names of types.

#include <optional>

#include "tessdb/status.h"
#include "tessdb/value.h"

namespace tessdb {

inline constexpr std::uint32_t kMaxTimestampPrecision = 6;

// Fails unless a column can have this type.
Status check_column_type(const ColumnType& type);

// The second operand of Opcode::kCast. Unpacking fails as check_column_type does.
std::int64_t pack_column_type(const ColumnType& type);
Result<ColumnType> unpack_column_type(std::int64_t packed);

// Returns false for a decimal or inet whose text is not canonical.
[[gnu::noinline]] bool is_canonical_value(ValueView value);

}  // namespace tessdb
