#include <vector>

#include "gateway/protocol/wire.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

// PostgreSQL counts microseconds from 2000-01-01.
constexpr std::int64_t kPostgresEpochMicroseconds = 946'684'800'000'000;
constexpr std::int64_t kMicrosecondsPerDay = 86'400'000'000;
constexpr std::uint16_t kNumericBase = 10000;
constexpr std::uint16_t kNumericNegativeSign = 0x4000;

// The extreme values stand for the infinities, and are not shifted.
std::int64_t shift_microseconds(std::int64_t value, __int128 offset) {
  std::int64_t result = value;
  if (value != INT64_MAX && value != INT64_MIN && __builtin_add_overflow(value, offset, &result)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "timestamp or interval out of range");
  }
  return result;
}

std::int64_t read_interval(WireReader& reader) {
  const auto microseconds = reader.read_integer<std::int64_t>();
  const __int128 days = reader.read_integer<std::int32_t>();
  if (reader.read_integer<std::int32_t>() != 0) {
    throw_unsupported("an interval with months or years");
  }
  return shift_microseconds(microseconds, days * kMicrosecondsPerDay);
}

Value read_numeric(WireReader& reader) {
  const int digit_count = reader.read_integer<std::uint16_t>();
  const int weight = reader.read_integer<std::int16_t>();
  const auto sign = reader.read_integer<std::uint16_t>();
  reader.read_integer<std::uint16_t>();  // The display scale.
  std::string text = sign == 0 ? "0" : sign == kNumericNegativeSign ? "-0" : "NaN";
  for (int index = 0; index <= weight; ++index) {
    text += fmt::format("{:04}", index < digit_count ? reader.read_integer<std::uint16_t>() : 0);
  }
  const bool has_fraction = digit_count > std::max(weight + 1, 0);
  return parse_text_value(SqlTypeId::kNumeric, has_fraction ? text + "." : text);
}

void append_numeric(Buffer& output, std::int64_t number) {
  std::vector<std::uint16_t> digits;
  for (std::int64_t remainder = number; remainder != 0; remainder /= kNumericBase) {
    digits.insert(digits.begin(), std::abs(remainder % kNumericBase));
  }
  append_integer<std::uint16_t>(output, digits.size());
  append_integer<std::uint16_t>(output, digits.empty() ? 0 : digits.size() - 1);
  append_integer<std::uint16_t>(output, number < 0 ? kNumericNegativeSign : 0);
  append_integer<std::uint16_t>(output, 0);
  for (const std::uint16_t digit : digits) {
    append_integer<std::uint16_t>(output, digit);
  }
}

}  // namespace

Value parse_binary_value(SqlType type, ByteView bytes) {
  if (const int size = type.get_info().size; size > 0 && std::ssize(bytes) != size) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation,
                   "binary value of type {} has {} bytes; expected {}", to_string(type),
                   bytes.size(), size);
  }
  WireReader reader(bytes);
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
    case SqlTypeId::kNumeric:
      return read_numeric(reader);
    case SqlTypeId::kBytea:
      return Bytes{bytes};
    case SqlTypeId::kTimestamp:
    case SqlTypeId::kTimestampTz:
      return ValueView(
          ValueType::kTimestamp,
          shift_microseconds(reader.read_integer<std::int64_t>(), kPostgresEpochMicroseconds));
    case SqlTypeId::kInterval:
      return read_interval(reader);
    default:
      return parse_text_value(type, bytes);
  }
}

void append_binary_value(Buffer& output, SqlType type, ValueView value) {
  switch (type.id) {
    case SqlTypeId::kBool:
      return append_integer<std::uint8_t>(output, value.get_bool());
    case SqlTypeId::kInt2:
    case SqlTypeId::kInt4:
      // The client library can store any int64 in such a column.
      if (value.get_int64() > type.get_maximum() || value.get_int64() < -type.get_maximum() - 1) {
        throw SqlError(sqlstate::kNumericValueOutOfRange, "{} out of range", to_string(type));
      }
      return type == SqlTypeId::kInt2 ? append_integer<std::int16_t>(output, value.get_int64())
                                      : append_integer<std::int32_t>(output, value.get_int64());
    case SqlTypeId::kInt8:
    case SqlTypeId::kFloat8:
      return append_integer<std::int64_t>(output, value.get_bits());
    case SqlTypeId::kNumeric:
      return append_numeric(output, value.get_int64());
    case SqlTypeId::kBytea:
      return output.append(value.get_string());
    case SqlTypeId::kTimestamp:
    case SqlTypeId::kTimestampTz:
      return append_integer<std::int64_t>(
          output, shift_microseconds(value.get_bits(), -kPostgresEpochMicroseconds));
    default:
      return append_text_value(output, type, value);
  }
}

}  // namespace tessdb::gateway
