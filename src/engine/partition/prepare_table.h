#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "common/object_pool.h"
#include "engine/records/state_records.h"
#include "engine/storage/range_set.h"

namespace tessdb {

struct PreparedRanges {
  explicit PreparedRanges(ByteView encoded_reads) : encoded(encoded_reads), set(encoded) {}
  PreparedRanges(const PreparedRanges&) = delete;
  PreparedRanges& operator=(const PreparedRanges&) = delete;

  const std::string encoded;
  const RangeSet set;
};

// No other prepare repeats a key in this way, whatever its request contains.
inline LockList make_final_prepare_locks(SliceOwner owner) {
  return {{owner, true}, {owner, false}};
}

// What lock conflicts need of an unresolved PrepareRecord. PartitionState::get_prepare_record has
// the rest.
struct Prepare {
  // Returns 0 unless it is the final prepare of a sliced transaction.
  [[nodiscard]] SliceOwner get_slice_owner() const {
    return locks.size() == 2 && locks[0].key_hash == locks[1].key_hash && !locks[1].is_exclusive
               ? locks[0].key_hash
               : 0;
  }

  PrepareId id;
  LogPosition position;
  std::unique_ptr<Prepare> next;  // The attempt's prepare with the next higher step index.
  LockList locks;
  TransactionAge age;
  std::unique_ptr<PreparedRanges> ranges;  // Null if there are none.
  bool changes_catalog = false;
};

struct LockHolder {
  const Prepare* prepare = nullptr;
  bool is_exclusive = false;
};

// A primary's index of the unresolved prepares, by attempt and by lock. No other lock exists.
class PrepareTable {
 public:
  // Returns false, without a change, if the table has a prepare with the same ID.
  bool add_prepare(const PrepareView& record, LogPosition position);
  // The Prepare stays valid until the next change. Precondition: the table has it.
  void remove_prepare(const PrepareId& id);

  [[nodiscard]] bool empty() const { return prepares_.empty(); }
  // Returns the prepare of `attempt` that has the lowest step index, or nullptr.
  [[nodiscard]] const Prepare* find_first_prepare(const AttemptId& attempt) const {
    const auto found = prepares_.find(attempt);
    return found == prepares_.end() ? nullptr : found->second.get();
  }
  [[nodiscard]] const Prepare* find_prepare(const PrepareId& id) const;
  // The order is unspecified.
  template <typename Visitor>
  void visit_prepares(Visitor&& visit) const {
    for (const auto& [attempt, first] : prepares_) {
      for (const Prepare* prepare = first.get(); prepare != nullptr;
           prepare = prepare->next.get()) {
        visit(*prepare);
      }
    }
  }

  // The result is valid until the table changes.
  [[nodiscard]] std::span<const LockHolder> get_holders(std::uint64_t key_hash) const {
    const auto found = holders_by_key_.find(key_hash);
    if (found == holders_by_key_.end()) {
      return {};
    }
    return {found->second.data(), found->second.size()};
  }
  // Returns the prepares that have read a range.
  [[nodiscard]] std::span<const Prepare* const> get_range_holders() const { return range_holders_; }

  // Returns true while a catalog change is prepared. It excludes all other transactions.
  [[nodiscard]] bool is_catalog_locked() const { return catalog_change_count_ > 0; }

 private:
  void unindex_locks(const Prepare& prepare);

  boost::unordered_flat_map<AttemptId, std::unique_ptr<Prepare>> prepares_;
  boost::unordered_flat_map<std::uint64_t, absl::InlinedVector<LockHolder, 1>> holders_by_key_;
  std::vector<const Prepare*> range_holders_;
  std::uint32_t catalog_change_count_ = 0;
  ObjectPool<Prepare> pool_;
};

}  // namespace tessdb
