#pragma once

#include <array>
#include <string_view>

#include "tessdb/expression.h"

namespace tessdb {

// What a leaf reads. It determines the expressions in which the leaf is allowed.
enum class OpcodeInput : std::uint8_t { kNone, kParameter, kResult, kRow, kNewRow, kGenerated };

struct OpcodeInfo {
  std::string_view name;  // The operator's symbol or function name.
  std::uint8_t operand_count = 0;
  OpcodeInput input = OpcodeInput::kNone;
};

// Returns an empty name for a number that is not an opcode.
constexpr OpcodeInfo describe_opcode(Opcode opcode) {
  // clang-format off
  switch (opcode) {
    case Opcode::kLiteral:        return {"literal"};
    case Opcode::kParameter:      return {"parameter", 0, OpcodeInput::kParameter};
    case Opcode::kColumn:         return {"column", 0, OpcodeInput::kRow};
    case Opcode::kNewColumn:      return {"new_column", 0, OpcodeInput::kNewRow};
    case Opcode::kRowExists:      return {"row_exists", 0, OpcodeInput::kRow};
    case Opcode::kRowVersion:     return {"row_version", 0, OpcodeInput::kRow};
    case Opcode::kResult:         return {"get_result", 0, OpcodeInput::kResult};
    case Opcode::kResultRowCount: return {"get_row_count", 0, OpcodeInput::kResult};
    case Opcode::kCurrentTime:    return {"current_time", 0, OpcodeInput::kGenerated};
    case Opcode::kNextValue:      return {"next_value", 0, OpcodeInput::kGenerated};
    case Opcode::kRandomId:       return {"random_id", 0, OpcodeInput::kGenerated};
    case Opcode::kNot:            return {"!", 1};
    case Opcode::kNegate:         return {"-", 1};
    case Opcode::kIsNull:         return {"is_null", 1};
    case Opcode::kToInt64:        return {"cast_to_int64", 1};
    case Opcode::kToDouble:       return {"cast_to_double", 1};
    case Opcode::kToText:         return {"cast_to_text", 1};
    case Opcode::kLength:         return {"get_length", 1};
    case Opcode::kTrimSpaces:     return {"trim_trailing_spaces", 1};
    case Opcode::kAdd:            return {"+", 2};
    case Opcode::kSubtract:       return {"-", 2};
    case Opcode::kMultiply:       return {"*", 2};
    case Opcode::kDivide:         return {"/", 2};
    case Opcode::kModulo:         return {"%", 2};
    case Opcode::kEqual:          return {"==", 2};
    case Opcode::kNotEqual:       return {"!=", 2};
    case Opcode::kLess:           return {"<", 2};
    case Opcode::kLessOrEqual:    return {"<=", 2};
    case Opcode::kGreater:        return {">", 2};
    case Opcode::kGreaterOrEqual: return {">=", 2};
    case Opcode::kIsDistinct:     return {"is_distinct", 2};
    case Opcode::kMinimum:        return {"minimum", 2};
    case Opcode::kMaximum:        return {"maximum", 2};
    case Opcode::kConcatenate:    return {"concatenate", 2};
    case Opcode::kAnd:            return {"&&", 2};
    case Opcode::kOr:             return {"||", 2};
    case Opcode::kCoalesce:       return {"coalesce", 2};
    case Opcode::kFitText:        return {"fit_text", 2};
    case Opcode::kCast:           return {"cast_to_type", 2};
    case Opcode::kAssign:         return {"assign", 2};
    case Opcode::kLike:           return {"matches_pattern", 2};
    case Opcode::kLeft:           return {"take_left", 2};
    case Opcode::kRight:          return {"take_right", 2};
    case Opcode::kIfElse:         return {"if_else", 3};
    case Opcode::kCheckRange:     return {"check_range", 3};
  }
  // clang-format on
  return {};
}

inline constexpr auto kOpcodeTable = [] {
  std::array<OpcodeInfo, 256> table;
  for (std::size_t number = 0; number < table.size(); ++number) {
    table[number] = describe_opcode(static_cast<Opcode>(number));
  }
  return table;
}();

constexpr const OpcodeInfo& get_opcode_info(Opcode opcode) {
  return kOpcodeTable[static_cast<std::uint8_t>(opcode)];
}
constexpr bool is_known_opcode(Opcode opcode) { return !get_opcode_info(opcode).name.empty(); }
// Clients of release 0.4.0 decode the catalog, and know no later opcode.
constexpr bool is_storable_opcode(Opcode opcode) { return opcode <= Opcode::kAssign; }
constexpr std::string_view to_string(Opcode opcode) { return get_opcode_info(opcode).name; }
constexpr std::size_t get_operand_count(Opcode opcode) {
  return get_opcode_info(opcode).operand_count;
}

}  // namespace tessdb
