#pragma once

#include "engine/storage/secondary_index.h"

namespace tessdb {

// The memory of the RowStores of one worker. They share it, so that a partition costs no partly
// filled page. Not thread-safe.
class RowMemory {
 public:
  // The sums over the stores.
  struct Contents {
    std::uint64_t logical_bytes = 0;  // With the indexes.
    std::uint64_t garbage_bytes = 0;
  };

  StoreAllocators& get_allocators() { return allocators_; }
  IndexBlockOwner& get_index_blocks() { return index_blocks_; }
  std::uint64_t& get_stripe_bytes() { return stripe_bytes_; }

  // The stores report each change of their used size by a write or a reservation.
  void record_growth(std::int64_t bytes) { recent_growth_ += bytes; }
  // Limits the growth of all stores together from now on.
  void set_growth_limit(std::int64_t bytes) {
    growth_limit_ = bytes;
    recent_growth_ = 0;
  }
  [[nodiscard]] std::int64_t get_remaining_growth() const { return growth_limit_ - recent_growth_; }

  // Includes free blocks and garbage.
  [[nodiscard]] std::uint64_t get_allocated_bytes() const;
  // Returns the free blocks and stripe versions beyond an allowance. They count toward the memory
  // limit.
  [[nodiscard]] std::uint64_t count_excess_bytes(const Contents& contents) const;

  // Moves a bounded number of rows if free blocks take much memory, and sooner above
  // `memory_limit`. It counts as a mutation of every store. Returns true if work remains. Call it
  // in each poll.
  bool compact_rows(const Contents& contents, std::uint64_t memory_limit);

 private:
  StoreAllocators allocators_;
  IndexBlockOwner index_blocks_{allocators_.movable};
  std::uint64_t stripe_bytes_ = 0;
  std::int64_t growth_limit_ = 0;
  std::int64_t recent_growth_ = 0;
};

}  // namespace tessdb
