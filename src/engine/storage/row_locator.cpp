#include "engine/storage/row_locator.h"

#include <algorithm>

#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

bool is_valid_row(const RowLayout& layout, const FetchedRow& row, ColumnMask columns) {
  return layout.is_valid_body(row.body, row.omitted_size) &&
         (row.omitted_size == 0 ||
          row.omitted_size == count_omitted_bytes(layout, row.body.data(), columns));
}

// The copy has the stored body_size, but no memory for the omitted bytes, which nothing reads.
const Row* copy_row(const FetchedRow& source, ScratchArena& arena) {
  const std::span<char> memory =
      arena.allocate_array<char>(sizeof(Row) + source.key.size() + source.body.size());
  const Row* row =
      new (memory.data()) Row{source.version, static_cast<std::uint32_t>(source.key.size()),
                              static_cast<std::uint32_t>(source.body.size() + source.omitted_size)};
  // std::ranges::copy would copy single bytes.
  std::copy_n(source.body.data(), source.body.size(),
              std::copy_n(source.key.data(), source.key.size(), memory.data() + sizeof(Row)));
  return row;
}

}  // namespace

bool RowSource::visit_range(const KeyRange& range, RowVisitor visit) const {
  if (table_ != nullptr) {
    return table_->visit_range(range, visit);
  }
  return std::ranges::all_of(fetched_rows_, [&](const Row* row) { return visit(*row); }) &&
         !is_truncated_;
}

bool RowLocator::reset(const Inputs& inputs, ScratchArena& arena) {
  inputs_ = inputs;
  entries_.clear();
  accesses_.clear();
  missing_accesses_.clear();
  bool is_valid = true;
  is_valid &= visit_encoded<FetchedRows>(inputs.fetched_rows, [&](const FetchedRows& fetched) {
    is_valid &= add_entry(fetched, arena);
  });
  std::sort(entries_.begin(), entries_.end(), [](const Entry& left, const Entry& right) {
    return get_access_key(left.fetched.access) < get_access_key(right.fetched.access);
  });
  return is_valid;
}

bool RowLocator::add_entry(const FetchedRows& fetched, ScratchArena& arena) {
  std::size_t row_count = 0;
  if (!visit_encoded<FetchedRow>(fetched.rows, [&](const FetchedRow&) { ++row_count; })) {
    return false;
  }
  const TableStore* table = inputs_.store->find_table(fetched.access.read.table);
  const std::span<const Row*> rows = arena.allocate_array<const Row*>(row_count);
  std::size_t valid_count = 0;
  visit_encoded<FetchedRow>(fetched.rows, [&](const FetchedRow& row) {
    if (table != nullptr &&
        is_valid_row(table->get_table().layout, row, fetched.access.read.columns)) {
      rows[valid_count++] = copy_row(row, arena);
    }
  });
  entries_.push_back({fetched, rows});
  return valid_count == row_count;
}

const RowLocator::Entry* RowLocator::find_entry(const RowAccess& access) const {
  const auto key = get_access_key(access);
  const auto get_key = [](const Entry& entry) { return get_access_key(entry.fetched.access); };
  const auto get_rank = [](const Entry& entry) {
    return entry.fetched.is_truncated ? entry.rows.size() : SIZE_MAX;
  };
  const Entry* best = nullptr;
  for (auto entry = std::ranges::lower_bound(entries_, key, {}, get_key);
       entry != entries_.end() && get_key(*entry) == key; ++entry) {
    const RowAccess& fetched = entry->fetched.access;
    if ((fetched.is_exclusive || !access.is_exclusive) &&
        (access.read.columns & ~fetched.read.columns) == 0 &&
        (access.moved_indexes & ~fetched.moved_indexes) == 0 &&
        (best == nullptr || get_rank(*entry) > get_rank(*best))) {
      best = &*entry;
    }
  }
  return best;
}

std::optional<RowSource> RowLocator::open_rows(const TableStore& table, const RowAccess& access,
                                               std::size_t min_row_count) {
  RowAccess& recorded = accesses_.emplace_back(access);
  if (access.partition == inputs_.partition) {
    const RowSource source(table, access.read);
    recorded.partition_version = inputs_.partition_version;
    recorded.read.version = source.get_version();
    return source;
  }
  const Entry* entry = find_entry(access);
  if (entry == nullptr || (entry->fetched.is_truncated && entry->rows.size() < min_row_count)) {
    missing_accesses_.push_back(access);
    return std::nullopt;
  }
  const RowAccess& fetched = entry->fetched.access;
  recorded.partition_version = fetched.partition_version;
  recorded.read.version = fetched.read.version;
  recorded.read.key = fetched.read.key;  // That of a range includes its row limit.
  recorded.range = fetched.range;
  return RowSource(entry->fetched, entry->rows);
}

void RowLocator::require_lock(const RowAccess& access) {
  accesses_.push_back(access);
  if (access.partition != inputs_.partition && find_entry(access) == nullptr) {
    missing_accesses_.push_back(access);
  }
}

RowLocator::Reservation RowLocator::get_reservation(PartitionId partition) const {
  Reservation sum;
  const auto get_partition = [](const Entry& each) { return each.fetched.access.partition; };
  for (auto entry = std::ranges::lower_bound(entries_, partition, {}, get_partition);
       entry != entries_.end() && get_partition(*entry) == partition; ++entry) {
    sum.byte_count += entry->fetched.access.reserved_bytes;
    sum.is_memory_exhausted |= entry->fetched.is_memory_exhausted;
  }
  return sum;
}

}  // namespace tessdb
