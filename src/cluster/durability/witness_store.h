#pragma once

#include <map>

#include "cluster/durability/chunk_file.h"
#include "cluster/replication/witness_store_messages.h"
#include "protocol/actor.h"

namespace tessdb {

// The actor of kWitnessStoreLane. It stores the pieces of witness logs in files that only this
// process reads, so it syncs nothing, and removes the files of earlier processes.
class WitnessStore final : public Actor {
 public:
  // `files` must outlive the store.
  WitnessStore(const ActorContext& context, FileSystem& files);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  using FileNumber = std::uint64_t;
  using PieceKey = std::pair<PartitionId, WitnessPieceId>;

  struct Location {
    FileNumber file = 0;
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };
  struct FileUse {
    std::size_t piece_count = 0;
    std::uint64_t byte_count = 0;
  };
  struct OpenFile {
    FileNumber number = 0;
    std::unique_ptr<File> file;
    ChunkWriter writer;
  };

  [[nodiscard]] std::string format_file_name(FileNumber number) const;
  Status remove_unused_files();
  Status write_piece(const WriteWitnessPiece& request);
  Status read_piece(const ReadWitnessPiece& request, Endpoint worker);
  void discard_pieces(const DiscardWitnessPieces& request);
  void close_file(PartitionId partition);
  void release_file(FileNumber number);
  void report_error(const Status& status);

  ActorContext context_;
  FileSystem& files_;
  std::map<PieceKey, Location> locations_;
  std::map<FileNumber, FileUse> file_uses_;
  std::map<PartitionId, OpenFile> open_files_;  // Each partition fills its own files.
  FileNumber last_file_number_ = 0;
  bool has_unused_files_ = true;
  TimePoint removal_time_ = TimePoint::min();
  bool has_failed_ = false;
  std::uint64_t file_bytes_ = 0;
  Metric& file_bytes_gauge_;
};

}  // namespace tessdb
