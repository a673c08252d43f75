#pragma once

#include "cluster/durability/log_read_plan.h"

namespace tessdb {

// One consumer's read of one partition from this node's files. Calls block. Not thread-safe.
class LogCursor {
 public:
  // A reply has about `reply_bytes`, and at least one record or piece. `files` outlives the cursor.
  LogCursor(FileSystem& files, std::size_t reply_bytes, FormatUpgrader upgrader)
      : files_(files), reply_bytes_(reply_bytes), upgrader_(upgrader) {}

  // The bytes of the reply are valid until the next call.
  ReadLogReply read(LogReadPlanned planned);

 private:
  // The entry that holds the last final record that was read.
  struct ResumePoint {
    LogHistoryId image;
    std::uint32_t generation = 0;  // Of the read.
    LogPosition position;
    EntryLocation location;
  };

  Status read_pieces(ReadLogReply& reply);
  Status read_records(LogReadPlanned& planned, ReadLogReply& reply);
  // Fills `buffer_` with final records. Returns true if the durable epoch makes no later one final.
  Result<bool> load_final_records(LogReadPlanned& planned);
  ImageReader open_records(const ReadLogRequest& request, RestorePlan plan) const;

  FileSystem& files_;
  std::size_t reply_bytes_;
  FormatUpgrader upgrader_;
  std::optional<ImageReader> base_reader_;
  Buffer buffer_;
  // The final records in `buffer_` that no reply had space for, and the record before them.
  ByteView unsent_records_;
  LogPosition sent_position_;
  std::optional<ResumePoint> resume_point_;
};

}  // namespace tessdb
