#include "transfer/csv_reader.h"

#include <csv.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kMaxHeaderSize = 128 * kKiB;
// Far above the text of any valid row. It bounds the memory that an unclosed quote can take.
constexpr std::size_t kMaxRecordSize = 8 * kMiB;
constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kDelimiterDeclaration = "sep=";
constexpr std::string_view kSpaces = " \t";
constexpr std::string_view kCommonDelimiters = ",;\t|";

// Removes and returns the prefix of `text` up to and including `terminator`, or all of `text`.
ByteView consume_through(ByteView& text, char terminator) {
  const ByteView prefix = text.substr(0, std::min(text.find(terminator), text.size()) + 1);
  text.remove_prefix(prefix.size());
  return prefix;
}

ByteView remove_trailing(ByteView text, std::string_view characters) {
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

// Adapts the callbacks of libcsv to a CsvRecordVisitor.
class RecordParser {
 public:
  RecordParser(CsvDialect dialect, const CsvRecordVisitor& visit_record)
      : delimiter_(dialect.delimiter), line_end_(dialect.line_end), visit_record_(visit_record) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL | CSV_EMPTY_IS_NULL);
    csv_set_delim(&parser_, dialect.delimiter);
    csv_set_blk_size(&parser_, 64 * kKiB);
  }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;
  ~RecordParser() { csv_free(&parser_); }

  Status parse(ByteView text, std::uint64_t first_line) {
    const bool has_quotes = text.find('"') != ByteView::npos;
    for (line_ = record_line_ = first_line; !text.empty(); ++line_) {
      const ByteView line = consume_through(text, line_end_);
      if (!has_quotes && split_unquoted_line(line)) {
        continue;
      }
      if (csv_parse(&parser_, line.data(), line.size(), add_field, end_record, this) <
          line.size()) {
        return make_syntax_error("a quote is misplaced; quote the field and double its quotes");
      }
    }
    return csv_fini(&parser_, add_field, end_record, this) == 0
               ? Status()
               : make_syntax_error("the field's opening quote is never closed");
  }

 private:
  // Has the effect of csv_parse, which costs 4 ns for each byte (journal/bulk_transfer.md). Returns
  // false if `line` has another kind of line end within it.
  bool split_unquoted_line(ByteView line) {
    line = remove_trailing(line, "\r\n");
    if (line.find(line_end_ == '\n' ? '\r' : '\n') != ByteView::npos) {
      return false;
    }
    for (std::size_t begin = 0, end = 0; begin <= line.size(); begin = end + 1) {
      end = std::min(line.find(delimiter_, begin), line.size());
      const ByteView field = remove_trailing(line.substr(begin, end - begin), kSpaces);
      fields_.push_back(field.empty() ? CsvField()
                                      : field.substr(field.find_first_not_of(kSpaces)));
    }
    finish_record();
    return true;
  }

  void finish_record() {
    if (std::ranges::any_of(fields_, [](const CsvField& field) { return field.has_value(); })) {
      visit_record_(std::min(record_line_, line_), fields_);
    }
    fields_.clear();
    record_text_.clear();
    record_line_ = line_ + 1;
  }

  static void add_field(void* data, std::size_t size, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    self.fields_.emplace_back();
    if (data != nullptr) {
      // Only the size stays valid, because libcsv reuses its buffer.
      self.record_text_.append(self.fields_.back().emplace(static_cast<const char*>(data), size));
    }
  }

  static void end_record(int /*terminator*/, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    for (std::size_t offset = 0; CsvField & field : self.fields_) {
      if (field) {
        field = self.record_text_.get_view().substr(offset, field->size());
        offset += field->size();
      }
    }
    self.finish_record();
  }

  [[nodiscard]] Status make_syntax_error(std::string_view problem) const {
    return make_error(ErrorCode::kInvalidArgument, "line {}, column {}: {}", record_line_,
                      fields_.size() + 1, problem);
  }

  csv_parser parser_{};
  char delimiter_;
  char line_end_;
  const CsvRecordVisitor& visit_record_;
  std::uint64_t line_ = 0;
  std::uint64_t record_line_ = 0;
  std::vector<CsvField> fields_;
  Buffer record_text_;
};

