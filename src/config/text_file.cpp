#include "config/text_file.h"

#include <cerrno>
#include <fstream>
#include <sstream>
#include <system_error>

#include "common/errors.h"

namespace tessdb {
namespace {

Status make_file_error(std::string_view action, const std::filesystem::path& path,
                       int error_number) {
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} {}: {}", action, path.string(),
                    std::generic_category().message(error_number));
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.peek();  // Fails for a directory, which opens without an error.
  if (file.fail()) {
    return make_file_error("read", path, errno);
  }
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  file << text;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path, errno);
  }
  return {};
}

}  // namespace tessdb
