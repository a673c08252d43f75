#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/container/small_vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "engine/partition/state_records.h"
#include "engine/storage/range_set.h"

namespace tessdb {

struct Prepare;
// An atomic count would wait for the stores of the preceding log append, which miss the cache.
using PreparePointer = boost::intrusive_ptr<const Prepare>;

// An unresolved PrepareRecord.
struct Prepare : boost::intrusive_ref_counter<Prepare, boost::thread_unsafe_counter> {
  // Copies `payload`. Returns nullptr if it is not a PrepareRecord.
  static PreparePointer parse_record(ByteView payload, LogPosition position, Epoch vote_epoch);

  explicit Prepare(ByteView bytes) : payload(bytes.data(), bytes.data() + bytes.size()) {}
  Prepare(const Prepare&) = delete;
  Prepare& operator=(const Prepare&) = delete;

  [[nodiscard]] ByteView get_payload() const { return {payload.data(), payload.size()}; }

  boost::container::small_vector<char, 160> payload;
  PrepareRecord record;  // Points into `payload`.
  RangeSet ranges;       // Of `record`.
  LogPosition position;
  Epoch vote_epoch;
};

struct LockHolder {
  const Prepare* prepare = nullptr;
  bool is_exclusive = false;
};

// The unresolved prepares of a partition, and the locks that they hold. No other lock exists.
class PrepareTable {
 public:
  // Returns false, without a change, if the table has a prepare with the same ID.
  bool add_prepare(const PreparePointer& prepare);
  // Returns the removed prepare, or nullptr if there is none.
  PreparePointer remove_prepare(const PrepareId& id);

  // Only a primary looks up locks. After this call, they are not indexed until the next
  // get_holders.
  void drop_lock_index();

  [[nodiscard]] bool empty() const { return prepares_.empty(); }
  [[nodiscard]] std::size_t size() const { return prepare_count_; }
  // Returns the prepares of `attempt` in step order, valid until the table changes.
  [[nodiscard]] std::span<const PreparePointer> get_prepares(const AttemptId& attempt) const {
    const auto found = prepares_.find(attempt);
    if (found == prepares_.end()) {
      return {};
    }
    return {found->second.data(), found->second.size()};
  }
  [[nodiscard]] const Prepare* find_prepare(const PrepareId& id) const;
  // The order differs between replicas.
  template <typename Visitor>
  void visit_prepares(Visitor&& visit) const {
    for (const auto& [attempt, prepares] : prepares_) {
      for (const PreparePointer& prepare : prepares) {
        visit(*prepare);
      }
    }
  }
  // The result is valid until the table changes.
  [[nodiscard]] std::span<const LockHolder> get_holders(std::uint64_t key_hash) const {
    if (!has_lock_index_) [[unlikely]] {
      build_lock_index();
    }
    const auto found = holders_by_key_.find(key_hash);
    if (found == holders_by_key_.end()) {
      return {};
    }
    return {found->second.data(), found->second.size()};
  }
  // Returns the prepares that have read a range.
  [[nodiscard]] std::span<const Prepare* const> get_range_holders() const { return range_holders_; }
  // A key counts once for each of its holders.
  [[nodiscard]] std::size_t get_locked_key_count() const { return lock_count_; }
  // Returns true while a catalog change is prepared. It excludes all other transactions.
  [[nodiscard]] bool is_catalog_locked() const { return catalog_change_count_ > 0; }
  // Returns the memory that the pending writes add if they commit.
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  void build_lock_index() const;
  void index_locks(const Prepare& prepare) const;
  void unindex_locks(const Prepare& prepare);

  boost::unordered_flat_map<AttemptId, absl::InlinedVector<PreparePointer, 1>> prepares_;
  std::size_t prepare_count_ = 0;
  std::size_t lock_count_ = 0;
  mutable bool has_lock_index_ = false;
  mutable boost::unordered_flat_map<std::uint64_t, absl::InlinedVector<LockHolder, 1>>
      holders_by_key_;
  std::vector<const Prepare*> range_holders_;
  std::uint32_t catalog_change_count_ = 0;
  std::uint64_t reserved_bytes_ = 0;
};

}  // namespace tessdb
