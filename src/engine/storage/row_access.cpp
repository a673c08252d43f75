#include "engine/storage/row_access.h"

#include <algorithm>

#include "engine/storage/row_locator.h"

namespace tessdb {
namespace {

// A page of a range is identified by its bounds, because its size depends on the budget and on the
// rows before it.
auto get_access_key(const RowAccess& access) {
  const RangeAccess range = access.range.value_or(RangeAccess());
  const ByteView key =
      access.read.is_range && access.range ? remove_row_limit(access.read.key) : access.read.key;
  return std::tuple(key, access.read.is_prefix, access.range.has_value(), range.lower, range.upper,
                    range.is_descending);
}

}  // namespace

std::strong_ordering compare_access_keys(const RowAccess& left, const RowAccess& right) {
  if (!left.range && !right.range && left.read.is_prefix == right.read.is_prefix) [[likely]] {
    return left.read.key <=> right.read.key;
  }
  return get_access_key(left) <=> get_access_key(right);
}

void merge_accesses(std::vector<RowAccess>& accesses) {
  std::sort(accesses.begin(), accesses.end(), [](const RowAccess& left, const RowAccess& right) {
    return compare_accesses(left, right) < 0;
  });
  std::size_t count = 0;
  for (const RowAccess& access : accesses) {
    if (count == 0 || compare_accesses(accesses[count - 1], access) != 0) {
      accesses[count++] = access;
      continue;
    }
    RowAccess& merged = accesses[count - 1];
    merged.is_exclusive |= access.is_exclusive;
    merged.reserved_bytes = std::max(merged.reserved_bytes, access.reserved_bytes);
    merged.moved_indexes |= access.moved_indexes;
    merged.read.reads_version |= access.read.reads_version;
    merged.read.columns |= access.read.columns;
    if (merged.range && access.range && access.range->row_limit > merged.range->row_limit) {
      merged.range = access.range;
      merged.read.key = access.read.key;
    }
  }
  accesses.resize(count);
}

std::uint32_t count_omitted_bytes(const RowLayout& layout, const char* body, ColumnMask columns) {
  std::uint32_t size = 0;
  for (std::size_t index = RowLayout::get_stored_column_count(body); index-- > 0;) {
    if ((columns & get_column_bit(index)) == 0) {
      size += layout.read_column(body, index).get_string_size();
    } else if (is_string_type(layout.get_type(index))) {
      break;
    }
  }
  return size;
}

void RowFetcher::reset(const WorkAmount& budget, Buffer& output) {
  budget_ = budget;
  used_work_ = {};
  exceeds_budget_ = false;
  if (!error_.is_ok()) {
    error_ = {};
  }
  output_ = &output;
}

std::optional<RowVersion> RowFetcher::fetch_rows(const RowStore& store, FetchedRows& fetched) {
  rows_.clear();
  if (!error_.is_ok() || !check_budget()) [[unlikely]] {
    return std::nullopt;
  }
  RowRead& read = fetched.access.read;
  if (const TableStore* table = store.find_table(read.table)) {
    if (!read.is_range) {
      fetch_key(*table, fetched);
    } else if (fetched.access.range ? !fetch_range(*table, fetched)
                                    : !fetch_range_version(*table, read)) {
      return std::nullopt;
    }
  }
  fetched.rows = rows_.get_view();
  encode(*output_, fetched);
  used_work_.byte_count = output_->size();
  return read.version;
}

bool RowFetcher::check_budget() {
  exceeds_budget_ |= used_work_.step_count >= budget_.step_count ||
                     used_work_.row_count >= budget_.row_count ||
                     used_work_.byte_count + rows_.size() >= budget_.byte_count;
  return !exceeds_budget_;
}

bool RowFetcher::fetch_range_version(const TableStore& table, RowRead& read) {
  std::int64_t row_budget = budget_.row_count - used_work_.row_count;
  read.version = TableRange(table, read.key).compute_version(row_budget);
  used_work_.row_count = budget_.row_count - row_budget;
  return row_budget >= 0 || check_budget();
}

bool RowFetcher::fetch_range(const TableStore& table, FetchedRows& fetched) {
  RowRead& read = fetched.access.read;
  const TableRange range(table, read.key);
  error_ = range.check_range();
  used_work_.step_count =
      std::min<std::size_t>(used_work_.step_count + range.count_search_steps(), budget_.step_count);
  if (!error_.is_ok() || !check_budget()) {
    return false;
  }
  std::uint32_t row_count = 0;
  read.version = range.visit_rows([&](const Row& row) {
    append_row(table.get_table(), row, fetched.access);
    return ++row_count < range.get_row_limit() && check_budget();
  });
  ++used_work_.row_count;
  fetched.is_truncated = exceeds_budget_ || row_count == range.get_row_limit();
  if (exceeds_budget_) {
    // A validation must compute the version of the same rows.
    truncated_range_.clear();
    truncated_range_.append(remove_row_limit(read.key));
    encode(truncated_range_, row_count);
    read.key = truncated_range_.get_view();
  }
  return true;
}

void RowFetcher::fetch_key(const TableStore& table, FetchedRows& fetched) {
  RowRead& read = fetched.access.read;
  const RowSource source(table, read);
  read.version = source.get_version();
  if (const std::optional<RangeAccess>& range = fetched.access.range) {
    std::uint32_t row_count = 0;
    fetched.is_truncated = !table.visit_range(
        {std::string(range->lower), std::string(range->upper), range->is_descending},
        [&](const Row& row) {
          if (row_count == range->row_limit || (row_count++ > 0 && !check_budget())) {
            return false;
          }
          append_row(table.get_table(), row, fetched.access);
          return true;
        });
  } else if (const Row* row = source.get_row()) {
    append_row(table.get_table(), *row, fetched.access);
  }
}

void RowFetcher::append_row(const Table& table, const Row& row, const RowAccess& access) {
  ++used_work_.row_count;
  const ColumnMask columns = access.read.columns;
  const char* body = row.get_body().data();
  if (access.is_exclusive || columns == ~ColumnMask{0}) {
    const std::uint32_t omitted_size = count_omitted_bytes(table.layout, body, columns);
    encode(
        rows_,
        FetchedRow{row.version, omitted_size, row.get_key(), {body, row.body_size - omitted_size}});
    return;
  }
  values_.resize(RowLayout::get_stored_column_count(body));
  for (std::size_t index = 0; index < values_.size(); ++index) {
    values_[index] = (columns & get_column_bit(index)) != 0 ? table.layout.read_column(body, index)
                                                            : ValueView();
  }
  const std::size_t body_size = table.layout.compute_body_size(values_);
  encode(rows_, row.version, /*omitted_size*/ std::uint32_t{0}, row.get_key());
  encode_varint(rows_, body_size);
  table.layout.write_body(values_, rows_.extend(body_size));
}

}  // namespace tessdb
