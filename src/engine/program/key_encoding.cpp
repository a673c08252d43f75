#include "engine/program/key_encoding.h"

#include <cmath>

#include "engine/program/decimal.h"
#include "engine/program/inet.h"

namespace tessdb {
namespace {

constexpr ByteView kStringTerminator("\x00\x01", 2);
constexpr ByteView kEscapedZero("\x00\xFF", 2);

// As in comparisons, the two zeros are equal, and all NaNs are equal and above infinity.
std::uint64_t get_ordered_bits(double number) {
  if (std::isnan(number)) {
    return UINT64_MAX;
  }
  const auto bits = std::bit_cast<std::uint64_t>(number);
  return number < 0 ? ~bits : bits | kSignBit;
}

void append_string(Buffer& key, ByteView string) {
  for (std::size_t zero = string.find('\0'); zero != ByteView::npos; zero = string.find('\0')) {
    key.append(string.substr(0, zero));
    key.append(kEscapedZero);
    string.remove_prefix(zero + 1);
  }
  store_bytes(store_bytes(key.extend(string.size() + kStringTerminator.size()), string),
              kStringTerminator);
}

void append_string_value(Buffer& key, ValueView value) {
  if (value.get_type() == ValueType::kDecimal) {
    append_string(key, get_decimal_sort_key(value.get_string()));
  } else if (value.get_type() == ValueType::kInet) {
    append_string(key, get_inet_sort_key(value.get_string()));
  } else {
    append_string(key, value.get_string());
  }
}

}  // namespace

void append_noninteger_key_value(Buffer& key, ValueView value) {
  if (is_string_type(value.get_type())) {
    append_string_value(key, value);
  } else if (value.get_type() == ValueType::kBool) {
    *key.extend(1) = static_cast<char>(value.get_bits());
  } else {
    const std::uint64_t bits = get_ordered_bits(std::bit_cast<double>(value.get_bits()));
    store_unaligned(key.extend(sizeof(bits)), __builtin_bswap64(bits));
  }
}

ByteView get_key_prefix(ByteView key, std::span<const ValueType> types) {
  std::size_t size = 0;
  for (const ValueType type : types) {
    if (is_string_type(type)) {
      size = std::min(key.find(kStringTerminator, size), key.size()) + kStringTerminator.size();
    } else {
      size += type == ValueType::kBool ? 1 : sizeof(std::uint64_t);
    }
  }
  return key.substr(0, size);
}

std::string get_prefix_successor(ByteView prefix) {
  std::string successor(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (!successor.empty()) {
    successor.back() = static_cast<char>(static_cast<std::uint8_t>(successor.back()) + 1);
  }
  return successor;
}

}  // namespace tessdb
