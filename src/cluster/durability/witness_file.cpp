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
  TESSDB_RETURN_IF_ERROR(files.sync_directory());
  std::vector<LocatedWitnessPiece> pieces;
  for (std::uint64_t offset = 0; offset < reader.get_file_size();) {
    const Result<WitnessPieceHeader> header = read_file_header<WitnessPieceHeader>(reader, offset);
    if (header.get_code() == ErrorCode::kCorruption) {
      break;
    }
    TESSDB_RETURN_IF_ERROR(header.get_status());
    offset += kChunkHeaderSize + encode_file_header(*header).size();
    pieces.push_back({*header, offset});
    offset = round_up_to_block(offset + kChunkHeaderSize + header->record_bytes);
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

Result<std::string> read_witness_records(FileSystem& files, const std::string& name,
                                         const LocatedWitnessPiece& piece) {
  TESSDB_ASSIGN_OR_RETURN(reader, ChunkReader::open(files, name, compute_witness_file_id(name)));
  TESSDB_ASSIGN_OR_RETURN(chunk, read_records_chunk(reader, piece));
  return std::string(chunk.payload);
}

}  // namespace tessdb
