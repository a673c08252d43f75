#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "engine/storage/overlay.h"

namespace tessdb {

// Replaces `key` with the entry of `row` in `unique_key`. Returns false if the row has none.
bool encode_index_key(const UniqueKey& unique_key, const RowImage& row, Buffer& key);

// Finds the rows of one Overlay by their unique keys. It indexes a write only when a lookup
// follows.
class WrittenKeyIndex {
 public:
  void clear() {
    if (!indexes_.empty()) {
      indexes_.clear();
    }
  }

  // Returns the primary key of the last written row that has the entry `index_key` now. Charges
  // its work to `evaluator`.
  std::optional<ByteView> find_primary_key(const Overlay& overlay, TableId table,
                                           const UniqueKey& unique_key, ByteView index_key,
                                           Evaluator& evaluator);

 private:
  struct KeyIndex {
    // Indexes of the overlay's rows that have had each entry.
    absl::btree_map<std::string, std::vector<std::uint32_t>> rows_by_entry;
    std::size_t write_count = 0;  // The length of the indexed prefix of the write log.
  };

  absl::btree_map<TableId, KeyIndex> indexes_;  // By the ID of the unique key.
  Buffer entry_;
};

}  // namespace tessdb
