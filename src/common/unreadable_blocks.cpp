#include "common/unreadable_blocks.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// The file stays, so that concurrent probes of several threads do not interfere.
Status probe_disk(FileSystem& files) {
  TESSDB_ASSIGN_OR_RETURN(probe, files.open_file("disk_probe", {.create = true}));
  TESSDB_RETURN_IF_ERROR(probe->write_at(0, "Written to test the disk after a read error.\n"));
  return probe->sync();
}

}  // namespace

Result<std::size_t> read_or_detect_damage(FileSystem& files, File& file, std::uint64_t offset,
                                          std::span<char> destination) {
  // Each failed read lies between two successful probes, except the first.
  constexpr int kAttemptCount = 3;
  Result<std::size_t> count = std::size_t{0};
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    count = file.read_at(offset, destination);
    if (count.get_code() != ErrorCode::kIoError || !probe_disk(files).is_ok()) {
      return count;
    }
  }
  return make_error(ErrorCode::kCorruption, "{} bytes at offset {} are unreadable: {}",
                    destination.size(), offset, count.get_status().get_message());
}

}  // namespace tessdb
