#include "transfer/csv_export.h"

#include "common/errors.h"
#include "engine/program/conversion.h"
#include "engine/program/operators.h"
#include "transfer/progress.h"
#include "transfer/schema_text.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::transfer {
namespace {

Result<ScanQuery> build_query(const TableSchema& table, const RowSelection& selection) {
  ScanQuery query;
  query.expected_columns = table.columns;
  OperationBuilder scan = query.program.scan(table.name).returning_columns(selection.columns);
  for (const std::string& text : selection.filters) {
    TESSDB_ASSIGN_OR_RETURN(filter, parse_filter(table, text));
    scan.skip_unless(filter);
  }
  return query;
}

// Integers are added as decimals only when their sum leaves the range of int64.
Status add_to_sum(Value& sum, ValueView value, ScratchArena& arena) {
  Status error;
  ValueView result =
      value.is_null() ? sum.get_view() : apply_operator(Opcode::kAdd, sum, value, arena, error);
  if (error.get_code() == ErrorCode::kOverflow && sum.get_type() == ValueType::kInt64) {
    error = {};
    result = apply_operator(Opcode::kAdd, convert_value(sum, ValueType::kDecimal, arena, error),
                            value, arena, error);
  }
  sum = result;
  arena.clear();
  return error;
}

}  // namespace

Result<ScanSummary> export_csv(Client& client, RowSelection selection, const std::string& path,
                               CsvFormat format, std::uint64_t row_limit) {
  TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(selection.table));
  if (selection.columns.empty()) {
    selection.columns = list_column_names(table);
    std::erase(selection.columns, kRowIdColumn);
  }
  TESSDB_ASSIGN_OR_RETURN(query, build_query(table, selection));
  ScanSummary summary;
  const auto write_snapshot = [&](OutputFile& file) -> Status {
    TESSDB_ASSIGN_OR_RETURN(writer, CsvWriter::create(table, selection.columns, format));
    TESSDB_ASSIGN_OR_RETURN(cursor, client.open_scan({query}));
    summary = {.epoch = cursor.get_epoch()};
    ProgressPrinter progress("exporting");
    Buffer text;
    writer.append_header(text);
    for (bool is_finished = false; !is_finished; text.clear()) {
      TESSDB_ASSIGN_OR_RETURN(page, client.read_scan_page(cursor));
      visit_rows(page, [&](std::span<const ValueView> row) {
        if (summary.row_count < row_limit) {
          writer.append_row(text, row);
          ++summary.row_count;
        }
      });
      TESSDB_RETURN_IF_ERROR(file.write(text.get_view()));
      progress.add_rows(page.rows.get_row_count());
      is_finished = page.is_last || summary.row_count == row_limit;
    }
    if (const std::uint64_t count = writer.get_guarded_field_count(); count > 0) {
      fmt::print(stderr,
                 "{} fields that a spreadsheet would evaluate got a leading apostrophe and tab, "
                 "which import removes; pass --no-formula-guard for any other program\n",
                 count);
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
    if (!is_assignable(ValueType::kInt64, column->type)) {
      return make_error(ErrorCode::kTypeMismatch, "column {} is {}; a sum needs a number", name,
                        to_string(column->type));
    }
    empty_summary.sums.push_back(*assign_value(0, {column->type}));
  }
  ScanSummary summary;
  const auto add_page = [&summary](const ScanPage& page) -> Status {
    std::vector<ValueView> values;
    page.rows.read_values(values);
    summary.row_count += page.rows.get_row_count();
    ScratchArena arena;
    for (std::size_t index = 0; index < values.size(); ++index) {
      TESSDB_RETURN_IF_ERROR(
          add_to_sum(summary.sums.at(index % page.rows.get_value_count()), values[index], arena));
    }
    return {};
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
