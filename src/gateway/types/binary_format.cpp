#include <arpa/inet.h>

#include <charconv>
#include <vector>

#include "engine/program/conversion.h"
#include "gateway/protocol/wire.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

// PostgreSQL counts from 2000-01-01.
constexpr std::int64_t kEpochDays = 10'957;
constexpr std::int64_t kEpochMicroseconds = kEpochDays * kMicrosecondsPerDay;
constexpr std::size_t kNumericGroupSize = 4;  // Decimal digits.
constexpr std::uint16_t kNumericNegativeSign = 0x4000;
constexpr std::string_view kJsonbVersion = "\1";
constexpr std::uint8_t kFamilyIpv4 = 2;
constexpr std::uint8_t kFamilyIpv6 = 3;

[[noreturn]] void throw_invalid_binary(SqlType type) {
  throw SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid binary value of type {}",
                 to_string(type));
}

// The extreme values of each representation stand for the infinities.
template <typename Integer>
void append_time(Buffer& output, std::int64_t value, std::int64_t epoch) {
  using Limits = std::numeric_limits<Integer>;
  const __int128 shifted = value == INT64_MAX ? value : __int128{value} - epoch;
  append_integer<Integer>(output, std::clamp<__int128>(shifted, Limits::min(), Limits::max()));
}

Value read_timestamp(WireReader& reader) {
  const auto value = reader.read_integer<std::int64_t>();
  return value == INT64_MAX || value == INT64_MIN
             ? ValueView(ValueType::kTimestamp, value)
             : make_timestamp(__int128{value} + kEpochMicroseconds);
}

Value read_date(WireReader& reader) {
  const auto value = reader.read_integer<std::int32_t>();
  if (value == INT32_MAX || value == INT32_MIN) {
    return Date{value > 0 ? INT64_MAX : INT64_MIN};
  }
  if (!is_time_in_range(ValueType::kDate, value + kEpochDays)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date out of range");
  }
  return Date{value + kEpochDays};
}

Value read_numeric(WireReader& reader) {
  const int group_count = reader.read_integer<std::uint16_t>();
  const int weight = reader.read_integer<std::int16_t>();
  const auto sign = reader.read_integer<std::uint16_t>();
  const std::size_t scale = reader.read_integer<std::uint16_t>();
  if (sign != 0 && sign != kNumericNegativeSign) {
    return parse_text_value(SqlTypeId::kNumeric, "NaN", {});
  }
  std::string integer_part = sign == 0 ? "0" : "-0";
  std::string fraction;
  for (int index = std::min(0, weight + 1); index < std::max(group_count, weight + 1); ++index) {
    const int group = index >= 0 && index < group_count ? reader.read_integer<std::uint16_t>() : 0;
    if (group > 9999) {
      throw_invalid_binary(SqlTypeId::kNumeric);
    }
    (index <= weight ? integer_part : fraction) += fmt::format("{:04}", group);
  }
  fraction.resize(scale, '0');
  return parse_text_value(SqlTypeId::kNumeric, integer_part + "." + fraction, {});
}

void append_numeric(Buffer& output, std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  const std::string_view integer_part = text.substr(0, text.find('.'));
  const std::string_view fraction = text.substr(std::min(text.size(), integer_part.size() + 1));
  std::string digits(-integer_part.size() % kNumericGroupSize, '0');
  int weight = static_cast<int>(digits.append(integer_part).size() / kNumericGroupSize) - 1;
  digits.append(fraction).append(-fraction.size() % kNumericGroupSize, '0');
  std::vector<std::uint16_t> groups;
  for (std::size_t offset = 0; offset <= digits.find_last_not_of('0') && offset < digits.size();
       offset += kNumericGroupSize) {
    const int group = std::stoi(digits.substr(offset, kNumericGroupSize));
    group == 0 && groups.empty() ? void(--weight) : groups.push_back(group);
  }
  append_integer<std::uint16_t>(output, groups.size());
  append_integer<std::int16_t>(output, static_cast<std::int16_t>(groups.empty() ? 0 : weight));
  append_integer<std::uint16_t>(output, is_negative ? kNumericNegativeSign : 0);
  append_integer<std::uint16_t>(output, fraction.size());
  for (const std::uint16_t group : groups) {
    append_integer<std::uint16_t>(output, group);
  }
}

