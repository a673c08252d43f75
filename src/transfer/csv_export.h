#pragma once

#include "tessdb/client.h"
#include "transfer/csv_writer.h"
#include "transfer/stream_file.h"

namespace tessdb::transfer {

struct RowSelection {
  std::string table;
  std::vector<std::string> columns;
  std::vector<std::string> filters;  // For parse_filter. A row must pass all of them.
};

struct ScanSummary {
  Epoch epoch;
  std::uint64_t row_count = 0;
  std::vector<Value> sums;  // Of the type of their columns, or decimal beyond the range of int64.
};

// Writes a header and the selected rows of one snapshot. Without columns, it writes all
// but kRowIdColumn.
Result<ScanSummary> export_csv(Client& client, RowSelection selection, const std::string& path,
                               CsvFormat format, std::uint64_t row_limit = UINT64_MAX);

// Counts the selected rows of one snapshot and sums the selected columns, ignoring nulls.
Result<ScanSummary> summarize_rows(Client& client, const RowSelection& selection);

}  // namespace tessdb::transfer
