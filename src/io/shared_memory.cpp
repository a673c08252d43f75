#include "io/shared_memory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "io/shared_memory_file.h"

namespace tessdb {
namespace {

class SharedMemoryFileSystem final : public FileSystem {
 public:
  SharedMemoryFileSystem(std::string prefix, uid_t owner, const std::filesystem::path& directory)
      : prefix_(std::move(prefix)),
        owner_(owner),
        overflow_(std::make_shared<OverflowDirectory>(directory)) {
    if (overflow_->is_present()) {
      remove_orphaned_contents();
    }
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    return open_path(get_path(name), options.create ? O_RDWR | O_CREAT : O_RDONLY);
  }

  Result<std::vector<std::string>> list_files() override {
    TESSDB_ASSIGN_OR_RETURN(names, list_regular_files(kDirectory));
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix_); });
    for (std::string& name : names) {
      name.erase(0, prefix_.size());
    }
    return names;
  }

  // A rename sets the change time.
  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    const std::string old_path = get_path(old_name);
    const std::string new_path = get_path(new_name);
    TESSDB_ASSIGN_OR_RETURN(file, open_path(old_path, O_RDWR));
    const ino_t replaced_inode = find_overflow_inode(new_path);
    if (rename(old_path.c_str(), new_path.c_str()) != 0) {
      return make_system_error("rename", old_path);
    }
    TESSDB_RETURN_IF_ERROR(file->sync());
    remove_contents(replaced_inode);
    return {};
  }

  Status remove_file(const std::string& name) override {
    const std::string path = get_path(name);
    const ino_t inode = find_overflow_inode(path);
    if (unlink(path.c_str()) != 0) {
      return make_system_error("remove", path);
    }
    remove_contents(inode);
    return {};
  }

  Status sync_directory() override { return {}; }

  // A tmpfs without a limit has no blocks.
  std::optional<DiskSpace> measure_space() override {
    struct statvfs space {};
    const char* const path = overflow_->has_writers() ? overflow_->get_path().c_str() : kDirectory;
    if (statvfs(path, &space) != 0 || space.f_blocks == 0) {
      return std::nullopt;
    }
    return DiskSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize};
  }

 private:
  static constexpr const char* kDirectory = "/dev/shm";

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return fmt::format("{}/{}{}", kDirectory, prefix_, name);
  }

  // Returns 0 unless `path` is empty, and so may have its contents in `overflow_`.
  [[nodiscard]] ino_t find_overflow_inode(const std::string& path) const {
    struct stat attributes {};
    return overflow_->is_present() && lstat(path.c_str(), &attributes) == 0 &&
                   attributes.st_size == 0
               ? attributes.st_ino
               : 0;
  }

  void remove_contents(ino_t inode) const {
    if (inode != 0) {
      overflow_->remove_file(inode);
    }
  }

  // A file that was killed during its return to /dev/shm is not empty, and still needs its
  // contents.
  void remove_orphaned_contents() {
    const Result<std::vector<std::string>> names = list_files();
    if (!names.is_ok()) {
      return;
    }
    std::set<ino_t> inodes;
    for (const std::string& name : *names) {
      if (struct stat attributes{}; lstat(get_path(name).c_str(), &attributes) == 0) {
        inodes.insert(attributes.st_ino);
      }
    }
    overflow_->remove_other_files(inodes);
  }

  [[nodiscard]] Result<std::unique_ptr<File>> open_path(const std::string& path, int flags) const {
    FileDescriptor descriptor(
        open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
    struct stat attributes {};
    if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0) {
      return make_system_error("open", path);
    }
    // Every user can create files there. The owner of the directory could change its data anyway.
    if (attributes.st_uid != geteuid() && attributes.st_uid != owner_) {
      return make_error(ErrorCode::kIoError, "{} belongs to user {}; expected user {}", path,
                        attributes.st_uid, geteuid());
    }
    return open_shared_memory_file(
        std::make_unique<PosixFile>(std::move(descriptor), path, /*is_direct=*/false), attributes,
        flags, overflow_);
  }

  std::string prefix_;
  uid_t owner_;  // Of the data directory.
  std::shared_ptr<OverflowDirectory> overflow_;
};

}  // namespace

std::unique_ptr<FileSystem> open_shared_memory(const std::filesystem::path& path,
                                               const struct stat& directory) {
  return std::make_unique<SharedMemoryFileSystem>(
      fmt::format("tessdb-{}-{}.", directory.st_dev, directory.st_ino), directory.st_uid, path);
}

}  // namespace tessdb
