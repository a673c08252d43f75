#include "io/shared_memory.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "io/posix_file.h"
#include "io/posix_file_system.h"
#include "security/test_credentials.h"

namespace tessdb {
namespace {

class FullSharedMemoryTest : public testing::Test, protected TestCredentials {
 protected:
  static constexpr std::ptrdiff_t kHeaderBytes = 64;
  static constexpr const char* kFillerPath = "/dev/shm/other_program";

  // Calls `test` on a thread that has a /dev/shm of its own.
  void run_with_private_memory(const std::function<void()>& test) {
    bool is_mounted = false;
    std::thread([&] {
      is_mounted = unshare(CLONE_NEWNS) == 0 &&
                   mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                   mount("test", "/dev/shm", "tmpfs", 0, "size=8m") == 0;
      if (is_mounted) {
        restart_process();
        test();
      }
    }).join();
    if (!is_mounted) {
      GTEST_SKIP() << "mounting a tmpfs needs root";
    }
  }

  static void fill_memory() {
    std::ofstream(kFillerPath, std::ios::app) << std::string(8 * kMiB, 'x');
  }
  void restart_process() {
    directory_.reset();
    directory_ = *open_posix_file_system(get_path("data"));
  }
  FileSystem& get_memory() { return *directory_->get_shared_memory(); }
  std::string read_contents(const std::string& name) {
    auto file = get_memory().open_file(name, {});
    if (!file.is_ok()) {
      return "missing";
    }
    std::string contents(*(*file)->get_size(), '\0');
    EXPECT_TRUE((*file)->read_at(0, contents).is_ok());
    return contents;
  }
  void replace_contents(const std::string& name, ByteView contents) {
    auto file = get_memory().open_file("partial", {.create = true});
    ASSERT_TRUE(file.is_ok());
    EXPECT_TRUE((*file)->write_at(0, contents).is_ok());
    EXPECT_TRUE(get_memory().rename_file("partial", name).is_ok());
  }
  std::string find_overflow_path() {
    return std::filesystem::directory_iterator(get_path("data/shm_overflow"))->path();
  }
  static std::string find_memory_path() {
    return std::ranges::max(*list_regular_files("/dev/shm")).insert(0, "/dev/shm/");
  }
  // Outlasts the tolerance of the change time.
  static void exceed_stamp_delay() { std::this_thread::sleep_for(std::chrono::milliseconds(300)); }
  std::size_t count_overflow_files() {
    return list_regular_files(get_path("data/shm_overflow"))->size();
  }

  std::unique_ptr<FileSystem> directory_;
};

TEST_F(FullSharedMemoryTest, FilesAreCreatedReplacedAndRemoved) {
  run_with_private_memory([&] {
    fill_memory();
    replace_contents("votes", "first");
    replace_contents("votes", "second");
    EXPECT_EQ(count_overflow_files(), 1);
    restart_process();
    EXPECT_THAT(*directory_->list_files(), testing::IsEmpty());
    EXPECT_THAT(*get_memory().list_files(), testing::ElementsAre("votes"));
    EXPECT_EQ(read_contents("votes"), "second");
    EXPECT_TRUE(get_memory().remove_file("votes").is_ok());
    EXPECT_EQ(count_overflow_files(), 0);
  });
}

TEST_F(FullSharedMemoryTest, OpenFileGrows) {
  run_with_private_memory([&] {
    const auto file = *get_memory().open_file("tail", {.create = true});
    const std::string first(3 * kMiB, 'a');
    const std::string second(kMiB, 'b');
    ASSERT_TRUE(file->write_at(0, first).is_ok());
    fill_memory();
    EXPECT_TRUE(file->write_at(first.size(), second).is_ok());
    EXPECT_TRUE(read_contents("tail") == first + second);
  });
}

TEST_F(FullSharedMemoryTest, MappingGrowsAndReturnsWhenThereIsRoom) {
  run_with_private_memory([&] {
    const auto file = *get_memory().open_file("mapped", {.create = true});
    file->resize_mapping(1)->front() = 'a';
    fill_memory();
    const Result<std::span<char>> memory = file->resize_mapping(kMiB);
    ASSERT_TRUE(memory.is_ok());
    (*memory)[1] = 'b';
    EXPECT_THAT(read_contents("mapped"), testing::StartsWith("ab"));
    std::filesystem::remove(kFillerPath);
    EXPECT_TRUE(file->sync().is_ok());
    EXPECT_EQ(count_overflow_files(), 0);
    memory->back() = 'c';
    EXPECT_TRUE(file->sync().is_ok());
    EXPECT_TRUE(read_contents("mapped") == "ab" + std::string(kMiB - 3, '\0') + "c");
  });
}

// The kernel finishes the fault of a store after a stall of the disk, even if the writer was
// killed.
TEST_F(FullSharedMemoryTest, ContentsSurviveAStoreThatEndsLongAfterTheLastStamp) {
  run_with_private_memory([&] {
    fill_memory();
    const auto file = *get_memory().open_file("mapped", {.create = true});
    const std::span<char> memory = *file->resize_mapping(kMiB);
    memory.front() = 'a';
    ASSERT_TRUE(file->sync().is_ok());
    exceed_stamp_delay();
    // After the writeback of its page, a store faults and so sets the change time.
    ASSERT_EQ(msync(memory.data() - kHeaderBytes, kMiB, MS_SYNC), 0);
    memory[1] = 'b';
    restart_process();
    EXPECT_EQ(read_contents("mapped").substr(0, 2), "ab");
  });
}

// A container runtime can do that to a volume at each start.
TEST_F(FullSharedMemoryTest, ContentsSurviveAChangeOfTheirPermissions) {
  run_with_private_memory([&] {
    fill_memory();
    replace_contents("votes", "first");
    exceed_stamp_delay();
    ASSERT_EQ(chmod(find_overflow_path().c_str(), S_IRUSR | S_IWUSR | S_IRGRP), 0);
    restart_process();
    EXPECT_EQ(read_contents("votes"), "first");
  });
}

TEST_F(FullSharedMemoryTest, EarlierContentsAreRejected) {
  namespace fs = std::filesystem;
  run_with_private_memory([&] {
    fill_memory();
    auto file = *get_memory().open_file("tail", {.create = true});
    ASSERT_TRUE(file->write_at(0, "old").is_ok());
    fs::copy_file(find_overflow_path(), get_path("copy"));
    const fs::file_time_type write_time = fs::last_write_time(find_memory_path());
    ASSERT_TRUE(file->write_at(0, "new").is_ok());
    file.reset();
    fs::copy_file(get_path("copy"), find_overflow_path(), fs::copy_options::overwrite_existing);
    EXPECT_EQ(get_memory().open_file("tail", {}).get_code(), ErrorCode::kCorruption);
    exceed_stamp_delay();
    fs::last_write_time(find_memory_path(), write_time);  // That file is restored too.
    EXPECT_EQ(get_memory().open_file("tail", {}).get_code(), ErrorCode::kCorruption);
  });
}

// A power loss can tear them, because they are never synced.
TEST_F(FullSharedMemoryTest, ContentsOnDiskEndWithTheHost) {
  run_with_private_memory([&] {
    fill_memory();
    replace_contents("votes", "first");
  });
  run_with_private_memory([&] {
    EXPECT_EQ(read_contents("votes"), "missing");
    EXPECT_EQ(count_overflow_files(), 0);
  });
}

}  // namespace
}  // namespace tessdb
