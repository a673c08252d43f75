#include "cluster/durability/checkpoint_file.h"

namespace tessdb {

Result<CheckpointWriter> CheckpointWriter::create(FileSystem& files, PartitionId partition,
                                                  CheckpointId id, std::size_t write_bytes) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(format_partial_checkpoint_name(partition),
                                                {.create = true, .direct = true}));
  TESSDB_RETURN_IF_ERROR(file->truncate(0));
  return CheckpointWriter(files, std::move(file), id, write_bytes);
}

Status CheckpointWriter::append_piece(ByteView piece) {
  chunks_.append_chunk(piece, /*is_padded=*/false);
  return chunks_.write_blocks(write_bytes_);
}

Status CheckpointWriter::finish(CheckpointHeader& header) {
  chunks_.append_chunk({}, /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(chunks_.write_blocks());
  header.file_bytes = chunks_.get_end_offset();

  ChunkWriter header_writer(*file_, header.id.value, 0);
  header_writer.append_chunk(encode_file_header(header), /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(header_writer.write_blocks());
  TESSDB_RETURN_IF_ERROR(file_->sync());
  TESSDB_RETURN_IF_ERROR(files_.rename_file(format_partial_checkpoint_name(header.partition),
                                            format_checkpoint_name(header.partition, header.id)));
  return files_.sync_directory();
}

Result<CheckpointReader> CheckpointReader::open(FileSystem& files, const std::string& name) {
  const CheckpointId id = parse_checkpoint_name(name).value_or(CheckpointId{});
  TESSDB_ASSIGN_OR_RETURN(chunks, ChunkReader::open(files, name, id.value));
  std::uint32_t format_version = 0;
  TESSDB_ASSIGN_OR_RETURN(header, read_file_header<CheckpointHeader>(chunks, 0, &format_version));
  const std::string expected_name = format_checkpoint_name(header.partition, header.id);
  if (name != expected_name || chunks.get_file_size() != header.file_bytes) {
    return make_error(ErrorCode::kCorruption, "{}: size is {}; its header describes {} of size {}",
                      name, chunks.get_file_size(), expected_name, header.file_bytes);
  }
  return CheckpointReader(std::move(chunks), header, format_version);
}

Result<std::optional<ByteView>> CheckpointReader::read_piece(std::size_t read_ahead_bytes) {
  TESSDB_ASSIGN_OR_RETURN(chunk, chunks_.read_chunk(offset_, read_ahead_bytes));
  if (chunk.is_padded) {
    return std::optional<ByteView>();
  }
  offset_ = chunk.next_offset;
  return std::optional(chunk.payload);
}

}  // namespace tessdb
