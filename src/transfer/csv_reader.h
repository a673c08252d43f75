#pragma once

// CSV syntax: splitting a file into chunks of whole records, and parsing one chunk.

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "transfer/stream_file.h"

namespace tessdb::transfer {

struct CsvDialect {
  char delimiter = ',';
  char line_end = '\n';  // Also for CRLF.
};

struct CsvChunk {
  Buffer text;
  std::uint64_t first_line = 1;
};

// An empty field without quotes is std::nullopt. Spaces around a field are not part of it.
using CsvField = std::optional<std::string_view>;
using CsvRecordVisitor = std::function<void(std::uint64_t line, std::span<const CsvField>)>;

inline bool is_blank_record(std::span<const CsvField> fields) {
  return std::ranges::none_of(fields, &CsvField::has_value);
}

// Visits each record with the line on which it starts. A blank line has the one field std::nullopt.
// Text after a closing quote ends the parsing, because it makes all later record boundaries
// uncertain.
Status parse_csv_records(ByteView text, std::uint64_t first_line, CsvDialect dialect,
                         const CsvRecordVisitor& visit_record);

class CsvReader {
 public:
  CsvReader(InputFile& file, std::size_t chunk_size) : file_(file), chunk_size_(chunk_size) {}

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
