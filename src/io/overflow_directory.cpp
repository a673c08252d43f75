#include "io/overflow_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdlib>

namespace tessdb {

OverflowDirectory::OverflowDirectory(const std::filesystem::path& data_directory)
    : path_(data_directory / "shm_overflow"), is_present_(access(path_.c_str(), F_OK) == 0) {}

Result<std::unique_ptr<PosixFile>> OverflowDirectory::create_file(ino_t inode) {
  if (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("create", path_.native());
  }
  is_present_ = true;
  if (!has_warned_.exchange(true)) {
    spdlog::warn("/dev/shm is full; files that do not fit use {} while that lasts", path_.native());
  }
  return open_file(inode, O_RDWR | O_CREAT | O_TRUNC);
}

Result<std::unique_ptr<PosixFile>> OverflowDirectory::open_file(ino_t inode, int flags) const {
  std::string path = path_ / std::to_string(inode);
  if (!is_present_) {
    return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  }
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!descriptor.is_open()) {
    return make_system_error("open", path);
  }
  return std::make_unique<PosixFile>(std::move(descriptor), std::move(path), /*is_direct=*/false);
}

void OverflowDirectory::remove_file(ino_t inode) const {
  if (is_present_) {
    unlink((path_ / std::to_string(inode)).c_str());  // The next process tries again.
  }
}

void OverflowDirectory::remove_other_files(const std::set<ino_t>& inodes) const {
  const Result<std::vector<std::string>> names = list_regular_files(path_);
  if (!names.is_ok()) {
    return;
  }
  for (const std::string& name : *names) {
    if (const ino_t inode = std::strtoull(name.c_str(), nullptr, 10); !inodes.contains(inode)) {
      remove_file(inode);
    }
  }
}

}  // namespace tessdb
