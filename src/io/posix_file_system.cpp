#include "io/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/durable_file.h"

namespace tessdb {
namespace {

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path, bool is_direct)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), is_direct_(is_direct) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) override {
    std::size_t total = 0;
    while (total < destination.size()) {
      const ssize_t count = pread(descriptor_.get(), destination.data() + total,
                                  destination.size() - total, offset + total);
      if (count < 0) {
        return make_system_error("read", path_);
      }
      total += count;
      // A direct read that ends inside a block reached the end, and could not continue unaligned.
      if (count == 0 || (is_direct_ && total % kDiskBlockSize != 0)) {
        break;
      }
    }
    return total;
  }

  Status write_at(std::uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset);
      if (count < 0) {
        return make_system_error("write", path_);
      }
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Status truncate(std::uint64_t size) override {
    return ftruncate(descriptor_.get(), size) == 0 ? Status()
                                                   : make_system_error("truncate", path_);
  }

  Status sync() override {
    struct stat opened {};
    if (fdatasync(descriptor_.get()) != 0 || fstat(descriptor_.get(), &opened) != 0) {
      return make_system_error("sync", path_);
    }
    // The next process finds the file only by its path.
    struct stat named {};
    if (stat(path_.c_str(), &named) != 0 || named.st_dev != opened.st_dev ||
        named.st_ino != opened.st_ino) {
      return make_error(ErrorCode::kIoError,
                        "cannot sync {}: the file or its directory was deleted, moved or replaced",
                        path_);
    }
    return {};
  }

  Result<std::uint64_t> get_size() override {
    struct stat attributes {};
    if (fstat(descriptor_.get(), &attributes) != 0) {
      return make_system_error("get the size of", path_);
    }
    return static_cast<std::uint64_t>(attributes.st_size);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  bool is_direct_;
};

Result<std::vector<std::string>> list_regular_files(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code type_error;  // Another thread may remove the file meanwhile.
    if (entry->is_regular_file(type_error)) {
      names.push_back(entry->path().filename());
    }
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot list {}: {}", directory.native(),
                      error.message());
  }
  std::sort(names.begin(), names.end());
  return names;
}

// The files of /dev/shm whose names start with the device and inode of one directory.
class SharedMemoryFileSystem final : public FileSystem {
 public:
  explicit SharedMemoryFileSystem(const struct stat& directory)
      : prefix_(fmt::format("tessdb-{}-{}.", directory.st_dev, directory.st_ino)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    const std::string path = get_path(name);
    FileDescriptor file(open(path.c_str(),
                             O_RDWR | O_CLOEXEC | O_NOFOLLOW | (options.create ? O_CREAT : 0),
                             S_IRUSR | S_IWUSR));
    struct stat attributes {};
    if (!file.is_open() || fstat(file.get(), &attributes) != 0) {
      return make_system_error("open", path);
    }
    // Every user can create files there.
    if (attributes.st_uid != geteuid()) {
      return make_error(ErrorCode::kIoError, "{} belongs to user {}; expected user {}", path,
                        attributes.st_uid, geteuid());
    }
    return std::unique_ptr<File>(
        std::make_unique<PosixFile>(std::move(file), path, /*is_direct=*/false));
  }

  Result<std::vector<std::string>> list_files() override {
    TESSDB_ASSIGN_OR_RETURN(names, list_regular_files(kDirectory));
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix_); });
    for (std::string& name : names) {
      name.erase(0, prefix_.size());
    }
    return names;
  }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    const std::string old_path = get_path(old_name);
    const std::string new_path = get_path(new_name);
    return rename(old_path.c_str(), new_path.c_str()) == 0 ? Status()
                                                           : make_system_error("rename", old_path);
  }

  Status remove_file(const std::string& name) override {
    const std::string path = get_path(name);
    return unlink(path.c_str()) == 0 ? Status() : make_system_error("remove", path);
  }

  Status sync_directory() override { return {}; }

 private:
  static constexpr std::string_view kDirectory = "/dev/shm";

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return fmt::format("{}/{}{}", kDirectory, prefix_, name);
  }

  std::string prefix_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor directory, std::filesystem::path path,
                  const struct stat& attributes)
      : directory_(std::move(directory)), path_(std::move(path)), shared_memory_(attributes) {}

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

  FileSystem* get_shared_memory() override { return &shared_memory_; }

 private:
  FileDescriptor directory_;
  std::filesystem::path path_;
  SharedMemoryFileSystem shared_memory_;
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
