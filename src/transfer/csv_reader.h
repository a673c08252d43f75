#pragma once

// CSV syntax: splitting a file into chunks of whole records, and parsing one chunk.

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

// Visits each record that has a field other than std::nullopt, with the line on which it starts.
// A misplaced quote ends the parsing, because it makes all later record boundaries uncertain.
Status parse_csv_records(ByteView text, std::uint64_t first_line, CsvDialect dialect,
                         const CsvRecordVisitor& visit_record);

class CsvReader {
 public:
  CsvReader(InputFile& file, std::size_t chunk_size) : file_(file), chunk_size_(chunk_size) {}

  // Returns the fields of the first record. It is the first call. Without `delimiter`, a "sep="
  // line or else the header determines it.
  Result<std::vector<std::string>> read_header(std::optional<char> delimiter);
  // Returns further whole records, or no text at the end of the file.
  Result<CsvChunk> read_chunk();

  [[nodiscard]] CsvDialect get_dialect() const { return dialect_; }
  [[nodiscard]] std::uint64_t get_header_line() const { return header_line_; }

 private:
  // Returns the longest prefix of the buffered text that consists of whole records.
  [[nodiscard]] ByteView find_whole_records() const;
  CsvChunk take_prefix(std::size_t size);

  InputFile& file_;
  std::size_t chunk_size_;
  CsvDialect dialect_;
  CsvChunk buffered_;
  std::uint64_t header_line_ = 0;
};

}  // namespace tessdb::transfer
