#pragma once

#include <string>

#include "common/file_descriptor.h"

namespace tessdb {

// Returns the content of the file at `path` without trailing line breaks.
Result<std::string> read_secret_file(const std::string& path);

// Atomically and durably replaces the file at `path` with one of mode 0600. If root calls this, the
// owner of the directory owns the file, so that a service account can read it.
Status write_secret_file(const std::string& path, std::string_view content);

}  // namespace tessdb
