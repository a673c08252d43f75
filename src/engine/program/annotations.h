#pragma once

// What SQL has stored about a column. Each line of ColumnSchema::annotation is "sql_NAME:VALUE".

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "engine/program/codecs.h"

namespace tessdb {

inline void add_annotation(ColumnSchema& column, std::string_view name, std::string_view value) {
  column.annotation.append(column.annotation.empty() ? "sql_" : "\nsql_")
      .append(name)
      .append(":")
      .append(value);
}

inline std::vector<std::string> list_annotations(const ColumnSchema& column,
                                                 std::string_view name) {
  const std::string prefix = "sql_" + std::string(name) + ":";
  std::vector<std::string> values;
  for (const absl::string_view line : absl::StrSplit(column.annotation, '\n')) {
    if (line.substr(0, prefix.size()) == prefix) {
      values.emplace_back(line.substr(prefix.size()));
    }
  }
  return values;
}

inline void remove_annotations(ColumnSchema& column, std::string_view name) {
  std::vector<std::string> lines = absl::StrSplit(column.annotation, '\n');
  std::erase_if(lines, [prefix = "sql_" + std::string(name) + ":"](const std::string& line) {
    return line.starts_with(prefix);
  });
  column.annotation = absl::StrJoin(lines, "\n");
}

template <typename T>
void add_encoded_annotation(ColumnSchema& column, std::string_view name, const T& value) {
  add_annotation(column, name, absl::Base64Escape(encode_to_string(value)));
}

template <typename T>
std::vector<T> list_encoded_annotations(const ColumnSchema& column, std::string_view name) {
  std::vector<T> values;
  for (const std::string& text : list_annotations(column, name)) {
    std::string encoded;
    if (std::optional<T> value =
            absl::Base64Unescape(text, &encoded) ? decode<T>(encoded) : std::nullopt) {
      values.push_back(*std::move(value));
    }
  }
  return values;
}

}  // namespace tessdb
