#pragma once

#include "common/file_system.h"

namespace tessdb {

// Like File::read_at, but returns kCorruption if the range is unreadable although the disk works.
// The caller then treats the file as damaged and repairs it from a peer. An error of the whole disk
// stays kIoError, because the data may be intact when it ends.
Result<std::size_t> read_or_detect_damage(FileSystem& files, File& file, std::uint64_t offset,
                                          std::span<char> destination);

}  // namespace tessdb
