#include "transfer/csv_writer.h"

#include <algorithm>

#include "common/errors.h"
#include "text/csv_field.h"
#include "transfer/formula_guard.h"
#include "transfer/schema_text.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {

Result<CsvWriter> CsvWriter::create(const TableSchema& table, std::vector<std::string> column_names,
                                    CsvFormat format) {
  CsvWriter writer;
  for (const std::string& name : column_names) {
    TESSDB_ASSIGN_OR_RETURN(column, find_column(table, name));
    writer.variants_.push_back(column->modifier.variant);
    writer.sql_formats_.push_back(gateway::ColumnFormat::find_format(*column));
  }
  writer.format_ = format;
  writer.column_names_ = std::move(column_names);
  return writer;
}

void CsvWriter::append_header(Buffer& output) {
  for (std::size_t index = 0; index < column_names_.size(); ++index) {
    append_text_field(output, column_names_[index]);
    append_terminator(output, index);
  }
}

void CsvWriter::append_row(Buffer& output, std::span<const ValueView> values) {
  TESSDB_CHECK(values.size() == variants_.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::optional<gateway::ColumnFormat>& format = sql_formats_[index];
    if (values[index].get_type() == ValueType::kText) {
      append_text_field(output, values[index].get_string());
    } else if (const std::optional<std::string> text = format && !values[index].is_null()
                                                           ? format->format_value(values[index])
                                                           : std::nullopt) {
      append_quoted_field(output, *text);
    } else {
      append_value_text(output, values[index], variants_[index]);
    }
    append_terminator(output, index);
  }
}

void CsvWriter::append_text_field(Buffer& output, std::string_view text) {
  std::string guarded;
  if (format_.guards_formulas && needs_formula_guard(text)) {
    text = guarded.append(kFormulaGuard).append(text);
    ++guarded_field_count_;
  }
  append_quoted_field(output, text);
}

void CsvWriter::append_quoted_field(Buffer& output, std::string_view text) const {
  constexpr std::string_view kEndOfCopyData = "\\.";
  // A reader may split the line at another delimiter, and find a formula after it.
  const bool has_delimiter = std::ranges::any_of(
      text, [](char byte) { return byte == ',' || byte == ';' || byte == '\t' || byte == '|'; });
  text::append_csv_field(output, text, {format_.delimiter},
                         text.empty() || has_delimiter || text == kEndOfCopyData ||
                             (format_.delimiter == '\t' && text::may_have_escapes(text)));
}

void CsvWriter::append_terminator(Buffer& output, std::size_t column_index) const {
  *output.extend(1) = column_index + 1 == variants_.size() ? '\n' : format_.delimiter;
}

}  // namespace tessdb::transfer
