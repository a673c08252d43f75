#include "io/posix_file.h"

#include <sys/stat.h>

#include <algorithm>

namespace tessdb {

Result<std::size_t> PosixFile::read_at(std::uint64_t offset, std::span<char> destination) {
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

Status PosixFile::write_at(std::uint64_t offset, ByteView bytes) {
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

Status PosixFile::truncate(std::uint64_t size) {
  return ftruncate(descriptor_.get(), size) == 0 ? Status() : make_system_error("truncate", path_);
}

Status PosixFile::sync() {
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

Result<std::uint64_t> PosixFile::get_size() {
  struct stat attributes {};
  if (fstat(descriptor_.get(), &attributes) != 0) {
    return make_system_error("get the size of", path_);
  }
  return static_cast<std::uint64_t>(attributes.st_size);
}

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

}  // namespace tessdb
