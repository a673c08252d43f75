#pragma once

// PostgreSQL's text and binary representations of values other than null. Parsing ignores the
// modifier of a type, and its errors throw SqlError.

#include "common/buffer.h"
#include "gateway/types/sql_type.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

Value parse_text_value(SqlType type, std::string_view text, const FormatContext& context);
Value parse_binary_value(SqlType type, ByteView bytes);
bool parse_bool(std::string_view text);

void append_text_value(Buffer& output, SqlType type, ValueView value, const FormatContext& context);
inline std::string format_output(const SqlType& type, ValueView value,
                                 const FormatContext& context) {
  Buffer text;
  append_text_value(text, type, value, context);
  return std::string(text.get_view());
}
void append_binary_value(Buffer& output, SqlType type, ValueView value);

// Throws unless `text` is UTF-8 without a zero byte.
void check_text_encoding(std::string_view text);

}  // namespace tessdb::gateway
