#include "tessdb/value.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <variant>

namespace tessdb {
namespace {

constexpr std::array<std::string_view, 7> kTypeNames = {"null",      "bool", "int64", "double",
                                                        "timestamp", "text", "bytes"};

}  // namespace

std::string_view to_string(ValueType type) {
  const auto index = static_cast<std::size_t>(type);
  return index < kTypeNames.size() ? kTypeNames[index] : "invalid";
}

std::optional<ValueType> parse_value_type(std::string_view name) {
  const auto* match = std::find(kTypeNames.begin(), kTypeNames.end(), name);
  if (match == kTypeNames.end()) {
    return std::nullopt;
  }
  return static_cast<ValueType>(match - kTypeNames.begin());
}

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
      return std::string(value.get_string());
    case ValueType::kBytes: {
      const auto* bytes = reinterpret_cast<const std::uint8_t*>(value.get_string().data());
      return fmt::format("\\x{:02x}", fmt::join(bytes, bytes + value.get_string_size(), ""));
    }
    default:
      return fmt::to_string(value.get_bits());
  }
}

Value::Value(ValueView view) : type_(view.get_type()) {
  if (is_string_type(type_)) {
    string_ = view.get_string();
  } else {
    bits_ = view.get_bits();
  }
}

}  // namespace tessdb
