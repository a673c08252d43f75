#pragma once

#include <memory>
#include <string>

#include "common/file_system.h"

namespace tessdb {

// Opens `directory`, creating it with mode 0700 if it is missing, and locks it until the result is
// destroyed or the process ends. Returns kAlreadyExists if another process holds the lock.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory);

}  // namespace tessdb
