#include "transfer/csv_reader.h"

#include <algorithm>
#include <deque>

#include "common/errors.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kMaxHeaderSize = 128 * kKiB;
constexpr std::size_t kMaxTitleLineCount = 20;
constexpr std::size_t kMaxLineEndSize = 3;  // CRLF that was written in text mode is CR CR LF.
// Far above the text of any valid row. It bounds the memory that an unclosed quote can take.
constexpr std::size_t kMaxRecordSize = 8 * kMiB;
constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kDelimiterDeclaration = "sep=";
constexpr std::string_view kCommonDelimiters = ",;\t|";

// Removes and returns the prefix of `text` up to and including `terminator`, or all of `text`.
ByteView consume_through(ByteView& text, char terminator) {
  const ByteView prefix = text.substr(0, std::min(text.find(terminator), text.size()) + 1);
  text.remove_prefix(prefix.size());
  return prefix;
}

// Removes and returns the character after a field. Carriage returns belong to a following LF.
char consume_terminator(ByteView& text, CsvDialect dialect) {
  if (text.empty()) {
    return dialect.line_end;
  }
  const std::size_t end = text.substr(0, kMaxLineEndSize).find_first_not_of('\r');
  const bool is_crlf = end != ByteView::npos && end > 0 && text[end] == '\n';
  const char terminator = is_crlf ? dialect.line_end : text.front();
  text.remove_prefix(is_crlf ? end + 1 : 1);
  return terminator;
}

Result<char> detect_delimiter(ByteView header, std::uint64_t line) {
  std::string unquoted;
  for (; !header.empty(); consume_through(header, '"')) {
    unquoted += consume_through(header, '"');
  }
  std::string found;
  std::ranges::copy_if(kCommonDelimiters, std::back_inserter(found),
                       [&](char candidate) { return unquoted.find(candidate) != ByteView::npos; });
  if (found.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "line {}: the header has both '{}' and '{}'; pass --delimiter", line,
                      found[0], found[1]);
  }
  return found.empty() ? CsvDialect().delimiter : found[0];
}

std::optional<char> parse_delimiter_declaration(ByteView line) {
  line.remove_prefix(line.starts_with('"') ? 1 : 0);
  line = line.substr(0, line.find_first_of("\r\n"));
  return line.starts_with(kDelimiterDeclaration) && line != kDelimiterDeclaration
             ? std::optional(line[kDelimiterDeclaration.size()])
             : std::nullopt;
}

// Sets the delimiter and the padding of `dialect`. The result is empty for a blank line.
Result<std::vector<std::string>> split_header(ByteView line, std::uint64_t line_number,
                                              std::optional<char> delimiter, CsvDialect& dialect) {
  TESSDB_ASSIGN_OR_RETURN(chosen, delimiter ? *delimiter : detect_delimiter(line, line_number));
  dialect.delimiter = chosen;
  dialect.has_padded_header = false;
  std::vector<std::string> names;
  TESSDB_RETURN_IF_ERROR(parse_csv_records(
      line, line_number, dialect, [&](std::uint64_t /*line*/, std::span<const CsvField> fields) {
        for (const CsvField& field : fields) {
          names.emplace_back(field.text);
          dialect.has_padded_header |= field.has_padding;
        }
      }));
  return names;
}

}  // namespace

