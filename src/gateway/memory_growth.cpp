#include "gateway/memory_growth.h"

#include <jemalloc/jemalloc.h>

#include "gateway/process_memory.h"
#include "gateway/sql_error.h"

// It is null in unit tests and with a sanitizer, where the growth is always 0.
#pragma weak mallctl

namespace tessdb::gateway {
namespace {

constexpr std::int64_t kMaxMemoryGrowth = 400 << 20;
constexpr std::int64_t kBytesPerMeasurement = 2 << 20;

thread_local std::int64_t growth_baseline = 0;
// The lowest net allocation since this thread has measured the free memory.
thread_local std::int64_t measurement_baseline = 0;

const std::uint64_t* find_thread_counter(const char* name) {
  static constexpr std::uint64_t kZero = 0;
  const std::uint64_t* counter = &kZero;
  if (std::size_t size = sizeof(counter); &mallctl != nullptr) {
    mallctl(name, &counter, &size, nullptr, 0);
  }
  return counter;
}

std::int64_t get_net_allocated_bytes() {
  thread_local const std::uint64_t* allocated = find_thread_counter("thread.allocatedp");
  thread_local const std::uint64_t* deallocated = find_thread_counter("thread.deallocatedp");
  return static_cast<std::int64_t>(*allocated - *deallocated);
}

}  // namespace

std::int64_t get_memory_growth() { return get_net_allocated_bytes() - growth_baseline; }

void set_memory_growth(std::int64_t byte_count) {
  growth_baseline = get_net_allocated_bytes() - byte_count;
}

void check_memory_growth() {
  const std::int64_t allocated_bytes = get_net_allocated_bytes();
  const std::int64_t growth = allocated_bytes - growth_baseline;
  if (growth > kMaxMemoryGrowth) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the statement needs more than {} bytes of memory", kMaxMemoryGrowth);
  }
  measurement_baseline = std::min(measurement_baseline, allocated_bytes);
  if (allocated_bytes - measurement_baseline > kBytesPerMeasurement) {
    measurement_baseline = allocated_bytes;
    update_free_memory();
  }
  check_free_memory(std::max<std::int64_t>(growth, 0));
}

void release_unused_pages() {
  if (&mallctl != nullptr) {
    mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
            0);
  }
}

}  // namespace tessdb::gateway
