#include "common/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <set>
#include <thread>

#include "common/time.h"

namespace tessdb {
namespace {

bool is_resident(char* page) {
  unsigned char flags = 0;
  return mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

TEST(HugePagesTest, PrefaultThreadsSupplyResidentPages) {
  start_prefault_threads();
  bool has_resident_page = false;
  for (int attempt = 0; attempt < 3000 && !has_resident_page; ++attempt) {
    std::this_thread::sleep_for(10ms);
    char* page = acquire_huge_page();
    has_resident_page = is_resident(page);
    release_huge_page(page);
  }
  EXPECT_TRUE(has_resident_page);

  std::set<char*> pages;
  for (int count = 0; count < 100; ++count) {
    char* page = acquire_huge_page();
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(page) % kHugePageSize, 0);
    EXPECT_TRUE(pages.insert(page).second);
  }
  std::for_each(pages.begin(), pages.end(), release_huge_page);
}

}  // namespace
}  // namespace tessdb
