#include <gmock/gmock.h>

#include "transfer/test_tables.h"

namespace tessdb::transfer {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

std::string get_file_error(ByteView text) {
  return convert_csv_text(text).get_status().get_message();
}

TEST(CsvTest, VariationsConvertLikeTheCleanFile) {
  const std::string clean = "id,full_name\n1,+4930\n2,0049\n";
  for (const std::string_view text :
       {clean.c_str(), "\xEF\xBB\xBFid,full_name\r\n1,+4930\r\n2,0049",
        "ID;Full Name\r1;+4930\r2;0049\r", "\n\nid\tfull_name\n\n1\t+4930\n \n\t\n2\t0049\n\n",
        "sep=|\r\nid|full_name|\r\n1|+4930|\r\n2|0049|\r\n",
        "id,full_name\r\r\n1,+4930\r\r\n2,0049\r\r\n",
        "\"id\", \"full_name\"\n\"1\", \"+4930\"\n 2 , 0049 \n"}) {
    const Result<ConvertedFile> file = convert_csv_text(text);
    ASSERT_TRUE(file.is_ok()) << text;
    EXPECT_EQ(file->csv, clean) << text;
    EXPECT_THAT(file->row_errors, testing::IsEmpty()) << text;
  }
}

TEST(CsvTest, KeepsNullEmptyTextAndSpecialCharactersApart) {
  const std::string text = "id,full_name\n1,\n2,\"\"\n3,\" a\"\n4,\"a,\"\"b\"\"\r\nc\"\n5,NULL\n";
  EXPECT_EQ(convert_csv_text(text)->csv, text);
  EXPECT_THAT(convert_csv_text(text)->lines, ElementsAre(2, 3, 4, 5, 7));
}

TEST(CsvTest, TextWithoutQuotesIsSplitAsByLibcsv) {
  const auto describe_records = [](const std::string& text, std::uint64_t first_line,
                                   CsvDialect dialect) {
    std::string description;
    const auto describe_record = [&](std::uint64_t line, std::span<const CsvField> fields) {
      for (const CsvField& field : line == 0 ? fields.first(0) : fields) {
        description +=
            fmt::format("{}.{}<{}>", line, &field - fields.data(), field.value_or("null"));
      }
    };
    EXPECT_TRUE(parse_csv_records(text, first_line, dialect, describe_record).is_ok());
    return description;
  };
  constexpr std::string_view kAlphabet = "a, \t\r\n";
  for (std::size_t number = 0; number < 10'000; ++number) {  // All texts of up to 5 characters.
    std::string text;
    for (std::size_t digits = number; digits > 0; digits = (digits - 1) / kAlphabet.size()) {
      text += kAlphabet[(digits - 1) % kAlphabet.size()];
    }
    for (const CsvDialect dialect : {CsvDialect{',', '\n'}, {'\t', '\r'}}) {
      const std::string quoted_line = std::string("\"a\"") + dialect.line_end;
      ASSERT_EQ(describe_records(text, 1, dialect),
                describe_records(quoted_line + text, 0, dialect))
          << testing::PrintToString(text);
    }
  }
}

TEST(CsvTest, ChunkBoundariesChangeNeitherRowsNorLines) {
  std::string text = "id,full_name\n";
  std::vector<std::uint64_t> lines;
  for (int id = 0; text.size() < 200 * kKiB; ++id) {
    text += fmt::format("{},\"a\n\"\"b\"\"\nc\"\n", id);
    lines.push_back(2 + 3 * id);
  }
  for (const std::size_t chunk_size : {1, 7, 4096}) {
    const ConvertedFile file = *convert_csv_text(text, chunk_size);
    EXPECT_TRUE(file.csv == text && file.lines == lines) << chunk_size;
  }
}

TEST(CsvTest, ReportsEachBadRowWithItsLineAndColumn) {
  const ConvertedFile file =
      *convert_csv_text("id,d,\n1,2,\n\nx,2,\n,2,\n3\n4,1,5,\n5,1,5\n6,7,\n");
  EXPECT_THAT(file.lines, ElementsAre(2, 9));
  EXPECT_THAT(file.row_errors,
              ElementsAre(StartsWith("line 4, column 1 (id): the value is \"x\""),
                          StartsWith("line 5, column 1 (id): the field is empty"),
                          StartsWith("line 6, column 2: the record has 1 fields; expected 3"),
                          StartsWith("line 7, column 4: the record has 4 fields"),
                          StartsWith("line 8, column 3 (without a name)")));
}

TEST(CsvTest, RejectsFilesThatCannotBeReadUnambiguously) {
  EXPECT_THAT(get_file_error("\n"), HasSubstr("no header"));
  EXPECT_THAT(get_file_error("id,name\n"), HasSubstr("\"name\"; expected one of id, full_name"));
  EXPECT_THAT(get_file_error("id,ID\n"), HasSubstr("id 2 times"));
  EXPECT_THAT(get_file_error("d\n"), HasSubstr("id 0 times"));
  EXPECT_THAT(get_file_error("id,d;b\n"), HasSubstr("--delimiter"));
  EXPECT_THAT(get_file_error({"\xFF\xFEi\0d\0", 6}), HasSubstr("UTF-16"));
  EXPECT_THAT(get_file_error("id,full_name\n1,a\n2,5\" disk\n"), StartsWith("line 3, column 2"));
  EXPECT_THAT(get_file_error("id,full_name\n1,\"a\n2,b\n"), StartsWith("line 2, column 2"));
  EXPECT_THAT(
      convert_csv_text("id\n1\n\"" + std::string(9 * kMiB, '\n'), kMiB).get_status().get_message(),
      StartsWith("line 3: the record has an unpaired quote"));
}

}  // namespace
}  // namespace tessdb::transfer
