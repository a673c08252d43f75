#pragma once

// Makes Value, ValueView, Expression, TableSchema and Program usable with protocol/codec.h.
// A value is its ValueType followed by nothing (null), one byte (bool), a counted string, or eight
// bytes. The parameters of a request are encoded values without a count.

#include <span>

#include "engine/program/column_type.h"
#include "protocol/codec.h"
#include "tessdb/program.h"
#include "tessdb/schema.h"

namespace tessdb {

// Returns true for the types whose values are encoded as their 64 bits.
constexpr bool is_word_type(ValueType type) {
  return (type >= ValueType::kInt64 && type <= ValueType::kTimestamp) || type == ValueType::kDate;
}

[[gnu::always_inline]] inline std::size_t get_encoded_size(ValueView value) {
  if (is_word_type(value.get_type())) {
    return 1 + sizeof(std::int64_t);
  }
  // A bool takes one byte, like the count of an empty string.
  return value.is_null() ? 1 : 1 + get_counted_size(value.get_string_size());
}

// Writes get_encoded_size(value) bytes and returns their end.
[[gnu::always_inline]] inline char* store_encoded_value(char* output, ValueView value) {
  const ValueType type = value.get_type();
  *output++ = static_cast<char>(type);
  if (is_word_type(type)) {
    store_unaligned(output, value.get_bits());
    return output + sizeof(std::int64_t);
  }
  if (is_string_type(type)) {
    return store_counted_bytes(output, value.get_string());
  }
  if (!value.is_null()) {
    *output++ = static_cast<char>(value.get_bits() != 0);
  }
  return output;
}

template <>
struct Codec<ValueView> {
  static void write(Buffer& output, ValueView value) {
    store_encoded_value(output.extend(get_encoded_size(value)), value);
  }
  [[gnu::flatten]] static void read(Decoder& input, ValueView& value) {
    const auto type = input.read<ValueType>();
    if (is_word_type(type)) {
      value = {type, input.read<std::int64_t>()};
    } else if (is_string_type(type)) {
      value = {type, input.read<ByteView>()};
      if (type != ValueType::kText && type != ValueType::kBytes && !is_canonical_value(value))
          [[unlikely]] {
        value = {};
        input.set_failed();
      }
    } else if (type == ValueType::kBool) {
      value = input.read<bool>();
    } else {
      value = {};
      if (type != ValueType::kNull) {
        input.set_failed();
      }
    }
  }
};

template <>
struct Codec<Value> {
  static void write(Buffer& output, const Value& value) { encode(output, value.get_view()); }
  static void read(Decoder& input, Value& value) { value = input.read<ValueView>(); }
};

template <>
struct Codec<Expression> {
  static void write(Buffer& output, const Expression& expression);
  static void read(Decoder& input, Expression& expression);
};

// The stored forms of these types are in schema_codec.cpp.
// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define TESSDB_DECLARE_CODEC(Type)                        \
  template <>                                             \
  struct Codec<Type> {                                    \
    static void write(Buffer& output, const Type& value); \
    static void read(Decoder& input, Type& value);        \
  }
// NOLINTEND(bugprone-macro-parentheses)
TESSDB_DECLARE_CODEC(ColumnSchema);
TESSDB_DECLARE_CODEC(UniqueKeySchema);
TESSDB_DECLARE_CODEC(IndexSchema);
TESSDB_DECLARE_CODEC(CheckSchema);
TESSDB_DECLARE_CODEC(TableSchema);
#undef TESSDB_DECLARE_CODEC

template <>
struct Codec<Program> {
  static void write(Buffer& output, const Program& program);
  static void read(Decoder& input, Program& program);
};

inline void encode_parameters(Buffer& output, std::span<const ValueView> parameters) {
  for (const ValueView& value : parameters) {
    encode(output, value);
  }
}

}  // namespace tessdb