Value read_inet(WireReader& reader) {
  const auto family = reader.read_integer<std::uint8_t>();
  const int prefix_length = reader.read_integer<std::uint8_t>();
  reader.read_integer<std::uint8_t>();  // Whether it is a cidr.
  const ByteView address = reader.read_bytes(reader.read_integer<std::uint8_t>());
  if ((family != kFamilyIpv4 || address.size() != sizeof(in_addr)) &&
      (family != kFamilyIpv6 || address.size() != sizeof(in6_addr))) {
    throw_invalid_binary(SqlTypeId::kInet);
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(family == kFamilyIpv4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
  return parse_text_value(SqlTypeId::kInet, fmt::format("{}/{}", text.data(), prefix_length), {});
}

void append_inet(Buffer& output, std::string_view text) {
  const std::string address(text.substr(0, text.find('/')));
  const bool is_ipv4 = address.find(':') == std::string::npos;
  const std::size_t size = is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr);
  std::uint8_t prefix_length = 8 * size;
  std::from_chars(text.begin() + std::min(text.size(), address.size() + 1), text.end(),
                  prefix_length);
  append_integer<std::uint8_t>(output, is_ipv4 ? kFamilyIpv4 : kFamilyIpv6);
  append_integer<std::uint8_t>(output, prefix_length);
  append_integer<std::uint8_t>(output, 0);
  append_integer<std::uint8_t>(output, size);
  inet_pton(is_ipv4 ? AF_INET : AF_INET6, address.c_str(), output.extend(size));
}

Value read_array(SqlType type, WireReader reader) {
  const auto dimension_count = reader.read_integer<std::uint32_t>();
  reader.read_integer<std::uint32_t>();  // Whether an element is null.
  if (reader.read_integer<std::uint32_t>() != type.get_info().oid) {
    throw_invalid_binary(type);
  }
  if (dimension_count > 1) {
    throw_unsupported("an array with several dimensions");
  }
  std::vector<Value> elements;
  if (dimension_count == 1) {
    auto count = reader.read_integer<std::uint32_t>();
    if (const auto lower_bound = reader.read_integer<std::int32_t>();
        lower_bound != 1 && count > 0) {
      throw_unsupported(fmt::format("an array with the lower bound {} instead of 1", lower_bound));
    }
    for (check_array_size(count); count > 0; --count) {
      const auto size = reader.read_integer<std::uint32_t>();
      elements.push_back(size == UINT32_MAX ? Value()
                                            : parse_binary_value(type.id, reader.read_bytes(size)));
    }
  }
  reader.expect_end();
  return make_array(elements);
}

// Appends an array or a record.
void append_binary_list(Buffer& output, const SqlType& type, ValueView list) {
  const std::vector<Value> elements = list_elements(list);
  if (type.is_array) {
    append_integer<std::uint32_t>(output, elements.empty() ? 0 : 1);
    append_integer<std::uint32_t>(output, std::ranges::any_of(elements, &Value::is_null));
    append_integer<std::uint32_t>(output, type.get_info().oid);
  }
  if (!type.is_array || !elements.empty()) {
    append_integer<std::uint32_t>(output, elements.size());
  }
  if (type.is_array && !elements.empty()) {
    append_integer<std::uint32_t>(output, 1);  // The lower bound.
  }
  Buffer bytes;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const SqlType element_type = type.is_array ? type.id : type.row_type->fields[index].type;
    if (!type.is_array) {
      append_integer<std::uint32_t>(output, element_type.get_oid());
    }
    bytes.clear();
    if (!elements[index].is_null()) {
      append_binary_value(bytes, element_type, elements[index]);
    }
    append_integer<std::uint32_t>(output, elements[index].is_null() ? UINT32_MAX : bytes.size());
    output.append(bytes.get_view());
  }
}

}  // namespace

