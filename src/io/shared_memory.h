#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "common/file_system.h"

namespace tessdb {

// Returns the files of /dev/shm that belong to the directory at `path`, whose attributes are
// `directory`. Those that do not fit there use its OverflowDirectory.
//
// A successor takes such a file as proof that its writer did nothing later. So open_file returns
// kCorruption for a file that was changed after its writer's last call, or is a copy. Only a file
// that was opened with `create` can be written. Call File::sync after stores to its mapping, which
// then only reads the clock. A file that has overflowed costs a system call, and its change by
// another program is detected only if that puts back earlier contents.
std::unique_ptr<FileSystem> open_shared_memory(const std::filesystem::path& path,
                                               const struct stat& directory);

}  // namespace tessdb
