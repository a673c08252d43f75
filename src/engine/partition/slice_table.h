#pragma once

#include <map>
#include <string>

#include "engine/records/state_records.h"
#include "engine/storage/row_memory.h"

namespace tessdb {

// The uncommitted slices of a partition. Applying a record twice has no further effect, so a fuzzy
// snapshot may read them at any time.
class SliceTable {
 public:
  using Key = std::pair<SliceOwner, std::uint32_t>;
  struct Slice {
    std::uint32_t reserved_bytes = 0;
    std::string contents;  // Its address is stable.
  };
  using SliceMap = std::map<Key, Slice>;

  // Both report the change of get_reserved_bytes to `memory`.
  void add_slice(const SliceRecord& record, RowMemory& memory);
  std::optional<Slice> remove_slice(const Key& key, RowMemory& memory);

  [[nodiscard]] const SliceMap& get_slices() const { return slices_; }
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  SliceMap slices_;
  std::uint64_t reserved_bytes_ = 0;
};

}  // namespace tessdb
