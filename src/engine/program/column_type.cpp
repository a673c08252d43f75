#include "engine/program/column_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <vector>

#include "common/errors.h"
#include "engine/program/decimal.h"
#include "engine/program/inet.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

struct TypeInfo {
  std::string_view name;
  ValueType type;
  TypeVariant variant = TypeVariant::kDefault;
  std::uint32_t min_precision = 0;
  std::uint32_t max_precision = 0;  // 0 if the type takes no precision.
};

constexpr auto kTypes = std::to_array<TypeInfo>({
    {"null", ValueType::kNull},
    {"bool", ValueType::kBool},
    {"int16", ValueType::kInt64, TypeVariant::kInt16},
    {"int32", ValueType::kInt64, TypeVariant::kInt32},
    {"int64", ValueType::kInt64},
    {"decimal", ValueType::kDecimal, TypeVariant::kDefault, 1, kMaxDecimalDigitCount},
    {"real", ValueType::kDouble, TypeVariant::kFloat32},
    {"double", ValueType::kDouble},
    {"date", ValueType::kDate},
    {"timestamp", ValueType::kTimestamp, TypeVariant::kDefault, 0, kMaxTimestampPrecision},
    {"local_timestamp", ValueType::kTimestamp, TypeVariant::kLocalTimestamp, 0,
     kMaxTimestampPrecision},
    {"text", ValueType::kText},
    {"varchar", ValueType::kText, TypeVariant::kVarchar, 1, kMaxRowSize},
    {"char", ValueType::kText, TypeVariant::kChar, 1, kMaxRowSize},
    {"bytes", ValueType::kBytes},
    {"inet", ValueType::kInet},
});

const TypeInfo* find_type(ValueType type, TypeVariant variant) {
  const auto* info = std::ranges::find_if(kTypes, [&](const TypeInfo& candidate) {
    return candidate.type == type && candidate.variant == variant;
  });
  return info == kTypes.end() ? nullptr : info;
}

// Consumes `separator` and a number. Returns false, without a change, if `text` starts otherwise.
bool consume_argument(std::string_view& text, char separator, std::uint32_t& number) {
  if (!text.starts_with(separator)) {
    return false;
  }
  const auto [end, error] = std::from_chars(text.begin() + 1, text.end(), number);
  text.remove_prefix(error == std::errc() ? end - text.begin() : 0);
  return error == std::errc();
}

}  // namespace

std::string_view to_string(ValueType type) {
  const TypeInfo* info = find_type(type, TypeVariant::kDefault);
  return info != nullptr ? info->name : "invalid";
}

std::optional<ValueType> parse_value_type(std::string_view name) {
  const auto* info = std::ranges::find(kTypes, name, &TypeInfo::name);
  return info != kTypes.end() && info->variant == TypeVariant::kDefault ? std::optional(info->type)
                                                                        : std::nullopt;
}

std::string to_string(const ColumnType& type) {
  const TypeModifier& modifier = type.modifier;
  const TypeInfo* info = find_type(type.type, modifier.variant);
  const std::string_view name = info != nullptr ? info->name : "invalid";
  if (!modifier.precision) {
    return std::string(name);
  }
  return type.type == ValueType::kDecimal
             ? fmt::format("{}({},{})", name, *modifier.precision, modifier.scale)
             : fmt::format("{}({})", name, *modifier.precision);
}

Result<ColumnType> parse_column_type(std::string_view text) {
  const std::string_view name = text.substr(0, text.find('('));
  std::string_view arguments = text.substr(name.size());
  TypeModifier modifier;
  if (std::uint32_t precision = 0; consume_argument(arguments, '(', precision)) {
    modifier.precision = precision;
    consume_argument(arguments, ',', modifier.scale);
  }
  const auto* info = std::ranges::find(kTypes.begin() + 1, kTypes.end(), name, &TypeInfo::name);
  if (info == kTypes.end() || arguments != (modifier.precision ? ")" : "")) {
    std::vector<std::string_view> names;
    std::ranges::transform(kTypes.begin() + 1, kTypes.end(), std::back_inserter(names),
                           &TypeInfo::name);
    return make_error(ErrorCode::kInvalidArgument,
                      "the type is {}; expected one of {}, or a form such as decimal(12,2)",
                      quote_excerpt(text), fmt::join(names, ", "));
  }
  modifier.variant = info->variant;
  const ColumnType type{info->type, modifier};
  TESSDB_RETURN_IF_ERROR(check_column_type(type));
  return type;
}

Status check_column_type(const ColumnType& type) {
  const TypeModifier& modifier = type.modifier;
  const TypeInfo* info = find_type(type.type, modifier.variant);
  if (info == nullptr || type.type == ValueType::kNull) {
    return make_error(ErrorCode::kInvalidArgument, "{} with variant {} is not a column type",
                      to_string(type.type), static_cast<int>(modifier.variant));
  }
  if (modifier.precision && info->max_precision == 0) {
    return make_error(ErrorCode::kInvalidArgument, "type {} takes no precision", info->name);
  }
  if (modifier.precision &&
      (*modifier.precision < info->min_precision || *modifier.precision > info->max_precision)) {
    return make_error(ErrorCode::kInvalidArgument, "precision of {} is {}; expected {} to {}",
                      info->name, *modifier.precision, info->min_precision, info->max_precision);
  }
  const std::uint32_t max_scale =
      type.type == ValueType::kDecimal ? modifier.precision.value_or(0) : 0;
  if (modifier.scale > max_scale) {
    return make_error(ErrorCode::kInvalidArgument, "scale of {} is {}; expected at most {}",
                      info->name, modifier.scale, max_scale);
  }
  return {};
}

// From the low end: type (8 bits), variant (8), scale (16), and precision + 1 or 0 (32).
std::int64_t pack_column_type(const ColumnType& type) {
  const TypeModifier& modifier = type.modifier;
  const std::uint64_t precision =
      modifier.precision ? std::min<std::uint64_t>(*modifier.precision, UINT32_MAX - 1) + 1 : 0;
  return static_cast<std::int64_t>(
      precision << 32 | std::min<std::uint64_t>(modifier.scale, UINT16_MAX) << 16 |
      static_cast<std::uint64_t>(modifier.variant) << 8 | static_cast<std::uint64_t>(type.type));
}

Result<ColumnType> unpack_column_type(std::int64_t packed) {
  ColumnType type{static_cast<ValueType>(packed & 0xFF),
                  {.variant = static_cast<TypeVariant>(packed >> 8 & 0xFF),
                   .scale = static_cast<std::uint16_t>(packed >> 16)}};
  if (const auto precision = static_cast<std::uint32_t>(packed >> 32); precision > 0) {
    type.modifier.precision = precision - 1;
  }
  TESSDB_RETURN_IF_ERROR(check_column_type(type));
  return type;
}

bool is_canonical_value(ValueView value) {
  if (value.get_type() == ValueType::kDecimal) {
    return is_canonical_decimal(value.get_string());
  }
  return value.get_type() != ValueType::kInet ||
         normalize_inet(value.get_string()) == value.get_string();
}

}  // namespace tessdb
