// The scalar functions that search and compare arrays.

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "gateway/expression/scalar_functions.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

std::string encode_array_element(ValueView element) {
  Buffer key;
  append_grouping_key(key, element);
  return std::string(key.get_view());
}

// Tests whether the first array has all elements of the second one, or with `kNeedsAll` false any.
template <bool kNeedsAll>
Value search_array_elements(const ScalarCall& call) {
  boost::unordered_flat_set<std::string> keys;
  for (const Value& element : list_elements(call.arguments[0])) {
    keys.insert(encode_array_element(element));
  }
  for (const Value& element : list_elements(call.arguments[1])) {
    if ((!element.is_null() && keys.contains(encode_array_element(element))) != kNeedsAll) {
      return !kNeedsAll;
    }
  }
  return kNeedsAll;
}

Value compare_array_elements(const ScalarCall& call) {
  return std::ranges::equal(list_elements(call.arguments[0]), list_elements(call.arguments[1]), {},
                            encode_array_element, encode_array_element);
}

Value remove_array_element(const ScalarCall& call) {
  std::vector<Value> elements = list_elements(call.arguments[0]);
  const std::string key = encode_array_element(call.arguments[1]);
  std::erase_if(elements,
                [&](const Value& element) { return encode_array_element(element) == key; });
  return call.arguments[0].is_null() ? Value() : make_array(elements);
}

Value find_array_position(const ScalarCall& call) {
  const std::vector<Value> elements = list_elements(call.arguments[0]);
  const auto match =
      std::ranges::find(elements, encode_array_element(call.arguments[1]), encode_array_element);
  return match == elements.end() ? Value() : Value(match - elements.begin() + 1);
}

// Returns the positions in the longest of the arrays.
Value list_array_positions(const ScalarCall& call) {
  std::vector<Value> positions;
  for (const ValueView array : call.arguments) {
    for (const std::size_t size = list_elements(array).size(); positions.size() < size;) {
      positions.emplace_back(std::ssize(positions) + 1);
    }
  }
  return make_array(positions);
}

// The array is sorted.
Value interpolate_percentile(const ScalarCall& call) {
  const double fraction = call.arguments[1].get_double();
  if (std::isnan(fraction) || fraction < 0 || fraction > 1) {
    throw SqlError(sqlstate::kNumericValueOutOfRange, "percentile value {} is not between 0 and 1",
                   fraction);
  }
  std::vector<Value> values = list_elements(call.arguments[0]);
  std::erase_if(values, [](const Value& value) { return value.is_null(); });
  if (values.empty()) {
    return {};
  }
  const double position = fraction * static_cast<double>(values.size() - 1);
  const double lower = values[static_cast<std::size_t>(std::floor(position))].get_double();
  const double upper = values[static_cast<std::size_t>(std::ceil(position))].get_double();
  return position == std::floor(position)
             ? lower
             : lower + (upper - lower) * (position - std::floor(position));
}

Value validate_encoding(const ScalarCall& call) {
  const SqlType& type = call.get_type(0);
  if (!type.is_array) {
    return call.get_text(0).size() == sizeof(Interval) ? call.arguments[0] : ValueView();
  }
  const auto elements = decode<std::vector<Value>>(call.get_text(0));
  const auto is_valid = [&](const Value& element) {
    return element.is_null() || element.get_type() == type.get_info().value_type;
  };
  return elements && std::ranges::all_of(*elements, is_valid) ? call.arguments[0] : ValueView();
}

}  // namespace

std::vector<ScalarFunction> list_array_functions() {
  return {
      {"$contains", kBool, {}, search_array_elements<true>, false},
      {"$overlaps", kBool, {}, search_array_elements<false>, false},
      {"$equal_arrays", kBool, {}, compare_array_elements, false},
      {"$array_remove", kUnknown, {}, remove_array_element, false, true},
      {"$array_position", kInt4, {}, find_array_position, false, true},
      {"$list_positions", {kInt8, true}, {}, list_array_positions, false, true},
      {"$percentile", kFloat8, {}, interpolate_percentile},
      {"$validate_encoding", kUnknown, {}, validate_encoding, false},
  };
}

}  // namespace tessdb::gateway
