#pragma once

#include "cluster/replication/witness_log.h"

namespace tessdb {

// A copy of the unsynced end of a witness log in a file of FileSystem::get_shared_memory. Such a
// file is never outdated: it has every record that its coverage claims, or does not exist.
// So after a crash it proves where the log ends, like the tail that a clean exit writes.
class TailMirror {
 public:
  // Precondition: `context` has shared memory. The destructor keeps the file.
  TailMirror(const ReplicationContext& context, PartitionId partition, const WitnessLog& log);

  // Takes effect in the next update_file. Call it before the first one.
  void set_coverage(AckCoverage coverage);
  // Call it before each acknowledgement. After an error, such as a lack of space, it removes the
  // file and tries again later.
  void update_file(TimePoint now);
  void remove_file();
  [[nodiscard]] bool is_complete() const { return health_.is_complete(); }

 private:
  void unlink_file();
  [[nodiscard]] bool should_compact() const;
  Status replace_file();
  Status append_records();

  const ReplicationContext& context_;
  PartitionId partition_;
  const WitnessLog& log_;
  std::string name_;
  MirrorHealth health_{context_.actor.metrics};
  AckCoverage coverage_;
  bool is_coverage_written_ = false;
  std::unique_ptr<File> file_;
  std::uint64_t file_bytes_ = 0;
  // These three describe the end of the file.
  ViewNumber view_;
  LogPosition tail_;
  Lsn commit_lsn_ = 0;
};

struct MirroredPiece {
  WitnessPieceHeader header;
  std::string records;
};

// Returns true if the process `incarnation` has created the file `name`.
bool is_mirror_of(const std::string& name, Incarnation incarnation);

// Returns the pieces that a clean exit of the file's writer would have stored; the last is the
// tail. Returns none if the file is malformed, or the writer crashed while it created it.
Result<std::vector<MirroredPiece>> read_tail_mirror(FileSystem& shared_memory,
                                                    const std::string& name,
                                                    std::size_t piece_bytes);

}  // namespace tessdb
