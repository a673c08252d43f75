#pragma once

#include <bit>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tessdb/status.h"

namespace tessdb {

// The numeric values are part of the wire and log formats: append only.
enum class ValueType : std::uint8_t {
  kNull,
  kBool,
  kInt64,
  kDouble,
  kTimestamp,
  kText,
  kBytes,
  kDecimal,  // An exact number. See parse_decimal.
  kInet,     // An IP address. See parse_inet.
  kDate,
};

// Returns the lower-case name, such as "int64".
std::string_view to_string(ValueType type);
std::optional<ValueType> parse_value_type(std::string_view name);

// Returns true if values of `type` are read with get_string.
constexpr bool is_string_type(ValueType type) {
  switch (type) {
    case ValueType::kText:
    case ValueType::kBytes:
    case ValueType::kDecimal:
    case ValueType::kInet:
      return true;
    case ValueType::kNull:
    case ValueType::kBool:
    case ValueType::kInt64:
    case ValueType::kDouble:
    case ValueType::kTimestamp:
    case ValueType::kDate:
      break;
  }
  return false;
}

// The numeric values are part of the stored format: append only.
enum class TypeVariant : std::uint8_t {
  kDefault,
  kInt16,           // Of int64.
  kInt32,           // Of int64.
  kFloat32,         // Of double. Values are rounded to single precision.
  kVarchar,         // Of text. Spaces beyond the precision are removed.
  kChar,            // Of text. Trailing spaces are removed; SQL pads its output.
  kLocalTimestamp,  // Of timestamp: a time without a zone, stored as if it were UTC.
};

// Narrows the values of a ValueType.
struct TypeModifier {
  friend bool operator==(const TypeModifier&, const TypeModifier&) = default;

  TypeVariant variant = TypeVariant::kDefault;
  // The most characters of varchar and char, digits of decimal, or fractional digits of timestamp.
  std::optional<std::uint32_t> precision{};
  std::uint32_t scale = 0;  // The fractional digits of a decimal that has a precision.
};

struct ColumnType {
  friend bool operator==(const ColumnType&, const ColumnType&) = default;

  ValueType type = ValueType::kNull;
  TypeModifier modifier{};
};

// The names are those of ValueType, and int16, int32, real, varchar, char and local_timestamp. A
// precision and a scale follow in parentheses, as in "decimal(12,2)".
std::string to_string(const ColumnType& type);
Result<ColumnType> parse_column_type(std::string_view text);

// Timestamp::min() and Timestamp::max() stand for infinity.
using Timestamp = std::chrono::sys_time<std::chrono::microseconds>;

// INT64_MIN and INT64_MAX stand for infinity.
struct Date {
  friend auto operator<=>(const Date&, const Date&) = default;

  std::int64_t days_since_1970 = 0;
};

// Marks a string as a value of type bytes instead of text.
struct Bytes {
  std::string_view data;
};

// A typed value or null. It does not own the result of get_string.
// A getter for another type than get_type() throws std::bad_variant_access.
class ValueView {
 public:
  ValueView() = default;
  ValueView(std::nullopt_t /*null*/) {}
  template <std::integral T>
  ValueView(T number)
      : ValueView(std::same_as<T, bool> ? ValueType::kBool : ValueType::kInt64,
                  static_cast<std::int64_t>(number)) {}
  ValueView(double number) : ValueView(ValueType::kDouble, std::bit_cast<std::int64_t>(number)) {}
  ValueView(Timestamp time) : ValueView(ValueType::kTimestamp, time.time_since_epoch().count()) {}
  ValueView(Date date) : ValueView(ValueType::kDate, date.days_since_1970) {}
  ValueView(std::string_view text) : ValueView(ValueType::kText, text) {}
  ValueView(const std::string& text) : ValueView(ValueType::kText, text) {}
  ValueView(const char* text) : ValueView(ValueType::kText, text) {}
  ValueView(Bytes bytes) : ValueView(ValueType::kBytes, bytes.data) {}
  // Precondition: is_string_type(type). A size above 4 GiB saturates, and fails every size limit.
  ValueView(ValueType type, std::string_view string)
      : header_(static_cast<std::uint64_t>(type) |
                std::uint64_t{string.size() > UINT32_MAX ? UINT32_MAX : string.size()} << 32),
        data_(string.data()) {}
  // The inverse of get_bits. Precondition: !is_string_type(type).
  ValueView(ValueType type, std::int64_t bits)
      : header_(static_cast<std::uint64_t>(type)), bits_(bits) {}

