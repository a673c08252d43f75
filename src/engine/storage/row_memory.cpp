#include "engine/storage/row_memory.h"

#include <algorithm>

namespace tessdb {
namespace {

// Free blocks up to the sum of these do not count toward the memory limit.
constexpr std::uint64_t kFixedAllowanceBytes = 8 * kMiB;
constexpr std::uint64_t kAllowanceDivisor = 10;
// Compaction starts when free blocks exceed these fractions of the allocated memory.
constexpr std::size_t kFreeShareDivisor = 4;
constexpr std::size_t kUrgentFreeShareDivisor = 16;

}  // namespace

std::uint64_t RowMemory::get_allocated_bytes() const {
  return allocators_.movable.get_chunk_bytes() + allocators_.pinned.get_chunk_bytes();
}

// Garbage is freed as fast as rows are added.
std::uint64_t RowMemory::count_excess_bytes(const Contents& contents) const {
  const std::uint64_t allocated_bytes = get_allocated_bytes() + stripe_bytes_;
  const std::uint64_t allowed_bytes = contents.logical_bytes + contents.garbage_bytes +
                                      kFixedAllowanceBytes + allocated_bytes / kAllowanceDivisor;
  return allocated_bytes - std::min(allocated_bytes, allowed_bytes);
}

bool RowMemory::compact_rows(const Contents& contents, std::uint64_t memory_limit) {
  const std::size_t free_share_divisor =
      get_allocated_bytes() > memory_limit ? kUrgentFreeShareDivisor : kFreeShareDivisor;
  // No compaction starts while garbage is freed, because that empties pages too.
  return allocators_.movable.compact_blocks(contents.garbage_bytes == 0 ? free_share_divisor : 1);
}

}  // namespace tessdb
