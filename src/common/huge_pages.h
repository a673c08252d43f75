#pragma once

// The process's source of transparent huge pages. All functions are thread-safe.

#include "common/buffer.h"

namespace tessdb {

inline constexpr std::size_t kHugePageSize = 2 * kMiB;

// The contents are undefined. Aborts the process if the operating system has no memory.
[[nodiscard]] char* acquire_huge_page();
void release_huge_page(void* page);

struct HugePageDeleter {
  void operator()(char* page) const { release_huge_page(page); }
};
using HugePage = std::unique_ptr<char, HugePageDeleter>;

// Starts threads that touch pages before acquire_huge_page returns them, and that run until the
// process ends. A first touch blocks for several milliseconds if a hypervisor must supply the
// memory. The reserve grows with the demand, and shrinks to two pages without it.
void start_prefault_threads();

}  // namespace tessdb
