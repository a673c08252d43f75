#include "gateway/memory_growth.h"

#include <jemalloc/jemalloc.h>

#include "gateway/sql_error.h"

// It is null in unit tests and with a sanitizer, where the growth is always 0.
#pragma weak mallctl

namespace tessdb::gateway {
namespace {

constexpr std::int64_t kMaxMemoryGrowth = 400 << 20;

thread_local std::int64_t growth_baseline = 0;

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
  if (get_memory_growth() > kMaxMemoryGrowth) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the statement needs more than {} bytes of memory", kMaxMemoryGrowth);
  }
}

}  // namespace tessdb::gateway
