#include "gateway/protocol/copy_format.h"

#include "gateway/executor/row_buffer.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kEndMarker = "\\.";

bool consume_character(std::string_view& input, char character) {
  const bool is_present = input.starts_with(character);
  input.remove_prefix(is_present);
  return is_present;
}

}  // namespace

CopyFormat::CopyFormat(const std::vector<ParseNode>& options) {
  std::optional<std::string> delimiter;
  std::optional<std::string> null_text;
  for (const ParseNode& option : options) {
    const std::string_view name = option.get_text("defname");
    if (name == "freeze") {
      continue;  // It saves a later VACUUM, which tables do not need.
    }
    if (name != "format" && name != "header" && name != "delimiter" && name != "null") {
      throw_unsupported(fmt::format("the COPY option {}", name));
    }
    const std::string value = option["arg"].get_constant_text();
    if (name == "format" && (value == "csv" || value == "text")) {
      is_csv_ = value == "csv";
    } else if (name == "header" && value != "match") {
      has_header_ = parse_bool(value);
    } else if (name == "delimiter" || name == "null") {
      (name == "null" ? null_text : delimiter) = value;
    } else {
      throw_unsupported(fmt::format("COPY with {} {}", name, value));
    }
  }
  const std::string_view reserved =
      is_csv_ ? "\r\n\"" : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
  if (delimiter &&
      (delimiter->size() != 1 || reserved.find(*delimiter) != std::string_view::npos)) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "COPY delimiter must be one byte that has no other meaning");
  }
  delimiter_ = delimiter.value_or(is_csv_ ? "," : "\t")[0];
  null_text_ = null_text.value_or(is_csv_ ? "" : "\\N");
}

std::optional<CopyFormat::Fields> CopyFormat::consume_record(std::string_view& input) {
  if (input.empty() || (input.starts_with(kEndMarker) &&
                        input.substr(0, input.find_first_of("\r\n")) == kEndMarker)) {
    return std::nullopt;
  }
  Fields fields;
  do {
    fields.push_back(consume_field(input));
    if (fields.size() > kMaxColumnCount) {
      throw SqlError(sqlstate::kBadCopyFileFormat, "extra data after last expected column");
    }
  } while (consume_character(input, delimiter_));
  consume_line_ending(input);
  return fields;
}

void CopyFormat::consume_line_ending(std::string_view& input) {
  const std::string_view ending =
      input.substr(0, input.starts_with("\r\n") && line_ending_ != "\r" ? 2 : 1);
  if (line_ending_.empty()) {
    line_ending_ = ending;
  }
  if (!ending.empty() && ending != line_ending_) {
    throw SqlError(sqlstate::kBadCopyFileFormat, "{} {} found in data",
                   is_csv_ ? "unquoted" : "literal", ending == "\n" ? "newline" : "carriage return")
        .with_hint("Every record must have the line ending of the first.");
  }
  input.remove_prefix(ending.size());
}

std::optional<std::string> CopyFormat::consume_field(std::string_view& input) const {
  const std::string_view start = input;
  std::string storage;
  const Result<text::CsvFieldText> field =
      text::consume_csv_field(input, get_csv_syntax(), storage);
  if (!field.is_ok()) {
    throw SqlError(sqlstate::kBadCopyFileFormat, "{}",
                   is_csv_ ? "unterminated CSV quoted field" : field.get_status().get_message());
  }
  return start.substr(0, start.size() - input.size()) == null_text_
             ? std::nullopt
             : std::optional<std::string>(field->text);
}

void CopyFormat::append_record(Buffer& output, const std::vector<OutputColumn>& columns,
                               std::span<const ValueView> values,
                               const FormatContext& context) const {
  Buffer text;
  for (std::size_t index = 0; index < values.size(); ++index) {
    check_buffer_size(output.size(), "a formatted row", kMaxFormattedRowBytes);
    output.append({&delimiter_, index > 0});
    if (values[index].is_null()) {
      output.append(null_text_);
    } else {
      text.clear();
      append_text_value(text, columns[index].type, values[index], context);
      append_field(output, text.get_view());
    }
  }
  output.append("\n");
}

void CopyFormat::append_field(Buffer& output, std::string_view text) const {
  text::append_csv_field(output, text, get_csv_syntax(), text == null_text_ || text == kEndMarker);
}

std::size_t CopyFormat::measure_whole_records(std::string_view input) const {
  // Before the first record has been parsed, a newline in a field says nothing about the ending.
  if (const std::size_t size =
          line_ending_ == "\r" ? 0 : text::measure_whole_records(input, get_csv_syntax(), '\n');
      size > 0) {
    return size;
  }
  input.remove_suffix(input.ends_with('\r') ? 1 : 0);  // A newline may follow.
  return text::measure_whole_records(input, get_csv_syntax(), '\r');
}

}  // namespace tessdb::gateway
