#include "engine/storage/expiry_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/errors.h"
#include "common/prefetch.h"

namespace tessdb {
namespace {

constexpr int kKeyHashBits = 24;
constexpr std::int64_t kTickMicroseconds = 1 << 14;
// The year 2540. Earlier times than 1970 count as tick 0.
constexpr std::int64_t kMaxTick = (std::int64_t{1} << (64 - kKeyHashBits)) - 1;

Timestamp get_due_time(std::uint64_t position) {
  return Timestamp(std::chrono::microseconds(static_cast<std::int64_t>(position >> kKeyHashBits) *
                                             kTickMicroseconds));
}

}  // namespace

std::optional<ExpiryIndex::Entry> ExpiryIndex::make_entry(const Row* row) const {
  const ValueView time = row == nullptr ? ValueView()
                                        : table_->layout.read_column(row->get_body().data(),
                                                                     table_->expiry_column.value());
  if (time.is_null()) {
    return std::nullopt;
  }
  const std::int64_t microseconds = std::clamp<std::int64_t>(
      time.get_timestamp().time_since_epoch().count(), 0, kMaxTick * kTickMicroseconds);
  const std::uint64_t tick = (microseconds + kTickMicroseconds - 1) / kTickMicroseconds;
  return Entry{tick << kKeyHashBits |
                   XXH3_64bits(row->get_key().data(), row->key_size) >> (64 - kKeyHashBits),
               row};
}

void ExpiryIndex::replace_row(const Row* old_row, const Row* row) {
  const std::optional<Entry> added = make_entry(row);
  if (const std::optional<Entry> removed = make_entry(old_row)) {
    // Most removed rows have expired.
    const auto entry =
        entries_.begin()->row == old_row ? entries_.begin() : entries_.find(*removed);
    TESSDB_CHECK(entry != entries_.end());
    if (added && added->position == removed->position) {
      entry->row = row;
      return;
    }
    entries_.erase(entry);
  }
  if (added) {
    entries_.insert(*added);
  }
}

std::optional<Timestamp> ExpiryIndex::find_oldest_due_time(Timestamp now) const {
  const Timestamp time =
      entries_.empty() ? Timestamp::max() : get_due_time(entries_.begin()->position);
  return time <= now ? std::optional(time) : std::nullopt;
}

std::optional<std::uint64_t> ExpiryIndex::visit_due_rows(Timestamp now, std::uint64_t position,
                                                         RowVisitor visit) const {
  constexpr int kPrefetchDistance = 12;
  constexpr std::size_t kPrefetchedRowBytes = 128;
  const auto is_due = [&](auto entry) {
    return entry != entries_.end() && get_due_time(entry->position) <= now;
  };
  auto entry = entries_.lower_bound({position});
  auto prefetched = entry;
  for (int lead = 0; is_due(entry); ++entry, --lead) {
    for (; lead < kPrefetchDistance && is_due(prefetched); ++prefetched, ++lead) {
      prefetch_memory(prefetched->row, kPrefetchedRowBytes);
    }
    if (!visit(*entry->row)) {
      return entry->position + 1;
    }
  }
  return std::nullopt;
}

}  // namespace tessdb
