#include "gateway/executor/generated_rows.h"

#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

void generate_series_rows(RowView arguments, RowSink sink) {
  if (std::ranges::any_of(arguments, &ValueView::is_null)) {
    return;
  }
  const std::int64_t last = arguments[1].get_int64();
  const std::int64_t step = arguments[2].get_int64();
  if (step == 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  }
  for (__int128 number = arguments[0].get_int64(); step > 0 ? number <= last : number >= last;
       number += step) {
    const ValueView value = static_cast<std::int64_t>(number);
    sink({&value, 1});
  }
}

// A shorter array is continued with nulls.
void generate_array_rows(RowView arrays, RowSink sink) {
  std::vector<std::vector<Value>> columns;
  std::size_t row_count = 0;
  for (const ValueView array : arrays) {
    row_count = std::max(row_count, columns.emplace_back(list_elements(array)).size());
  }
  std::vector<ValueView> row(columns.size());
  for (std::size_t number = 0; number < row_count; ++number) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      row[index] = number < columns[index].size() ? columns[index][number].get_view() : ValueView();
    }
    sink(row);
  }
}

}  // namespace

void generate_rows(const RowFunction& function, RowView arguments, RowSink sink) {
  if (function.kind == RowFunction::Kind::kSeries) {
    return generate_series_rows(arguments, sink);
  }
  if (function.kind == RowFunction::Kind::kUnnest) {
    return generate_array_rows(arguments, sink);
  }
  for (; !arguments.empty(); arguments = arguments.subspan(function.columns.size())) {
    sink(arguments.first(function.columns.size()));
  }
}

}  // namespace tessdb::gateway
