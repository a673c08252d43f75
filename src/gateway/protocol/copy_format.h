#pragma once

#include <span>

#include "gateway/planner/plan.h"
#include "text/csv_field.h"

namespace tessdb::gateway {

// The text and CSV formats of COPY. Errors throw SqlError.
class CopyFormat {
 public:
  using Fields = std::vector<std::optional<std::string>>;

  // `options` are the DefElem nodes of a COPY statement.
  explicit CopyFormat(const std::vector<ParseNode>& options);

  [[nodiscard]] bool has_header() const { return has_header_; }

  // Returns the size of a prefix of `input` that ends with a record, whatever data follows.
  [[nodiscard]] std::size_t measure_whole_records(std::string_view input) const;
  // Removes the first record from `input`. Returns std::nullopt at the end of the data.
  std::optional<Fields> consume_record(std::string_view& input);
  void append_record(Buffer& output, const std::vector<OutputColumn>& columns,
                     std::span<const ValueView> values, const FormatContext& context) const;

 private:
  [[nodiscard]] text::CsvSyntax get_csv_syntax() const {
    return {delimiter_, is_csv_ ? text::CsvQuoting::kAnywhere : text::CsvQuoting::kBackslash};
  }
  void consume_line_ending(std::string_view& input);
  std::optional<std::string> consume_field(std::string_view& input) const;
  void append_field(Buffer& output, std::string_view text) const;

  bool is_csv_ = false;
  bool has_header_ = false;
  char delimiter_ = '\t';
  std::string null_text_;
  std::string line_ending_;  // Of the first record.
};

}  // namespace tessdb::gateway
