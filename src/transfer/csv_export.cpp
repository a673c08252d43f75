#include "transfer/csv_export.h"

#include <absl/strings/ascii.h>
#include <csv.h>

#include "common/errors.h"
#include "transfer/progress.h"
#include "transfer/schema_text.h"
#include "transfer/snapshot_reader.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

bool needs_quotes(std::string_view text, char delimiter) {
  return text.empty() || absl::ascii_isspace(text.front()) || absl::ascii_isspace(text.back()) ||
         text.find_first_of(std::string{delimiter, '"', '\r', '\n'}) != std::string_view::npos;
}

void append_quoted(Buffer& output, std::string_view text) {
  // libcsv writes nothing for a null pointer.
  const char* data = text.empty() ? "" : text.data();
  const std::size_t size = csv_write(nullptr, 0, data, text.size());
  csv_write(output.extend(size), size, data, text.size());
}

Result<ScanQuery> build_query(const TableSchema& table, const RowSelection& selection) {
  ScanQuery query;
  OperationBuilder scan = query.program.scan(table.name).returning_columns(selection.columns);
  for (const std::string& text : selection.filters) {
    TESSDB_ASSIGN_OR_RETURN(filter, parse_filter(table, text));
    scan.skip_unless(filter);
  }
  return query;
}

void add_to_sums(ScanSummary& summary, std::span<const ValueView> row) {
  ++summary.row_count;
  for (std::size_t index = 0; index < std::min(row.size(), summary.sums.size()); ++index) {
    const ValueType type = row[index].get_type();
    if (auto* sum = std::get_if<double>(&summary.sums[index])) {
      *sum += type == ValueType::kDouble ? row[index].get_double() : 0;
    } else if (type == ValueType::kInt64) {
      std::get<absl::int128>(summary.sums[index]) += row[index].get_int64();
    }
  }
}

}  // namespace

void append_csv_record(Buffer& output, std::span<const ValueView> values, char delimiter) {
  for (const ValueView& value : values) {
    if (value.get_type() == ValueType::kText && needs_quotes(value.get_string(), delimiter)) {
      append_quoted(output, value.get_string());
    } else {
      append_value_text(output, value);
    }
    *output.extend(1) = &value == &values.back() ? '\n' : delimiter;
  }
}

Result<ScanSummary> export_csv(Client& client, RowSelection selection, const std::string& path,
                               char delimiter, std::uint64_t row_limit) {
  TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(selection.table));
  if (selection.columns.empty()) {
    selection.columns = list_column_names(table);
  }
  TESSDB_ASSIGN_OR_RETURN(query, build_query(table, selection));
  ScanSummary summary;
  const auto write_snapshot = [&](OutputFile& file) -> Status {
    TESSDB_ASSIGN_OR_RETURN(cursor, client.open_scan({query}));
    summary = {.epoch = cursor.get_epoch()};
    ProgressPrinter progress("exporting");
    Buffer text;
    append_csv_record(text, ResultRow(selection.columns.begin(), selection.columns.end()),
                      delimiter);
    for (bool is_finished = false; !is_finished; text.clear()) {
      TESSDB_ASSIGN_OR_RETURN(page, client.read_scan_page(cursor));
      visit_rows(page, [&](std::span<const ValueView> row) {
        if (summary.row_count < row_limit) {
          append_csv_record(text, row, delimiter);
          ++summary.row_count;
        }
      });
      TESSDB_RETURN_IF_ERROR(file.write(text.get_view()));
      progress.add_rows(page.rows.get_row_count());
      is_finished = page.is_last || summary.row_count == row_limit;
    }
    return {};
  };
  TESSDB_RETURN_IF_ERROR(write_snapshot_file(path, write_snapshot));
  return summary;
}

Result<ScanSummary> summarize_rows(Client& client, const RowSelection& selection) {
  TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(selection.table));
  TESSDB_ASSIGN_OR_RETURN(query, build_query(table, selection));
  ScanSummary empty_summary;
  for (const std::string& name : selection.columns) {
    TESSDB_ASSIGN_OR_RETURN(column, find_column(table, name));
    if (column->type == ValueType::kInt64) {
      empty_summary.sums.emplace_back(absl::int128(0));
    } else if (column->type == ValueType::kDouble) {
      empty_summary.sums.emplace_back(0.0);
    } else {
      return make_error(ErrorCode::kTypeMismatch, "column {} is {}; a sum needs int64 or double",
                        name, to_string(column->type));
    }
  }
  ScanSummary summary;
  const auto add_page = [&summary](const ScanPage& page) {
    visit_rows(page, std::bind_front(add_to_sums, std::ref(summary)));
    return Status();
  };
  const auto scan_table = [&]() -> Status {
    summary = empty_summary;
    TESSDB_ASSIGN_OR_RETURN(epoch, client.scan({query}, add_page));
    summary.epoch = epoch;
    return {};
  };
  TESSDB_RETURN_IF_ERROR(retry_interrupted_scan(scan_table));
  return summary;
}

}  // namespace tessdb::transfer
