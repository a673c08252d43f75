#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "tessdb/status.h"

namespace tessdb {

// Returns an absolute path of the same file without "." and "..". It follows only the symbolic
// links before a "..", as the kernel does, so that the others can still be changed.
std::filesystem::path normalize_path(const std::filesystem::path& path);

Result<std::string> read_text_file(const std::filesystem::path& path);

// Calls replace_file with the mode of the existing file, or else 0644.
Status write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace tessdb
