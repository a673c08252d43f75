#include "engine/partition/prepare_table.h"

#include "common/hash_table.h"

namespace tessdb {
namespace {

std::uint32_t get_step_index(const PreparePointer& prepare) {
  return prepare->record.id.step_index;
}

}  // namespace

PreparePointer Prepare::parse_record(ByteView payload, LogPosition position, Epoch vote_epoch) {
  boost::intrusive_ptr<Prepare> prepare(new Prepare(payload));
  prepare->position = position;
  prepare->vote_epoch = vote_epoch;
  Decoder decoder(prepare->get_payload());
  decoder.read_into(prepare->record);
  if (!prepare->record.ranges.empty()) {
    prepare->ranges = RangeSet(prepare->record.ranges);
  }
  return decoder.is_complete() ? std::move(prepare) : nullptr;
}

bool PrepareTable::add_prepare(const PreparePointer& prepare) {
  const PrepareRecord& record = prepare->record;
  auto& prepares = prepares_[record.id.attempt];
  const auto* next = std::ranges::lower_bound(prepares, record.id.step_index, {}, get_step_index);
  if (next != prepares.end() && (*next)->record.id == record.id) {
    return false;
  }
  prepares.insert(next, prepare);
  ++prepare_count_;
  lock_count_ += record.locks.size();
  if (has_lock_index_) {
    index_locks(*prepare);
  }
  if (!record.ranges.empty()) {
    range_holders_.push_back(prepare.get());
  }
  catalog_change_count_ += record.effects.catalog_change.empty() ? 0 : 1;
  reserved_bytes_ += record.reserved_bytes;
  return true;
}

PreparePointer PrepareTable::remove_prepare(const PrepareId& id) {
  const auto found = prepares_.find(id.attempt);
  if (found == prepares_.end()) {
    return nullptr;
  }
  auto& prepares = found->second;
  auto* position = std::ranges::find(prepares, id.step_index, get_step_index);
  if (position == prepares.end()) {
    return nullptr;
  }
  PreparePointer removed = std::move(*position);
  if (prepares.size() == 1) {
    prepares_.erase(found);
  } else {
    prepares.erase(position);
  }
  --prepare_count_;
  const Prepare* prepare = removed.get();
  lock_count_ -= prepare->record.locks.size();
  if (has_lock_index_) {
    unindex_locks(*prepare);
  }
  shrink_if_sparse(prepares_);
  if (!prepare->record.ranges.empty()) {
    std::erase(range_holders_, prepare);
  }
  catalog_change_count_ -= prepare->record.effects.catalog_change.empty() ? 0 : 1;
  reserved_bytes_ -= prepare->record.reserved_bytes;
  return removed;
}

void PrepareTable::drop_lock_index() {
  if (std::exchange(has_lock_index_, false)) {
    holders_by_key_ = {};
  }
}

void PrepareTable::build_lock_index() const {
  has_lock_index_ = true;
  visit_prepares([&](const Prepare& prepare) { index_locks(prepare); });
}

void PrepareTable::index_locks(const Prepare& prepare) const {
  for (const Lock& lock : prepare.record.locks) {
    holders_by_key_[lock.key_hash].push_back({&prepare, lock.is_exclusive});
  }
}

void PrepareTable::unindex_locks(const Prepare& prepare) {
  for (const Lock& lock : prepare.record.locks) {
    const auto entry = holders_by_key_.find(lock.key_hash);
    auto& holders = entry->second;
    holders.erase(std::find_if(holders.begin(), holders.end(), [&](const LockHolder& holder) {
      return holder.prepare == &prepare;
    }));
    if (holders.empty()) {
      holders_by_key_.erase(entry);
    }
  }
  shrink_if_sparse(holders_by_key_);
}

const Prepare* PrepareTable::find_prepare(const PrepareId& id) const {
  const std::span<const PreparePointer> prepares = get_prepares(id.attempt);
  const auto prepare = std::ranges::find(prepares, id.step_index, get_step_index);
  return prepare == prepares.end() ? nullptr : prepare->get();
}

}  // namespace tessdb
