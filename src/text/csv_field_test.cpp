#include "text/csv_field.h"

#include <gtest/gtest.h>

namespace tessdb::text {
namespace {

// Calls `visit` with each text of up to six characters that matter to the syntax.
template <typename Visitor>
void visit_short_texts(Visitor visit) {
  constexpr std::string_view kAlphabet = "a, \"\n";
  for (std::size_t number = 0; number < 19'531; ++number) {
    std::string text;
    for (std::size_t digits = number; digits > 0; digits = (digits - 1) / kAlphabet.size()) {
      text += kAlphabet[(digits - 1) % kAlphabet.size()];
    }
    visit(text);
  }
}

class CsvFieldTest : public testing::TestWithParam<CsvQuoting> {
 protected:
  const CsvSyntax syntax_{',', GetParam()};
  std::string storage_;
};

INSTANTIATE_TEST_SUITE_P(Quotings, CsvFieldTest,
                         testing::Values(CsvQuoting::kAnywhere, CsvQuoting::kWholeField,
                                         CsvQuoting::kBackslash));

TEST_P(CsvFieldTest, ReadsEveryWrittenField) {
  visit_short_texts([&](const std::string& text) {
    Buffer output;
    append_csv_field(output, text, syntax_, false);
    output.append(",next");
    std::string_view input = output.get_view();
    ASSERT_EQ(consume_csv_field(input, syntax_, storage_)->text, text);
    ASSERT_EQ(input, ",next");
  });
}

TEST_P(CsvFieldTest, WholeRecordsEndWhereTheFieldsDo) {
  visit_short_texts([&](const std::string& text) {
    std::size_t expected_size = 0;
    for (std::string_view input = text; !input.empty();
         input.remove_prefix(input.empty() ? 0 : 1)) {
      if (!consume_csv_field(input, syntax_, storage_).is_ok()) {
        return;
      }
      expected_size = input.starts_with('\n') ? text.size() - input.size() + 1 : expected_size;
    }
    ASSERT_EQ(measure_whole_records(text, syntax_, '\n'), expected_size)
        << testing::PrintToString(text);
  });
}

}  // namespace
}  // namespace tessdb::text
