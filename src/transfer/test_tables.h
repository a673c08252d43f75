#pragma once

// Shared by the unit tests and the fuzz targets.

#include "common/errors.h"
#include "tessdb/result_set.h"
#include "transfer/backup_file.h"
#include "transfer/csv_converter.h"
#include "transfer/csv_writer.h"

namespace tessdb::transfer {

inline TableSchema make_test_table() {
  return {.name = "t",
          .columns = {{"id", ValueType::kInt64, false},
                      {"full_name", ValueType::kText},
                      {"b", ValueType::kBool},
                      {"d", ValueType::kDouble},
                      {"t", ValueType::kTimestamp},
                      {"x", ValueType::kBytes}},
          .primary_key = {"id"}};
}

struct ConvertedFile {
  std::string csv;  // The accepted rows as the export writes them, with a header.
  std::vector<std::uint64_t> lines;
  std::vector<std::string> row_errors;
};

inline Result<ConvertedFile> convert_csv_text(ByteView text, std::size_t chunk_size = kKiB,
                                              const TableSchema& table = make_test_table()) {
  InputFile file = InputFile::open_memory(text);
  CsvReader reader(file, chunk_size);
  std::optional<CsvConverter> created;
  TESSDB_RETURN_IF_ERROR(reader.read_header({}, [&](const auto& header, CsvDialect dialect) {
    TESSDB_ASSIGN_OR_RETURN(converter, CsvConverter::create(table, header, dialect, {}));
    created = converter;
    return Status();
  }));
  const CsvConverter& converter = *created;
  CsvWriter writer = *CsvWriter::create(table, converter.list_column_names(), {});
  std::vector<ValueView> values;
  Buffer csv;
  writer.append_header(csv);
  ConvertedFile result;
  while (true) {
    TESSDB_ASSIGN_OR_RETURN(chunk, reader.read_chunk());
    if (chunk.text.empty()) {
      result.csv = csv.get_view();
      return result;
    }
    const ConvertedChunk converted = converter.convert_chunk(chunk);
    TESSDB_RETURN_IF_ERROR(converted.file_error);
    std::ranges::copy(converted.row_errors, std::back_inserter(result.row_errors));
    for (std::size_t index = 0; index < converted.rows.size(); ++index) {
      decode_values(converted.rows.get_row(index), values);
      writer.append_row(csv, values);
      result.lines.push_back(converted.rows.get_number(index));
    }
  }
}

inline BackupWriter make_string_writer(std::string& output) {
  return BackupWriter([&output](ByteView bytes) {
    output += bytes;
    return Status();
  });
}

// Appends the encoded values of all rows to `rows`.
inline Result<BackupManifest> read_backup_bytes(ByteView bytes, std::string& rows) {
  InputFile file = InputFile::open_memory(bytes);
  return read_backup(file, [&rows](std::uint32_t /*table_index*/, ByteView row) {
    rows += row;
    return Status();
  });
}

}  // namespace tessdb::transfer
