#include "config/text_file.h"

#include <fstream>
#include <sstream>

#include "common/file_descriptor.h"

namespace tessdb {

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
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  file << text;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("write", path.native());
  }
  return {};
}

}  // namespace tessdb
