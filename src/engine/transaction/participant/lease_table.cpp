#include "engine/transaction/participant/lease_table.h"

#include <fmt/ranges.h>

#include "engine/records/write_set.h"
#include "engine/storage/table_store.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxLeaseOwnerCount = 1024;
constexpr std::size_t kMaxLeasedBytes = 256 * kKiB;
constexpr std::size_t kBytesPerLease = 128;
constexpr std::size_t kMaxLeasesPerSlot = 256;
constexpr std::size_t kMaxLeasedRangesPerOwner = 32;
constexpr std::int64_t kMaxLeaseComparisonStepCount = 1 << 18;

}  // namespace

std::optional<LeaseTable::Conflict> LeaseTable::acquire_leases(const Requester& requester,
                                                               std::span<const RowRead> reads,
                                                               TimePoint now) {
  const LeaseClaim& claim = requester.claim;
  release_outdated_leases();
  for (const RowRead& read : reads) {
    const TableStore* table = store_.find_table(read.table);
    if (read.is_range || table == nullptr) {
      continue;
    }
    const bool will_write =
        claim.mode == LeaseMode::kExclusive ||
        (claim.mode == LeaseMode::kShared &&
         claim.written_table == hash_table_name(table->get_table().schema.name));
    if (const std::optional<Conflict> conflict =
            check_key(requester, {read.table, read.key_hash}, read.key,
                      will_write ? Access::kReadForWrite : Access::kRead)) {
      return conflict;
    }
  }
  if (reads.empty() || (owners_.size() >= kMaxLeaseOwnerCount && !owners_.contains(claim.owner))) {
    return std::nullopt;
  }
  Owner& owner = owners_.try_emplace(claim.owner, Owner{requester.age.start_microseconds, now, now})
                     .first->second;
  owner.expiry_time = std::max(
      owner.expiry_time,
      owner.grant_time + std::min(claim.duration_milliseconds, kMaxLeaseMilliseconds) * 1ms);
  next_expiry_time_ = std::min(next_expiry_time_, owner.expiry_time);
  const std::size_t range_count = owner.range_reads.size();
  for (RowRead read : reads) {
    if (byte_count_ >= kMaxLeasedBytes) {
      break;
    }
    if (!read.is_range) {
      add_row_lease(owner, claim, read);
    } else if (owner.range_reads.size() < kMaxLeasedRangesPerOwner) {
      read.version = 0;
      const auto [encoded, is_new] = owner.range_reads.insert(encode_to_string(read));
      byte_count_ += is_new ? kBytesPerLease + encoded->size() : 0;
    }
  }
  if (owner.range_reads.size() != range_count) {
    owner.ranges =
        std::make_unique<PreparedRanges>(fmt::format("{}", fmt::join(owner.range_reads, "")));
    range_owners_.insert(claim.owner);
  }
  return std::nullopt;
}

void LeaseTable::add_row_lease(Owner& owner, const LeaseClaim& claim, const RowRead& read) {
  const Slot slot(read.table, read.key_hash);
  const bool is_exclusive = claim.is_exclusive();
  std::size_t lease_count = 0;
  for (auto [entry, end] = rows_.equal_range(slot); entry != end; ++entry, ++lease_count) {
    if (RowLease& lease = entry->second; lease.owner == claim.owner && lease.key == read.key) {
      lease.is_exclusive |= is_exclusive;
      return;
    }
  }
  if (lease_count < kMaxLeasesPerSlot) {
    rows_.insert({slot, {claim.owner, std::string(read.key), is_exclusive}});
    owner.slots.insert(slot);
    byte_count_ += kBytesPerLease + read.key.size();
  }
}

void LeaseTable::release_leases(std::uint64_t owner) {
  const auto released = owners_.extract(owner);
  if (released.empty()) {
    return;
  }
  for (const Slot& slot : released.mapped().slots) {
    for (auto entry = rows_.lower_bound(slot); entry != rows_.end() && entry->first == slot;) {
      if (entry->second.owner != owner) {
        ++entry;
        continue;
      }
      byte_count_ -= kBytesPerLease + entry->second.key.size();
      entry = rows_.erase(entry);
    }
  }
  for (const std::string& read : released.mapped().range_reads) {
    byte_count_ -= kBytesPerLease + read.size();
  }
  range_owners_.erase(owner);
  short_wait_keys_.erase(~owner);
  waiters_.wake_queue(~owner);
  waiters_.wake_queue(owner);
}

