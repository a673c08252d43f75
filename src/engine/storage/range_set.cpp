#include "engine/storage/range_set.h"

#include <algorithm>
#include <span>

#include "engine/storage/table_range.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr std::int64_t kWrittenBytesPerStep = 16;
constexpr std::int64_t kStepsPerIndexSearch = 16;
// Finding the last row of a longer range would cost each write too much, so its bounds decide.
constexpr std::uint32_t kMaxSearchedRowLimit = 1024;

bool is_below(ByteView entry, ByteView upper) { return upper.empty() || entry < upper; }

}  // namespace

// The ranges of one index. Each function returns a range that may be changed, or null.
class RangeSet::IndexRanges {
 public:
  IndexRanges(const TableStore& table, std::span<const Range> ranges, std::int64_t& step_budget)
      : table_(table),
        ranges_(ranges),
        index_(table.get_table().find_index(ranges.front().index)),
        step_budget_(step_budget) {}

  template <typename Write>
  const Range* find_changed_range(const Write& write) {
    const TableId id = ranges_.front().index;
    return id == TableId() || table_.get_indexes().find_complete_index(id) != nullptr
               ? find_by_write(write)
               : ranges_.data();
  }

 private:
  const Range* find_by_write(const RowWrite& write) {
    if (is_key_order(index_)) {
      return find_by_entry(write.key);
    }
    const RowImage old_row = find_stored_image(write.key);
    if (const Range* range = find_by_row(old_row, write.key);
        range != nullptr || write.kind == WriteKind::kErase) {
      return range;
    }
    const RowLayout& layout = table_.get_table().layout;
    if (write.kind == WriteKind::kPut) {
      return find_by_row({&layout, write.payload.data()}, write.key);
    }
    std::vector<ValueView> values(layout.get_column_count());
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = old_row.get_column(index);
    }
    visit_encoded<ColumnWrite>(write.payload, [&](const ColumnWrite& column) {
      values.at(column.column_index) = column.value;
    });
    return find_by_row({.values = values.data()}, write.key);
  }

  const Range* find_by_write(const OpenWrite& write) {
    if (is_key_order(index_)) {
      return write.is_prefix ? find_by_key_prefix(write.key) : find_by_entry(write.key);
    }
    const std::size_t position = index_ - table_.get_table().indexes.data();
    return write.is_prefix || (write.moved_indexes >> position & 1) != 0
               ? ranges_.data()
               : find_by_row(find_stored_image(write.key), write.key);
  }

  const Range* find_by_key_prefix(ByteView prefix) {
    const auto next = std::ranges::lower_bound(ranges_, prefix, {}, &Range::lower);
    return next != ranges_.end() && next->lower.starts_with(prefix)
               ? &*next
               : find_by_bounds(prefix, [](const Range& /*range*/) { return true; });
  }

  const Range* find_by_row(const RowImage& row, ByteView key) {
    Buffer entry;
    return encode_index_entry(table_.get_table(), index_, row, key, entry)
               ? find_by_entry(entry.get_view())
               : nullptr;
  }

  const Range* find_by_entry(ByteView entry) {
    return find_by_bounds(entry, [&](const Range& range) {
      const TableRange rows(table_, range.encoded);
      step_budget_ -= kStepsPerIndexSearch + rows.get_row_limit();
      return rows.get_row_limit() > kMaxSearchedRowLimit || !rows.ends_before(entry);
    });
  }

  const Range* find_by_bounds(ByteView entry, absl::FunctionRef<bool(const Range&)> is_changed) {
    auto range = std::ranges::upper_bound(ranges_, entry, {}, &Range::lower);
    while (range != ranges_.begin() && is_below(entry, (--range)->max_upper)) {
      if (--step_budget_ < 0 || (is_below(entry, range->upper) && is_changed(*range))) {
        return &*range;
      }
    }
    return nullptr;
  }

  [[nodiscard]] RowImage find_stored_image(ByteView key) const {
    const Row* row = table_.find_row(key);
    return {&table_.get_table().layout, row != nullptr ? row->get_body().data() : nullptr};
  }

  const TableStore& table_;
  const std::span<const Range> ranges_;
  const Index* const index_;
  std::int64_t& step_budget_;
};

RangeSet::RangeSet(ByteView encoded_reads) {
  visit_encoded<RowRead>(encoded_reads, [&](const RowRead& read) {
    const RangeRead range = decode<RangeRead>(read.key).value_or(RangeRead{kUnorderedIndexId});
    ranges_.push_back(
        {read.table, range.index, range.lower, range.upper, range.upper, read.key, read.key_hash});
  });
  std::ranges::sort(ranges_, {}, [](const Range& range) {
    return std::tie(range.table, range.index, range.lower, range.key_hash);
  });
  for (std::size_t index = 1; index < ranges_.size(); ++index) {
    const Range& previous = ranges_[index - 1];
    Range& range = ranges_[index];
    if (previous.table == range.table && previous.index == range.index && !range.upper.empty() &&
        is_below(range.upper, previous.max_upper)) {
      range.max_upper = previous.max_upper;
    }
  }
}

std::optional<std::uint64_t> RangeSet::find_changed_range(const RowStore& store, ByteView write_set,
                                                          ByteView open_writes,
                                                          std::int64_t& step_budget) const {
  if (ranges_.empty()) {
    return std::nullopt;
  }
  step_budget -= (std::ssize(write_set) + std::ssize(open_writes)) / kWrittenBytesPerStep;
  if (step_budget < 0) {
    return ranges_.front().key_hash;
  }
  const Range* changed = nullptr;
  const auto check_write = [&](const auto& write) {
    std::span<const Range> ranges(
        std::ranges::lower_bound(ranges_, write.table, {}, &Range::table),
        std::ranges::upper_bound(ranges_, write.table, {}, &Range::table));
    const TableStore* table = store.find_table(write.table);
    while (changed == nullptr && table != nullptr && !ranges.empty()) {
      const std::span<const Range> index_ranges(
          ranges.begin(),
          std::ranges::upper_bound(ranges, ranges.front().index, {}, &Range::index));
      changed = IndexRanges(*table, index_ranges, step_budget).find_changed_range(write);
      ranges = ranges.subspan(index_ranges.size());
    }
  };
  visit_writes(write_set, check_write);
  visit_encoded<OpenWrite>(open_writes, check_write);
  return changed != nullptr ? std::optional(changed->key_hash) : std::nullopt;
}

}  // namespace tessdb
