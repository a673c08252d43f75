#include "cluster/durability/witness_file.h"

#include <xxhash.h>

#include "cluster/durability/file_format.h"

namespace tessdb {
namespace {

std::uint64_t compute_witness_file_id(const std::string& name) {
  return XXH3_64bits(name.data(), name.size());
}

Result<Chunk> read_records_chunk(ChunkReader& reader, const LocatedWitnessPiece& piece) {
  return reader.read_chunk(piece.records_offset, kChunkHeaderSize + piece.header.record_bytes);
}

// Up to format version 4, a header lacks its last two fields, and the end of a generation has put
// uncommitted records into pieces. So none of those is known to survive a recovery.
Result<LocatedWitnessPiece> read_piece_header(ChunkReader& reader, std::uint64_t offset,
                                              std::size_t read_ahead_bytes) {
  constexpr std::uint32_t kLastShortHeaderVersion = 4;
  TESSDB_ASSIGN_OR_RETURN(chunk, reader.read_chunk(offset, read_ahead_bytes));
  std::string payload(chunk.payload);
  Decoder decoder(chunk.payload);
  std::ignore = decoder.read<ByteView>();
  if (decoder.read<std::uint32_t>() <= kLastShortHeaderVersion) {
    payload += encode_to_string(kLastEpoch, false);
  }
  TESSDB_ASSIGN_OR_RETURN(header, decode_file_header<WitnessPieceHeader>(reader, offset, payload));
  return LocatedWitnessPiece{header, offset + kChunkHeaderSize + chunk.payload.size()};
}

}  // namespace

Result<WitnessFileWriter> WitnessFileWriter::create(FileSystem& files, const std::string& name) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(name, {.create = true, .direct = true}));
  return WitnessFileWriter(std::move(file), compute_witness_file_id(name));
}

Result<LocatedWitnessPiece> WitnessFileWriter::append_piece(WitnessPieceHeader header,
                                                            ByteView records) {
  header.record_bytes = records.size();
  header.synced_offset = synced_offset_;
  writer_.append_chunk(encode_file_header(header), /*is_padded=*/false);
  const std::uint64_t offset = writer_.append_chunk(records, /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(writer_.write_blocks());
  return LocatedWitnessPiece{header, offset};
}

Status WitnessFileWriter::sync_pieces(FileSystem& files) {
  TESSDB_RETURN_IF_ERROR(file_->sync());
  return std::exchange(synced_offset_, writer_.get_end_offset()) == 0 ? files.sync_directory()
                                                                      : Status();
}

Result<std::vector<LocatedWitnessPiece>> list_witness_pieces(FileSystem& files,
                                                             const std::string& name) {
  TESSDB_ASSIGN_OR_RETURN(reader, ChunkReader::open(files, name, compute_witness_file_id(name)));
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(name, {}));
  TESSDB_RETURN_IF_ERROR(file->sync());
  std::vector<LocatedWitnessPiece> pieces;
  for (std::uint64_t offset = 0; offset < reader.get_file_size();) {
    // One read finds the headers of many small pieces, such as increments.
    const bool is_dense = !pieces.empty() && pieces.back().header.record_bytes < kDiskBlockSize;
    const Result<LocatedWitnessPiece> piece =
        read_piece_header(reader, offset, is_dense ? 32 * kDiskBlockSize : 0);
    if (piece.get_code() == ErrorCode::kCorruption) {
      offset += kDiskBlockSize;  // Each piece starts a block, and a checksum covers its offset.
      continue;
    }
    TESSDB_RETURN_IF_ERROR(piece.get_status());
    pieces.push_back(*piece);
    offset =
        round_up_to_block(piece->records_offset + kChunkHeaderSize + piece->header.record_bytes);
  }
  std::vector<LocatedWitnessPiece> intact_pieces;
  for (const LocatedWitnessPiece& piece : pieces) {
    const Status status = piece.records_offset < pieces.back().header.synced_offset
                              ? Status()
                              : read_records_chunk(reader, piece).get_status();
    if (status.get_code() != ErrorCode::kCorruption) {
      TESSDB_RETURN_IF_ERROR(status);
      intact_pieces.push_back(piece);
    }
  }
  return intact_pieces;
}

Status verify_witness_piece(FileSystem& files, const std::string& name,
                            const LocatedWitnessPiece& piece) {
  TESSDB_ASSIGN_OR_RETURN(reader, ChunkReader::open(files, name, compute_witness_file_id(name)));
  const std::uint64_t offset = round_down_to_block(piece.records_offset);
  const std::size_t piece_bytes =
      piece.records_offset - offset + kChunkHeaderSize + piece.header.record_bytes;
  TESSDB_RETURN_IF_ERROR(read_piece_header(reader, offset, piece_bytes).get_status());
  return read_records_chunk(reader, piece).get_status();
}

Result<std::string> read_witness_records(FileSystem& files, const std::string& name,
                                         const LocatedWitnessPiece& piece) {
  TESSDB_ASSIGN_OR_RETURN(reader, ChunkReader::open(files, name, compute_witness_file_id(name)));
  TESSDB_ASSIGN_OR_RETURN(chunk, read_records_chunk(reader, piece));
  return std::string(chunk.payload);
}

}  // namespace tessdb
