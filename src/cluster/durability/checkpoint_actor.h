#pragma once

#include <map>

#include "cluster/durability/disk_messages.h"

namespace tessdb {

// A checkpoint actor. For each of its partitions it writes one checkpoint or reads one image
// at a time, as the partition's worker directs. It also verifies files for the log actor.
class CheckpointActor final : public Actor {
 public:
  CheckpointActor(const ActorContext& context, FileSystem& files, FormatUpgrader upgrader);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  struct Write {
    CheckpointId id;
    CheckpointWriter writer;
    std::uint64_t unreported_bytes = 0;  // See CheckpointProgress.
  };
  struct ReadBack {
    CheckpointHeader checkpoint;
    FileVerifier verifier;
  };
  struct Read {
    RestoreId restore_id = 0;
    ImageReader reader;
    std::uint64_t unconsumed_bytes = 0;
  };

  void create_checkpoint(const CreateCheckpoint& request);
  void write_piece(const WritePiece& request);
  void finish_checkpoint(CheckpointHeader checkpoint);
  void continue_read_back();
  void report_progress(PartitionId partition, std::uint64_t byte_count);
  void fail_checkpoint(PartitionId partition, CheckpointId id, const Status& error);
  void cancel_work(PartitionId partition);
  void remove_file(const std::string& name);

  void start_read(RestorePlanned request);
  // Sends a part of the restore window. Returns false once the read has ended.
  bool continue_read(PartitionId partition, Read& read);
  // Returns the time of the next step.
  TimePoint continue_verification(TimePoint now);

  ActorContext context_;
  const DurabilitySettings& settings_;
  FileSystem& files_;
  FormatUpgrader upgrader_;
  PartitionWorkers workers_;
  std::map<PartitionId, Write> writes_;
  std::map<PartitionId, ReadBack> read_backs_;
  std::map<PartitionId, Read> reads_;
  std::optional<FileVerifier> verifier_;  // Of the outstanding VerifyFile.
  TimePoint next_verification_time_;
  std::map<PartitionId, BacklogReleaser> backlogs_;
  Metric& written_bytes_;
  Metric& restored_bytes_;
};

}  // namespace tessdb
