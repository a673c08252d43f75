#include "common/streaming_copy.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tessdb {
namespace {

TEST(StreamingCopyTest, CopiesExactlyTheBytesAtEveryAlignment) {
  std::string source(200, '\0');
  std::iota(source.begin(), source.end(), 1);
  for (std::size_t offset = 0; offset < 64; ++offset) {
    for (std::size_t size = 0; size <= source.size(); ++size) {
      std::string destination(300, '\0');
      const std::string expected = std::string(destination).replace(offset, size, source, 0, size);
      copy_past_cache(destination.data() + offset, {source.data(), size});
      ASSERT_EQ(destination, expected) << "offset " << offset << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace tessdb
