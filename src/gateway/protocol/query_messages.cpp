#include "gateway/protocol/query_messages.h"

#include "gateway/executor/row_buffer.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

bool is_binary_format(const std::vector<bool>& formats, std::size_t index) {
  return formats.size() == 1 ? formats[0] : index < formats.size() && formats[index];
}

}  // namespace

std::vector<bool> read_formats(WireReader& reader) {
  std::vector<bool> formats(reader.read_integer<std::uint16_t>());
  for (auto&& is_binary : formats) {
    const auto code = reader.read_integer<std::uint16_t>();
    if (code > 1) {
      throw SqlError(sqlstate::kInvalidParameterValue, "unsupported format code: {}", code);
    }
    is_binary = code == 1;
  }
  return formats;
}

void check_format_count(const std::vector<bool>& formats, std::size_t value_count) {
  if (formats.size() > 1 && formats.size() != value_count) {
    throw SqlError(sqlstate::kProtocolViolation, "bind message has {} formats for {} values",
                   formats.size(), value_count);
  }
}

std::vector<Value> read_parameters(WireReader& reader, const std::vector<SqlType>& types,
                                   const FormatContext& time) {
  const std::vector<bool> formats = read_formats(reader);
  std::vector<Value> values(reader.read_integer<std::uint16_t>());
  if (values.size() != types.size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message supplies {} parameters, but the prepared statement requires {}",
                   values.size(), types.size());
  }
  check_format_count(formats, values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (const auto size = reader.read_integer<std::uint32_t>(); size != UINT32_MAX) {
      const ByteView bytes = reader.read_bytes(size);
      values[index] = is_binary_format(formats, index)
                          ? parse_binary_value(types[index], bytes)
                          : parse_text_value(types[index], bytes, time);
    }
  }
  return values;
}

std::pair<bool, std::string> read_target(WireReader reader) {
  const auto kind = reader.read_integer<char>();
  if (kind != 'S' && kind != 'P') {
    throw SqlError(sqlstate::kProtocolViolation, "invalid Describe or Close message subtype {:d}",
                   kind);
  }
  return {kind == 'S', std::string(reader.read_string())};
}

void append_empty_message(Buffer& output, char type) { const WireMessage message(output, type); }

void append_data_row(Buffer& output, const std::vector<OutputColumn>& columns,
                     const std::vector<bool>& formats, std::span<const ValueView> row,
                     const FormatContext& context) {
  const std::size_t row_offset = output.size();
  WireMessage message(output, backend::kDataRow);
  message.add_integer<std::uint16_t>(row.size());
  for (std::size_t index = 0; index < row.size(); ++index) {
    message.add_integer<std::uint32_t>(UINT32_MAX);  // The size of null.
    if (!row[index].is_null()) {
      const std::size_t offset = output.size();
      is_binary_format(formats, index)
          ? append_binary_value(output, columns[index].type, row[index])
          : append_text_value(output, columns[index].type, row[index], context);
      check_buffer_size(offset - row_offset, "a formatted row", kMaxFormattedRowBytes);
      const auto size = static_cast<std::uint32_t>(output.size() - offset);
      store_unaligned(output.data() + offset - sizeof(size), boost::endian::native_to_big(size));
    }
  }
}

void append_row_description(Buffer& output, const std::vector<OutputColumn>& columns,
                            const std::vector<bool>& formats) {
  WireMessage message(output, backend::kRowDescription);
  message.add_integer<std::uint16_t>(columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const SqlType type = columns[index].type;
    message.add_string(columns[index].name)
        .add_integer<std::uint32_t>(0)  // No table OID,
        .add_integer<std::uint16_t>(0)  // and no column number.
        .add_integer<std::uint32_t>(type.get_oid())
        .add_integer<std::int16_t>(type.is_array ? -1 : type.get_info().size)
        .add_integer<std::int32_t>(type.get_typmod())
        .add_integer<std::uint16_t>(is_binary_format(formats, index));
  }
}

}  // namespace tessdb::gateway
