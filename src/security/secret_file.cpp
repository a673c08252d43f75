#include "security/secret_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

namespace tessdb {
namespace {

bool copy_owner_if_root(const FileDescriptor& directory, const FileDescriptor& file) {
  struct stat attributes {};
  return geteuid() != 0 || (fstat(directory.get(), &attributes) == 0 &&
                            fchown(file.get(), attributes.st_uid, attributes.st_gid) == 0);
}

}  // namespace

Result<std::string> read_secret_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("open", path);
  }
  std::string content;
  std::array<char, 4096> block{};
  while (const ssize_t count = read(file.get(), block.data(), block.size())) {
    if (count < 0) {
      return make_system_error("read", path);
    }
    content.append(block.data(), count);
  }
  content.erase(content.find_last_not_of("\r\n") + 1);
  return content;
}

Status write_secret_file(const std::string& path, std::string_view content) {
  const FileDescriptor directory = open_directory(std::filesystem::absolute(path).parent_path());
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("create", path);
  }
  if (!copy_owner_if_root(directory, file) ||
      write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    Status status = make_system_error("write", path);
    unlink(temporary_path.c_str());
    return status;
  }
  return {};
}

}  // namespace tessdb
