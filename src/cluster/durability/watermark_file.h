#pragma once

#include "cluster/durability/file_format.h"

namespace tessdb {

// Stores one WatermarkRecord. Writes alternate between two slots, so a torn write keeps the
// previous record, and each slot has two copies, so one damaged block loses nothing.
class WatermarkFile {
 public:
  explicit WatermarkFile(FileSystem& files) : files_(files) {}

  // Returns the newest valid record, or std::nullopt if there is none. Call it before any write.
  Result<std::optional<WatermarkRecord>> read_record();
  // Assigns the sequence number, and returns once the record is durable. It may be retried.
  Status write_record(WatermarkRecord record);

 private:
  Status open_for_writing();

  FileSystem& files_;
  std::unique_ptr<File> file_;
  std::uint64_t synced_sequence_ = 0;
  // The record is the same in all versions. An existing file keeps its version, so that a node that
  // cannot join its cluster can return to the previous release.
  std::uint32_t format_version_ = kFileFormatVersion;
};

}  // namespace tessdb
