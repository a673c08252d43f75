#pragma once

// PostgreSQL's text and binary representations of values other than null. Errors throw SqlError.

#include "common/buffer.h"
#include "gateway/types/sql_type.h"

namespace tessdb::gateway {

Value parse_text_value(SqlType type, std::string_view text);
Value parse_binary_value(SqlType type, ByteView bytes);

void append_text_value(Buffer& output, SqlType type, ValueView value);
void append_binary_value(Buffer& output, SqlType type, ValueView value);

// Throws unless `text` is UTF-8 without a zero byte.
void check_text_encoding(std::string_view text);

}  // namespace tessdb::gateway
