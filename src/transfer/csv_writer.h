#pragma once

#include <span>
#include <vector>

#include "common/buffer.h"
#include "gateway/catalog/tool_columns.h"
#include "tessdb/schema.h"

namespace tessdb::transfer {

struct CsvFormat {
  char delimiter = ',';
  bool guards_formulas = true;  // With kFormulaGuard.
};

// Formats rows as CSV records. Null is an empty field, and empty text is a pair of quotes.
class CsvWriter {
 public:
  // Fails with kUnknownColumn if `table` lacks one of `column_names`.
  static Result<CsvWriter> create(const TableSchema& table, std::vector<std::string> column_names,
                                  CsvFormat format);

  void append_header(Buffer& output);
  // Precondition: `values` has one element for each column.
  void append_row(Buffer& output, std::span<const ValueView> values);

  [[nodiscard]] std::uint64_t get_guarded_field_count() const { return guarded_field_count_; }

 private:
  CsvWriter() = default;

  void append_text_field(Buffer& output, std::string_view text);
  void append_quoted_field(Buffer& output, std::string_view text) const;
  void append_terminator(Buffer& output, std::size_t column_index) const;

  CsvFormat format_;
  std::vector<std::string> column_names_;
  std::vector<TypeVariant> variants_;  // Parallel to `column_names_`, like the next one.
  std::vector<std::optional<gateway::ColumnFormat>> sql_formats_;
  std::uint64_t guarded_field_count_ = 0;
};

}  // namespace tessdb::transfer
