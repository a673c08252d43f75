#pragma once

#include "cluster/durability/file_format.h"

namespace tessdb {

// A checkpoint, or the synced part of a log segment.
struct StoredFile {
  std::string name;
  std::uint64_t file_id = 0;
  std::uint64_t end_offset = 0;
};

inline StoredFile make_stored_file(const CheckpointHeader& checkpoint) {
  return {format_checkpoint_name(checkpoint.partition, checkpoint.id), checkpoint.id.value,
          checkpoint.file_bytes};
}

// Reads a file from the disk in steps, and checks each of its chunks.
class FileVerifier {
 public:
  // `files` must outlive this object.
  FileVerifier(FileSystem& files, StoredFile file) : files_(files), file_(std::move(file)) {}

  // Checks about `byte_count` more bytes. Returns true once the whole file is checked, and
  // kCorruption if it is damaged, truncated or missing.
  Result<bool> verify_bytes(std::size_t byte_count);

  [[nodiscard]] const std::string& get_name() const { return file_.name; }

 private:
  FileSystem& files_;
  StoredFile file_;
  std::optional<ChunkReader> reader_;
  std::uint64_t offset_ = 0;
};

}  // namespace tessdb
