#include "transfer/csv_converter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/errors.h"
#include "engine/program/conversion.h"
#include "transfer/formula_guard.h"
#include "transfer/schema_text.h"

namespace tessdb::transfer {
namespace {

std::string normalize_name(const std::string& name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(absl::StripAsciiWhitespace(name)),
                             {{" ", "_"}, {"-", "_"}});
}

Result<ColumnSchema> match_column(const TableSchema& table, const std::string& name) {
  std::vector<ColumnSchema> matches;
  for (const ColumnSchema& column : table.columns) {
    if (column.name == name) {
      return column;
    }
    if (normalize_name(column.name) == normalize_name(name)) {
      matches.push_back(column);
    }
  }
  if (matches.size() != 1) {
    return make_error(ErrorCode::kUnknownColumn,
                      "the header has {}; expected one of {}, or --ignore-columns",
                      quote_excerpt(name), fmt::join(list_column_names(table), ", "));
  }
  return matches.front();
}

}  // namespace

Result<CsvConverter> CsvConverter::create(const TableSchema& table,
                                          const std::vector<std::string>& header,
                                          CsvDialect dialect, const TextConventions& conventions,
                                          const std::vector<std::string>& ignored_names) {
  dialect.has_padded_header &= std::ranges::all_of(table.columns, [](const ColumnSchema& column) {
    return absl::StripAsciiWhitespace(column.name) == column.name;
  });
  CsvConverter converter(dialect, conventions);
  for (const std::string& name : header) {
    converter.columns_.emplace_back();
    converter.formats_.emplace_back();
    converter.is_ignored_.push_back(
        std::ranges::count(ignored_names, normalize_name(name), normalize_name) > 0);
    if (!name.empty() && !converter.is_ignored_.back()) {
      TESSDB_ASSIGN_OR_RETURN(column,
                              match_column(table, std::string(converter.remove_guard(name))));
      converter.formats_.back() = gateway::ColumnFormat::find_format(column);
      converter.columns_.back() = std::move(column);
    }
  }
  for (const ColumnSchema& column : table.columns) {
    int count = 0;
    for (std::size_t index = 0; index < header.size(); ++index) {
      if (converter.columns_[index] && converter.columns_[index]->name == column.name) {
        converter.field_order_.push_back(index);
        ++count;
      }
    }
    const bool is_required = column.computed_default.is_empty() &&
                             ((!column.is_nullable && column.default_value.is_null()) ||
                              std::ranges::count(table.primary_key, column.name) > 0);
    if (count > 1 || (count == 0 && is_required)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the header has the column {} {} times; expected once", column.name, count);
    }
  }
  if (converter.field_order_.empty()) {
    return Status(ErrorCode::kInvalidArgument, "the header names no column of the table");
  }
  for (std::size_t index = 0; index < header.size(); ++index) {
    if (!converter.columns_[index]) {
      converter.field_order_.push_back(index);
    }
  }
  return converter;
}

std::vector<std::string> CsvConverter::list_column_names() const {
  std::vector<std::string> names;
  for (const std::size_t index : field_order_) {
    if (const std::optional<ColumnSchema>& column = columns_[index]) {
      names.push_back(column->name);
    }
  }
  return names;
}

ConvertedChunk CsvConverter::convert_chunk(const CsvChunk& chunk) const {
  ConvertedChunk converted;
  converted.rows.reserve_bytes(chunk.text.size());
  Buffer row;
  Buffer scratch;
  ScratchArena arena;
  converted.file_error = parse_csv_records(
      chunk.text.get_view(), chunk.first_line, dialect_,
      [&](std::uint64_t line, std::span<const CsvField> fields) {
        if (is_blank_record(fields)) {
          if (!accepts_null_row(fields.size())) {
            return;
          }
          ++converted.readings.null_row_count;
        }
        row.clear();
        arena.clear();
        if (const Status status = convert_record(fields, row, scratch, arena, converted.readings);
            status.is_ok()) {
          converted.rows.add_row(row.get_view(), line);
        } else {
          converted.row_errors.push_back(fmt::format("line {}, {}", line, status.get_message()));
        }
      });
  return converted;
}

std::string_view CsvConverter::remove_guard(std::string_view text) const {
  return conventions_.has_apostrophe_guards ? remove_apostrophe_guard(text)
                                            : remove_formula_guard(text);
}

bool CsvConverter::is_text_field(std::size_t index) const {
  return columns_[index] && columns_[index]->type == ValueType::kText;
}

