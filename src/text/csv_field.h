#pragma once

// The syntax of one CSV field, for COPY and for the import and export commands.

#include <string>
#include <string_view>

#include "common/buffer.h"
#include "tessdb/status.h"

namespace tessdb::text {

enum class CsvQuoting : std::uint8_t {
  // As in PostgreSQL: every quote opens or closes a quoted part, and spaces are data.
  kAnywhere,
  // As spreadsheets read it: a quote is data unless it starts the field. Spaces around the field
  // are padding.
  kWholeField,
  // The text format of COPY: a backslash escapes a character, and quotes and spaces are data.
  kBackslash,
};

inline constexpr std::string_view kEscapedNull = "\\N";

struct CsvSyntax {
  char delimiter = ',';
  CsvQuoting quoting = CsvQuoting::kWholeField;
};

struct CsvFieldText {
  std::string_view text;  // Without padding.
  bool has_quotes = false;
  bool has_padding = false;
  std::string_view padded_text{};  // Set if the field has padding and no quotes.
};

// Removes one field from `input`, up to a delimiter, CR or LF outside quotes or the end. The text
// points into `input`, or into `storage` if quotes were removed from within it. Fails with
// kInvalidArgument for a quote that is not closed, for text after a whole quoted field, or for the
// escape "\.".
Result<CsvFieldText> consume_csv_field(std::string_view& input, CsvSyntax syntax,
                                       std::string& storage);

// Returns the size of the longest prefix of `input` that ends with `line_end` outside quotes.
std::size_t measure_whole_records(std::string_view input, CsvSyntax syntax, char line_end);

// Returns true if `text` has a backslash, and the text format of COPY may have written it.
bool may_have_escapes(std::string_view text);

// Appends `text`, in quotes if `syntax` or `needs_quotes` requires them.
void append_csv_field(Buffer& output, std::string_view text, CsvSyntax syntax, bool needs_quotes);

}  // namespace tessdb::text
