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

ValueView consume_string_value(ByteView& key, ValueType type, std::string& storage) {
  const std::size_t size = key.find(kStringTerminator);
  if (size == ByteView::npos) {
    return {};
  }
  ByteView string = key.substr(0, size);
  key.remove_prefix(size + kStringTerminator.size());
  if (string.find('\0') != ByteView::npos) {
    storage.clear();
    for (std::size_t index = 0; index < string.size(); index += string[index] == '\0' ? 2 : 1) {
      storage += string[index];
    }
    string = storage;
  }
  if (type != ValueType::kDecimal && type != ValueType::kInet) {
    return {type, string};
  }
  storage = type == ValueType::kDecimal ? parse_decimal_sort_key(std::string(string))
                                        : parse_inet_sort_key(string);
  return storage.empty() ? ValueView() : ValueView(type, storage);
}

}  // namespace

ValueView consume_key_value(ByteView& key, ValueType type, std::string& storage) {
  if (is_string_type(type)) {
    return consume_string_value(key, type, storage);
  }
  const std::size_t size = type == ValueType::kBool ? 1 : sizeof(std::uint64_t);
  if (key.size() < size) {
    return {};
  }
  const char* bytes = key.data();
  key.remove_prefix(size);
  if (type == ValueType::kBool) {
    return *bytes != 0;
  }
  const std::uint64_t bits = __builtin_bswap64(load_unaligned<std::uint64_t>(bytes));
  const bool is_inverted = type == ValueType::kDouble && (bits & kSignBit) == 0;
  return {type, static_cast<std::int64_t>(is_inverted ? ~bits : bits ^ kSignBit)};
}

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
