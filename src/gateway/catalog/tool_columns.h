#pragma once

// What `tessdb import` and `tessdb export` need to know about the columns that SQL has defined.
// Nothing here throws. Thread-safe.

#include <map>
#include <optional>

#include "gateway/catalog/sequence_mapping.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

// The text format of a type that the cluster knows only as an integer, bytes or text.
class ColumnFormat {
 public:
  // Returns std::nullopt if the cluster's own type describes the column.
  static std::optional<ColumnFormat> find_format(const ColumnSchema& column);

  // Without `zone`, a time without an offset is an error.
  [[nodiscard]] Result<Value> parse_text(std::string_view text,
                                         const std::optional<absl::TimeZone>& zone) const;
  // Returns std::nullopt unless `value` is valid for the type. Precondition: it is not null.
  [[nodiscard]] std::optional<std::string> format_value(ValueView value) const;

 private:
  explicit ColumnFormat(SqlType type) : type_(std::move(type)) {}

  SqlType type_;
};

// Returns the sequences of the columns of `table`, by the names of the columns.
Result<std::map<std::string, SequenceMapping>> list_column_sequences(const SchemaSnapshot& snapshot,
                                                                     const std::string& table);

}  // namespace tessdb::gateway
