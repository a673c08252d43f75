#pragma once

#include <string>

#include "common/file_descriptor.h"

namespace tessdb {

// Returns the content of the file at `path` without trailing line breaks.
Result<std::string> read_secret_file(const std::string& path);

// Calls replace_file with the mode 0600.
Status write_secret_file(const std::string& path, std::string_view content);

}  // namespace tessdb
