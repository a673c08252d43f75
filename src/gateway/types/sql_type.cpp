#include "gateway/types/sql_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using Category = TypeCategory;
using Variant = TypeVariant;

// In the order of SqlTypeId.
// clang-format off
constexpr auto kTypes = std::to_array<SqlTypeInfo>({
    {"unknown", "unknown", 705, 0, -2, Category::kUnknown, ValueType::kNull},
    {"bool", "boolean", 16, 1000, 1, Category::kBool, ValueType::kBool},
    {"int2", "smallint", 21, 1005, 2, Category::kNumber, ValueType::kInt64, Variant::kInt16},
    {"int4", "integer", 23, 1007, 4, Category::kNumber, ValueType::kInt64, Variant::kInt32},
    {"int8", "bigint", 20, 1016, 8, Category::kNumber, ValueType::kInt64},
    {"numeric", "numeric", 1700, 1231, -1, Category::kNumber, ValueType::kDecimal},
    {"float4", "real", 700, 1021, 4, Category::kNumber, ValueType::kDouble, Variant::kFloat32},
    {"float8", "double precision", 701, 1022, 8, Category::kNumber, ValueType::kDouble},
    {"varchar", "character varying", 1043, 1015, -1, Category::kString, ValueType::kText,
     Variant::kVarchar},
    {"bpchar", "character", 1042, 1014, -1, Category::kString, ValueType::kText, Variant::kChar},
    {"text", "text", 25, 1009, -1, Category::kString, ValueType::kText},
    {"bytea", "bytea", 17, 1001, -1, Category::kBytes, ValueType::kBytes},
    {"inet", "inet", 869, 1041, -1, Category::kNetwork, ValueType::kInet},
    {"date", "date", 1082, 1182, 4, Category::kTime, ValueType::kDate},
    {"timestamp", "timestamp without time zone", 1114, 1115, 8, Category::kTime,
     ValueType::kTimestamp, Variant::kLocalTimestamp},
    {"timestamptz", "timestamp with time zone", 1184, 1185, 8, Category::kTime,
     ValueType::kTimestamp},
    {"time", "time without time zone", 1083, 1183, 8, Category::kTimeOfDay, ValueType::kInt64},
    {"uuid", "uuid", 2950, 2951, 16, Category::kUuid, ValueType::kBytes},
    {"json", "json", 114, 199, -1, Category::kJson, ValueType::kText},
    {"jsonb", "jsonb", 3802, 3807, -1, Category::kJson, ValueType::kText},
    {"interval", "interval", 1186, 1187, 16, Category::kInterval, ValueType::kBytes},
    {"void", "void", 2278, 0, 4, Category::kVoid, ValueType::kText},
    {"record", "record", 2249, 0, -1, Category::kRecord, ValueType::kBytes},
});
// clang-format on
static_assert(kTypes.size() == static_cast<std::size_t>(SqlTypeId::kRecord) + 1);

// PostgreSQL adds the size of a value's header to most type modifiers.
constexpr std::int32_t kHeaderSize = 4;

template <typename Predicate>
std::optional<SqlType> find_type(Predicate is_match, bool is_array = false) {
  const auto* match = std::find_if(kTypes.begin(), kTypes.end(), is_match);
  if (match == kTypes.end()) {
    return std::nullopt;
  }
  return SqlType(static_cast<SqlTypeId>(match - kTypes.begin()), is_array);
}

}  // namespace

SqlType::SqlType(const ColumnType& column_type)
    : SqlType(find_type([&](const SqlTypeInfo& info) {
                return info.value_type == column_type.type &&
                       info.variant == column_type.modifier.variant;
              }).value()) {
  precision = column_type.modifier.precision;
  scale = column_type.modifier.scale;
}

// The limits bound the recursion over a type, which a loop could otherwise nest without end.
SqlType::SqlType(RowType definition) : SqlType(SqlTypeId::kRecord) {
  constexpr std::size_t kMaxTotalFieldCount = 1664;
  constexpr std::size_t kNestedRecordWeight = 100;
  definition.total_field_count = 0;
  for (const OutputColumn& field : definition.fields) {
    definition.total_field_count +=
        field.type.row_type ? field.type.row_type->total_field_count + kNestedRecordWeight : 1;
  }
  if (definition.total_field_count > kMaxTotalFieldCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "a record has more than {} fields or {} nested records", kMaxTotalFieldCount,
                   kMaxTotalFieldCount / kNestedRecordWeight);
  }
  row_type = std::make_shared<const RowType>(std::move(definition));
}

bool SqlType::has_same_fields(const SqlType& other) const {
  return row_type && other.row_type && row_type->fields == other.row_type->fields;
}

const SqlTypeInfo& SqlType::get_info() const { return kTypes[static_cast<std::size_t>(id)]; }

SqlType SqlType::get_array_type() const {
  SqlType array(id, true);
  array.element_enum_type = enum_type;
  return array;
}

SqlType SqlType::get_element_type() const {
  SqlType element(id);
  element.enum_type = element_enum_type;
  return element;
}

ColumnType SqlType::get_column_type() const {
  return is_array ? ColumnType{ValueType::kBytes}
                  : ColumnType{get_info().value_type, {get_info().variant, precision, scale}};
}

std::int32_t SqlType::get_typmod() const {
  if (!precision) {
    return -1;
  }
  const auto modifier =
      static_cast<std::int32_t>(id == SqlTypeId::kNumeric ? *precision << 16 | scale : *precision);
  return modifier + (get_category() == Category::kTime ? 0 : kHeaderSize);
}

void EnumType::check_label(std::string_view text) const {
  if (std::ranges::find(labels, text) == labels.end()) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
                   name, text);
  }
}

std::int64_t get_max_integer(const SqlType& type) {
  return type == SqlTypeId::kInt2 ? INT16_MAX : type == SqlTypeId::kInt4 ? INT32_MAX : INT64_MAX;
}

SqlType make_enum_type(EnumType definition) {
  SqlType type = SqlTypeId::kText;
  type.enum_type = std::make_shared<const EnumType>(std::move(definition));
  return type;
}

std::string to_string(SqlType type) {
  if (type.enum_type) {
    return type.enum_type->name;
  }
  std::string name(type.row_type ? type.row_type->name : type.get_info().display_name);
  if (type.precision) {
    name.insert(std::min(name.find(" with"), name.size()),
                type.id == SqlTypeId::kNumeric ? fmt::format("({},{})", *type.precision, type.scale)
                                               : fmt::format("({})", *type.precision));
  }
  return type.is_array ? name + "[]" : name;
}

std::optional<SqlType> find_type_by_name(std::string_view name) {
  return find_type([&](const SqlTypeInfo& info) { return info.internal_name == name; });
}

std::optional<SqlType> find_type_by_oid(std::uint32_t oid) {
  const auto scalar =
      find_type([&](const SqlTypeInfo& info) { return oid == 0 || info.oid == oid; });
  return scalar ? scalar
                : find_type([&](const SqlTypeInfo& info) { return info.array_oid == oid; }, true);
}

}  // namespace tessdb::gateway