// COPY and spreadsheets write the spaces of a text without quotes. They never write spaces in the
// header, outside quotes or around another type, so those show that a person has aligned the
// fields.
bool CsvConverter::keeps_spaces(std::span<const CsvField> fields) const {
  if (fields.size() != columns_.size()) {
    return false;
  }
  bool is_aligned = dialect_.has_padded_header;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    is_aligned |= fields[index].has_padding &&
                  (fields[index].has_quotes || !(is_text_field(index) || is_ignored_[index]));
  }
  return dialect_.keeps_spaces.value_or(!is_aligned);
}

bool CsvConverter::is_blank_record(std::span<const CsvField> fields) const {
  const auto is_blank = [](const CsvField& field) {
    return !field.has_quotes && field.text.empty();
  };
  return std::ranges::all_of(fields, is_blank) &&
         (std::ranges::none_of(fields, &CsvField::has_padding) || !keeps_spaces(fields));
}

std::optional<std::string_view> CsvConverter::read_text(const CsvField& field, bool has_data_spaces,
                                                        ReadingCounts& readings) const {
  std::string_view text = field.text;
  if (field.has_padding && !field.has_quotes) {
    ++(has_data_spaces ? readings.kept_space_count : readings.removed_space_count);
    text = has_data_spaces ? field.padded_text : text;
  }
  if (text.empty() && !field.has_quotes) {
    return std::nullopt;
  }
  // The export quotes each guarded text. Only a spreadsheet may have removed those quotes.
  const bool may_be_guarded =
      conventions_.has_apostrophe_guards ||
      (conventions_.has_formula_guards && dialect_.quoting != text::CsvQuoting::kBackslash &&
       (field.has_quotes || dialect_.has_windows_header));
  const std::string_view unguarded = may_be_guarded ? remove_guard(text) : text;
  readings.removed_guard_count += unguarded.size() < text.size() ? 1 : 0;
  return unguarded;
}

// A record of empty fields is a row, as in COPY. If it cannot be one, it is a blank line.
bool CsvConverter::accepts_null_row(std::size_t field_count) const {
  return field_count == columns_.size() && std::ranges::all_of(columns_, [](const auto& column) {
           return !column || column->is_nullable;
         });
}

// Fitting the value here gives an error its line and column, and a row its final key.
Result<ValueView> CsvConverter::convert_field(std::size_t index, std::string_view text,
                                              Buffer& scratch, ScratchArena& arena) const {
  const ColumnSchema& column = columns_[index].value();
  if (const std::optional<gateway::ColumnFormat>& format = formats_[index]) {
    return parse_sql_value(*format, column.get_type(), text, conventions_, scratch);
  }
  TESSDB_ASSIGN_OR_RETURN(value, parse_value(column.get_type(), text, conventions_, scratch));
  Status error;
  const ValueView fitted = fit_value(value, column.modifier, arena, error);
  TESSDB_RETURN_IF_ERROR(error);
  return fitted;
}

Status CsvConverter::convert_record(std::span<const CsvField> fields, Buffer& row, Buffer& scratch,
                                    ScratchArena& arena, ReadingCounts& readings) const {
  // Even an empty extra field can mean that an unquoted delimiter has shifted the values.
  if (fields.size() != columns_.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column {}: the record has {} fields; expected {}, as in the header",
                      std::min(fields.size(), columns_.size()) + 1, fields.size(), columns_.size());
  }
  const bool has_data_spaces = keeps_spaces(fields);
  const bool may_be_escaped =
      !dialect_.quoting && dialect_.delimiter == '\t' && !dialect_.has_windows_header;
  for (const std::size_t index : field_order_) {
    const std::optional<ColumnSchema>& column = columns_[index];
    const CsvField& field = fields[index];
    // Programs that quote every field write null as a pair of quotes.
    std::optional<std::string_view> text;
    if (is_text_field(index)) {
      text = read_text(field, has_data_spaces, readings);
    } else if (!field.text.empty() && !is_ignored_[index]) {
      text = field.text;
    }
    Result<ValueView> value = ValueView();
    if (text && may_be_escaped && !field.has_quotes && text::may_have_escapes(*text)) {
      value =
          make_error(ErrorCode::kInvalidArgument,
                     "the value is {}, and its backslash may be an escape of COPY; pass --format "
                     "text if it is, and otherwise --format csv",
                     quote_excerpt(*text));
    } else if (text) {
      value = column ? convert_field(index, *text, scratch, arena)
                     : Status(ErrorCode::kInvalidArgument, "the field is not empty");
    } else if (column && !column->is_nullable) {
      value =
          Status(ErrorCode::kNullViolation, "the field is empty, but the column is not nullable");
    }
    if (!value.is_ok()) {
      return make_error(value.get_code(), "column {} ({}): {}", index + 1,
                        column ? column->name : "without a name", value.get_status().get_message());
    }
    if (column) {
      encode(row, *value);
    }
  }
  return {};
}

}  // namespace tessdb::transfer
