#pragma once

#include <optional>
#include <string>

#include "tessdb/value.h"

namespace tessdb::gateway {

// Within a category, a later type is the common type of two.
enum class SqlTypeId : std::uint8_t {
  kUnknown,  // A quoted literal, NULL or a parameter, until its context gives it a type.
  kBool,
  kInt2,
  kInt4,
  kInt8,
  kNumeric,  // Only integers in the range of int8, such as the result of sum(bigint).
  kDecimal,  // A literal such as 1.5. It is usable only where PostgreSQL converts it to float8.
  kFloat8,
  kVarchar,
  kChar,  // Stored without trailing spaces.
  kText,
  kBytea,
  kTimestamp,
  kTimestampTz,
  kInterval,  // Microseconds.
};

enum class TypeCategory : std::uint8_t {
  kUnknown,
  kBool,
  kNumber,
  kString,
  kBytes,
  kTime,
  kInterval
};

struct SqlTypeInfo {
  std::string_view internal_name;
  std::string_view display_name;
  std::uint32_t oid;
  std::int16_t size;  // -1 if it varies.
  TypeCategory category;
  ValueType value_type;
};

struct SqlType {
  SqlType(SqlTypeId id = SqlTypeId::kUnknown, std::uint32_t length = 0) : id(id), length(length) {}

  friend bool operator==(const SqlType&, const SqlType&) = default;
  [[nodiscard]] const SqlTypeInfo& get_info() const;
  [[nodiscard]] TypeCategory get_category() const { return get_info().category; }
  [[nodiscard]] bool is_integer() const {
    return id >= SqlTypeId::kInt2 && id <= SqlTypeId::kNumeric;
  }
  // Precondition: is_integer(). The minimum is its negation minus 1.
  [[nodiscard]] std::int64_t get_maximum() const;

  SqlTypeId id;
  std::uint32_t length;  // The n of varchar(n) and char(n), or 0.
};

// Returns a name such as "character varying(20)".
std::string to_string(SqlType type);
// Accepts an internal name, such as "int4", or the output of to_string.
std::optional<SqlType> find_type_by_name(std::string_view name);
std::optional<SqlType> find_type_by_oid(std::uint32_t oid);
// Returns the type of a column that was not created through SQL.
SqlType get_default_sql_type(ValueType type);

}  // namespace tessdb::gateway