  [[nodiscard]] ValueType get_type() const { return static_cast<ValueType>(header_); }
  [[nodiscard]] bool is_null() const { return get_type() == ValueType::kNull; }
  [[nodiscard]] bool get_bool() const { return get_checked_bits(ValueType::kBool) != 0; }
  [[nodiscard]] std::int64_t get_int64() const { return get_checked_bits(ValueType::kInt64); }
  [[nodiscard]] double get_double() const {
    return std::bit_cast<double>(get_checked_bits(ValueType::kDouble));
  }
  [[nodiscard]] Timestamp get_timestamp() const {
    return Timestamp(std::chrono::microseconds(get_checked_bits(ValueType::kTimestamp)));
  }
  [[nodiscard]] Date get_date() const { return {get_checked_bits(ValueType::kDate)}; }
  // Returns the contents of a text or bytes value, or the canonical text of a decimal or inet.
  [[nodiscard]] std::string_view get_string() const {
    if (!is_string_type(get_type())) {
      throw_type_error();
    }
    return {data_, get_string_size()};
  }
  // Returns the 64-bit representation; 0 for null. Precondition: !is_string_type(get_type()).
  [[nodiscard]] std::int64_t get_bits() const { return bits_; }
  // Returns the size of get_string(), or 0 unless is_string_type(get_type()).
  [[nodiscard]] std::size_t get_string_size() const { return header_ >> 32; }

 private:
  [[noreturn]] static void throw_type_error();
  [[nodiscard]] std::int64_t get_checked_bits(ValueType expected_type) const {
    if (get_type() != expected_type) {
      throw_type_error();
    }
    return bits_;
  }

  // The type, and in the high half the size. Copying two fields that were just stored would stall.
  std::uint64_t header_ = 0;
  union {
    std::int64_t bits_ = 0;
    const char* data_;
  };
};

// Compares type and representation, so null equals null and 1 differs from 1.0.
bool operator==(const ValueView& left, const ValueView& right);

// Returns "null", "true", a number, a timestamp's microseconds, a date's days, "\x" and the
// hexadecimal digits of bytes, or get_string().
std::string to_string(const ValueView& value);

// A value that owns its contents. It is constructible from everything that ValueView is.
class Value {
 public:
  Value() = default;
  Value(ValueView view);
  template <typename T>
  requires(!std::same_as<T, Value> && std::convertible_to<const T&, ValueView>)
      Value(const T& value)
      : Value(ValueView(value)) {}

  // The view is valid until this value is modified, moved or destroyed.
  [[nodiscard]] ValueView get_view() const {
    return is_string_type(type_) ? ValueView(type_, string_) : ValueView(type_, bits_);
  }
  operator ValueView() const { return get_view(); }

  [[nodiscard]] ValueType get_type() const { return type_; }
  [[nodiscard]] bool is_null() const { return type_ == ValueType::kNull; }
  [[nodiscard]] bool get_bool() const { return get_view().get_bool(); }
  [[nodiscard]] std::int64_t get_int64() const { return get_view().get_int64(); }
  [[nodiscard]] double get_double() const { return get_view().get_double(); }
  [[nodiscard]] Timestamp get_timestamp() const { return get_view().get_timestamp(); }
  [[nodiscard]] Date get_date() const { return get_view().get_date(); }
  [[nodiscard]] std::string_view get_string() const { return get_view().get_string(); }

 private:
  ValueType type_ = ValueType::kNull;
  std::int64_t bits_ = 0;
  std::string string_;
};

// Accepts "-12.50" or "1.25e1". The value keeps the number of its fractional digits.
Result<Value> parse_decimal(std::string_view text);
// Accepts an IPv4 or IPv6 address with an optional prefix length, such as "10.0.0.0/8".
Result<Value> parse_inet(std::string_view text);

}  // namespace tessdb