Result<char> detect_delimiter(ByteView header, std::uint64_t line) {
  std::string found;
  std::ranges::copy_if(kCommonDelimiters, std::back_inserter(found),
                       [&](char candidate) { return header.find(candidate) != ByteView::npos; });
  if (found.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "line {}: the header has both '{}' and '{}'; pass --delimiter", line,
                      found[0], found[1]);
  }
  return found.empty() ? CsvDialect().delimiter : found[0];
}

}  // namespace

Status parse_csv_records(ByteView text, std::uint64_t first_line, CsvDialect dialect,
                         const CsvRecordVisitor& visit_record) {
  return RecordParser(dialect, visit_record).parse(text, first_line);
}

Result<std::vector<std::string>> CsvReader::read_header(std::optional<char> delimiter) {
  TESSDB_RETURN_IF_ERROR(file_.read(kMaxHeaderSize, buffered_.text).get_status());
  ByteView text = buffered_.text.get_view();
  if (text.substr(0, 4).find('\0') != ByteView::npos) {
    return Status(ErrorCode::kInvalidArgument,
                  "line 1: the encoding is not UTF-8; convert UTF-16 with iconv");
  }
  text.remove_prefix(text.starts_with(kUtf8ByteOrderMark) ? kUtf8ByteOrderMark.size() : 0);
  const ByteView line_break = text.substr(std::min(text.find_first_of("\r\n"), text.size()));
  if (line_break.starts_with('\r') && line_break.find_first_not_of('\r') != line_break.find('\n')) {
    dialect_.line_end = '\r';
  }

  std::vector<std::string> names;
  const auto store_names = [&names](std::uint64_t /*line*/, std::span<const CsvField> fields) {
    for (const CsvField& field : fields) {
      names.emplace_back(field.value_or(""));
    }
  };
  while (names.empty() && !text.empty()) {
    ++header_line_;
    const ByteView line = consume_through(text, dialect_.line_end);
    if (line.starts_with(kDelimiterDeclaration) && line != kDelimiterDeclaration) {
      delimiter = delimiter.value_or(line[kDelimiterDeclaration.size()]);
      continue;
    }
    TESSDB_ASSIGN_OR_RETURN(chosen, delimiter ? *delimiter : detect_delimiter(line, header_line_));
    dialect_.delimiter = chosen;
    TESSDB_RETURN_IF_ERROR(parse_csv_records(line, header_line_, dialect_, store_names));
  }
  if (names.empty() || (text.empty() && buffered_.text.size() == kMaxHeaderSize)) {
    return make_error(ErrorCode::kInvalidArgument, "no header line ends within the first {} bytes",
                      buffered_.text.size());
  }
  take_prefix(buffered_.text.size() - text.size());
  return names;
}

Result<CsvChunk> CsvReader::read_chunk() {
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(read_count, file_.read(chunk_size_, buffered_.text));
    const std::size_t size = read_count == 0 ? buffered_.text.size() : find_whole_records().size();
    if (read_count == 0 || size > 0) {
      return take_prefix(size);
    }
    if (buffered_.text.size() > kMaxRecordSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: the record has an unpaired quote or more than {} bytes",
                        buffered_.first_line, kMaxRecordSize);
    }
  }
}

// A line end separates records if an even number of quotes precedes it.
ByteView CsvReader::find_whole_records() const {
  const ByteView text = buffered_.text.get_view();
  ByteView records;
  for (ByteView remainder = text; !remainder.empty();) {
    const ByteView unquoted = consume_through(remainder, '"');
    if (const std::size_t end = unquoted.rfind(dialect_.line_end); end != ByteView::npos) {
      records = {text.begin(), unquoted.begin() + end + 1};
    }
    consume_through(remainder, '"');
  }
  return records;
}

CsvChunk CsvReader::take_prefix(std::size_t size) {
  CsvChunk chunk = std::exchange(buffered_, {{}, buffered_.first_line});
  buffered_.text.append(chunk.text.get_view().substr(size));
  chunk.text.truncate(size);
  for (ByteView text = chunk.text.get_view(); !text.empty(); ++buffered_.first_line) {
    consume_through(text, dialect_.line_end);
  }
  return chunk;
}

}  // namespace tessdb::transfer
