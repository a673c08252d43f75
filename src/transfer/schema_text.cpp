#include "transfer/schema_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/errors.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

constexpr const char* kNotNull = "not-null";

std::string strip_spaces(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

Result<Value> parse_column_value(const ColumnSchema& column, std::string_view text) {
  Buffer scratch;
  const Result<ValueView> value = parse_value(column.type, text, {}, scratch);
  if (!value.is_ok()) {
    return make_error(value.get_code(), "column {}: {}", column.name,
                      value.get_status().get_message());
  }
  return Value(*value);
}

Result<Expression> parse_null_test(const std::string& text) {
  for (const bool is_negated : {false, true}) {
    const std::string suffix = is_negated ? " is not null" : " is null";
    if (absl::EndsWithIgnoreCase(text, suffix)) {
      const Expression test =
          is_null(column(strip_spaces(text.substr(0, text.size() - suffix.size()))));
      return is_negated ? !test : test;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the filter is {}; expected COLUMN OPERATOR VALUE with one of = != < <= > >=, "
                    "or COLUMN is [not] null",
                    quote_excerpt(text));
}

}  // namespace

std::vector<std::string> list_column_names(const TableSchema& table) {
  std::vector<std::string> names(table.columns.size());
  std::ranges::transform(table.columns, names.begin(), &ColumnSchema::name);
  return names;
}

const std::vector<std::string>& get_partition_key(const TableSchema& table) {
  return table.partition_key.empty() && !table.is_reference ? table.primary_key
                                                            : table.partition_key;
}

Result<const ColumnSchema*> find_column(const TableSchema& table, std::string_view name) {
  const auto column = std::ranges::find(table.columns, name, &ColumnSchema::name);
  if (column == table.columns.end()) {
    return make_error(ErrorCode::kUnknownColumn, "table {} has no column {}; expected one of {}",
                      table.name, quote_excerpt(name), fmt::join(list_column_names(table), ", "));
  }
  return &*column;
}

Result<ColumnSchema> parse_column(const std::string& text) {
  const std::vector<std::string> sides = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const std::vector<std::string> parts = absl::StrSplit(sides[0], absl::MaxSplits(':', 2));
  const ValueType type =
      parts.size() < 2 ? ValueType::kNull : parse_value_type(parts[1]).value_or(ValueType::kNull);
  if (type == ValueType::kNull || (parts.size() == 3 && parts[2] != kNotNull)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the column is {}; expected NAME:TYPE[:not-null][=DEFAULT] with the type "
                      "int64, double, bool, timestamp, text or bytes",
                      quote_excerpt(text));
  }
  ColumnSchema column{parts[0], type, parts.size() == 2};
  if (sides.size() == 2) {
    TESSDB_ASSIGN_OR_RETURN(default_value, parse_column_value(column, sides[1]));
    column.default_value = std::move(default_value);
  }
  return column;
}

std::string format_column(const ColumnSchema& column) {
  Buffer text;
  text.append(fmt::format("{}:{}", column.name, to_string(column.type)));
  if (!column.is_nullable) {
    text.append(fmt::format(":{}", kNotNull));
  }
  if (!column.default_value.is_null()) {
    text.append("=");
    append_value_text(text, column.default_value);
  }
  return std::string(text.get_view());
}

UniqueKeySchema parse_unique_key(const std::string& text) {
  const std::vector<std::string> sides = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const std::vector<std::string> columns = absl::StrSplit(sides.back(), ',');
  return {sides.size() == 2 ? sides[0] : absl::StrJoin(columns, "_"), columns};
}

Result<Expression> parse_filter(const TableSchema& table, const std::string& text) {
  static const std::map<std::string, Opcode> kOpcodeBySymbol{
      {"=", Opcode::kEqual},        {"!=", Opcode::kNotEqual}, {"<", Opcode::kLess},
      {"<=", Opcode::kLessOrEqual}, {">", Opcode::kGreater},   {">=", Opcode::kGreaterOrEqual}};
  constexpr const char* kSymbolCharacters = "=!<>";
  const std::size_t start = std::min(text.find_first_of(kSymbolCharacters), text.size());
  const std::size_t end = std::min(text.find_first_not_of(kSymbolCharacters, start), text.size());
  const auto symbol = kOpcodeBySymbol.find(text.substr(start, end - start));
  if (symbol == kOpcodeBySymbol.end()) {
    return parse_null_test(strip_spaces(text));
  }
  TESSDB_ASSIGN_OR_RETURN(schema, find_column(table, strip_spaces(text.substr(0, start))));
  std::string value_text = strip_spaces(text.substr(end));
  if (value_text.size() >= 2 && value_text.starts_with('\'') && value_text.ends_with('\'')) {
    value_text = value_text.substr(1, value_text.size() - 2);
  }
  TESSDB_ASSIGN_OR_RETURN(value, parse_column_value(*schema, value_text));
  return Expression::apply_operator(symbol->second, column(schema->name), Expression(value));
}

}  // namespace tessdb::transfer
