#include "engine/transaction/participant/range_conflicts.h"

#include <algorithm>

#include "engine/storage/table_range.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// Beyond this much work, a transaction waits regardless.
constexpr std::size_t kMaxComparedBytes = 4 * kMiB;

}  // namespace

void RangeConflictFinder::check_range(const RowRead& read) {
  prepares_.visit_prepares([&](const Prepare& prepare) {
    const PrepareRecord& record = prepare.record;
    const auto lock = std::ranges::find_if(record.locks, &Lock::is_exclusive);
    if (!blocked_key_ && record.id.attempt != attempt_ && lock != record.locks.end() &&
        is_range_changed(read, record.effects.write_set, record.open_writes)) {
      blocked_key_ = lock->key_hash;
    }
  });
}

void RangeConflictFinder::check_prepared_ranges(ByteView write_set, ByteView open_writes) {
  if (write_set.empty() && open_writes.empty()) {
    return;
  }
  for (const Prepare* prepare : prepares_.get_range_holders()) {
    visit_encoded<RowRead>(prepare->record.ranges, [&](const RowRead& read) {
      if (!blocked_key_ && prepare->record.id.attempt != attempt_ &&
          is_range_changed(read, write_set, open_writes)) {
        blocked_key_ = read.key_hash;
      }
    });
  }
}

bool RangeConflictFinder::overtakes_range_waiter(const PrepareRecord& record,
                                                 LockWaiters& waiters) {
  bool is_overtaking = false;
  for (const LockWaiter* waiter : waiters.list_range_waiters()) {
    visit_encoded<RowRead>(waiter->ranges, [&](const RowRead& read) {
      is_overtaking =
          is_overtaking || (waiter->age < record.age &&
                            is_range_changed(read, record.effects.write_set, record.open_writes));
    });
  }
  return is_overtaking;
}

bool RangeConflictFinder::is_range_changed(const RowRead& read, ByteView write_set,
                                           ByteView open_writes) {
  compared_bytes_ += write_set.size() + open_writes.size();
  const TableStore* table = store_.find_table(read.table);
  if (table == nullptr || compared_bytes_ > kMaxComparedBytes) {
    return table != nullptr;
  }
  std::optional<TableRange> range;
  const auto get_range = [&]() -> const TableRange& {
    return range ? *range : range.emplace(*table, read.key);
  };
  bool is_changed = false;
  visit_writes(write_set, [&](const RowWrite& write) {
    is_changed = is_changed || (write.table == read.table && get_range().is_changed_by(write));
  });
  visit_encoded<OpenWrite>(open_writes, [&](const OpenWrite& write) {
    is_changed = is_changed || (write.table == read.table && get_range().can_be_changed_by(write));
  });
  return is_changed;
}

}  // namespace tessdb
