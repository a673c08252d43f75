#pragma once

// A witness file holds pieces of partition logs. Each is a chunk with a WitnessPieceHeader,
// followed by a padded chunk with the records.

#include "cluster/durability/chunk_file.h"
#include "cluster/replication/witness_store_messages.h"

namespace tessdb {

inline constexpr std::string_view kWitnessFilePrefix = "witness.";

struct LocatedWitnessPiece {
  WitnessPieceHeader header;
  std::uint64_t records_offset = 0;
};

// After an error it must write nothing more.
class WitnessFileWriter {
 public:
  static Result<WitnessFileWriter> create(FileSystem& files, const std::string& name);

  Result<LocatedWitnessPiece> append_piece(WitnessPieceHeader header, ByteView records);
  // Makes the appended pieces and the name of the file durable.
  Status sync_pieces(FileSystem& files);

 private:
  WitnessFileWriter(std::unique_ptr<File> file, std::uint64_t file_id)
      : file_(std::move(file)), writer_(*file_, file_id, 0) {}

  std::unique_ptr<File> file_;
  ChunkWriter writer_;
  std::uint64_t synced_offset_ = 0;
};

// Returns the pieces with intact headers, without those that a power loss has torn.
// Syncs the file first, because its writer may have crashed before it did.
Result<std::vector<LocatedWitnessPiece>> list_witness_pieces(FileSystem& files,
                                                             const std::string& name);

// Returns kCorruption if the header or the records are damaged or missing.
Status verify_witness_piece(FileSystem& files, const std::string& name,
                            const LocatedWitnessPiece& piece);

// Returns kCorruption if the records are damaged.
Result<std::string> read_witness_records(FileSystem& files, const std::string& name,
                                         const LocatedWitnessPiece& piece);

}  // namespace tessdb
