#include "common/huge_pages.h"

#include <sys/mman.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "common/cpu_affinity.h"
#include "common/errors.h"
#include "common/resource_limits.h"
#include "common/time.h"

namespace tessdb {
namespace {

constexpr std::size_t kSmallPageSize = 4 * kKiB;
constexpr std::size_t kRegionSize = 256 * kMiB;
constexpr std::size_t kMaxPrefaultThreadCount = 12;
constexpr std::size_t kMaxReservedPageCount = 32;
constexpr Duration kReserveIdleTimeout = 500ms;

char* pop_page(std::vector<char*>& pages) {
  char* page = pages.back();
  pages.pop_back();
  return page;
}

// Supplies untouched pages from large mappings. A mapping for each page would serialize the
// threads, because a change of the address space waits for the page faults in progress.
class AddressPool {
 public:
  char* take_page() {
    const std::lock_guard lock(mutex_);
    if (pages_.empty()) {
      map_region();
    }
    return pop_page(pages_);
  }

  void return_page(char* page) {
    madvise(page, kHugePageSize, MADV_DONTNEED);
    const std::lock_guard lock(mutex_);
    pages_.push_back(page);
  }

 private:
  void map_region() {
    void* mapping = mmap(nullptr, kRegionSize, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    TESSDB_CHECK(mapping != MAP_FAILED, "mmap of {} bytes failed: {}", kRegionSize,
                 std::strerror(errno));
    madvise(mapping, kRegionSize, MADV_HUGEPAGE);
    const std::size_t misalignment = reinterpret_cast<std::uintptr_t>(mapping) % kHugePageSize;
    for (std::size_t offset = kHugePageSize; offset < kRegionSize; offset += kHugePageSize) {
      pages_.push_back(static_cast<char*>(mapping) + offset - misalignment);
    }
  }

  std::mutex mutex_;
  std::vector<char*> pages_;
};

AddressPool& get_address_pool() {
  static auto* pool = new AddressPool();  // Never destroyed, because the prefault threads use it.
  return *pool;
}

// The kernel falls back to small pages if it has no free huge page.
void touch_huge_page(volatile char* page) {
  for (std::size_t offset = 0; offset < kHugePageSize; offset += kSmallPageSize) {
    page[offset] = 0;
  }
}

// Holds resident pages. It keeps one more than its target, so that a buffer that is released and
// acquired in turn, as for each log segment, causes no page fault.
class PageReserve {
 public:
  // Returns null if no page is ready.
  char* take_page() {
    const std::lock_guard lock(mutex_);
    idle_time_ = std::chrono::steady_clock::now() + kReserveIdleTimeout;
    demand_.notify_one();
    if (pages_.empty()) {
      target_count_ = std::min(2 * target_count_, kMaxReservedPageCount);
      return nullptr;
    }
    return pop_page(pages_);
  }

  // Returns false if the reserve is full.
  bool keep_page(char* page) {
    const std::lock_guard lock(mutex_);
    if (pages_.size() > target_count_) {
      return false;
    }
    pages_.push_back(page);
    return true;
  }

  [[noreturn]] void run_thread() {
    pthread_setname_np(pthread_self(), "prefault");
    for (std::unique_lock lock(mutex_);;) {
      if (target_count_ > 1 && std::chrono::steady_clock::now() >= idle_time_) {
        target_count_ = 1;
      }
      if (pages_.size() + faulting_count_ < target_count_) {
        add_page(lock);
      } else if (pages_.size() > target_count_ + 1) {
        remove_page(lock);
      } else if (target_count_ > 1) {
        demand_.wait_for(lock, kReserveIdleTimeout);
      } else {
        demand_.wait(lock);
      }
    }
  }

 private:
  void add_page(std::unique_lock<std::mutex>& lock) {
    if (pages_.size() + ++faulting_count_ < target_count_) {
      demand_.notify_one();
    }
    lock.unlock();
    char* page = get_address_pool().take_page();
    touch_huge_page(page);
    lock.lock();
    --faulting_count_;
    pages_.push_back(page);
  }

  void remove_page(std::unique_lock<std::mutex>& lock) {
    char* page = pop_page(pages_);
    lock.unlock();
    get_address_pool().return_page(page);
    lock.lock();
  }

  std::mutex mutex_;
  std::condition_variable demand_;
  std::vector<char*> pages_;
  std::size_t faulting_count_ = 0;
  std::size_t target_count_ = 1;
  TimePoint idle_time_;
};

std::atomic<PageReserve*> page_reserve = nullptr;

}  // namespace

char* acquire_huge_page() {
  PageReserve* reserve = page_reserve;
  char* page = reserve != nullptr ? reserve->take_page() : nullptr;
  return page != nullptr ? page : get_address_pool().take_page();
}

void release_huge_page(void* page) {
  PageReserve* reserve = page_reserve;
  if (reserve == nullptr || !reserve->keep_page(static_cast<char*>(page))) {
    get_address_pool().return_page(static_cast<char*>(page));
  }
}

void start_prefault_threads() {
  auto* reserve = new PageReserve();  // Never destroyed, because its threads never end.
  const std::size_t thread_count = std::clamp<std::size_t>(
      static_cast<std::size_t>(read_resource_limits().cpu_count / 2), 1, kMaxPrefaultThreadCount);
  for (std::size_t index = 0; index < thread_count; ++index) {
    std::thread(&PageReserve::run_thread, reserve).detach();
  }
  page_reserve = reserve;
}

}  // namespace tessdb
