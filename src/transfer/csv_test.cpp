#include <absl/strings/str_replace.h>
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

TEST(CsvTest, SpacesAroundTextAreDataUnlessOtherFieldsArePadded) {
  const auto convert = [](const std::string& text) { return convert_csv_text(text)->csv; };
  EXPECT_EQ(convert("id,full_name\n1, a\n2,a\t\n3, \n"),
            "id,full_name\n1,\" a\"\n2,\"a\t\"\n3,\" \"\n");
  for (const char* text : {"id, full_name\n1, a\n2, \n", "id,full_name \n1,a \n2, \n",
                           "id,full_name\n1 , a\n   \n 2,  \n , \n"}) {
    EXPECT_EQ(convert(text), "id,full_name\n1,a\n2,\n") << text;
  }
}

TEST(CsvTest, UnquotedGuardIsDataUnlessASpreadsheetSavedIt) {
  EXPECT_EQ(convert_csv_text("id,full_name\n1,'\t=1\n")->csv, "id,full_name\n1,\"'\t'\t=1\"\n");
  EXPECT_EQ(convert_csv_text("id,full_name\r\n1,'\t=1\r\n")->csv, "id,full_name\n1,\"'\t=1\"\n");
}

TEST(CsvTest, RejectsWhatMayBeAnEscapeOfCopy) {
  const ConvertedFile file =
      *convert_csv_text("id\tfull_name\n1\t\\N\n2\ta\\nb\n3\tC:\\Users\n4\t\"a\\nb\"\n");
  EXPECT_THAT(file.row_errors, ElementsAre(HasSubstr("--format text"), HasSubstr("--format text")));
  EXPECT_THAT(file.lines, ElementsAre(4, 5));
}

TEST(CsvTest, SkipsTitlesAndAQuotedDelimiterLine) {
  for (const std::string_view text :
       {"Subscribers\nid,full_name,d\n1,a,\n", "Report, 2024; final\n\nid,full_name,d\n1,a,\n",
        "Subscribers;;\r\nExported;today;\r\n;;\r\nid;full_name;d\r\n1;a;\r\n",
        "sep=\nid,full_name,d\n1,a,\n", "sep=\rid,full_name,d\r1,a,\r",
        "\"sep=;\"\nid;full_name;d\n1;a;\n"}) {
    const Result<ConvertedFile> file = convert_csv_text(text);
    ASSERT_TRUE(file.is_ok()) << text;
    EXPECT_EQ(file->csv, "id,full_name,d\n1,a,\n") << text;
  }
  EXPECT_THAT(convert_csv_text("Title\n\nid\n1\n")->lines, ElementsAre(4));
  EXPECT_THAT(get_file_error("Title\nid,name\n1,a\n"),
              StartsWith("line 2: the header has \"name\""));
  EXPECT_THAT(get_file_error("1,a\nid,full_name\n2,b\n"),
              StartsWith("line 1: the header has \"1\""));
}

TEST(CsvTest, QuoteWithinAnUnquotedFieldIsText) {
  std::string text = "id,full_name\n";
  std::string expected = text;
  for (int id = 0; text.size() < 200 * kKiB; id += 2) {
    text += fmt::format("{},5\" phone\n{}, \"a\nb\"\n", id, id + 1);
    expected += fmt::format("{},\"5\"\" phone\"\n{},\"a\nb\"\n", id, id + 1);
  }
  for (const std::size_t chunk_size : {1, 4096}) {
    EXPECT_TRUE(convert_csv_text(text, chunk_size)->csv == expected) << chunk_size;
  }
}

std::string format_text_row(std::string_view text) {
  Buffer record;
  CsvWriter::create(make_test_table(), {"id", "full_name"}, {})
      ->append_row(record, std::vector<ValueView>{1, text});
  return std::string(record.get_view());
}

TEST(CsvTest, ExportGuardsFormulasAndImportRemovesTheGuard) {
  for (const std::string text :
       {"=1+1", "@SUM(A1)", "-2+3", "+A1", "\t=1", " =1", "'\t=1", "+49-151", "-1 + 1", "+1e3+1",
        "+1:1", "-(1)", "+1@SUM(A1)", "+1 cmd|' /C calc'!A0", "-1,5+1"}) {
    const std::string record = "1,\"'\t" + text + "\"\n";
    EXPECT_EQ(format_text_row(text), record);
    EXPECT_EQ(convert_csv_text("id,full_name\n" + record)->csv, "id,full_name\n" + record);
  }
  EXPECT_EQ(format_text_row("a;=1"), "1,\"a;=1\"\n");
}

TEST(CsvTest, TextThatIsNoFormulaIsWrittenAndReadUnchanged) {
  for (const std::string text :
       {"+4917012345", "-1.5", "-", "+49 151 12345678", "+1 (555) 123-4567",
        "+4915112345678@ims.my-carrier.net:5060", "-5 dBm", "'+49", "'tis", "'=1", "''=1"}) {
    const std::string record = "1," + text + "\n";
    EXPECT_EQ(format_text_row(text), record);
    EXPECT_EQ(convert_csv_text("id,full_name\n" + record)->csv, "id,full_name\n" + record);
  }
}

TEST(CsvTest, RecordOfEmptyFieldsIsARowIfItsColumnsAreNullable) {
  const TableSchema table{.name = "t", .columns = {{"a"}, {"b;c"}}};
  for (const std::string line_end : {"\n", "\r\n", "\r", "\r\r\n"}) {
    const auto convert = [&](const char* text) {
      return *convert_csv_text(absl::StrReplaceAll(text, {{"\n", line_end}}), 1, table);
    };
    EXPECT_EQ(convert("a,\"b;c\"\n,\n\n1,2\n,").csv, "a,\"b;c\"\n,\n1,2\n,\n");
    EXPECT_EQ(convert("a\n\n1\n\n").csv, "a\n\n1\n\n");
    EXPECT_THAT(convert("a\n\n1\n\n").lines, ElementsAre(2, 3, 4));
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
  EXPECT_THAT(get_file_error("id,full_name\n1,a\n2,\"5\" disk\"\n"),
              StartsWith("line 3, column 2"));
  EXPECT_THAT(get_file_error("id,full_name\n1,\"a\n2,b\n"), StartsWith("line 2, column 2"));
  EXPECT_THAT(
      convert_csv_text("id\n1\n\"" + std::string(9 * kMiB, '\n'), kMiB).get_status().get_message(),
      StartsWith("line 3: the record has an unpaired quote"));
}

}  // namespace
}  // namespace tessdb::transfer
