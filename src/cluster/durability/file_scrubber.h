#pragma once

#include "cluster/durability/data_directory.h"
#include "cluster/durability/disk_messages.h"

namespace tessdb {

// Runs on kLogActor. It finds the files that were deleted or damaged while the process runs, and
// removes them from the index. The disk then restores nothing that needs them, and the affected
// partitions take new checkpoints.
class FileScrubber {
 public:
  FileScrubber(const ActorContext& context, FileSystem& files) : context_(context), files_(files) {}

  // Compares the index with the names in the directory. Returns kIoError if the disk fails.
  Status discard_missing_files(DataDirectory& directory);

  void record_result(FileVerified result) { result_ = std::move(result); }
  // Has a checkpoint actor read each file in turn. It needs no timer, because every epoch polls it.
  void poll(DataDirectory& directory, TimePoint now);

 private:
  void discard_file(DataDirectory& directory, const std::string& name, const Status& status);

  ActorContext context_;
  FileSystem& files_;
  std::vector<StoredFile> remaining_files_;  // Of the current round.
  TimePoint next_round_time_ = TimePoint::min();
  std::optional<std::uint64_t> appended_bytes_;  // Of the log, at the previous poll.
  bool awaits_result_ = false;
  std::optional<FileVerified> result_;
};

}  // namespace tessdb
