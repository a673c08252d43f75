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
  store_bytes(store_bytes(memory.data() + sizeof(Row), source.key), source.body);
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
  reference_partition_ = inputs.partition;
  entries_.clear();
  accesses_.clear();
  missing_accesses_.clear();
  for (Decoder decoder(inputs.fetched_rows); !decoder.get_remainder().empty();) {
    Entry& entry = entries_.emplace_back();
    decoder.read_into(entry.fetched);
    if (!decoder.is_ok() || !decode_rows(entry, arena)) {
      return false;
    }
  }
  if (entries_.size() > 1) {
    std::ranges::sort(entries_, [](const Entry& left, const Entry& right) {
      return compare_accesses(left.fetched.access, right.fetched.access) < 0;
    });
  }
  return true;
}

bool RowLocator::decode_rows(Entry& entry, ScratchArena& arena) const {
  const RowRead& read = entry.fetched.access.read;
  const TableStore* table = inputs_.store->find_table(read.table);
  Decoder decoder(entry.fetched.rows);
  for (std::size_t index = 0; !decoder.get_remainder().empty(); ++index) {
    const auto row = decoder.read<FetchedRow>();
    if (!decoder.is_ok() || table == nullptr ||
        !is_valid_row(table->get_table().layout, row, read.columns)) {
      return false;
    }
    if (index == 0) {
      std::size_t row_count = 1;
      visit_encoded<FetchedRow>(decoder.get_remainder(), [&](const FetchedRow&) { ++row_count; });
      entry.rows = arena.allocate_array<const Row*>(row_count);
    }
    entry.rows[index] = copy_row(row, arena);
  }
  return true;
}

const RowLocator::Entry* RowLocator::find_entry(const RowAccess& access) const {
  const auto compare_entry = [&](const Entry& entry) {
    return compare_accesses(entry.fetched.access, access);
  };
  const auto get_rank = [](const Entry& entry) {
    return entry.fetched.is_truncated ? entry.rows.size() : SIZE_MAX;
  };
  const Entry* best = nullptr;
  for (auto entry = std::ranges::partition_point(
           entries_, [&](const Entry& each) { return compare_entry(each) < 0; });
       entry != entries_.end() && compare_entry(*entry) == 0; ++entry) {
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

const RowLocator::Entry* RowLocator::open_entry(RowAccess& access, std::size_t min_row_count) {
  const Entry* entry = find_entry(access);
  if (entry == nullptr || (entry->fetched.is_truncated && entry->rows.size() < min_row_count)) {
    missing_accesses_.push_back(access);
    return nullptr;
  }
  const RowAccess& fetched = entry->fetched.access;
  access.partition_version = fetched.partition_version;
  access.read.version = fetched.read.version;
  access.read.key = fetched.read.key;  // That of a range includes its row limit.
  access.range = fetched.range;
  return entry;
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
