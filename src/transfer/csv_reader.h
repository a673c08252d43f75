#pragma once

// CSV syntax: splitting a file into chunks of whole records, and parsing one chunk.

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "text/csv_field.h"
#include "transfer/stream_file.h"

namespace tessdb::transfer {

struct CsvDialect {
  char delimiter = ',';
  char line_end = '\n';  // Also for CRLF.
  // kBackslash for the text format of COPY. If it is unknown, the file is read as kWholeField.
  std::optional<text::CsvQuoting> quoting{};
  // Whether spaces around unquoted text are data. If it is unknown, each record decides.
  std::optional<bool> keeps_spaces{};
  bool has_padded_header = false;
  bool has_windows_header = false;  // It has a byte order mark or CRLF, as spreadsheets save it.

  [[nodiscard]] text::CsvSyntax get_syntax() const {
    return {delimiter, quoting.value_or(text::CsvQuoting::kWholeField)};
  }
};

struct CsvChunk {
  Buffer text;
  std::uint64_t first_line = 1;
};

// In the text format of COPY, null is an empty field, and every other field has `has_quotes`.
using CsvField = text::CsvFieldText;
using CsvRecordVisitor = std::function<void(std::uint64_t line, std::span<const CsvField>)>;

// Visits each record with the line on which it starts. A blank line has one empty field.
// Text after a closing quote ends the parsing, because it makes all later record boundaries
// uncertain.
Status parse_csv_records(ByteView text, std::uint64_t first_line, CsvDialect dialect,
                         const CsvRecordVisitor& visit_record);

class CsvReader {
 public:
  // The header sets the other fields of `dialect` than `quoting` and `keeps_spaces`.
  CsvReader(InputFile& file, std::size_t chunk_size, CsvDialect dialect = {})
      : file_(file), chunk_size_(chunk_size), dialect_(dialect) {}

  // Returns an error unless it accepts the line with these fields as the header.
  using HeaderHandler = std::function<Status(const std::vector<std::string>& names, CsvDialect)>;

  // Finds the header, which may follow title lines that have fewer fields. It is the first call.
  // Without `delimiter`, a "sep=" line or else the header determines it.
  Status read_header(std::optional<char> delimiter, const HeaderHandler& accept_header);
  // Returns further whole records, or no text at the end of the file.
  Result<CsvChunk> read_chunk();

  [[nodiscard]] std::size_t get_title_line_count() const { return title_line_count_; }

 private:
  // Returns the first whole lines, without a byte order mark, and sets the dialect's line end.
  Result<ByteView> read_start();
  CsvChunk take_prefix(std::size_t size);

  InputFile& file_;
  std::size_t chunk_size_;
  CsvDialect dialect_;
  CsvChunk buffered_;
  std::size_t title_line_count_ = 0;
};

}  // namespace tessdb::transfer
