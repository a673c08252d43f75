#include "transfer/zone_conditions.h"

#include <map>

#include "common/time.h"
#include "engine/program/time_zone_marker.h"

namespace tessdb::transfer {
namespace {

// Further columns share the last bit.
constexpr std::size_t kMaxColumnBitCount = 4;

// Returns a bit for each conversion. Those that follow the same column have the same bit.
std::vector<unsigned> assign_conversion_bits(const Expression& check) {
  std::map<std::string_view, std::size_t> column_numbers;
  std::string_view column_name;
  std::vector<unsigned> bits;
  for (const ExpressionNode& node : check.get_nodes()) {
    if (node.opcode == Opcode::kColumn) {
      column_name = node.value.get_string();
    } else if (node.opcode == kTimeZoneMarker) {
      const std::size_t number =
          column_numbers.emplace(column_name, column_numbers.size()).first->second;
      bits.push_back(1U << std::min(number, kMaxColumnBitCount - 1));
    }
  }
  return bits;
}

Expression apply_offsets(const Expression& check, const std::vector<unsigned>& conversion_bits,
                         std::chrono::microseconds standard_offset, unsigned daylight_mask) {
  std::vector<ExpressionNode> nodes;
  auto bit = conversion_bits.begin();
  for (ExpressionNode node : check.get_nodes()) {
    if (node.opcode == kTimeZoneMarker) {
      const std::chrono::microseconds offset =
          standard_offset + ((*bit++ & daylight_mask) != 0 ? 1h : 0h);
      Value& operand = nodes.back().value;
      const bool is_to_local = operand.get_int64() == get_time_zone_marker_operand(true);
      operand = (is_to_local ? offset : -offset).count();
      node.opcode = Opcode::kAdd;
    } else if (node.opcode == Opcode::kColumn) {
      node.opcode = Opcode::kNewColumn;
    }
    nodes.push_back(std::move(node));
  }
  return Expression(std::move(nodes));
}

}  // namespace

std::vector<Expression> list_zone_conditions(const Expression& check) {
  const std::vector<unsigned> bits = assign_conversion_bits(check);
  // Daylight saving time in all columns equals another standard offset.
  unsigned full_mask = 1;
  for (const unsigned bit : bits) {
    full_mask |= bit;
  }
  std::vector<Expression> conditions;
  for (unsigned mask = 0; mask < full_mask; ++mask) {
    for (std::chrono::microseconds offset = -12h; offset <= 14h; offset += 15min) {
      conditions.push_back(apply_offsets(check, bits, offset, mask));
    }
  }
  return conditions;
}

}  // namespace tessdb::transfer
