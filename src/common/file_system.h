#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "tessdb/status.h"

namespace tessdb {

// Direct I/O requires offsets, sizes and buffer addresses that are multiples of this.
inline constexpr std::size_t kDiskBlockSize = 4096;

// An open file. Until sync succeeds, a power loss may keep any subset of the written blocks.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is below destination.size() only at the end of the
  // file.
  virtual Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) = 0;
  virtual Status write_at(std::uint64_t offset, ByteView bytes) = 0;
  virtual Status truncate(std::uint64_t size) = 0;
  // May fail if the name with which the file was opened no longer refers to it.
  virtual Status sync() = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // For a file of shared memory: sets its size, reserves that space, and returns its contents as
  // writable memory, which is valid until the next call. An error leaves the mapping as it was.
  virtual Result<std::span<char>> resize_mapping(std::size_t /*size*/) {
    return Status(ErrorCode::kIoError, "the file cannot be mapped");
  }
};

struct OpenOptions {
  bool create = false;  // Creates a missing file; otherwise a missing file is kNotFound.
  bool direct = false;  // Bypasses the page cache.
};

// Of the whole file system that holds a directory.
struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;  // For an unprivileged process.
};

// The flat data directory of one process. Calls block, so only disk actors make them.
// Creations, renames and removals are durable after sync_directory. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) = 0;
  // Returns the file names in ascending order.
  virtual Result<std::vector<std::string>> list_files() = 0;
  virtual Status rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  virtual Status sync_directory() = 0;
  // Returns std::nullopt if the size of the file system is unknown.
  virtual std::optional<DiskSpace> measure_space() { return std::nullopt; }

  // Returns files in the host's memory that belong to this directory, or nullptr if there are none.
  // They survive the end of the process, but no power loss, and are part of no copy of the
  // directory. Calls on them wait for no disk, so any actor may make them.
  virtual FileSystem* get_shared_memory() { return nullptr; }
};

}  // namespace tessdb
