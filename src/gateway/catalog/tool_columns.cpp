#include "gateway/catalog/tool_columns.h"

#include "common/errors.h"
#include "gateway/types/stored_value.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {

std::optional<ColumnFormat> ColumnFormat::find_format(const ColumnSchema& column) {
  SqlType type = get_sql_type(column);
  return type == SqlType(column.get_type()) ? std::nullopt
                                            : std::optional(ColumnFormat(std::move(type)));
}

Result<Value> ColumnFormat::parse_text(std::string_view text,
                                       const std::optional<absl::TimeZone>& zone) const {
  try {
    Value value = parse_text_value(type_, text, {zone.value_or(absl::UTCTimeZone())});
    const FormatContext other_context{zone.value_or(absl::FixedTimeZone(3600)),
                                      Timestamp(std::chrono::days(7))};
    if (type_.get_info().category == TypeCategory::kTime &&
        parse_text_value(type_, text, other_context).get_view() != value.get_view()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the value is \"{:.100}\"; expected fixed times with an offset, or --time-zone", text);
    }
    return value;
  } catch (const SqlError& error) {
    return Status(ErrorCode::kInvalidArgument, error.what());
  }
}

std::optional<std::string> ColumnFormat::format_value(ValueView value) const {
  try {
    return has_valid_encoding(type_, value) ? std::optional(format_output(type_, value, {}))
                                            : std::nullopt;
  } catch (const SqlError&) {
    return std::nullopt;
  }
}

Result<std::map<std::string, SequenceMapping>> list_column_sequences(const SchemaSnapshot& snapshot,
                                                                     const std::string& table) {
  std::map<std::string, SequenceMapping> sequences;
  try {
    SchemaCache schema;
    schema.update_tables(snapshot);
    const auto entry = schema.get_tables().find(table);
    for (std::size_t index = 0;
         entry != schema.get_tables().end() && index < entry->second->columns.size(); ++index) {
      if (auto mapping = find_column_sequence(*entry->second, index, schema)) {
        sequences.emplace(entry->second->columns[index].name, *std::move(mapping));
      }
    }
  } catch (const SqlError& error) {
    return Status(ErrorCode::kInvalidArgument, error.what());
  }
  return sequences;
}

}  // namespace tessdb::gateway
