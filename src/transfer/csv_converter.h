#pragma once

#include "engine/program/scratch_arena.h"
#include "tessdb/schema.h"
#include "transfer/csv_reader.h"
#include "transfer/row_list.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {

// How often the converter has chosen one of two readings. The import reports them.
struct ReadingCounts {
  void add(const ReadingCounts& other) {
    null_row_count += other.null_row_count;
    kept_space_count += other.kept_space_count;
    removed_space_count += other.removed_space_count;
    removed_guard_count += other.removed_guard_count;
  }

  std::uint64_t null_row_count = 0;  // Records whose fields are all empty.
  // The others count text values.
  std::uint64_t kept_space_count = 0;
  std::uint64_t removed_space_count = 0;
  std::uint64_t removed_guard_count = 0;
};

struct ConvertedChunk {
  RowList rows;                         // Each row's number is its line.
  std::vector<std::string> row_errors;  // Each starts with "line N".
  Status file_error;                    // Ends the import after `rows`.
  ReadingCounts readings;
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
  [[nodiscard]] bool is_text_field(std::size_t index) const;
  [[nodiscard]] bool keeps_spaces(std::span<const CsvField> fields) const;
  [[nodiscard]] bool is_blank_record(std::span<const CsvField> fields) const;
  // Returns std::nullopt for null.
  std::optional<std::string_view> read_text(const CsvField& field, bool has_data_spaces,
                                            ReadingCounts& readings) const;
  Status convert_record(std::span<const CsvField> fields, Buffer& row, Buffer& scratch,
                        ScratchArena& arena, ReadingCounts& readings) const;
  Result<ValueView> convert_field(std::size_t index, std::string_view text, Buffer& scratch,
                                  ScratchArena& arena) const;

  CsvDialect dialect_;
  TextConventions conventions_;
  // These are parallel to the header. A field that is ignored or has no name has no column.
  std::vector<std::optional<ColumnSchema>> columns_;
  std::vector<std::optional<gateway::ColumnFormat>> formats_;
  std::vector<bool> is_ignored_;
  // The header's indexes in the order of the table's columns, then those without a column. So the
  // hash of a row does not depend on the order of the file's columns.
  std::vector<std::size_t> field_order_;
};

}  // namespace tessdb::transfer
