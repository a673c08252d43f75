#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "partition/state_records.h"

namespace tessdb {

// An unresolved PrepareRecord.
struct Prepare {
  // Copies `payload`. Returns nullptr if it is not a PrepareRecord.
  static std::shared_ptr<const Prepare> parse_record(ByteView payload, LogPosition position,
                                                     Epoch vote_epoch);

  Buffer payload;
  PrepareRecord record;  // Points into `payload`.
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
  using PrepareMap = absl::btree_map<PrepareId, std::shared_ptr<const Prepare>>;

  // Returns false, without a change, if the table has a prepare with the same ID.
  bool add_prepare(const std::shared_ptr<const Prepare>& prepare);
  // Returns the removed prepare, or nullptr if there is none.
  std::shared_ptr<const Prepare> remove_prepare(const PrepareId& id);

  [[nodiscard]] bool empty() const { return prepares_.empty(); }
  [[nodiscard]] const PrepareMap& get_prepares() const { return prepares_; }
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
  [[nodiscard]] std::size_t get_locked_key_count() const { return holders_by_key_.size(); }
  // Returns true while a catalog change is prepared. It excludes all other transactions.
  [[nodiscard]] bool is_catalog_locked() const { return catalog_change_count_ > 0; }
  // Returns the memory that the pending writes add if they commit.
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  PrepareMap prepares_;
  boost::unordered_flat_map<std::uint64_t, absl::InlinedVector<LockHolder, 1>> holders_by_key_;
  std::vector<const Prepare*> range_holders_;
  std::uint32_t catalog_change_count_ = 0;
  std::uint64_t reserved_bytes_ = 0;
};

}  // namespace tessdb
