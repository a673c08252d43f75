#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "engine/program/read_set.h"

namespace tessdb {

// The versions of the stripes of one TableStore. Its memory grows with the number of written ones.
class StripeTable {
 public:
  static constexpr std::size_t kStripeCount = 4096;

  // `total_bytes` outlives this object, and includes its memory.
  explicit StripeTable(std::uint64_t& total_bytes) : total_bytes_(total_bytes) {}
  StripeTable(const StripeTable&) = delete;
  StripeTable& operator=(const StripeTable&) = delete;
  ~StripeTable() { total_bytes_ -= get_bytes(); }

  // Returns null for some stripes that have version 0.
  [[nodiscard]] const RowVersion* find_version(std::uint16_t index) const {
    if (!dense_.empty()) {
      return &dense_[index];
    }
    const auto entry = sparse_.find(index);
    return entry == sparse_.end() ? nullptr : &entry->second;
  }
  RowVersion& find_or_add_version(std::uint16_t index) {
    return dense_.empty() ? add_version(index) : dense_[index];
  }

 private:
  [[nodiscard]] std::size_t get_bytes() const;
  RowVersion& add_version(std::uint16_t index);

  std::uint64_t& total_bytes_;
  // At most one of the two has elements.
  std::vector<RowVersion> dense_;
  boost::container::flat_map<std::uint16_t, RowVersion> sparse_;
};

}  // namespace tessdb
