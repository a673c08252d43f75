#include "server/allocator_decay.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <fstream>

#include "common/time.h"
#include "engine/transaction/worker_memory.h"

// It is null in unit tests and with a sanitizer.
#pragma weak mallctl

namespace tessdb {
namespace {

// The headroom is this, plus a large request for each worker.
constexpr std::uint64_t kDecayHeadroomBytes = 64 * kMiB;
// Page faults limit the growth of the resident size, so it is read less often while it is low.
constexpr std::uint64_t kMaxGrowthPerMillisecond = 4 * kMiB;
constexpr Duration kMinDecayCheckInterval = 5ms;
constexpr Duration kMaxDecayCheckInterval = 250ms;
constexpr Duration kMinImmediateDecayDuration = 200ms;

std::uint64_t read_resident_bytes() {
  std::uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

void set_immediate_decay(bool is_immediate) {
  if (&mallctl == nullptr) {
    return;
  }
  ssize_t milliseconds = 0;
  if (std::size_t size = sizeof(milliseconds); !is_immediate) {
    mallctl("opt.dirty_decay_ms", &milliseconds, &size, nullptr, 0);
  }
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &milliseconds, sizeof(milliseconds));
  unsigned arena_count = 0;
  std::size_t size = sizeof(arena_count);
  mallctl("arenas.narenas", &arena_count, &size, nullptr, 0);
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &milliseconds,
            sizeof(milliseconds));
  }
}

}  // namespace

std::jthread start_allocator_decay_thread(std::uint64_t share_bytes, std::uint64_t worker_count) {
  const std::uint64_t max_bytes =
      share_bytes - std::min(share_bytes, kDecayHeadroomBytes + worker_count * kLargeRequestBytes);
  return std::jthread([max_bytes](const std::stop_token& stop_token) {
    bool is_immediate = false;
    while (!stop_token.stop_requested()) {
      const std::uint64_t free_bytes = max_bytes - std::min(max_bytes, read_resident_bytes());
      if (is_immediate != (free_bytes == 0)) {
        is_immediate = free_bytes == 0;
        set_immediate_decay(is_immediate);
      }
      const Duration growth_time = std::chrono::milliseconds(free_bytes / kMaxGrowthPerMillisecond);
      std::this_thread::sleep_for(
          is_immediate ? kMinImmediateDecayDuration
                       : std::clamp(growth_time, kMinDecayCheckInterval, kMaxDecayCheckInterval));
    }
  });
}

}  // namespace tessdb
