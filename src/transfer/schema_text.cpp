#include "transfer/schema_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/errors.h"
#include "engine/program/codecs.h"
#include "engine/program/conversion.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

constexpr const char* kNotNull = "not-null";

struct ComputedDefault {
  std::string_view text;
  ValueType type;
  Expression (*make_expression)();
};

constexpr ComputedDefault kComputedDefaults[] = {{"now()", ValueType::kTimestamp, current_time},
                                                 {"next_value()", ValueType::kInt64, next_value},
                                                 {"random_id()", ValueType::kBytes, random_id}};

std::string strip_spaces(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

Result<Value> parse_column_value(const ColumnSchema& column, std::string_view text) {
  Buffer scratch;
  const auto format = gateway::ColumnFormat::find_format(column);
  const Result<ValueView> value =
      format ? parse_sql_value(*format, column.get_type(), text, {}, scratch)
             : parse_value(column.get_type(), text, {}, scratch);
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
  if (parts.size() < 2 || (parts.size() == 3 && parts[2] != kNotNull)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the column is {}; expected NAME:TYPE[:not-null][=DEFAULT]",
                      quote_excerpt(text));
  }
  TESSDB_ASSIGN_OR_RETURN(type, parse_column_type(parts[1]));
  ColumnSchema column{.name = parts[0],
                      .type = type.type,
                      .is_nullable = parts.size() == 2,
                      .modifier = type.modifier};
  if (sides.size() == 1) {
    return column;
  }
  for (const ComputedDefault& computed : kComputedDefaults) {
    if (sides[1] == computed.text && type.type == computed.type) {
      column.computed_default = computed.make_expression();
      return column;
    }
  }
  TESSDB_ASSIGN_OR_RETURN(default_value, parse_column_value(column, sides[1]));
  column.default_value = std::move(default_value);
  return column;
}

std::optional<std::string> format_default(const ColumnSchema& column) {
  if (!column.computed_default.is_empty()) {
    const auto* computed =
        std::ranges::find(kComputedDefaults, encode_to_string(column.computed_default),
                          [](const ComputedDefault& candidate) {
                            return encode_to_string(candidate.make_expression());
                          });
    return std::string(computed != std::end(kComputedDefaults) ? computed->text : "(computed)");
  }
  Buffer text;
  append_value_text(text, column.default_value, column.modifier.variant);
  return column.default_value.is_null() ? std::nullopt
                                        : std::optional(std::string(text.get_view()));
}

std::string format_column(const ColumnSchema& column) {
  const std::optional<std::string> default_text = format_default(column);
  return fmt::format("{}:{}{}{}", column.name, to_string(column.get_type()),
                     column.is_nullable ? "" : fmt::format(":{}", kNotNull),
                     default_text ? "=" + *default_text : "");
}

UniqueKeySchema parse_unique_key(const std::string& text) {
  const std::vector<std::string> sides = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const std::vector<std::string> columns = absl::StrSplit(sides.back(), ',');
  return {sides.size() == 2 ? sides[0] : absl::StrJoin(columns, "_"), columns};
}

IndexSchema parse_index(const std::string& text) {
  UniqueKeySchema key = parse_unique_key(text);
  return {std::move(key.name), std::move(key.columns)};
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
    value_text = absl::StrReplaceAll(value_text.substr(1, value_text.size() - 2), {{"''", "'"}});
  }
  TESSDB_ASSIGN_OR_RETURN(value, parse_column_value(*schema, value_text));
  // The stored form of a value that char or real cannot hold exactly.
  if (const TypeVariant variant = schema->modifier.variant;
      variant == TypeVariant::kChar || variant == TypeVariant::kFloat32) {
    TESSDB_ASSIGN_OR_RETURN(fitted, assign_value(value, {schema->type, {variant}}));
    value = std::move(fitted);
  }
  return Expression::apply_operator(symbol->second, column(schema->name), Expression(value));
}

}  // namespace tessdb::transfer
