#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "tessdb/status.h"

namespace tessdb {

Result<std::string> read_text_file(const std::filesystem::path& path);

// Replaces the file by renaming, so a concurrent reader sees the old or the new contents.
Status write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace tessdb
