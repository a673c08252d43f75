#include "gateway/expression/scalar_functions.h"

#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "engine/program/decimal.h"
#include "gateway/catalog/sequence_mapping.h"
#include "gateway/expression/advisory_key.h"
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

// Orders an array of records by the encoded SortKeys, and returns the first field of each. With
// the third argument, it keeps one of the records whose keys are equal.
Value sort_records(const ScalarCall& call) {
  const auto keys = decode<std::vector<SortKey>>(call.get_text(1)).value();
  std::vector<Value> elements = list_elements(call.arguments[0]);
  std::vector<std::vector<Value>> records(elements.size());
  std::ranges::transform(elements, records.begin(), list_elements);
  std::ranges::stable_sort(records, [&](const auto& left, const auto& right) {
    return is_ordered_before(keys, left, right);
  });
  if (call.arguments[2].get_bool()) {
    const auto unique_end =
        std::unique(records.begin(), records.end(), [&](const auto& left, const auto& right) {
          return !is_ordered_before(keys, left, right) && !is_ordered_before(keys, right, left);
        });
    records.erase(unique_end, records.end());
    elements.resize(records.size());
  }
  std::ranges::transform(records, elements.begin(), [](const auto& record) { return record[0]; });
  return make_array(elements);
}

// The second argument has the enum type.
Value check_label(const ScalarCall& call) {
  call.get_type(1).enum_type->check_label(call.get_text(0));
  return call.arguments[0];
}

Value compute_square_root(const ScalarCall& call) {
  if (call.arguments[0].get_double() < 0) {
    throw SqlError(sqlstate::kInvalidPowerArgument, "cannot take square root of a negative number");
  }
  return std::sqrt(call.arguments[0].get_double());
}

// As in PostgreSQL 15, a power with an integer exponent has at least 16 digits after the point.
Value compute_numeric_power(const ScalarCall& call) {
  constexpr std::int64_t kMaxExponent = 64;
  constexpr std::size_t kMinScale = 16;
  const Value exponent = compute_cast(call.arguments[1], kInt8);
  if (compare_decimals(compute_cast(exponent, kNumeric).get_string(), call.get_text(1)) != 0 ||
      exponent.get_int64() > kMaxExponent || exponent.get_int64() < -kMaxExponent) {
    throw_unsupported("power of numeric with an exponent other than an integer from -64 to 64");
  }
  const std::string_view base = call.get_text(0);
  const std::size_t point = base.find('.');
  const std::size_t scale =
      std::max(kMinScale, point == std::string_view::npos ? 0 : base.size() - point - 1);
  Value result = make_decimal("1");
  for (std::int64_t count = std::abs(exponent.get_int64()); count > 0; --count) {
    result = compute_operator(Opcode::kMultiply, result, call.arguments[0]);
  }
  if (exponent.get_int64() < 0 && compare_decimals(base, "0") == 0) {
    throw SqlError(sqlstate::kInvalidPowerArgument, "zero raised to a negative power is undefined");
  }
  if (exponent.get_int64() < 0) {
    result = compute_operator(Opcode::kDivide, make_decimal(round_decimal("1", 2 * scale)), result);
  }
  return make_decimal(round_decimal(result.get_string(), static_cast<std::uint32_t>(scale)));
}

// PostgreSQL's hash_bytes, which is Bob Jenkins's lookup3.
Value hash_text(const ScalarCall& call) {
  std::string_view text = call.get_text(0);
  std::array<std::uint32_t, 3> state{};
  state.fill(0x9E3779B9 + static_cast<std::uint32_t>(text.size()) + 3923095);
  for (bool is_last = false; !is_last; text.remove_prefix(is_last ? 0 : 12)) {
    is_last = text.size() < 12;
    for (std::size_t index = 0; index < std::min<std::size_t>(text.size(), 12); ++index) {
      state[index / 4] += std::uint32_t{static_cast<std::uint8_t>(text[index])}
                          << 8 * (index % 4 + (is_last && index >= 8 ? 1 : 0));
    }
    for (std::size_t step = 0; const int shift : {4, 6, 8, 16, 19, 4}) {
      if (!is_last) {
        std::uint32_t& source = state[(step + 2) % 3];
        state[step % 3] = (state[step % 3] - source) ^ std::rotl(source, shift);
        source += state[++step % 3];
      }
    }
  }
  for (std::size_t step = 2; const int shift : {14, 11, 25, 16, 4, 14, 24}) {
    const std::uint32_t source = state[(step + 2) % 3];
    state[step % 3] = (state[step % 3] ^ source) - std::rotl(source, shift);
    ++step;
  }
  return static_cast<std::int32_t>(state[2]);
}

std::uint64_t compute_advisory_key(const ScalarCall& call) {
  const auto first = static_cast<std::uint64_t>(call.get_integer(0));
  // As in PostgreSQL, the key (0, 3) is not the key 3.
  constexpr std::uint64_t kPairMask = 0xC2B2'AE3D'27D4'EB4F;
  return call.arguments.size() == 1
             ? first
             : kPairMask ^ first << 32 ^ static_cast<std::uint32_t>(call.get_integer(1));
}

template <std::size_t kColumnIndex>
Value compute_advisory_row_key(const ScalarCall& call) {
  return make_advisory_row_key(compute_advisory_key(call))[kColumnIndex];
}

Value take_advisory_lock(const ScalarCall& call) {
  call.session.take_advisory_lock(compute_advisory_key(call));
  return "";
}

// The arguments are a value, whether it is valid, and the SQLSTATE and the message of the error.
Value check_domain_value(const ScalarCall& call) {
  if (call.arguments[1] == ValueView(false)) {
    throw SqlError(call.get_text(2), "{}", call.get_text(3));
  }
  return call.arguments[0];
}

// The arguments are a SequenceMapping and the last two of setval.
Value compute_sequence_counter(const ScalarCall& call) {
  return decode<SequenceMapping>(call.get_text(0))
      .value()
      .get_assigned_counter(call.get_integer(1), call.arguments[2].get_bool());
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
      {"power", kNumeric, {kNumeric, kNumeric}, compute_numeric_power},
      {"sqrt", kFloat8, {kFloat8}, compute_square_root},
      {"pg_table_is_visible", kBool, {kInt8}, [](const ScalarCall&) { return Value(true); }, false},
      {"current_schemas",
       {kText, true},
       {kBool},
       [](const ScalarCall& call) {
         return call.arguments[0].get_bool() ? make_array({"pg_catalog", "public"})
                                             : make_array({"public"});
       },
       false},
      // Only for functions that earlier releases have stored. No session can be listening.
      {"pg_notify",
       kVoid,
       {kText, kText},
       [](const ScalarCall&) { return Value(""); },
       false,
       true},
      {"hashtext", kInt4, {kText}, hash_text, false},
      {"pg_advisory_xact_lock", kVoid, {kInt8}, take_advisory_lock, false},
      {"pg_advisory_xact_lock", kVoid, {kInt4, kInt4}, take_advisory_lock, false},
      {"$advisory_shard", kInt8, {}, compute_advisory_row_key<0>, false},
      {"$advisory_name", kText, {}, compute_advisory_row_key<1>, false},
      {"$check_domain", kUnknown, {}, check_domain_value, true, true},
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
      {"$sequence_counter", kInt8, {}, compute_sequence_counter},
  };
  std::ranges::move(list_array_functions(), std::back_inserter(functions));
  std::ranges::move(list_number_formats(), std::back_inserter(functions));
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
