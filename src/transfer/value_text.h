#pragma once

// The text form of values in CSV files and command-line arguments.

#include <absl/time/time.h>

#include <optional>

#include "common/buffer.h"
#include "gateway/catalog/tool_columns.h"
#include "tessdb/status.h"
#include "tessdb/value.h"

namespace tessdb::transfer {

struct TextConventions {
  // If unknown, a period is assumed, and a number such as 1.234 is rejected as ambiguous.
  std::optional<char> decimal_separator = '.';
  // For timestamps without an offset, which are rejected if it is unknown.
  std::optional<absl::TimeZone> time_zone{};
  // Whether the formulas of a CSV file are guarded by an apostrophe alone.
  bool has_apostrophe_guards = false;
  bool has_formula_guards = true;  // Those that the export writes.
};

// The result refers to `text` or to `scratch`. An error names the value and the expected form.
Result<ValueView> parse_value(const ColumnType& type, std::string_view text,
                              const TextConventions& conventions, Buffer& scratch);

// Like parse_value, for a type that only SQL knows. It also reads the stored form of a valid value,
// which release 0.5.0 has exported.
Result<ValueView> parse_sql_value(const gateway::ColumnFormat& format,
                                  const ColumnType& stored_type, std::string_view text,
                                  const TextConventions& conventions, Buffer& scratch);

// Appends a form that parse_value reads back exactly; nothing for null.
void append_value_text(Buffer& output, ValueView value,
                       TypeVariant variant = TypeVariant::kDefault);

}  // namespace tessdb::transfer
