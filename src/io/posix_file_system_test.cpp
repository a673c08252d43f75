#include "io/posix_file_system.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "security/test_credentials.h"

namespace tessdb {
namespace {

class PosixFileSystemTest : public testing::Test, protected TestCredentials {
 protected:
  std::string directory_ = get_path("data/node-1/");
  std::unique_ptr<FileSystem> file_system_ = *open_posix_file_system(directory_);
};

TEST_F(PosixFileSystemTest, LocksTheDirectory) {
  EXPECT_EQ(open_posix_file_system(directory_).get_code(), ErrorCode::kAlreadyExists);
  file_system_.reset();
  EXPECT_TRUE(open_posix_file_system(directory_).is_ok());
}

TEST_F(PosixFileSystemTest, MeasuresTheSpaceOfItsFileSystem) {
  const DiskSpace space = file_system_->measure_space().value();
  EXPECT_EQ(space.total_bytes, std::filesystem::space(directory_).capacity);
  EXPECT_GT(space.available_bytes, 0);
  EXPECT_LE(space.available_bytes, space.total_bytes);
}

TEST_F(PosixFileSystemTest, CreatesAPrivateDirectory) {
  EXPECT_EQ(std::filesystem::status(directory_).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(PosixFileSystemTest, SharedMemoryOutlivesTheFileSystemAndBelongsToOneDirectory) {
  ASSERT_TRUE(file_system_->get_shared_memory()->open_file("a", {.create = true}).is_ok());
  EXPECT_THAT(*file_system_->list_files(), testing::IsEmpty());
  file_system_ = *open_posix_file_system(get_path("other"));
  EXPECT_EQ(file_system_->get_shared_memory()->open_file("a", {}).get_code(), ErrorCode::kNotFound);
  file_system_ = *open_posix_file_system(directory_);
  FileSystem& shared_memory = *file_system_->get_shared_memory();
  EXPECT_TRUE(shared_memory.rename_file("a", "b").is_ok());
  EXPECT_THAT(*shared_memory.list_files(), testing::Contains("b"));
  EXPECT_TRUE(shared_memory.remove_file("b").is_ok());
}

TEST_F(PosixFileSystemTest, MappingKeepsItsContentsWhenItGrowsAndShrinks) {
  FileSystem& shared_memory = *file_system_->get_shared_memory();
  std::unique_ptr<File> file = *shared_memory.open_file("mapped", {.create = true});
  file->resize_mapping(kDiskBlockSize)->front() = 'a';
  (*file->resize_mapping(4 * kMiB))[kDiskBlockSize] = 'b';
  EXPECT_EQ(file->resize_mapping(2 * kDiskBlockSize)->front(), 'a');
  EXPECT_TRUE(file->sync().is_ok());
  file = *shared_memory.open_file("mapped", {});
  std::string contents(kMiB, '\0');
  EXPECT_EQ(*file->read_at(0, contents), 2 * kDiskBlockSize);
  EXPECT_EQ(contents[kDiskBlockSize], 'b');
  EXPECT_TRUE(shared_memory.remove_file("mapped").is_ok());
}

TEST_F(PosixFileSystemTest, SharedMemoryRejectsCopiesAndLaterChanges) {
  namespace fs = std::filesystem;
  FileSystem& shared_memory = *file_system_->get_shared_memory();
  struct stat directory {};
  ASSERT_EQ(stat(directory_.c_str(), &directory), 0);
  const std::string prefix =
      fmt::format("/dev/shm/tessdb-{}-{}.", directory.st_dev, directory.st_ino);
  const std::array names = {"original", "overwritten", "replaced", "edited"};
  for (const char* name : names) {
    ASSERT_TRUE((*shared_memory.open_file(name, {.create = true}))->write_at(0, "text").is_ok());
  }
  const std::unique_ptr<File> mapped = *shared_memory.open_file("original", {.create = true});
  const std::span<char> memory = *mapped->resize_mapping(kMiB);
  fs::copy_file(prefix + "replaced", prefix + "copy");
  fs::rename(prefix + "copy", prefix + "replaced");
  fs::copy_file(prefix + "overwritten", directory_ + "copy");
  const fs::file_time_type write_time = fs::last_write_time(prefix + "overwritten");
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  fs::copy_file(directory_ + "copy", prefix + "overwritten", fs::copy_options::overwrite_existing);
  fs::last_write_time(prefix + "overwritten", write_time);
  std::ofstream(prefix + "edited", std::ios::app) << "more";
  memory.back() = 'x';
  EXPECT_TRUE(mapped->sync().is_ok());
  for (const std::string name : names) {
    EXPECT_EQ(shared_memory.open_file(name, {}).get_code(),
              name == "original" ? ErrorCode::kOk : ErrorCode::kCorruption)
        << name;
    EXPECT_TRUE(shared_memory.remove_file(name).is_ok());
  }
}

// A resize that stalls changes the file long after the last stamp.
TEST_F(PosixFileSystemTest, SharedMemoryAcceptsAFileWhoseWriterEndedDuringAResize) {
  FileSystem& shared_memory = *file_system_->get_shared_memory();
  const std::unique_ptr<File> file = *shared_memory.open_file("mapped", {.create = true});
  constexpr std::ptrdiff_t kHeaderBytes = 64;
  char* const header = file->resize_mapping(kDiskBlockSize)->data() - kHeaderBytes;
  std::fill_n(header + 8, 8, '\0');  // The time of the stamp.
  EXPECT_EQ(shared_memory.open_file("mapped", {}).get_code(), ErrorCode::kCorruption);
  header[16] = 1;  // The flag of a running resize.
  EXPECT_TRUE(shared_memory.open_file("mapped", {}).is_ok());
  EXPECT_TRUE(shared_memory.remove_file("mapped").is_ok());
}

TEST_F(PosixFileSystemTest, SharedMemoryRejectsARecentCopyFromBeforeTheEndOfItsWriter) {
  FileSystem& shared_memory = *file_system_->get_shared_memory();
  struct stat directory {};
  ASSERT_EQ(stat(directory_.c_str(), &directory), 0);
  const std::string path =
      fmt::format("/dev/shm/tessdb-{}-{}.log", directory.st_dev, directory.st_ino);
  std::unique_ptr<File> file = *shared_memory.open_file("log", {.create = true});
  ASSERT_TRUE(file->write_at(0, "old").is_ok());
  std::string copy(std::filesystem::file_size(path), '\0');
  std::ifstream(path).read(copy.data(), std::ssize(copy));
  copy[36] ^= 1;  // ExitMark::owner_process: the writer was another process.
  ASSERT_TRUE(file->write_at(0, "new").is_ok());
  file.reset();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // The resolution of change times.
  std::ofstream(path) << copy;
  EXPECT_EQ(shared_memory.open_file("log", {}).get_code(), ErrorCode::kCorruption);
  EXPECT_TRUE(shared_memory.remove_file("log").is_ok());
}

TEST_F(PosixFileSystemTest, CreatesRenamesAndRemovesFiles) {
  EXPECT_EQ(file_system_->open_file("a", {}).get_code(), ErrorCode::kNotFound);
  for (const char* name : {"c", "a", "b"}) {
    ASSERT_TRUE(file_system_->open_file(name, {.create = true}).is_ok());
  }
  std::filesystem::create_directory(directory_ + "lost+found");
  EXPECT_TRUE(file_system_->rename_file("a", "d").is_ok());
  EXPECT_TRUE(file_system_->remove_file("b").is_ok());
  EXPECT_TRUE(file_system_->sync_directory().is_ok());
  EXPECT_THAT(*file_system_->list_files(), testing::ElementsAre("c", "d"));
}

TEST_F(PosixFileSystemTest, SyncFailsWhileThePathDoesNotNameTheFile) {
  const auto file = *file_system_->open_file("file", {.create = true});
  std::filesystem::rename(get_path("data"), get_path("moved"));
  EXPECT_EQ(file->sync().get_code(), ErrorCode::kIoError);
  std::filesystem::rename(get_path("moved"), get_path("data"));
  EXPECT_TRUE(file->sync().is_ok());
  std::filesystem::remove(directory_ + "file");
  EXPECT_EQ(file->sync().get_code(), ErrorCode::kIoError);
  const auto replacement = *file_system_->open_file("file", {.create = true});
  EXPECT_EQ(file->sync().get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(replacement->sync().is_ok());
}

TEST_F(PosixFileSystemTest, ReadEndsAtTheEndOfTheFile) {
  for (const bool direct : {false, true}) {
    const auto file = *file_system_->open_file("file", {.create = true, .direct = direct});
    alignas(kDiskBlockSize) std::array<char, 2 * kDiskBlockSize> bytes{};
    bytes.fill('x');
    ASSERT_TRUE(file->write_at(0, {bytes.data(), bytes.size()}).is_ok());
    ASSERT_TRUE(file->truncate(5000).is_ok());
    ASSERT_TRUE(file->sync().is_ok());
    bytes.fill(0);
    EXPECT_EQ(*file->get_size(), 5000);
    EXPECT_EQ(*file->read_at(0, bytes), 5000);
    EXPECT_EQ(bytes[4999], 'x');
  }
}

}  // namespace
}  // namespace tessdb
