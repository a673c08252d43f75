#include "gateway/types/sql_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace tessdb::gateway {
namespace {

constexpr auto kTypes = std::to_array<SqlTypeInfo>({
    {"unknown", "unknown", 705, -2, TypeCategory::kUnknown, ValueType::kText},
    {"bool", "boolean", 16, 1, TypeCategory::kBool, ValueType::kBool},
    {"int2", "smallint", 21, 2, TypeCategory::kNumber, ValueType::kInt64},
    {"int4", "integer", 23, 4, TypeCategory::kNumber, ValueType::kInt64},
    {"int8", "bigint", 20, 8, TypeCategory::kNumber, ValueType::kInt64},
    {"numeric", "numeric", 1700, -1, TypeCategory::kNumber, ValueType::kInt64},
    {"numeric", "numeric", 1700, -1, TypeCategory::kNumber, ValueType::kDouble},
    {"float8", "double precision", 701, 8, TypeCategory::kNumber, ValueType::kDouble},
    {"varchar", "character varying", 1043, -1, TypeCategory::kString, ValueType::kText},
    {"bpchar", "character", 1042, -1, TypeCategory::kString, ValueType::kText},
    {"text", "text", 25, -1, TypeCategory::kString, ValueType::kText},
    {"bytea", "bytea", 17, -1, TypeCategory::kBytes, ValueType::kBytes},
    {"timestamp", "timestamp without time zone", 1114, 8, TypeCategory::kTime,
     ValueType::kTimestamp},
    {"timestamptz", "timestamp with time zone", 1184, 8, TypeCategory::kTime,
     ValueType::kTimestamp},
    {"interval", "interval", 1186, 16, TypeCategory::kInterval, ValueType::kInt64},
});

template <typename Predicate>
std::optional<SqlType> find_type(Predicate is_match, std::uint32_t length = 0) {
  const auto* match = std::find_if(kTypes.begin(), kTypes.end(), is_match);
  if (match == kTypes.end()) {
    return std::nullopt;
  }
  return SqlType(static_cast<SqlTypeId>(match - kTypes.begin()), length);
}

}  // namespace

const SqlTypeInfo& SqlType::get_info() const { return kTypes[static_cast<std::size_t>(id)]; }

std::int64_t SqlType::get_maximum() const {
  return id == SqlTypeId::kNumeric ? INT64_MAX : INT64_MAX >> (64 - 8 * get_info().size);
}

std::string to_string(SqlType type) {
  const std::string_view name = type.get_info().display_name;
  return type.length == 0 ? std::string(name) : fmt::format("{}({})", name, type.length);
}

std::optional<SqlType> find_type_by_name(std::string_view name) {
  std::uint32_t length = 0;
  if (const std::size_t parenthesis = name.find('('); parenthesis != std::string_view::npos) {
    std::from_chars(name.begin() + parenthesis + 1, name.end(), length);
    name = name.substr(0, parenthesis);
  }
  return find_type(
      [&](const SqlTypeInfo& info) {
        return info.internal_name == name || info.display_name == name;
      },
      length);
}

std::optional<SqlType> find_type_by_oid(std::uint32_t oid) {
  return find_type([&](const SqlTypeInfo& info) { return oid == 0 || info.oid == oid; });
}

SqlType get_default_sql_type(ValueType type) {
  using enum SqlTypeId;
  constexpr std::array kIds = {kUnknown, kBool,  kInt8, kFloat8, kTimestampTz,
                               kText,    kBytea, kText, kText,   kInt8};
  return kIds[static_cast<std::size_t>(type)];
}

}  // namespace tessdb::gateway
