// A JSON library builds a tree for each line, which is an order of magnitude too slow for the log
// of a busy cluster.

#include "transfer/change_json.h"

#include <unistd.h>

#include <cmath>

#include "common/durable_file.h"
#include "common/errors.h"
#include "common/ids.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kOutputChunkBytes = 64 * kKiB;

void append_json_string(Buffer& output, std::string_view text) {
  const auto needs_escape = [](unsigned char byte) {
    return byte < ' ' || byte == '"' || byte == '\\';
  };
  output.append("\"");
  while (!text.empty()) {
    const std::size_t size = std::ranges::find_if(text, needs_escape) - text.begin();
    output.append(text.substr(0, size));
    if (size < text.size()) {
      output.append(text[size] >= ' ' ? fmt::format("\\{}", text[size])
                                      : fmt::format("\\u{:04x}", static_cast<int>(text[size])));
    }
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  output.append("\"");
}

}  // namespace

void append_json_value(Buffer& output, ValueView value, TypeVariant variant) {
  const ValueType type = value.get_type();
  if (type == ValueType::kInt64) {
    const fmt::format_int digits(value.get_bits());
    output.append({digits.data(), digits.size()});
  } else if (type == ValueType::kText) {
    append_json_string(output, value.get_string());
  } else if (type == ValueType::kNull) {
    output.append("null");
  } else if (type == ValueType::kBool ||
             (type == ValueType::kDouble && std::isfinite(value.get_double()))) {
    append_value_text(output, value, variant);
  } else {
    // Only the text of bytes has a character to escape, which is its first one.
    output.append(type == ValueType::kBytes ? "\"\\" : "\"");
    append_value_text(output, value, variant);
    output.append("\"");
  }
}

Status ChangeJsonWriter::write_batch(const ChangeBatch& batch) {
  epoch_member_ = fmt::format(R"({{"epoch":"{}",)", batch.get_epoch());
  table_texts_.clear();
  bool has_lines = false;
  TESSDB_RETURN_IF_ERROR(batch.visit_changes([&](const Change& change) {
    if (options_.has_schema_lines ||
        (change.kind != ChangeKind::kCreateTable && change.kind != ChangeKind::kAlterTable)) {
      append_change(change);
      has_lines = true;
    }
    return output_.size() < kOutputChunkBytes ? Status() : flush_output();
  }));
  // Without lines, a batch that is not empty still moves the oldest position that can be resumed.
  if (options_.has_commit_lines && (has_lines || !batch.is_empty())) {
    output_.append(epoch_member_ + R"("operation":"commit","time":)");
    append_json_value(output_, batch.get_time());
    output_.append("}\n");
  }
  return flush_output();
}

const ChangeJsonWriter::TableText& ChangeJsonWriter::get_table_text(const TableSchema& table) {
  const auto [entry, is_new] = table_texts_.try_emplace(&table);
  if (is_new) {
    const auto quote_name = [](std::string_view name) {
      Buffer quoted;
      append_json_string(quoted, name);
      return std::string(quoted.get_view());
    };
    entry->second.line_prefix =
        fmt::format(R"({}"table":{},"operation":")", epoch_member_, quote_name(table.name));
    for (const ColumnSchema& column : table.columns) {
      entry->second.member_names.push_back(quote_name(column.name) + ':');
    }
  }
  return entry->second;
}

void ChangeJsonWriter::append_change(const Change& change) {
  const TableText& text = get_table_text(change.table);
  output_.append(text.line_prefix);
  output_.append(to_string(change.kind));
  output_.append(R"(","key":)");
  append_values(change.table, text, change.key);
  output_.append(R"(,"values":)");
  append_values(change.table, text, change.values);
  if (change.kind == ChangeKind::kReplaceTable) {
    output_.append(R"(,"source":)");
    append_json_string(output_, change.source_table);
  } else if (change.kind == ChangeKind::kCreateTable || change.kind == ChangeKind::kAlterTable) {
    for (std::string_view separator = R"(,"columns":[)";
         const ColumnSchema& column : change.table.columns) {
      output_.append(std::exchange(separator, ","));
      output_.append(R"({"name":)");
      append_json_string(output_, column.name);
      output_.append(fmt::format(R"(,"type":"{}","default":)", to_string(column.get_type())));
      append_json_value(output_, column.default_value, column.modifier.variant);
      output_.append("}");
    }
    output_.append("]");
  }
  output_.append("}\n");
}

void ChangeJsonWriter::append_values(const TableSchema& table, const TableText& text,
                                     std::span<const ColumnValue> values) {
  for (const ColumnValue& element : values) {
    *output_.extend(1) = &element == values.data() ? '{' : ',';
    output_.append(text.member_names[element.column_index]);
    append_json_value(output_, element.value, table.columns[element.column_index].modifier.variant);
  }
  output_.append(values.empty() ? "{}" : "}");
}

Status ChangeJsonWriter::flush_output() {
  TESSDB_RETURN_IF_ERROR(write_fully(STDOUT_FILENO, output_.get_view(), "standard output"));
  output_.clear();
  return {};
}

}  // namespace tessdb::transfer
