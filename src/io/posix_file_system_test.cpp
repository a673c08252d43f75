#include "io/posix_file_system.h"

#include <gmock/gmock.h>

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
