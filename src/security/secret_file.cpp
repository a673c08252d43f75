#include "security/secret_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "common/durable_file.h"

namespace tessdb {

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
  return replace_file(path, content, S_IRUSR | S_IWUSR);
}

}  // namespace tessdb
