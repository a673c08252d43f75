#include "common/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>
#include <vector>

#include "common/time.h"

namespace tessdb {
namespace {

bool is_resident(char* page) {
  unsigned char flags = 0;
  return mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

TEST(HugePagesTest, PagesDoNotOverlap) {
  std::vector<HugePage> pages(200);  // More than one mapping holds.
  for (HugePage& page : pages) {
    page.reset(acquire_huge_page());
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(page.get()) % kHugePageSize, 0);
  }
  std::sort(pages.begin(), pages.end());
  EXPECT_EQ(std::adjacent_find(pages.begin(), pages.end()), pages.end());
}

TEST(HugePagesTest, ReserveSuppliesResidentPagesAndKeepsAReleasedOne) {
  start_prefault_threads();
  std::vector<HugePage> pages;
  do {
    std::this_thread::sleep_for(10ms);
    pages.emplace_back(acquire_huge_page());
  } while (!is_resident(pages.back().get()) && pages.size() < 3000);
  char* page = pages.back().release();
  EXPECT_TRUE(is_resident(page));
  release_huge_page(page);
  EXPECT_TRUE(is_resident(page));
}

}  // namespace
}  // namespace tessdb
