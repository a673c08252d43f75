#include "cluster/durability/file_scrubber.h"

#include "cluster/durability/damage_report.h"

namespace tessdb {

Status FileScrubber::discard_missing_files(DataDirectory& directory) {
  TESSDB_ASSIGN_OR_RETURN(names, files_.list_files());
  for (const StoredFile& file : directory.list_stored_files()) {
    if (!std::ranges::binary_search(names, file.name)) {
      // A listing can omit a file after an I/O error.
      discard_file(directory, file.name,
                   ChunkReader::open(files_, file.name, file.file_id).get_status());
    }
  }
  return {};
}

void FileScrubber::poll(DataDirectory& directory, TimePoint now) {
  if (const std::optional<FileVerified> result = std::exchange(result_, {})) {
    awaits_result_ = false;
    next_round_time_ = now + context_.config.durability.disk_timeout;
    discard_file(directory, result->name, result->status);
  }
  // A node that appends nothing may lack the memory for a repair. Its restore finds any damage, and
  // gives up only the partitions that need the damaged block.
  const std::uint64_t appended_bytes = directory.get_appended_bytes();
  const bool has_appended =
      std::exchange(appended_bytes_, appended_bytes).value_or(appended_bytes) != appended_bytes;
  if (awaits_result_ || !has_appended) {
    return;
  }
  if (remaining_files_.empty() && now >= next_round_time_) {
    remaining_files_ = directory.list_stored_files();
  }
  if (!remaining_files_.empty()) {
    context_.transport.send({context_.self.node, kFirstCheckpointActor},
                            VerifyFile{std::move(remaining_files_.back())});
    remaining_files_.pop_back();
    awaits_result_ = true;
  }
}

// The file may have become obsolete since the round began.
void FileScrubber::discard_file(DataDirectory& directory, const std::string& name,
                                const Status& status) {
  if (status.get_code() == ErrorCode::kCorruption && directory.discard_damaged_file(name)) {
    report_damage(context_, status);
  }
}

}  // namespace tessdb
