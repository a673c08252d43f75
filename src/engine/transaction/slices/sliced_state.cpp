#include "engine/transaction/slices/sliced_state.h"

#include "common/errors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

std::optional<std::uint64_t> make_wait_key(const SlicedState& state, const RowLock* lock) {
  return lock == nullptr ? std::nullopt
                         : std::optional(make_slice_wait_key(state.owner, lock->last_index));
}

bool is_reserved(const SlicedState& state, TableId table, ByteView key) {
  return state.reservation && state.reservation->table == table &&
         (key.starts_with(state.reservation->key) || state.reservation->key.starts_with(key));
}

// Without all locks, it assumes the worst.
bool writes_watched_table(const SlicedState& writer, const SlicedState& watcher) {
  return &writer != &watcher &&
         std::ranges::any_of(watcher.locks.get_tables(), [&](const auto& entry) {
           const TableLocks* written = writer.locks.find_table(entry.first);
           return written != nullptr && (written->has_writes() || !writer.has_all_locks()) &&
                  (entry.second.is_watched || !watcher.has_all_locks());
         });
}

}  // namespace

Status make_slice_conflict(const Table& table) {
  return make_error(ErrorCode::kConflict,
                    "a concurrent write of table '{}' has changed what a large statement has read",
                    table.schema.name);
}

template <typename Find>
std::optional<std::uint64_t> SlicedStateTable::find_among_users(TableId table, SliceOwner owner,
                                                                Find find) const {
  for (const auto& [other_owner, state] : states) {
    const TableLocks* locks = state.locks.find_table(table);
    const TableStore* rows = store_.find_table(table);
    if (locks == nullptr || rows == nullptr || other_owner == owner ||
        state.phase == SlicedState::Phase::kDiscarding) {
      continue;
    }
    if (const std::optional<std::uint64_t> result = find(state, *locks, *rows)) {
      return result;
    }
  }
  return std::nullopt;
}

template <typename Find>
std::optional<std::uint64_t> SlicedStateTable::find_wait_key(TableId table, SliceOwner owner,
                                                             Find find) const {
  return find_among_users(table, owner, [&](const SlicedState& state, const auto&... arguments) {
    const std::optional<std::uint64_t> wait_key = find(state, arguments...);
    state.has_blocked |= wait_key.has_value();
    // Wait-die, because the commit of that one may need the slices of this one.
    if (const auto own = wait_key && state.owner < owner ? states.find(owner) : states.end();
        own != states.end() && state.phase == SlicedState::Phase::kStaging &&
        state.has_all_locks()) {
      own->second.failure = {ErrorCode::kConflict, "an older large statement has locked a row"};
    }
    return wait_key;
  });
}

std::optional<std::uint64_t> SlicedStateTable::find_write_conflict(ByteView write_set,
                                                                   ByteView open_writes,
                                                                   SliceOwner owner) const {
  std::optional<std::uint64_t> wait_key;
  const auto check_write = [&](const auto& write) {
    const auto find = [&](const SlicedState& state, const TableLocks& locks,
                          const TableStore& rows) -> std::optional<std::uint64_t> {
      if (!state.has_all_locks() || is_reserved(state, write.table, write.key) ||
          (locks.is_frozen && state.phase == SlicedState::Phase::kStaging) ||
          (locks.is_watched && state.is_deciding())) {
        return state.get_phase_key();
      }
      return make_wait_key(state, locks.find_conflict(rows.get_table(), write.key, true));
    };
    wait_key = wait_key ? wait_key : find_wait_key(write.table, owner, find);
  };
  visit_writes(write_set, check_write);
  visit_encoded<OpenWrite>(open_writes, check_write);
  return wait_key;
}

std::optional<std::uint64_t> SlicedStateTable::find_read_conflict(const RowRead& read,
                                                                  SliceOwner owner,
                                                                  bool will_write) const {
  const auto find = [&](const SlicedState& state, const TableLocks& locks,
                        const TableStore& rows) -> std::optional<std::uint64_t> {
    if (!state.blocks_readers() && (!will_write || read.is_range)) {
      return std::nullopt;
    }
    if (!state.has_all_locks() || (read.is_range && is_range_changed(locks, rows, read))) {
      return state.get_phase_key();
    }
    if (read.is_range) {
      return std::nullopt;
    }
    const std::optional<std::uint64_t> wait_key =
        make_wait_key(state, locks.find_conflict(rows.get_table(), read.key, false));
    // After an aborted final prepare, the reader can go on.
    return wait_key && state.is_deciding() ? state.get_phase_key() : wait_key;
  };
  return find_wait_key(read.table, owner, find);
}

void SlicedStateTable::observe_write(ByteView write_set) {
  for (auto& entry : states) {
    SlicedState& state = entry.second;
    if (state.phase >= SlicedState::Phase::kApplying || !state.failure.is_ok()) {
      continue;
    }
    visit_writes(write_set, [&](const RowWrite& write) {
      const TableLocks* locks = state.locks.find_table(write.table);
      if (locks == nullptr || !locks->is_watched) {
        return;
      }
      if (write.kind == WriteKind::kErase) {
        const TableStore* rows = store_.find_table(write.table);
        if (rows != nullptr && locks->find_lock(write.key) != nullptr) {
          state.failure = make_slice_conflict(rows->get_table());
        }
        return;
      }
      for (const std::unique_ptr<Sweep>& sweep : state.sweeps) {
        if (sweep->get_table_id() == write.table &&
            (write.kind == WriteKind::kPut || !sweep->reads_only_keys())) {
          sweep->add_written_key(write.key);
        }
      }
    });
  }
}

const SlicedState* SlicedStateTable::find_lock_holder(SliceOwner owner, const SliceRead& read,
                                                      bool is_write) const {
  const auto find = [&](const SlicedState& state, const TableLocks& locks, const TableStore& rows) {
    const bool is_excluded = !state.has_all_locks() ||
                             ((!read.is_existence || state.blocks_readers()) &&
                              locks.find_conflict(rows.get_table(), read.key, is_write) != nullptr);
    return is_excluded ? std::optional(state.owner) : std::nullopt;
  };
  const std::optional<SliceOwner> holder = find_among_users(read.table, owner, find);
  return holder ? &states.at(*holder) : nullptr;
}

bool SlicedStateTable::has_pending_writes(const SlicedState& state) const {
  return std::ranges::any_of(states, [&](const auto& other) {
    return other.second.blocks_readers() && writes_watched_table(other.second, state);
  });
}

bool SlicedStateTable::has_deciding_watcher(const SlicedState& state) const {
  return std::ranges::any_of(states, [&](const auto& other) {
    return other.second.is_deciding() && writes_watched_table(state, other.second);
  });
}

}  // namespace tessdb
