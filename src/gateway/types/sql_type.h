#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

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
  // The cluster stores the next five as an integer, bytes and text. An annotation of the column
  // names the type.
  kTimeOfDay,  // In microseconds.
  kUuid,
  kJson,
  kJsonb,     // In the form in which PostgreSQL prints it.
  kInterval,  // See datetime.h.
  kVoid,
  kRecord,  // Encoded like an array of its fields.
};

enum class TypeCategory : std::uint8_t {
  kUnknown,
  kBool,
  kNumber,
  kString,
  kBytes,
  kNetwork,
  kTime,
  kTimeOfDay,
  kUuid,
  kJson,
  kInterval,
  kArray,  // See array_value.h.
  kVoid,
  kRecord,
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

struct DomainType;
struct RowType;

// Its values are text, to which it converts implicitly.
struct EnumType {
  static constexpr bool kIsExtensible = true;

  // Throws 22P02 unless `text` is a label.
  void check_label(std::string_view text) const;

  std::string name;
  std::vector<std::string> labels;  // In ascending order.
};

struct SqlType {
  SqlType(SqlTypeId id = SqlTypeId::kUnknown, bool is_array = false) : id(id), is_array(is_array) {}
  explicit SqlType(const ColumnType& column_type);
  explicit SqlType(RowType definition);

  // Two records have the same type if their fields do.
  friend bool operator==(const SqlType& left, const SqlType& right) {
    return left.id == right.id && left.is_array == right.is_array &&
           left.precision == right.precision && left.scale == right.scale &&
           (left.row_type == right.row_type || left.has_same_fields(right));
  }
  [[nodiscard]] bool has_same_fields(const SqlType& other) const;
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
  // Returns false for the types with which only the gateway computes, such as arrays and intervals.
  [[nodiscard]] bool is_storable() const { return !is_array && id < SqlTypeId::kInterval; }
  [[nodiscard]] bool is_column_type() const {
    return is_array ? id < SqlTypeId::kInterval && !precision : id <= SqlTypeId::kInterval;
  }
  // Returns true if the cluster orders its values as SQL does.
  [[nodiscard]] bool is_comparable() const {
    return is_storable() && get_category() != TypeCategory::kJson;
  }
  [[nodiscard]] SqlType strip_modifier() const {
    return row_type || enum_type || element_enum_type ? *this : SqlType(id, is_array);
  }
  // Both keep an enum.
  [[nodiscard]] SqlType get_array_type() const;
  [[nodiscard]] SqlType get_element_type() const;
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
  std::shared_ptr<const RowType> row_type;  // Of a record. Null until a variable is assigned.
  std::shared_ptr<const EnumType> enum_type;
  std::shared_ptr<const EnumType> element_enum_type;  // Of an array.
  // Of a declared type. It restricts what is assigned, and has no meaning for an expression.
  std::shared_ptr<const DomainType> domain;
};

struct OutputColumn {
  friend bool operator==(const OutputColumn&, const OutputColumn&) = default;

  std::string name;
  SqlType type = SqlTypeId::kText;
};

struct RowType {
  std::vector<OutputColumn> fields;
  std::string name = "record";
  std::size_t total_field_count = 0;  // Includes those of nested records. SqlType computes it.
};

// Returns that of bigint unless `type` is smallint or integer.
std::int64_t get_max_integer(const SqlType& type);
SqlType make_enum_type(EnumType definition);
// Returns a name such as "character varying(20)".
std::string to_string(SqlType type);
// `name` is an internal name, such as "int4".
std::optional<SqlType> find_type_by_name(std::string_view name);
std::optional<SqlType> find_type_by_oid(std::uint32_t oid);

}  // namespace tessdb::gateway
