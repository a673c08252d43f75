#pragma once

// Marks the conversions between local and absolute times in a default or a check. The cluster and
// the library compute in UTC, where a conversion changes nothing, so a marker is a kAssign to the
// target type. The gateway computes it in the zone of its session.

#include <algorithm>

#include "engine/program/column_type.h"
#include "tessdb/expression.h"

namespace tessdb {

// No other stored expression has this opcode, because the public API cannot create it.
inline constexpr Opcode kTimeZoneMarker = Opcode::kAssign;

// Returns the second operand of a marker.
inline std::int64_t get_time_zone_marker_operand(bool converts_to_local_time) {
  return pack_column_type(
      {ValueType::kTimestamp,
       {converts_to_local_time ? TypeVariant::kLocalTimestamp : TypeVariant::kDefault}});
}

inline bool depends_on_time_zone(const Expression& expression) {
  return std::ranges::count(expression.get_nodes(), kTimeZoneMarker, &ExpressionNode::opcode) > 0;
}

}  // namespace tessdb
