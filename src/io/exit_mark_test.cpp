#include "io/exit_mark.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/mman.h>

#include <csignal>

#include "common/file_descriptor.h"

namespace tessdb {
namespace {

TEST(ExitMarkTest, DiffersFromACopyAfterTheProcessWasKilled) {
  // The child repeats this test from its start, so it inherits the descriptor by its number.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  constexpr int kSharedDescriptor = 777;
  if (fcntl(kSharedDescriptor, F_GETFD) < 0) {
    const FileDescriptor file(memfd_create("marks", 0));
    ASSERT_EQ(dup2(file.get(), kSharedDescriptor), kSharedDescriptor);
  }
  const FileDescriptor file(kSharedDescriptor);
  constexpr std::size_t kSize = 4 * sizeof(ExitMark);
  ASSERT_EQ(ftruncate(file.get(), kSize), 0);
  auto* const marks = static_cast<ExitMark*>(
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  const auto run_writer = [&] {
    for (int index = 0; index < 3; ++index) {
      arm_exit_mark(marks[index]);
    }
    disarm_exit_mark(marks[1]);
    marks[3] = marks[0];
    if (!is_armed_by_other_process(marks[0])) {
      raise(SIGKILL);
    }
  };
  EXPECT_EXIT(run_writer(), testing::KilledBySignal(SIGKILL), "");
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(is_armed_by_other_process(marks[index]), index == 3) << index;
    EXPECT_EQ((marks[index].owner_thread & FUTEX_OWNER_DIED) != 0, index % 2 == 0) << index;
  }
  munmap(marks, kSize);
}

}  // namespace
}  // namespace tessdb
