#include "tessdb/value.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <variant>

#include "common/errors.h"
#include "engine/program/decimal.h"
#include "engine/program/inet.h"

namespace tessdb {

void ValueView::throw_type_error() { throw std::bad_variant_access(); }

bool operator==(const ValueView& left, const ValueView& right) {
  if (left.get_type() != right.get_type()) {
    return false;
  }
  if (!is_string_type(left.get_type())) {
    return left.get_bits() == right.get_bits();
  }
  // Equal addresses spare the executor from reading the large columns that a write leaves alone.
  const std::string_view first = left.get_string();
  const std::string_view second = right.get_string();
  return first.size() == second.size() && (first.data() == second.data() || first == second);
}

std::string to_string(const ValueView& value) {
  switch (value.get_type()) {
    case ValueType::kNull:
      return "null";
    case ValueType::kBool:
      return value.get_bool() ? "true" : "false";
    case ValueType::kDouble:
      return fmt::to_string(value.get_double());
    case ValueType::kText:
    case ValueType::kDecimal:
    case ValueType::kInet:
      return std::string(value.get_string());
    case ValueType::kBytes: {
      const auto* bytes = reinterpret_cast<const std::uint8_t*>(value.get_string().data());
      return fmt::format("\\x{:02x}", fmt::join(bytes, bytes + value.get_string_size(), ""));
    }
    case ValueType::kInt64:
    case ValueType::kTimestamp:
    case ValueType::kDate:
      break;
  }
  return fmt::to_string(value.get_bits());
}

Value::Value(ValueView view) : type_(view.get_type()) {
  if (is_string_type(type_)) {
    string_ = view.get_string();
  } else {
    bits_ = view.get_bits();
  }
}

Result<Value> parse_decimal(std::string_view text) {
  TESSDB_ASSIGN_OR_RETURN(decimal, normalize_decimal(text));
  return Value(ValueView(ValueType::kDecimal, decimal));
}

Result<Value> parse_inet(std::string_view text) {
  const std::optional<std::string> inet = normalize_inet(text);
  if (!inet) {
    return Status(ErrorCode::kInvalidArgument,
                  "the text is not an IP address such as 192.0.2.1 or 2001:db8::/32");
  }
  return Value(ValueView(ValueType::kInet, *inet));
}

}  // namespace tessdb
