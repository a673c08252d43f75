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

template <>
struct Codec<ValueView> {
  static void write(Buffer& output, ValueView value) {
    const ValueType type = value.get_type();
    encode(output, type);
    if (is_string_type(type)) {
      encode(output, value.get_string());
    } else if (type == ValueType::kBool) {
      encode(output, value.get_bool());
    } else if (type != ValueType::kNull) {
      encode(output, value.get_bits());
    }
  }
  static void read(Decoder& input, ValueView& value) {
    const auto type = input.read<ValueType>();
    value = {};
    if (type > kLastValueType) {
      input.set_failed();
    } else if (is_string_type(type)) {
      value = {type, input.read<ByteView>()};
      if (type != ValueType::kText && type != ValueType::kBytes && !is_canonical_value(value))
          [[unlikely]] {
        value = {};
        input.set_failed();
      }
    } else if (type == ValueType::kBool) {
      value = input.read<bool>();
    } else if (type != ValueType::kNull) {
      value = {type, input.read<std::int64_t>()};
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