Value parse_binary_value(SqlType type, ByteView bytes) {
  WireReader reader(bytes);
  if (type.is_array) {
    return read_array(type, reader);
  }
  if (const int size = type.get_info().size; size > 0 && std::ssize(bytes) != size) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation,
                   "binary value of type {} has {} bytes; expected {}", to_string(type),
                   bytes.size(), size);
  }
  switch (type.id) {
    case SqlTypeId::kBool:
      return bytes[0] != 0;
    case SqlTypeId::kInt2:
      return reader.read_integer<std::int16_t>();
    case SqlTypeId::kInt4:
      return reader.read_integer<std::int32_t>();
    case SqlTypeId::kInt8:
    case SqlTypeId::kFloat8:
      return ValueView(type.get_info().value_type, reader.read_integer<std::int64_t>());
    case SqlTypeId::kFloat4:
      return double{std::bit_cast<float>(reader.read_integer<std::uint32_t>())};
    case SqlTypeId::kNumeric:
      return read_numeric(reader);
    case SqlTypeId::kBytea:
    case SqlTypeId::kUuid:
      return Bytes{bytes};
    case SqlTypeId::kJsonb:
      if (!bytes.starts_with(kJsonbVersion)) {
        throw_invalid_binary(type);
      }
      return parse_text_value(type, bytes.substr(1), {});
    case SqlTypeId::kInet:
      return read_inet(reader);
    case SqlTypeId::kDate:
      return read_date(reader);
    case SqlTypeId::kTimestamp:
    case SqlTypeId::kTimestampTz:
      return read_timestamp(reader);
    case SqlTypeId::kTimeOfDay:
      if (const auto time = reader.read_integer<std::int64_t>();
          time >= 0 && time <= kMicrosecondsPerDay) {
        return time;
      }
      throw SqlError(sqlstate::kDatetimeFieldOverflow, "time out of range");
    case SqlTypeId::kInterval:
      return Interval{reader.read_integer<std::int64_t>(), reader.read_integer<std::int32_t>(),
                      reader.read_integer<std::int32_t>()}
          .encode_value();
    case SqlTypeId::kJson:
    case SqlTypeId::kVoid:
    case SqlTypeId::kRecord:
    case SqlTypeId::kUnknown:
    case SqlTypeId::kVarchar:
    case SqlTypeId::kChar:
    case SqlTypeId::kText:
      break;
  }
  return parse_text_value(type, bytes, {});
}

void append_binary_value(Buffer& output, SqlType type, ValueView value) {
  if (type.is_array) {
    return append_binary_list(output, type, value);
  }
  if (value.get_type() != type.get_info().value_type) {
    throw SqlError(sqlstate::kInternalError, "a value has type {}; expected {}",
                   tessdb::to_string(value.get_type()), to_string(type));
  }
  switch (type.id) {
    case SqlTypeId::kBool:
      return append_integer<std::uint8_t>(output, value.get_bool());
    case SqlTypeId::kInt2:
    case SqlTypeId::kInt4:
      // The client library of release 0.1.0 could store any int64 in such a column.
      if (type == SqlTypeId::kInt2 ? !std::in_range<std::int16_t>(value.get_int64())
                                   : !std::in_range<std::int32_t>(value.get_int64())) {
        throw SqlError(sqlstate::kNumericValueOutOfRange, "{} out of range", to_string(type));
      }
      return type == SqlTypeId::kInt2 ? append_integer<std::int16_t>(output, value.get_int64())
                                      : append_integer<std::int32_t>(output, value.get_int64());
    case SqlTypeId::kInt8:
    case SqlTypeId::kFloat8:
    case SqlTypeId::kTimeOfDay:
      return append_integer<std::int64_t>(output, value.get_bits());
    case SqlTypeId::kFloat4:
      return append_integer<std::uint32_t>(
          output, std::bit_cast<std::uint32_t>(static_cast<float>(value.get_double())));
    case SqlTypeId::kNumeric:
      return append_numeric(output, value.get_string());
    case SqlTypeId::kJsonb:
      output.append(kJsonbVersion);
      [[fallthrough]];
    case SqlTypeId::kJson:
    case SqlTypeId::kBytea:
    case SqlTypeId::kUuid:
      return output.append(value.get_string());
    case SqlTypeId::kInterval:
      append_integer<std::int64_t>(output, Interval::decode_value(value).microseconds);
      append_integer<std::int32_t>(output, Interval::decode_value(value).days);
      return append_integer<std::int32_t>(output, Interval::decode_value(value).months);
    case SqlTypeId::kRecord:
      return append_binary_list(output, type, value);
    case SqlTypeId::kVoid:
      return;
    case SqlTypeId::kInet:
      return append_inet(output, value.get_string());
    case SqlTypeId::kDate:
      return append_time<std::int32_t>(output, value.get_bits(), kEpochDays);
    case SqlTypeId::kTimestamp:
    case SqlTypeId::kTimestampTz:
      return append_time<std::int64_t>(output, value.get_bits(), kEpochMicroseconds);
    case SqlTypeId::kUnknown:
    case SqlTypeId::kVarchar:
    case SqlTypeId::kChar:
    case SqlTypeId::kText:
      return append_text_value(output, type, value, {});
  }
}

}  // namespace tessdb::gateway
