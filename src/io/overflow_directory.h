#pragma once

#include <sys/types.h>

#include <atomic>
#include <set>

#include "io/posix_file.h"

namespace tessdb {

// The subdirectory of a data directory that has the contents of files for which /dev/shm has no
// room. The page cache keeps them through a crash, so they are never synced. Each is named by the
// inode of an empty file in /dev/shm, and ends with that file, as at a restart of the host.
//
// No function accesses the disk until the subdirectory exists. Thread-safe.
class OverflowDirectory {
 public:
  explicit OverflowDirectory(const std::filesystem::path& data_directory);

  [[nodiscard]] bool is_present() const { return is_present_; }
  // Replaces any file of that `inode`.
  Result<std::unique_ptr<PosixFile>> create_file(ino_t inode);
  // `flags` are those of open(2).
  Result<std::unique_ptr<PosixFile>> open_file(ino_t inode, int flags) const;
  void remove_file(ino_t inode) const;
  void remove_other_files(const std::set<ino_t>& inodes) const;

  // Counts the files that this process writes.
  void add_writers(int count) { writer_count_ += count; }
  [[nodiscard]] bool has_writers() const { return writer_count_ > 0; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::atomic<bool> is_present_ = false;
  std::atomic<bool> has_warned_ = false;
  std::atomic<int> writer_count_ = 0;
};

}  // namespace tessdb
