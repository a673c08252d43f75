#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <boost/container/string.hpp>

#include "engine/storage/ordered_index.h"
#include "engine/storage/write_set.h"

namespace tessdb {

// The entries of one index in one partition; see program/index_key.h. They are derived from the
// rows, so they are neither logged nor part of a snapshot.
//
// Each entry has the version of the last removal from the gap before it. So a range can tell that
// it has lost an entry, and removals elsewhere do not conflict with it.
class SecondaryIndex {
 public:
  // Both have no effect on the entries if they are repeated.
  void add_entry(ByteView key);
  void remove_entry(ByteView key, RowVersion version);

  // Visits the entries of `range` in its order until `visit` returns false. Returns at least the
  // version of the last removal from the visited part of the range.
  RowVersion visit_range(const KeyRange& range, absl::FunctionRef<bool(ByteView key)> visit) const;

  // Frees up to `entry_limit` entries of an index that is no longer used.
  void free_entries(std::size_t entry_limit);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  // Returns an estimate of the memory that the entries take.
  [[nodiscard]] std::uint64_t get_bytes() const { return bytes_; }
  static std::uint64_t estimate_entry_bytes(ByteView key);

 private:
  // It holds 22 bytes without an allocation, such as two numbers.
  using Key = boost::container::string;

  struct KeyOrder {
    using is_transparent = void;
    template <typename Left, typename Right>
    absl::weak_ordering operator()(const Left& left, const Right& right) const {
      const int order = ByteView(left.data(), left.size()).compare({right.data(), right.size()});
      return order < 0    ? absl::weak_ordering::less
             : order == 0 ? absl::weak_ordering::equivalent
                          : absl::weak_ordering::greater;
    }
  };
  using EntryMap = absl::btree_map<Key, RowVersion, KeyOrder>;

  [[nodiscard]] EntryMap::const_iterator find_end(const KeyRange& range) const;
  [[nodiscard]] RowVersion get_gap_version(EntryMap::const_iterator following) const {
    return following == entries_.end() ? last_gap_version_ : following->second;
  }

  EntryMap entries_;
  RowVersion last_gap_version_ = 0;  // Of the gap after all entries.
  std::uint64_t bytes_ = 0;
};

}  // namespace tessdb
