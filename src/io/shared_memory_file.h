#pragma once

#include <sys/stat.h>

#include "io/overflow_directory.h"

namespace tessdb {

// One file of open_shared_memory. Its contents are in /dev/shm, or else in `overflow`.
// `attributes` are those of `file`, and `flags` those with which it was opened.
Result<std::unique_ptr<File>> open_shared_memory_file(std::unique_ptr<PosixFile> file,
                                                      const struct stat& attributes, int flags,
                                                      std::shared_ptr<OverflowDirectory> overflow);

}  // namespace tessdb
