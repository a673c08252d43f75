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
  kNumeric,
  kFloat4,
  kFloat8,
  kVarchar,
  kChar,  // Stored without trailing spaces.
  kText,
  kBytea,
  kInet,
  kDate,
  kTimestamp,
  kTimestampTz,
  kInterval,  // See datetime.h.
};

enum class TypeCategory : std::uint8_t {
  kUnknown,
  kBool,
  kNumber,
  kString,
  kBytes,
  kNetwork,
  kTime,
  kInterval,
  kArray,  // See array_value.h.
};

struct SqlTypeInfo {
  std::string_view internal_name;
  std::string_view display_name;
  std::uint32_t oid;
  std::uint32_t array_oid;
  std::int16_t size;  // -1 if it varies.
  TypeCategory category;
  ValueType value_type;
  TypeVariant variant = TypeVariant::kDefault;
};

struct SqlType {
  SqlType(SqlTypeId id = SqlTypeId::kUnknown, bool is_array = false) : id(id), is_array(is_array) {}
  explicit SqlType(const ColumnType& column_type);

  friend bool operator==(const SqlType&, const SqlType&) = default;
  // For an array, describes the elements.
  [[nodiscard]] const SqlTypeInfo& get_info() const;
  [[nodiscard]] TypeCategory get_category() const {
    return is_array ? TypeCategory::kArray : get_info().category;
  }
  [[nodiscard]] bool is_integer() const {
    return id >= SqlTypeId::kInt2 && id <= SqlTypeId::kInt8 && !is_array;
  }
  [[nodiscard]] bool is_float() const {
    return *this == SqlTypeId::kFloat4 || *this == SqlTypeId::kFloat8;
  }
  // Returns false for the types that only the gateway knows: arrays and intervals.
  [[nodiscard]] bool is_storable() const { return !is_array && id != SqlTypeId::kInterval; }
  [[nodiscard]] SqlType strip_modifier() const { return {id, is_array}; }
  [[nodiscard]] ColumnType get_column_type() const;
  [[nodiscard]] std::uint32_t get_oid() const {
    return is_array ? get_info().array_oid : get_info().oid;
  }
  // Returns PostgreSQL's encoding of `precision` and `scale`.
  [[nodiscard]] std::int32_t get_typmod() const;

  SqlTypeId id;
  bool is_array;
  std::optional<std::uint32_t> precision;  // As in TypeModifier.
  std::uint32_t scale = 0;
};

// Returns a name such as "character varying(20)".
std::string to_string(SqlType type);
// `name` is an internal name, such as "int4".
std::optional<SqlType> find_type_by_name(std::string_view name);
std::optional<SqlType> find_type_by_oid(std::uint32_t oid);

}  // namespace tessdb::gateway