// A range names its index, which a schema change can drop.
void LeaseTable::release_outdated_leases() {
  const SchemaVersion version = store_.get_catalog().get_version();
  if (std::exchange(schema_version_, version) != version) {
    while (!owners_.empty()) {
      release_leases(owners_.begin()->first);
    }
  }
}

std::optional<LeaseTable::Conflict> LeaseTable::check_writes(const Requester& requester,
                                                             ByteView write_set,
                                                             ByteView open_writes) {
  release_outdated_leases();
  std::optional<Conflict> conflict;
  const auto check_write = [&](const auto& write) {
    if (const TableStore* table = store_.find_table(write.table); !conflict && table != nullptr) {
      conflict = check_key(requester, {write.table, table->get_table().hash_key(write.key)},
                           write.key, Access::kWrite);
    }
  };
  visit_writes(write_set, check_write);
  visit_encoded<OpenWrite>(open_writes, check_write);
  std::int64_t step_budget = kMaxLeaseComparisonStepCount;
  for (const std::uint64_t owner : range_owners_) {
    if (!conflict && has_priority(owner, requester) &&
        owners_.at(owner).ranges->set.find_changed_range(store_, write_set, open_writes,
                                                         step_budget)) {
      conflict = make_conflict(requester, owner, false);
    }
  }
  return conflict;
}

std::optional<LeaseTable::Conflict> LeaseTable::check_key(const Requester& requester, Slot slot,
                                                          ByteView key, Access access) {
  std::optional<std::uint64_t> younger_owner;
  for (auto [entry, end] = rows_.equal_range(slot); entry != end; ++entry) {
    const RowLease& lease = entry->second;
    if (lease.owner == requester.claim.owner ||
        !(key.starts_with(lease.key) || lease.key.starts_with(key))) {
      continue;
    }
    if (lease.is_exclusive || (access != Access::kRead && has_priority(lease.owner, requester))) {
      return make_conflict(requester, lease.owner, lease.is_exclusive);
    }
    younger_owner = lease.owner;
  }
  // That one will probably commit soon. Invalidating it would make it the older one in its turn.
  if (younger_owner && access == Access::kReadForWrite && requester.claim.is_first &&
      !is_evicting_) {
    return begin_short_wait(*younger_owner);
  }
  return std::nullopt;
}

// Two owners compare their numbers, so that all partitions agree on their order.
bool LeaseTable::has_priority(std::uint64_t owner, const Requester& requester) const {
  // Under an overload, the queue of older owners can be longer than any timeout.
  if (requester.elapsed >= kMaxLeaseMilliseconds * 1ms) {
    return false;
  }
  return requester.claim.owner != 0
             ? owner < requester.claim.owner
             : owners_.at(owner).start_microseconds <= requester.age.start_microseconds;
}

LeaseTable::Conflict LeaseTable::make_conflict(const Requester& requester, std::uint64_t owner,
                                               bool is_exclusive) {
  if (!requester.blocks_others) {
    return {owner};
  }
  // Two owners of shared leases often want the same rows, so the older one would need these locks.
  if (is_evicting_ || (requester.claim.owner != 0 && !is_exclusive)) {
    return {};
  }
  return begin_short_wait(owner);
}

LeaseTable::Conflict LeaseTable::begin_short_wait(std::uint64_t owner) {
  short_wait_keys_.insert(~owner);
  return {~owner};
}

void LeaseTable::run_timers(TimePoint now, absl::FunctionRef<void()> resume_waiters) {
  if (now >= next_expiry_time_) {
    next_expiry_time_ = kNever;
    for (auto next = owners_.begin(); next != owners_.end();) {
      const auto entry = next++;
      if (now >= entry->second.expiry_time) {
        release_leases(entry->first);
      } else {
        next_expiry_time_ = std::min(next_expiry_time_, entry->second.expiry_time);
      }
    }
    resume_waiters();
  }
  if (now >= next_eviction_time_) {
    next_eviction_time_ = kNever;
    for (const std::uint64_t key : std::exchange(short_wait_keys_, {})) {
      waiters_.wake_queue(key);
    }
    is_evicting_ = true;
    resume_waiters();
    is_evicting_ = false;
  }
}

}  // namespace tessdb
