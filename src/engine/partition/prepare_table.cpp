#include "engine/partition/prepare_table.h"

#include "common/errors.h"
#include "common/hash_table.h"

namespace tessdb {
namespace {

// Returns the first link from `first` on that is null or has at least `step_index`.
std::unique_ptr<Prepare>& find_link(std::unique_ptr<Prepare>& first, std::uint32_t step_index) {
  std::unique_ptr<Prepare>* link = &first;
  while (*link != nullptr && (*link)->id.step_index < step_index) {
    link = &(*link)->next;
  }
  return *link;
}

}  // namespace

bool PrepareTable::add_prepare(const PrepareView& record, LogPosition position) {
  std::unique_ptr<Prepare>& link = find_link(prepares_[record.id.attempt], record.id.step_index);
  if (link != nullptr && link->id == record.id) {
    return false;
  }
  std::unique_ptr<Prepare> prepare = pool_.acquire_object();
  prepare->id = record.id;
  prepare->position = position;
  prepare->age = record.age;
  prepare->locks.clear();
  for (const Lock lock : record.locks) {
    prepare->locks.push_back(lock);
    holders_by_key_[lock.key_hash].push_back({prepare.get(), lock.is_exclusive});
  }
  if (!record.ranges.empty()) {
    prepare->ranges = std::make_unique<PreparedRanges>(record.ranges);
    range_holders_.push_back(prepare.get());
  }
  prepare->changes_catalog = !record.effects.catalog_change.empty();
  catalog_change_count_ += prepare->changes_catalog ? 1 : 0;
  prepare->next = std::move(link);
  link = std::move(prepare);
  return true;
}

void PrepareTable::remove_prepare(const PrepareId& id) {
  const auto found = prepares_.find(id.attempt);
  TESSDB_CHECK(found != prepares_.end());
  std::unique_ptr<Prepare>& link = find_link(found->second, id.step_index);
  TESSDB_CHECK(link != nullptr && link->id.step_index == id.step_index);
  std::unique_ptr<Prepare> prepare = std::move(link);
  link = std::move(prepare->next);
  if (found->second == nullptr) {
    prepares_.erase(found);
    shrink_if_sparse(prepares_);
  }
  unindex_locks(*prepare);
  if (prepare->ranges != nullptr) {
    prepare->ranges.reset();
    std::erase(range_holders_, prepare.get());
  }
  catalog_change_count_ -= prepare->changes_catalog ? 1 : 0;
  pool_.release_object(std::move(prepare));
}

void PrepareTable::unindex_locks(const Prepare& prepare) {
  for (const Lock& lock : prepare.locks) {
    const auto entry = holders_by_key_.find(lock.key_hash);
    if (auto& holders = entry->second; holders.size() == 1) [[likely]] {
      holders_by_key_.erase(entry);
    } else {
      holders.erase(std::ranges::find(holders, &prepare, &LockHolder::prepare));
    }
  }
  shrink_if_sparse(holders_by_key_);
}

const Prepare* PrepareTable::find_prepare(const PrepareId& id) const {
  const Prepare* prepare = find_first_prepare(id.attempt);
  while (prepare != nullptr && prepare->id.step_index != id.step_index) {
    prepare = prepare->next.get();
  }
  return prepare;
}

}  // namespace tessdb