Status parse_csv_records(ByteView text, std::uint64_t first_line, CsvDialect dialect,
                         const CsvRecordVisitor& visit_record) {
  std::vector<CsvField> fields;
  std::deque<std::string> storage;  // One element for each field.
  for (std::uint64_t line = first_line, record_line = line; !text.empty() || !fields.empty();) {
    storage.resize(std::max(storage.size(), fields.size() + 1));
    const ByteView start = text;
    const Result<CsvField> field =
        text::consume_csv_field(text, dialect.get_syntax(), storage[fields.size()]);
    if (!field.is_ok()) {
      return make_error(field.get_code(), "line {}, column {}: {}", record_line, fields.size() + 1,
                        field.get_status().get_message());
    }
    fields.push_back(*field);
    if (dialect.quoting == text::CsvQuoting::kBackslash) {
      const bool is_null = start.substr(0, start.size() - text.size()) == text::kEscapedNull;
      fields.back() = is_null ? CsvField() : CsvField{field->text, /*has_quotes=*/true};
    }
    line += field->has_quotes ? std::ranges::count(field->text, dialect.line_end) : 0;
    const char terminator = consume_terminator(text, dialect);
    if (terminator == dialect.delimiter) {
      continue;
    }
    visit_record(record_line, fields);
    fields.clear();
    line += terminator == dialect.line_end ? 1 : 0;
    record_line = line;
  }
  return {};
}

Result<ByteView> CsvReader::read_start() {
  TESSDB_RETURN_IF_ERROR(file_.read(kMaxHeaderSize, buffered_.text).get_status());
  ByteView text = buffered_.text.get_view();
  if (text.substr(0, 4).find('\0') != ByteView::npos) {
    return Status(ErrorCode::kInvalidArgument,
                  "line 1: the encoding is not UTF-8; convert UTF-16 with iconv");
  }
  const bool has_byte_order_mark = text.starts_with(kUtf8ByteOrderMark);
  text.remove_prefix(has_byte_order_mark ? kUtf8ByteOrderMark.size() : 0);
  const ByteView line_break = text.substr(std::min(text.find_first_of("\r\n"), text.size()));
  dialect_.has_windows_header = has_byte_order_mark || line_break.starts_with('\r');
  if (line_break.starts_with('\r') && line_break.find_first_not_of('\r') != line_break.find('\n')) {
    dialect_.line_end = '\r';
  }
  // The last line of a full buffer may be incomplete.
  return buffered_.text.size() < kMaxHeaderSize ? text
                                                : text.substr(0, text.rfind(dialect_.line_end) + 1);
}

Status CsvReader::read_header(std::optional<char> delimiter, const HeaderHandler& accept_header) {
  TESSDB_ASSIGN_OR_RETURN(text, read_start());
  if (dialect_.quoting == text::CsvQuoting::kBackslash) {
    delimiter = delimiter.value_or('\t');
  }
  // Of the line with the most names, which was most likely meant as the header.
  Status error = make_error(ErrorCode::kInvalidArgument,
                            "no header line ends within the first {} bytes", buffered_.text.size());
  std::size_t max_name_count = 0;
  for (std::uint64_t line_number = 1; !text.empty() && title_line_count_ <= kMaxTitleLineCount;
       ++line_number) {
    const ByteView line = consume_through(text, dialect_.line_end);
    if (const std::optional<char> declared = parse_delimiter_declaration(line)) {
      delimiter = delimiter.value_or(*declared);
      continue;
    }
    const auto names = split_header(line, line_number, delimiter, dialect_);
    const std::size_t name_count =
        names.is_ok() ? names->size() - std::ranges::count(*names, "") : 1;
    if (name_count == 0) {
      continue;
    }
    // An earlier line with as many fields could be a row, which must not be dropped.
    if (name_count > max_name_count || max_name_count == 1) {
      const Status status = names.is_ok() ? accept_header(*names, dialect_) : names.get_status();
      if (status.is_ok()) {
        take_prefix(text.data() - buffered_.text.data());
        return {};
      }
      if (name_count > max_name_count) {
        error = names.is_ok() ? make_error(status.get_code(), "line {}: {}", line_number,
                                           status.get_message())
                              : status;
        max_name_count = name_count;
      }
    }
    ++title_line_count_;
  }
  return error;
}

Result<CsvChunk> CsvReader::read_chunk() {
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(read_count, file_.read(chunk_size_, buffered_.text));
    const std::size_t size =
        read_count == 0 ? buffered_.text.size()
                        : text::measure_whole_records(buffered_.text.get_view(),
                                                      dialect_.get_syntax(), dialect_.line_end);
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
