#include "io/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <filesystem>

#include "io/posix_file.h"
#include "io/shared_memory.h"

namespace tessdb {
namespace {

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor directory, std::filesystem::path path,
                  const struct stat& attributes)
      : directory_(std::move(directory)),
        path_(std::move(path)),
        shared_memory_(open_shared_memory(path_, attributes)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    const std::string path = path_ / name;
    FileDescriptor file(openat(directory_.get(), name.c_str(),
                               O_RDWR | O_CLOEXEC | (options.create ? O_CREAT : 0),
                               S_IRUSR | S_IWUSR));
    if (!file.is_open()) {
      return make_system_error("open", path);
    }
    // A file system without direct I/O uses the page cache; sync gives the same guarantee.
    const bool is_direct = options.direct && fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
    return std::unique_ptr<File>(std::make_unique<PosixFile>(std::move(file), path, is_direct));
  }

  Result<std::vector<std::string>> list_files() override { return list_regular_files(path_); }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    const std::string path = path_ / old_name;
    return renameat(directory_.get(), old_name.c_str(), directory_.get(), new_name.c_str()) == 0
               ? Status()
               : make_system_error("rename", path);
  }

  Status remove_file(const std::string& name) override {
    const std::string path = path_ / name;
    return unlinkat(directory_.get(), name.c_str(), 0) == 0 ? Status()
                                                            : make_system_error("remove", path);
  }

  Status sync_directory() override {
    return fsync(directory_.get()) == 0 ? Status() : make_system_error("sync", path_.native());
  }

  std::optional<DiskSpace> measure_space() override {
    struct statvfs attributes {};
    // Some network file systems report no size.
    if (fstatvfs(directory_.get(), &attributes) != 0 || attributes.f_blocks == 0) {
      return std::nullopt;
    }
    return DiskSpace{attributes.f_blocks * attributes.f_frsize,
                     attributes.f_bavail * attributes.f_frsize};
  }

  FileSystem* get_shared_memory() override { return shared_memory_.get(); }

 private:
  FileDescriptor directory_;
  std::filesystem::path path_;
  std::unique_ptr<FileSystem> shared_memory_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory) {
  if (directory.empty()) {
    return Status(ErrorCode::kInvalidArgument, "the directory path is empty");
  }
  // The form without a trailing slash.
  const std::filesystem::path path = (std::filesystem::absolute(directory) / "").parent_path();
  TESSDB_RETURN_IF_ERROR(create_durable_directory(path, S_IRWXU));
  FileDescriptor descriptor = open_directory(path);
  struct stat attributes {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0) {
    return make_system_error("open", directory);
  }
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? make_error(ErrorCode::kAlreadyExists,
                            "directory {} is locked by another tessdb process", directory)
               : make_system_error("lock", directory);
  }
  return std::unique_ptr<FileSystem>(
      std::make_unique<PosixFileSystem>(std::move(descriptor), path, attributes));
}

}  // namespace tessdb
