#include "config/text_file.h"

#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "common/durable_file.h"

namespace tessdb {

std::filesystem::path normalize_path(const std::filesystem::path& path) {
  std::filesystem::path result;
  for (const std::filesystem::path& name : std::filesystem::absolute(path)) {
    result /= name;
    if (name == "..") {
      std::error_code error;  // Opening the file reports it.
      const std::filesystem::path resolved = std::filesystem::weakly_canonical(result, error);
      result = error ? result : resolved;
    }
  }
  return result.lexically_normal();
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.peek();  // Fails for a directory, which opens without an error.
  if (file.fail()) {
    return make_system_error("read", path.native());
  }
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  struct stat existing {};
  return replace_file(path, text,
                      stat(path.c_str(), &existing) == 0 ? existing.st_mode & ACCESSPERMS : 0644);
}

}  // namespace tessdb
