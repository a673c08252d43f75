#include "engine/storage/row_access.h"

#include <algorithm>

#include "engine/program/program_errors.h"
#include "engine/storage/row_locator.h"

namespace tessdb {

void merge_accesses(std::vector<RowAccess>& accesses) {
  std::sort(accesses.begin(), accesses.end(), [](const RowAccess& left, const RowAccess& right) {
    return get_access_key(left) < get_access_key(right);
  });
  std::size_t count = 0;
  for (const RowAccess& access : accesses) {
    if (count == 0 || get_access_key(accesses[count - 1]) != get_access_key(access)) {
      accesses[count++] = access;
      continue;
    }
    RowAccess& merged = accesses[count - 1];
    merged.is_exclusive |= access.is_exclusive;
    merged.reserved_bytes = std::max(merged.reserved_bytes, access.reserved_bytes);
    merged.moved_indexes |= access.moved_indexes;
    merged.read.reads_version |= access.read.reads_version;
    merged.read.columns |= access.read.columns;
    if (merged.range && access.range) {
      merged.range->row_limit = std::max(merged.range->row_limit, access.range->row_limit);
    }
  }
  accesses.resize(count);
}

RowVersion RowFetcher::fetch_rows(const RowStore& store, FetchedRows fetched,
                                  std::size_t size_limit, Buffer& output) {
  rows_.clear();
  RowRead& read = fetched.access.read;
  const TableStore* table = store.find_table(read.table);
  if (table != nullptr && read.is_range && fetched.access.range) {
    read.version = append_range(*table, read, size_limit - std::min(size_limit, output.size()));
  } else if (table != nullptr) {
    const RowSource source(*table, read);
    const Row* row = source.get_row();
    read.version = source.get_version();
    if (const std::optional<RangeAccess>& range = fetched.access.range) {
      std::uint32_t row_count = 0;
      fetched.is_truncated = !table->visit_range(
          {std::string(range->lower), std::string(range->upper), range->is_descending},
          [&](const Row& next_row) {
            if (row_count++ == range->row_limit || output.size() + rows_.size() > size_limit) {
              return false;
            }
            append_row(table->get_table(), next_row, read.columns);
            return true;
          });
    } else if (row != nullptr) {
      append_row(table->get_table(), *row, read.columns);
    }
  }
  fetched.rows = rows_.get_view();
  encode(output, fetched);
  return read.version;
}

RowVersion RowFetcher::append_range(const TableStore& table, const RowRead& read,
                                    std::size_t size_limit) {
  const TableRange range(table, read.key);
  if (error_.is_ok()) {
    error_ =
        examined_row_count_ <= kMaxEvaluationStepCount
            ? range.check_range()
            : make_limit_error("examined row count", examined_row_count_, kMaxEvaluationStepCount);
  }
  if (!error_.is_ok()) {
    return 0;
  }
  std::size_t row_count = 0;
  const RowVersion version = range.visit_rows([&](const Row& row) {
    if (++row_count; rows_.size() <= size_limit) {
      append_row(table.get_table(), row, read.columns);
    }
  });
  examined_row_count_ += range.count_examined_rows(row_count);
  return version;
}

void RowFetcher::append_row(const Table& table, const Row& row, ColumnMask columns) {
  if (columns == ~ColumnMask{0}) {
    encode(rows_, FetchedRow{row.version, row.get_key(), row.get_body()});
    return;
  }
  const char* body = row.get_body().data();
  values_.resize(RowLayout::get_stored_column_count(body));
  for (std::size_t index = 0; index < values_.size(); ++index) {
    values_[index] = (columns & get_column_bit(index)) != 0 ? table.layout.read_column(body, index)
                                                            : ValueView();
  }
  const std::size_t body_size = table.layout.compute_body_size(values_);
  encode(rows_, row.version, row.get_key());
  encode_varint(rows_, body_size);
  table.layout.write_body(values_, rows_.extend(body_size));
}

}  // namespace tessdb
