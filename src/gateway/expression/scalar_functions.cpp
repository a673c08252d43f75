#include "gateway/expression/scalar_functions.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "engine/program/decimal.h"
#include "gateway/expression/sort_keys.h"
#include "gateway/types/array_value.h"
#include "security/crypto.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

Value make_decimal(std::string_view text) { return get_or_throw(parse_decimal(text)); }

// A negative scale rounds to a multiple of a power of ten.
template <bool kTruncates>
Value round_numeric(const ScalarCall& call) {
  constexpr auto kMaxScale = static_cast<std::int64_t>(kMaxDecimalDigitCount);
  const std::int64_t scale = std::clamp(call.get_integer(1), 1 - kMaxScale, kMaxScale);
  const Value unit = make_decimal(fmt::format("1e{}", -scale));
  Value value = call.arguments[0];
  if (kTruncates) {
    value =
        compute_operator(Opcode::kSubtract, value, compute_operator(Opcode::kModulo, value, unit));
  }
  if (scale >= 0) {
    return make_decimal(round_decimal(value.get_string(), scale));
  }
  const Value unit_count = make_decimal(fmt::format("{}e{}", value.get_string(), scale));
  return compute_operator(Opcode::kMultiply,
                          make_decimal(round_decimal(unit_count.get_string(), 0)), unit);
}

template <int kDirection>
Value round_to_integer(const ScalarCall& call) {
  const std::string nearest = round_decimal(call.get_text(0), 0);
  const bool is_wrong = compare_decimals(nearest, call.get_text(0)) * kDirection < 0;
  return compute_operator(Opcode::kAdd, make_decimal(nearest), is_wrong ? kDirection : 0);
}

template <double (*kFunction)(double)>
Value apply_to_double(const ScalarCall& call) {
  return kFunction(call.arguments[0].get_double());
}

Value compute_power(const ScalarCall& call) {
  const double base = call.arguments[0].get_double();
  const double exponent = call.arguments[1].get_double();
  if ((base == 0 && exponent < 0) ||
      (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent)) {
    throw SqlError(sqlstate::kInvalidPowerArgument, "{} raised to the power {} is undefined", base,
                   exponent);
  }
  const double result = std::pow(base, exponent);
  if (std::isfinite(base) && std::isfinite(exponent) &&
      (std::isinf(result) || (result == 0 && base != 0))) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "value out of range");
  }
  return result;
}

Value generate_random_fraction(const ScalarCall& /*call*/) {
  const auto bits =
      load_unaligned<std::uint64_t>(generate_random_bytes(sizeof(std::uint64_t)).data());
  return static_cast<double>(bits >> 11) * 0x1p-53;
}

// Version 4 of RFC 4122.
Value generate_random_uuid(const ScalarCall& /*call*/) {
  std::string bytes = generate_random_bytes(16);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | 0x40);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  return Bytes{bytes};
}

Value concatenate_array_values(const ScalarCall& call) {
  if (call.arguments[0].is_null() && call.arguments[1].is_null()) {
    return {};
  }
  std::vector<Value> elements = list_elements(call.arguments[0]);
  std::ranges::move(list_elements(call.arguments[1]), std::back_inserter(elements));
  check_array_size(elements.size());
  check_value_size(std::size_t{call.arguments[0].get_string_size()} +
                   call.arguments[1].get_string_size());
  return make_array(elements);
}

// Keeps the first of equal elements, and no null.
Value list_distinct_elements(const ScalarCall& call) {
  std::vector<Value> elements = list_elements(call.arguments[0]);
  boost::unordered_flat_set<std::string> seen_keys;
  std::erase_if(elements, [&](const Value& element) {
    Buffer key;
    append_grouping_key(key, element);
    return element.is_null() || !seen_keys.emplace(key.get_view()).second;
  });
  return make_array(elements);
}

// Orders an array of records by the encoded SortKeys, and returns the first field of each.
Value sort_records(const ScalarCall& call) {
  const auto keys = decode<std::vector<SortKey>>(call.get_text(1)).value();
  std::vector<Value> elements = list_elements(call.arguments[0]);
  std::vector<std::vector<Value>> records(elements.size());
  std::ranges::transform(elements, records.begin(), list_elements);
  std::ranges::stable_sort(records, [&](const auto& left, const auto& right) {
    return is_ordered_before(keys, left, right);
  });
  std::ranges::transform(records, elements.begin(), [](const auto& record) { return record[0]; });
  return make_array(elements);
}

// The second argument has the enum type.
Value check_label(const ScalarCall& call) {
  call.get_type(1).enum_type->check_label(call.get_text(0));
  return call.arguments[0];
}

std::vector<ScalarFunction> list_all_scalar_functions() {
  std::vector<ScalarFunction> functions = {
      {"round", kNumeric, {kNumeric, kInt4}, round_numeric<false>},
      {"trunc", kNumeric, {kNumeric, kInt4}, round_numeric<true>},
      {"$round_trunc", kNumeric, {}, round_numeric<true>},
      {"$round_ceil", kNumeric, {}, round_to_integer<1>},
      {"$round_floor", kNumeric, {}, round_to_integer<-1>},
      {"round", kFloat8, {kFloat8}, apply_to_double<std::rint>, false},
      {"trunc", kFloat8, {kFloat8}, apply_to_double<std::trunc>, false},
      {"ceil", kFloat8, {kFloat8}, apply_to_double<std::ceil>, false},
      {"floor", kFloat8, {kFloat8}, apply_to_double<std::floor>, false},
      {"power", kFloat8, {kFloat8, kFloat8}, compute_power},
      {"random", kFloat8, {}, generate_random_fraction, false, false, true},
      {"gen_random_uuid", kUuid, {}, generate_random_uuid, false, false, true},
      {"$count_elements",
       kInt4,
       {},
       [](const ScalarCall& call) { return Value(std::ssize(list_elements(call.arguments[0]))); },
       false},
      {"$concatenate_arrays", kUnknown, {}, concatenate_array_values, true, true},
      {"$distinct_elements", kUnknown, {}, list_distinct_elements, false},
      {"$sort_records", kUnknown, {}, sort_records, false},
      {"$check_label", kText, {}, check_label},
  };
  std::ranges::move(list_json_functions(), std::back_inserter(functions));
  std::ranges::move(list_regex_functions(), std::back_inserter(functions));
  std::ranges::move(list_text_functions(), std::back_inserter(functions));
  std::ranges::move(list_time_functions(), std::back_inserter(functions));
  return functions;
}

}  // namespace

std::span<const ScalarFunction> get_scalar_functions() {
  static const std::vector<ScalarFunction> kFunctions = list_all_scalar_functions();
  return kFunctions;
}

ExpressionPointer make_scalar_call(const ScalarFunction& function, ExpressionList arguments) {
  return make_node({.kind = SqlExpression::Kind::kFunction,
                    .type = function.result_type,
                    .function = SqlFunction::kScalar,
                    .computed_type = function.result_type,
                    .index = static_cast<std::uint32_t>(&function - get_scalar_functions().data()),
                    .operands = std::move(arguments)});
}

ExpressionPointer make_scalar_call(std::string_view name, ExpressionList arguments) {
  return make_scalar_call(*std::ranges::find(get_scalar_functions(), name, &ScalarFunction::name),
                          std::move(arguments));
}

}  // namespace tessdb::gateway
