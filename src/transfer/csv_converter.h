#pragma once

#include <map>

#include "engine/program/scratch_arena.h"
#include "tessdb/schema.h"
#include "transfer/csv_reader.h"
#include "transfer/row_list.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {

struct ConvertedChunk {
  RowList rows;                                             // Each row's number is its line.
  std::vector<std::string> row_errors;                      // Each starts with "line N".
  Status file_error;                                        // Ends the import after `rows`.
  std::map<std::string, std::int64_t> max_sequence_values;  // By column.
  std::uint64_t null_row_count = 0;                         // Of `rows` whose fields are all empty.
};

// Converts CSV records to rows of a table. Immutable and thread-safe.
class CsvConverter {
 public:
  // Matches `header` to the table's columns. An exact name takes precedence; otherwise case is
  // ignored, and a space or hyphen matches an underscore.
  static Result<CsvConverter> create(const TableSchema& table,
                                     const std::vector<std::string>& header, CsvDialect dialect,
                                     const TextConventions& conventions,
                                     const std::vector<std::string>& ignored_names = {});

  // Returns the table's columns in the order of each converted row's values.
  [[nodiscard]] std::vector<std::string> list_column_names() const;
  [[nodiscard]] ConvertedChunk convert_chunk(const CsvChunk& chunk) const;

 private:
  CsvConverter(CsvDialect dialect, const TextConventions& conventions)
      : dialect_(dialect), conventions_(conventions) {}

  [[nodiscard]] std::string_view remove_guard(std::string_view text) const;
  [[nodiscard]] bool accepts_null_row(std::size_t field_count) const;
  Status convert_record(std::span<const CsvField> fields, Buffer& row, Buffer& scratch,
                        ScratchArena& arena) const;
  Result<ValueView> convert_field(const ColumnSchema& column, std::string_view text,
                                  Buffer& scratch, ScratchArena& arena) const;
  void find_max_sequence_values(ConvertedChunk& chunk) const;

  CsvDialect dialect_;
  TextConventions conventions_;
  // Both are parallel to the header. A field that is ignored or has no name has no column.
  std::vector<std::optional<ColumnSchema>> columns_;
  std::vector<bool> is_ignored_;
  // The header's indexes in the order of the table's columns, then those without a column. So the
  // hash of a row does not depend on the order of the file's columns.
  std::vector<std::size_t> field_order_;
};

}  // namespace tessdb::transfer
